#include "run/local_layout.h"

#include "base/available_memory.h"
#include "base/errors.h"
#include "base/parallel.h"

namespace orbitwarp {

LocalLayout choose_local_layout(const Scenario& scenario, const RunOptions& options,
                                const RunEstimate& estimate) {
  MachineInfo machine{.name = "localhost", .core_count = count_available_cores()};
  std::optional<TimeRangePlan> time_ranges = resolve_time_ranges(scenario, options);
  if (time_ranges) {
    const std::uint32_t core_count =
        std::min(machine.core_count, options.process_count.value_or(machine.core_count));
    time_ranges->range_count =
        choose_range_count(*time_ranges, 1, core_count,
                           get_available_memory_bytes() / estimate.get_memory_bytes(core_count));
    if (time_ranges->range_count == 1) time_ranges.reset();
  }
  machine.process_count = options.process_count.value_or(
      choose_local_process_count(count_useful_processes(scenario, estimate), machine.core_count,
                                 time_ranges ? time_ranges->range_count : 1));
  if (machine.process_count > kMaxProcessesPerMachine) {
    throw InputError("--processes {} exceeds the limit of {} on one machine", machine.process_count,
                     kMaxProcessesPerMachine);
  }
  machine.core_count = std::min(machine.core_count, machine.process_count);
  return {machine, time_ranges};
}

}  // namespace orbitwarp
