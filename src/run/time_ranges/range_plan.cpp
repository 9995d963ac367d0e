#include "run/time_ranges/range_plan.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/storage/json_fields.h"
#include "model/plan/planner.h"

namespace orbitwarp {
namespace {

/// A boundary between segments costs a checkpoint, so short epochs share a segment of this length.
constexpr TimeNs kSegmentNs = 15 * kSecond;
constexpr Epoch kMinSegmentCount = 32;

/// The plan is stored with its run, so its size is bounded.
constexpr std::uint32_t kMaxLoadSliceCount = 128;

std::vector<std::uint32_t> predict_load_percents(const Scenario& scenario,
                                                 std::size_t slice_count) {
  // By slice: the change of the mean packet rate from the slice before.
  std::vector<double> rates_pps(slice_count + 2);
  const auto add_step = [&](TimeNs time_ns, double change_pps) {
    const double position =
        1.0 * std::min(time_ns, scenario.duration_ns) / scenario.duration_ns * slice_count;
    const auto slice = static_cast<std::size_t>(position);
    rates_pps[slice] += change_pps * (slice + 1 - position);
    rates_pps[slice + 1] += change_pps * (position - slice);
  };
  for (const Flow& flow : scenario.flows) {
    const int direction_count = count_directions(scenario.traffic[flow.table].protocol);
    add_step(flow.start_ns, direction_count * flow.rate_pps);
    add_step(flow.stop_ns, -direction_count * flow.rate_pps);
  }
  rates_pps.resize(slice_count);
  std::partial_sum(rates_pps.begin(), rates_pps.end(), rates_pps.begin());
  // The floor covers rounding errors, and a scenario without traffic.
  for (double& rate_pps : rates_pps) rate_pps = std::max(rate_pps, 1e-3);
  const double mean_pps = std::reduce(rates_pps.begin(), rates_pps.end()) / slice_count;
  std::vector<std::uint32_t> percents(slice_count);
  std::ranges::transform(rates_pps, percents.begin(),
                         [&](double rate_pps) { return std::lround(100 * rate_pps / mean_pps); });
  return percents;
}

}  // namespace

void to_json(nlohmann::json& json, const TimeRangePlan& plan) {
  json = {{"range_count", plan.range_count},
          {"segment_epochs", plan.segment_epochs},
          {"statistics_shape", plan.statistics_shape},
          {"load_percents", plan.load_percents}};
}

void from_json(const nlohmann::json& json, TimeRangePlan& plan) {
  json.at("range_count").get_to(plan.range_count);
  json.at("segment_epochs").get_to(plan.segment_epochs);
  json.at("statistics_shape").get_to(plan.statistics_shape);
  // Release 0.2.0 stored no load.
  plan.load_percents = json.value("load_percents", TimeRangePlan().load_percents);
}

// Workers in lockstep wait for each other.
double predict_segment_time(double core_count) { return 0.1 + 0.9 / core_count; }

std::optional<std::string> find_time_range_obstacle(const Scenario& scenario) {
  if (scenario.get_epoch_count() == 1) return "the run has one epoch";
  const auto tcp_table =
      std::ranges::find(scenario.traffic, Protocol::kTcp, &TrafficTable::protocol);
  if (tcp_table != scenario.traffic.end()) {
    return "traffic '" + tcp_table->name + "' uses " +
           (tcp_table->application ? "an application" : "TCP") +
           ", whose state depends on the whole past";
  }
  if (scenario.schedule.changes_schemes()) return "the schedule changes a scheme";
  if (needs_link_counters(scenario))
    return "a scheme reads link counters, so its plans depend on the whole past";
  if (needs_demand(scenario))
    return "the routing scheme reads the demand, which is measured in earlier epochs";
  return std::nullopt;
}

TimeRangePlan plan_time_ranges(const Scenario& scenario, std::uint32_t range_count) {
  const Epoch max_segment_epochs =
      scenario.get_epoch_count() / std::max(kMinSegmentCount, range_count);
  TimeRangePlan plan{.segment_epochs = std::max<Epoch>(
                         std::min<TimeNs>(kSegmentNs / scenario.epoch_ns, max_segment_epochs), 1),
                     .statistics_shape = get_statistics_shape(scenario)};
  plan.range_count = std::min(range_count, plan.count_segments());
  plan.load_percents =
      predict_load_percents(scenario, std::min(plan.count_segments(), kMaxLoadSliceCount));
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
    // The permitted loss must cover the restarts, the trial and a wave of twice the overlap.
    const double slowdown =
        predict_segment_time(1.0 * core_count / count) / predict_segment_time(core_count);
    if (kOverlap + 3 * kOverlap * (slowdown - 1) > kMaxLossShare * plan.count_segments()) break;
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
