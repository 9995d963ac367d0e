#include "cluster/metadata/member/term_fence.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/files.h"
#include "cluster/metadata/member/member_state.h"

namespace orbitwarp {
namespace {

using Clock = std::chrono::steady_clock;

/// One sector, which a disk writes atomically.
constexpr std::size_t kFileBytes = 512;
constexpr std::chrono::seconds kRetryInterval{1};

std::optional<LeaderTerm> read_term(const std::filesystem::path& path) {
  try {
    if (exists(path)) return decode_leader_term(read_file(path));
  } catch (const std::exception& error) {
    // The node is then in the state of one with an empty disk.
    spdlog::warn("metadata: ignoring the leader term in {}: {}", path.string(), error.what());
  }
  return std::nullopt;
}

}  // namespace

TermFence::TermFence(std::filesystem::path path)
    : path_(std::move(path)),
      stored_term_(read_term(path_)),
      term_(stored_term_.value_or(LeaderTerm())),
      thread_(std::bind_front(&TermFence::store_terms, this)) {}

bool TermFence::admit_term(const LeaderTerm& term) {
  const std::lock_guard lock(mutex_);
  if (term < term_) return false;
  if (std::exchange(term_, term) != term) term_changed_.notify_all();
  admission_time_ = Clock::now();
  return true;
}

void TermFence::store_term() {
  const std::lock_guard file_lock(file_mutex_);
  std::unique_lock lock(mutex_);
  if (stored_term_ == term_) return;
  const LeaderTerm term = term_;
  const bool has_valid_file = stored_term_.has_value();
  lock.unlock();
  const std::string content = fmt::format("{:{}}\n", encode_leader_term(term), kFileBytes - 1);
  if (has_valid_file && exists(path_)) {
    write_all(open_file(path_, O_WRONLY | O_DSYNC).get(), content, path_.native());
  } else {
    write_file_durably(path_, content);
  }
  lock.lock();
  stored_term_ = term;
}

LeaderTerm TermFence::get_term() const {
  const std::lock_guard lock(mutex_);
  return term_;
}

std::chrono::milliseconds TermFence::get_leader_silence() const {
  const std::lock_guard lock(mutex_);
  return admission_time_
             ? std::chrono::ceil<std::chrono::milliseconds>(Clock::now() - *admission_time_)
             : std::chrono::milliseconds::max();
}

void TermFence::store_terms(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (term_changed_.wait(lock, stop_token, [&] { return stored_term_ != term_; })) {
    lock.unlock();
    try {
      store_term();
      lock.lock();
    } catch (const std::exception& error) {
      spdlog::debug("metadata: cannot store the leader term: {}", error.what());
      lock.lock();
      term_changed_.wait_for(lock, stop_token, kRetryInterval, [] { return false; });
      if (stop_token.stop_requested()) return;
    }
  }
}

}  // namespace orbitwarp
