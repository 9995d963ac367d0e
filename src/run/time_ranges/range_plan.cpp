#include "run/time_ranges/range_plan.h"

#include <algorithm>

#include "plan/planner.h"
#include "storage/json_fields.h"

namespace orbitwarp {
namespace {

/// A boundary between segments costs a checkpoint, so short epochs share a segment of this length.
constexpr TimeNs kSegmentNs = 15 * kSecond;
constexpr Epoch kMinSegmentCount = 32;

/// The wall time of a segment, relative to that on one core. Workers in lockstep wait for each
/// other.
double predict_segment_time(double core_count) { return 0.1 + 0.9 / core_count; }

}  // namespace

ORBITWARP_DEFINE_JSON_FIELDS(TimeRangePlan, range_count, segment_epochs, statistics_shape)

std::optional<std::string> find_time_range_obstacle(const Scenario& scenario) {
  if (scenario.get_epoch_count() == 1) return "the run has one epoch";
  const auto tcp_table =
      std::ranges::find(scenario.traffic, Protocol::kTcp, &TrafficTable::protocol);
  if (tcp_table != scenario.traffic.end())
    return "traffic '" + tcp_table->name + "' uses TCP, whose state depends on the whole past";
  if (needs_link_counters(scenario))
    return "a scheme reads link counters, so its plans depend on the whole past";
  return std::nullopt;
}

TimeRangePlan plan_time_ranges(const Scenario& scenario, std::uint32_t range_count) {
  const Epoch max_segment_epochs =
      scenario.get_epoch_count() / std::max(kMinSegmentCount, range_count);
  TimeRangePlan plan{.segment_epochs = std::max<Epoch>(
                         std::min<TimeNs>(kSegmentNs / scenario.epoch_ns, max_segment_epochs), 1),
                     .statistics_shape = get_statistics_shape(scenario)};
  plan.range_count = std::min(range_count, plan.count_segments());
  return plan;
}

std::uint32_t count_useful_machines(const TimeRangePlan& plan) {
  return plan.range_count != kAutomaticRangeCount ? plan.range_count
                                                  : (plan.count_segments() + 1) / 2;
}

std::uint32_t choose_range_count(const TimeRangePlan& plan, std::uint32_t machine_count,
                                 std::uint32_t core_count, std::uint32_t max_ranges_per_machine) {
  if (plan.range_count != kAutomaticRangeCount) return plan.range_count;
  // The slowest join sets the time.
  constexpr double kOverlap = kExpectedOverlapSegments + 1;
  const auto predict_time = [&](std::uint32_t ranges_per_machine) {
    const double segment_count =
        kOverlap + (plan.count_segments() - kOverlap) / (ranges_per_machine * machine_count);
    const double trial_time =
        ranges_per_machine > 1 ? kOverlap * predict_segment_time(core_count) : 0;
    const std::uint32_t range_core_count = core_count / ranges_per_machine;
    return trial_time + segment_count * predict_segment_time(range_core_count);
  };
  std::uint32_t best_count = 1;
  for (std::uint32_t count = 2; count <= std::min(core_count, max_ranges_per_machine); ++count) {
    if (predict_time(count) < predict_time(best_count)) best_count = count;
  }
  return best_count * machine_count;
}

std::vector<MachineInfo> divide_machines(std::span<const MachineInfo> machines,
                                         std::uint32_t range_count) {
  const auto get_share = [](std::uint32_t total, std::uint32_t part, std::uint32_t part_count) {
    return (total + part_count - 1 - part) / part_count;
  };
  std::vector<MachineInfo> shares;
  for (std::uint32_t index = 0; index < machines.size(); ++index) {
    const MachineInfo& machine = machines[index];
    const std::uint32_t count =
        std::min(get_share(range_count, index, machines.size()), machine.process_count);
    for (std::uint32_t range = 0; range < count; ++range) {
      MachineInfo& share = shares.emplace_back(machine);
      share.process_count = get_share(machine.process_count, range, count);
      share.core_count = std::max(get_share(machine.core_count, range, count), 1U);
    }
  }
  return shares;
}

}  // namespace orbitwarp
