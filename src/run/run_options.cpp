#include "run/run_options.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "model/plan/planner.h"

namespace orbitwarp {
namespace {

/// Packet events per simulated second that justify one more process.
constexpr double kEventRatePerProcess = 100'000;

/// Shorter runs spend most of their time on the start and on the overlap of ranges.
constexpr double kMinTimeRangeEvents = 5e8;
constexpr std::uint32_t kMinTimeRangeSegments = 20;

std::optional<std::string> find_single_range_reason(const Scenario& scenario,
                                                    const RunOptions& options) {
  if (options.process_count == 1) return "each range needs a process, and --processes is 1";
  return find_time_range_obstacle(scenario);
}

}  // namespace

void validate_run(const Scenario& scenario, const RunOptions& options) {
  validate_schemes(scenario);
  const std::uint32_t machine_count = options.machine_count.value_or(1);
  const std::uint32_t process_count = options.process_count.value_or(machine_count);
  if (process_count < machine_count) {
    throw InputError("--processes {} is less than --machines {}", process_count, machine_count);
  }
  if (options.uses_mirrors) {
    if (options.machine_count == 1 || options.process_count == 1) {
      throw InputError(
          "--mirrors needs at least 2 machines, not counting their mirrors, but {} is 1",
          options.machine_count == 1 ? "--machines" : "--processes");
    }
    if (options.time_range_count != 1)
      throw InputError(
          "--mirrors cannot be combined with --time-ranges, whose machines do not wait for each "
          "other");
  }
  if (process_count > scenario.get_satellite_count()) {
    throw InputError(
        "{} processes exceed the scenario's {} satellites: each process owns at least one",
        process_count, scenario.get_satellite_count());
  }
}

Epoch choose_keep_epochs(const Scenario& scenario, const RunOptions& options) {
  if (options.keep_interval_s == 0) return 0;
  const TimeNs interval_ns = options.keep_interval_s
                                 ? std::llround(*options.keep_interval_s * kSecond)
                                 : get_default_keep_interval_ns(scenario);
  return std::max<TimeNs>(interval_ns / scenario.epoch_ns, 1);
}

std::optional<TimeRangePlan> resolve_time_ranges(const Scenario& scenario,
                                                 const RunOptions& options) {
  if (options.time_range_count == 1 || find_single_range_reason(scenario, options))
    return std::nullopt;
  return plan_time_ranges(scenario, options.time_range_count);
}

std::optional<std::string> advise_on_time_ranges(const Scenario& scenario,
                                                 const RunOptions& options) {
  const bool is_requested = options.time_range_count != 1;
  const std::optional<std::string> reason = find_single_range_reason(scenario, options);
  if (is_requested && reason) return "using one time range: " + *reason;
  if (is_requested || reason) return std::nullopt;
  const double event_count = estimate_run(scenario).packet_events;
  const std::uint32_t segment_count =
      plan_time_ranges(scenario, kAutomaticRangeCount).count_segments();
  if (segment_count < kMinTimeRangeSegments || event_count < kMinTimeRangeEvents)
    return std::nullopt;
  return "--time-ranges auto is likely to make this run faster on several machines or many cores, "
         "with the same result";
}

std::uint32_t count_useful_processes(const Scenario& scenario, const RunEstimate& estimate) {
  const double event_rate =
      estimate.packet_events * kSecond / static_cast<double>(scenario.duration_ns);
  // With a few events per node and epoch, the planner needs the cores more than the workers do.
  constexpr double kLightEpochProcessCount = 4;
  const double events_per_node =
      estimate.packet_events / scenario.get_epoch_count() / scenario.get_node_count();
  return std::min({1 + event_rate / kEventRatePerProcess,
                   std::max(events_per_node, kLightEpochProcessCount),
                   static_cast<double>(scenario.get_satellite_count())});
}

std::uint32_t choose_local_process_count(std::uint32_t useful_count, std::uint32_t core_count,
                                         std::uint32_t range_count) {
  // Without spare cores, the planner of each range stalls the lockstep of the others. Light runs
  // are also slower on all cores of a large machine: see journal/large-machine.md.
  const bool needs_spare_cores =
      range_count > 1 ? core_count >= 16 : core_count >= 32 && useful_count / 2 < core_count;
  // With somewhat more events, the planner and the collector are still busy much of the time.
  const bool has_busy_planner = core_count >= 32 && useful_count / 8 < core_count;
  const std::uint32_t spare_count =
      needs_spare_cores ? core_count / 4 : (has_busy_planner ? core_count / 8 : 0);
  return std::min<std::uint64_t>(core_count - spare_count,
                                 std::uint64_t{useful_count} * range_count);
}

}  // namespace orbitwarp
