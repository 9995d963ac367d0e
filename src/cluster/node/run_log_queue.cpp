#include "cluster/node/run_log_queue.h"

#include "base/disk_probe.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxLineCount = 10'000;

}  // namespace

void RunLogQueue::append_line(const std::string& run_id, std::string_view message) {
  std::unique_lock lock(mutex_);
  if (lines_.size() >= kMaxLineCount) return;
  lines_.push_back({run_id, std::string(message), SteadyClock::now() + kSlowWriteTime});
  lines_changed_.notify_all();
  const SteadyClock::time_point deadline = lines_.front().deadline;
  lines_changed_.wait_until(lock, deadline, [&] { return lines_.empty(); });
}

void RunLogQueue::write_lines(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (lines_changed_.wait(lock, stop_token, [&] { return !lines_.empty(); })) {
    const Line& line = lines_.front();
    lock.unlock();
    write_line_(line.run_id, line.message);
    lock.lock();
    lines_.pop_front();
    lines_changed_.notify_all();
  }
}

}  // namespace orbitwarp
