#include "run/run_options.h"

#include <algorithm>

#include "base/errors.h"
#include "plan/planner.h"

namespace orbitwarp {
namespace {

/// Packet events per simulated second that justify one more process.
constexpr double kEventRatePerProcess = 100'000;

}  // namespace

void validate_run(const Scenario& scenario, const RunOptions& options) {
  validate_schemes(scenario);
  const std::uint32_t machine_count = options.machine_count.value_or(1);
  const std::uint32_t process_count = options.process_count.value_or(machine_count);
  if (process_count < machine_count) {
    throw InputError("--processes {} is less than --machines {}", process_count, machine_count);
  }
  if (process_count > scenario.get_satellite_count()) {
    throw InputError(
        "{} processes exceed the scenario's {} satellites: each process owns at least one",
        process_count, scenario.get_satellite_count());
  }
}

std::uint32_t count_useful_processes(const Scenario& scenario, const RunEstimate& estimate) {
  const double event_rate =
      estimate.packet_events * kSecond / static_cast<double>(scenario.duration_ns);
  return std::min<double>(1 + event_rate / kEventRatePerProcess, scenario.get_satellite_count());
}

}  // namespace orbitwarp
