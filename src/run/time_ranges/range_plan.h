// Whether a run can use time ranges, and how many. See docs/time-ranges.md.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "parallel/worker/machine_job.h"
#include "results/statistics/statistics_shape.h"

namespace orbitwarp {

struct Scenario;

/// The value of `--time-ranges auto`.
inline constexpr std::uint32_t kAutomaticRangeCount = 0;

/// The segments that a range typically executes before its state equals its predecessor's.
inline constexpr double kExpectedOverlapSegments = 4;

/// If ranges stop joining, a run may exceed the time of one machine by this share.
inline constexpr double kMaxLossShare = 0.15;

/// All that the control plane needs to know of the scenario to execute it in time ranges.
struct TimeRangePlan {
  /// The ranges that run at a time, or kAutomaticRangeCount.
  std::uint32_t range_count = kAutomaticRangeCount;
  /// Ranges start, are compared and end their segments at the multiples of this epoch.
  Epoch segment_epochs = 1;
  StatisticsShape statistics_shape;
  /// By equal slice of the run: the scheduled packets, in percent of their mean. Not empty.
  std::vector<std::uint32_t> load_percents = std::vector<std::uint32_t>(1, 100);

  std::uint32_t count_segments() const {
    return (statistics_shape.epoch_count + segment_epochs - 1) / segment_epochs;
  }
};

void to_json(nlohmann::json& json, const TimeRangePlan& plan);
void from_json(const nlohmann::json& json, TimeRangePlan& plan);

/// The reason why ranges of `scenario` can never join, if there is one.
std::optional<std::string> find_time_range_obstacle(const Scenario& scenario);

/// Requires that `scenario` has no obstacle.
TimeRangePlan plan_time_ranges(const Scenario& scenario, std::uint32_t range_count);

/// The wall time of a segment, relative to that on one core.
double predict_segment_time(double core_count);

/// The most machines that `plan` can keep busy.
std::uint32_t count_useful_machines(const TimeRangePlan& plan);

/// The ranges that run at a time on `machine_count` machines, each of which runs workers on
/// `core_count` cores and has the memory for `max_ranges_per_machine`.
std::uint32_t choose_range_count(const TimeRangePlan& plan, std::uint32_t machine_count,
                                 std::uint32_t core_count, std::uint32_t max_ranges_per_machine);

/// Divides the processes and cores of `machines` among `range_count` ranges, or fewer if processes
/// are short. A range never spans machines.
std::vector<MachineInfo> divide_machines(std::span<const MachineInfo> machines,
                                         std::uint32_t range_count);

}  // namespace orbitwarp
