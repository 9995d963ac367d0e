#pragma once

#include <mutex>

#include "base/files.h"
#include "parallel/machine/machine_protocol.h"
#include "parallel/machine/stall_attribution.h"
#include "parallel/worker/machine_context.h"

namespace orbitwarp {

/// Derives the MachineUsage from the workers' timers and the kernel's counters. Thread-safe.
class UsageMeter {
 public:
  /// The machine process started at `start_time_s`, and began to fork at `loaded_time_s`.
  UsageMeter(const MachineContext& machine, const WorkersStarted& workers, double start_time_s,
             double loaded_time_s);

  /// The body of the thread that samples the workers, and notices when the machine is paused.
  [[noreturn]] void sample_periodically();

  /// From the start of the machine process to the last sample.
  MachineUsage get_usage() const;
  /// The same after a new sample.
  MachineUsage sample_usage();
  /// Makes both count from now on.
  void reset_usage();

 private:
  struct SampledWorker {
    int pid;
    WorkerCounts counts;
    StallAttribution attribution{};
  };

  void detect_pause();
  void take_sample();
  /// Returns the share of each category in the time for which the planner delays the workers.
  CategoryTimes sample_planner();
  WorkerCounts sample_worker(PartitionIndex index);

  const MachineContext& machine_;
  const unsigned core_count_;

  mutable std::mutex mutex_;
  std::vector<SampledWorker> workers_;
  WorkerCounts planner_counts_;
  MachineUsage usage_;
  double sample_time_s_;

  /// The scheduler's statistics for the thread of sample_periodically.
  FileDescriptor scheduler_statistics_;
  double tick_time_s_ = read_clock_s();
  double tick_run_delay_s_ = 0;
  /// Since the last sample.
  double pause_s_ = 0;
};

}  // namespace orbitwarp
