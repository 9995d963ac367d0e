#pragma once

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <optional>
#include <thread>

#include "cluster/metadata/member/leader_term.h"

namespace orbitwarp {

/// The newest leader that has called this node, which it remembers across restarts. Thread-safe.
class TermFence {
 public:
  explicit TermFence(std::filesystem::path path);

  /// Returns false if `term` is older than an earlier one. It does not wait for the disk: a thread
  /// calls store_term.
  [[nodiscard]] bool admit_term(const LeaderTerm& term);
  /// Returns once the admitted term is durable. It overwrites the file in place, which needs no
  /// free space. Throws std::system_error.
  void store_term();

  LeaderTerm get_term() const;
  /// Since admit_term last succeeded in this process, or the maximum if it never has.
  std::chrono::milliseconds get_leader_silence() const;

 private:
  void store_terms(const std::stop_token& stop_token);

  const std::filesystem::path path_;
  /// Serializes the writes, which must not block admit_term.
  std::mutex file_mutex_;
  mutable std::mutex mutex_;
  std::condition_variable_any term_changed_;
  /// Absent until the file is valid.
  std::optional<LeaderTerm> stored_term_;
  LeaderTerm term_;
  std::optional<std::chrono::steady_clock::time_point> admission_time_;
  std::jthread thread_;
};

}  // namespace orbitwarp
