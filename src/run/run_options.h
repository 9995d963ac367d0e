// The options that `run`, `submit` and `sweep` share. None can change a result.
#pragma once

#include <cstdint>
#include <optional>

#include "model/estimate/estimate.h"
#include "parallel/machine/machine_protocol.h"
#include "run/time_ranges/range_plan.h"

namespace orbitwarp {

/// The most worker processes of one run on one machine.
inline constexpr std::uint32_t kMaxProcessesPerMachine = 1024;

struct RunOptions {
  /// Absent: the count that finishes the run soonest.
  std::optional<std::uint32_t> process_count;
  /// Absent: the count that finishes the run soonest. Only a cluster reads it.
  std::optional<std::uint32_t> machine_count;
  ExecutionOptions execution;
  /// Above 1, or kAutomaticRangeCount, executes several stretches of time at once. That is the only
  /// way in which more machines speed up light traffic (journal/time-ranges.md). It is off by
  /// default because a later range starts before its state is proved, which conservative execution
  /// forbids. Turn it on for a long run without TCP or link counters, if cores are idle.
  std::uint32_t time_range_count = 1;
  /// A second node executes each machine's partition too, so that no single slow or dead node
  /// delays the run. While most nodes were noisy, that gained 13% over the quietest ones. It is off
  /// by default because it lost as much with ten quiet nodes, and replacing the slow machines was
  /// as fast on a third of the nodes (journal/mirrors-on-real-machines.md). Turn it on if most
  /// nodes are noisy, or if a lost node must cost no replay. Only a cluster reads it.
  bool uses_mirrors = false;
  /// The simulated time between two kept checkpoints. 0 keeps none.
  std::optional<double> keep_interval_s{};
};

/// Checks the schemes of `scenario`, and `options` against it. Throws InputError.
void validate_run(const Scenario& scenario, const RunOptions& options);

/// The value of Manifest::keep_epochs.
Epoch choose_keep_epochs(const Scenario& scenario, const RunOptions& options);

/// Absent if the run has a single range.
std::optional<TimeRangePlan> resolve_time_ranges(const Scenario& scenario,
                                                 const RunOptions& options);

/// Why the run gets a single range although it asked for more, or that it is likely to gain from
/// them.
std::optional<std::string> advise_on_time_ranges(const Scenario& scenario,
                                                 const RunOptions& options);

/// The number of worker processes, each on a core of its own, beyond which synchronization costs
/// more than parallelism gains.
std::uint32_t count_useful_processes(const Scenario& scenario, const RunEstimate& estimate);

/// The default number of worker processes of a local run on `core_count` cores. `useful_count` is
/// the result of count_useful_processes.
std::uint32_t choose_local_process_count(std::uint32_t useful_count, std::uint32_t core_count,
                                         std::uint32_t range_count);

}  // namespace orbitwarp
