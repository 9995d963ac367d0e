#include "metadata/term_fence.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "storage/json_file.h"

namespace orbitwarp {
namespace {

constexpr int kFormatVersion = 1;
constexpr std::chrono::seconds kRetryInterval{1};

LeaderTerm read_term(const std::filesystem::path& path) {
  try {
    if (exists(path)) return read_json_file(path, kFormatVersion);
  } catch (const std::exception& error) {
    // The node is then in the state of one with an empty disk.
    spdlog::warn("metadata: ignoring the stored leader term: {}", error.what());
  }
  return {};
}

}  // namespace

TermFence::TermFence(std::filesystem::path path)
    : path_(std::move(path)),
      term_(read_term(path_)),
      thread_(std::bind_front(&TermFence::store_terms, this), term_) {}

bool TermFence::admit_term(const LeaderTerm& term) {
  const std::lock_guard lock(mutex_);
  if (term < term_) return false;
  if (std::exchange(term_, term) != term) term_changed_.notify_all();
  has_admitted_term_ = true;
  return true;
}

LeaderTerm TermFence::get_term() const {
  const std::lock_guard lock(mutex_);
  return term_;
}

bool TermFence::has_admitted_term() const {
  const std::lock_guard lock(mutex_);
  return has_admitted_term_;
}

void TermFence::store_terms(const std::stop_token& stop_token, LeaderTerm stored_term) {
  std::unique_lock lock(mutex_);
  while (term_changed_.wait(lock, stop_token, [&] { return term_ != stored_term; })) {
    const LeaderTerm term = term_;
    lock.unlock();
    try {
      write_json_file(path_, kFormatVersion, term);
      stored_term = term;
    } catch (const std::exception& error) {
      spdlog::debug("metadata: cannot store the leader term: {}", error.what());
    }
    lock.lock();
    if (stored_term == term) continue;
    term_changed_.wait_for(lock, stop_token, kRetryInterval, [] { return false; });
    if (stop_token.stop_requested()) return;
  }
}

}  // namespace orbitwarp
