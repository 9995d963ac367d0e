#pragma once

#include <deque>

#include "cluster/leader/leader_context.h"

namespace orbitwarp {

/// Writes the leader's lines of the runs' logs on its own thread, so that a disk that hangs blocks
/// neither the scheduler nor a coordinator. Thread-safe.
class RunLogQueue {
 public:
  explicit RunLogQueue(RunLogger write_line) : write_line_(std::move(write_line)) {}

  /// Returns once the line is written, unless the disk is slow. Drops it if the queue is full.
  void append_line(const std::string& run_id, std::string_view message);

 private:
  struct Line {
    std::string run_id;
    std::string message;
    SteadyClock::time_point deadline;
  };

  void write_lines(const std::stop_token& stop_token);

  const RunLogger write_line_;
  std::mutex mutex_;
  std::condition_variable_any lines_changed_;
  /// The first is being written.
  std::deque<Line> lines_;
  Thread thread_{std::bind_front(&RunLogQueue::write_lines, this)};
};

}  // namespace orbitwarp
