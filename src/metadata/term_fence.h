#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>

#include "metadata/leader_term.h"

namespace orbitwarp {

/// The newest leader that has called this node, which it remembers across restarts. Thread-safe.
class TermFence {
 public:
  explicit TermFence(std::filesystem::path path);

  /// Returns false if `term` is older than an earlier one. A thread stores the term, so that a node
  /// whose disk is full or blocked still answers a new leader.
  [[nodiscard]] bool admit_term(const LeaderTerm& term);

  LeaderTerm get_term() const;
  /// Whether admit_term has succeeded since this process started.
  bool has_admitted_term() const;

 private:
  void store_terms(const std::stop_token& stop_token, LeaderTerm stored_term);

  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  std::condition_variable_any term_changed_;
  LeaderTerm term_;
  bool has_admitted_term_ = false;
  std::jthread thread_;
};

}  // namespace orbitwarp
