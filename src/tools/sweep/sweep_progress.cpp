#include "tools/sweep/sweep_progress.h"

#include <fmt/core.h>

#include <cmath>

namespace orbitwarp {
namespace {

constexpr Milliseconds kFirstSummaryDelay = 1s;
constexpr Milliseconds kSummaryInterval = 5s;

}  // namespace

SweepProgress::SweepProgress(std::size_t run_count, std::size_t finished_count)
    : run_count_(run_count),
      initial_count_(finished_count),
      ended_count_(finished_count),
      next_summary_time_(start_time_ + kFirstSummaryDelay) {
  fmt::print(stderr, "[{}/{}] {} the sweep\n", finished_count, run_count,
             finished_count == 0 ? "starting" : "continuing");
}

void SweepProgress::record_status(const SweepRun& run, const RunStatus& status) {
  const std::scoped_lock lock(mutex_);
  active_runs_[run.name] = status;
  if (SteadyClock::now() < next_summary_time_) return;
  next_summary_time_ = SteadyClock::now() + kSummaryInterval;
  print_summary();
}

void SweepProgress::record_success(const SweepRun& run) { record_end(run, "finished"); }

void SweepProgress::record_failure(const SweepRun& run, std::string_view reason) {
  record_end(run, fmt::format("failed: {}", reason));
}

void SweepProgress::record_end(const SweepRun& run, std::string_view outcome) {
  const std::scoped_lock lock(mutex_);
  active_runs_.erase(run.name);
  fmt::print(stderr, "[{}/{}] {} {}\n", ++ended_count_, run_count_, run.name, outcome);
}

void SweepProgress::print_summary() const {
  double completed_count = ended_count_;
  std::map<RunState, int> state_counts;
  std::string reason;
  for (const auto& [name, status] : active_runs_) {
    completed_count += 1.0 * status.simulated_ns / status.duration_ns;
    ++state_counts[status.state];
    if (reason.empty() && !status.reason.empty())
      reason = fmt::format(" ({}: {})", name, status.reason);
  }
  std::string line = fmt::format("{:.0f}% simulated", 100 * completed_count / run_count_);
  for (const auto& [state, count] : state_counts)
    line += fmt::format(", {} {}", count, get_state_name(state));
  if (completed_count > initial_count_) {
    const long remaining_s =
        std::lround(get_elapsed_s(start_time_) * (run_count_ - completed_count) /
                    (completed_count - initial_count_));
    line += fmt::format(", {}:{:02} left", remaining_s / 60, remaining_s % 60);
  }
  fmt::print(stderr, "[{}/{}] {}{}\n", ended_count_, run_count_, line, reason);
}

}  // namespace orbitwarp
