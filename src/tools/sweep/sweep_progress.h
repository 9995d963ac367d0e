#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <string>

#include "run/run_status.h"
#include "run/timing.h"
#include "tools/sweep/sweep_plan.h"

namespace orbitwarp {

/// Prints a line to standard error when a run ends, and a summary every few seconds. Thread-safe.
class SweepProgress {
 public:
  /// `finished_count` of the `run_count` runs were finished by an earlier invocation.
  SweepProgress(std::size_t run_count, std::size_t finished_count);

  void record_status(const SweepRun& run, const RunStatus& status);
  void record_success(const SweepRun& run);
  void record_failure(const SweepRun& run, std::string_view reason);

 private:
  void record_end(const SweepRun& run, std::string_view outcome);
  /// Requires `mutex_`.
  void print_summary() const;

  const std::size_t run_count_;
  const std::size_t initial_count_;
  const SteadyClock::time_point start_time_ = SteadyClock::now();

  std::mutex mutex_;
  std::size_t ended_count_;
  std::map<std::string, RunStatus> active_runs_;
  SteadyClock::time_point next_summary_time_;
};

}  // namespace orbitwarp
