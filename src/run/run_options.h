// The options that `run`, `submit` and `sweep` share. None can change a result.
#pragma once

#include <cstdint>
#include <optional>

#include "machine/machine_protocol.h"
#include "scenario/estimate.h"

namespace orbitwarp {

/// The most worker processes of one run on one machine.
inline constexpr std::uint32_t kMaxProcessesPerMachine = 1024;

struct RunOptions {
  /// Absent: the count that finishes the run soonest.
  std::optional<std::uint32_t> process_count;
  /// Absent: the count that finishes the run soonest. Only a cluster reads it.
  std::optional<std::uint32_t> machine_count;
  ExecutionOptions execution;
};

/// Checks the schemes of `scenario`, and `options` against it. Throws InputError.
void validate_run(const Scenario& scenario, const RunOptions& options);

/// The number of worker processes, each on a core of its own, beyond which synchronization costs
/// more than parallelism gains.
std::uint32_t count_useful_processes(const Scenario& scenario, const RunEstimate& estimate);

}  // namespace orbitwarp
