#include "cluster/scheduler/replacement_plan.h"

#include <fmt/format.h>

#include <cmath>
#include <ranges>

#include "cluster/scheduler/layout_choice.h"

namespace orbitwarp {
namespace {

/// The least predicted speedup of a plan that keeps the number of machines, and of one that changes
/// it. The model is less sure of the latter.
constexpr double kMinReplacementSpeedup = 1.1;
constexpr double kMinResizeSpeedup = 1.25;
/// The least speedup of each change within a plan.
constexpr double kMinStepSpeedup = 1.02;
/// A dropped machine delays a run this many times as much as one that stays.
constexpr double kMinDropRatio = 1.5;

using Machines = std::map<std::string, MachineForecast>;

class ReplacementPlanner {
 public:
  ReplacementPlanner(const QueueEntry& run, const RunForecast& forecast,
                     const ReplacementOptions& options)
      : run_(run),
        typical_(forecast.typical_machine),
        options_(options),
        machines_(forecast.machines) {
    for (const auto& [name, measured] : options.spares) {
      MachineForecast spare{measured, typical_.work_share * measured.slowdown};
      spare.condition.stall_share = std::max(measured.stall_share, typical_.condition.stall_share);
      spare.condition.slowdown = std::max(measured.slowdown, 1.0);
      // The floor must not hide which of them is best.
      spares_.emplace(std::pair(measured.get_delay_class(), options.capacities.at(name).runs_etcd),
                      std::pair(name, spare));
    }
  }

  /// Several equally slow machines hide each other, so a step that gains nothing is continued.
  std::optional<ReplacementPlan> create_plan() {
    best_score_s_ = initial_time_s_ = predict_time_s(machines_);
    std::multimap<double, std::string, std::greater<>> slow_names;
    for (const auto& [name, machine] : machines_) {
      if (machine.is_slow()) slow_names.emplace(machine.condition.get_delay(), name);
    }
    for (const std::string& name : std::views::values(slow_names)) remove_machine(name);
    while (options_.may_grow && machines_.size() < run_.demand.machine_count && !spares_.empty()) {
      add_spare();
      record_step();
    }
    return best_plan_;
  }

 private:
  double predict_time_s(const Machines& machines) const {
    NodeResources capacities;
    double excess_work_share = 0;
    for (const auto& [name, machine] : machines) {
      (capacities[name] = options_.capacities.at(name)).condition = machine.condition;
      // The model assumes that a slower machine gets less work. Until then, the others wait for it.
      excess_work_share = std::max(
          excess_work_share, std::min(machine.work_share * (1 - 1 / machine.condition.slowdown),
                                      machine.work_share - typical_.work_share));
    }
    // The time of a run without events must still depend on the stalls.
    RunDemand demand = run_.demand;
    demand.event_rate = std::max(demand.event_rate, 1.0);
    return predict_layout_time_s(demand, capacities, capacities, options_.round_trip_s) /
           (1 - std::min(excess_work_share, 0.9));
  }

  /// Keeps `plan_` if it is the best so far, and fits.
  void record_step() {
    const double time_s = predict_time_s(machines_);
    const double score_s = time_s * std::pow(kMinStepSpeedup, ++step_count_);
    plan_.speedup = initial_time_s_ / time_s;
    const bool is_resized = machines_.size() != run_.layout.size();
    if (score_s > best_score_s_ ||
        plan_.speedup < (is_resized ? std::max(kMinResizeSpeedup, 2 * options_.refuted_speedup)
                                    : kMinReplacementSpeedup))
      return;
    plan_.layout = choose_layout_of(machines_);
    if (plan_.layout.empty()) return;
    best_plan_ = plan_;
    best_score_s_ = score_s;
  }

  NodeResources choose_layout_of(const Machines& machines) const {
    const auto names = std::views::keys(machines);
    return choose_layout_on(run_.demand, {names.begin(), names.end()}, options_.capacities,
                            options_.free);
  }

  void add_spare() {
    const auto spare = spares_.extract(spares_.begin());
    machines_.insert(spare.mapped());
    plan_.added_names.push_back(spare.mapped().first);
  }

  void remove_machine(const std::string& name) {
    Machines remaining = machines_;
    const NodeCondition condition = remaining.extract(name).mapped().condition;
    const auto is_unusable = [&](const auto& spare) {
      Machines extended = remaining;
      extended.insert(spare);
      return choose_layout_of(extended).empty();
    };
    while (!spares_.empty() && is_unusable(spares_.begin()->second)) spares_.erase(spares_.begin());
    // A spare must remove at least half of the delay that the machine adds.
    const bool has_spare =
        !spares_.empty() && 2 * spares_.begin()->second.second.condition.get_delay() <=
                                condition.get_delay() + typical_.condition.get_delay();
    // The model favors fewer machines for a light run, and if all stall. Neither is a reason to
    // drop one.
    const auto is_much_better = [&](const auto& other) {
      return kMinDropRatio * (1 + other.second.condition.get_delay()) <= 1 + condition.get_delay();
    };
    if (!has_spare &&
        (condition.describe_slowness().empty() || std::ranges::none_of(remaining, is_much_better)))
      return;
    machines_ = std::move(remaining);
    plan_.removed_names.push_back(name);
    if (has_spare) add_spare();
    record_step();
  }

  const QueueEntry& run_;
  const MachineForecast& typical_;
  const ReplacementOptions& options_;
  /// After the steps so far, which `plan_` lists.
  Machines machines_;
  int step_count_ = 0;
  double initial_time_s_ = 0;
  /// The best is first.
  std::multimap<std::pair<int, bool>, std::pair<std::string, MachineForecast>> spares_;
  ReplacementPlan plan_;
  std::optional<ReplacementPlan> best_plan_;
  /// Its time, with a penalty for each step.
  double best_score_s_ = 0;
};

}  // namespace

std::string ReplacementPlan::describe_change() const {
  if (removed_names.empty()) return fmt::format("adding {}", fmt::join(added_names, ", "));
  if (added_names.empty()) return fmt::format("dropping {}", fmt::join(removed_names, ", "));
  return fmt::format("replacing {} by {}", fmt::join(removed_names, ", "),
                     fmt::join(added_names, ", "));
}

std::optional<ReplacementPlan> plan_replacement(const QueueEntry& run, const RunForecast& forecast,
                                                const ReplacementOptions& options) {
  const auto is_known = [&](const auto& machine) {
    return forecast.machines.contains(machine.first) && options.capacities.contains(machine.first);
  };
  if (forecast.machines.size() != run.layout.size() || !std::ranges::all_of(run.layout, is_known))
    return std::nullopt;
  return ReplacementPlanner(run, forecast, options).create_plan();
}

NodeResources choose_layout_on(RunDemand demand, const NodeNames& names,
                               const NodeResources& capacities, const NodeResources& free) {
  if (demand.process_count && *demand.process_count < names.size()) return {};
  demand.machine_count = names.size();
  for (const auto& [name, capacity] : capacities) {
    if (!names.contains(name)) demand.avoided_nodes.insert(name);
  }
  return choose_layout(demand, capacities, free).layout;
}

}  // namespace orbitwarp
