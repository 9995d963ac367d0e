#include "cluster/scheduler/machine_history.h"

#include <cmath>

#include "base/median.h"
#include "cluster/scheduler/node_speeds.h"

namespace orbitwarp {
namespace {

/// A sample covers at least 2 s, which derive_conditions needs.
constexpr std::size_t kMaxSampleCount = 150;
/// A machine's present condition is its mean over the first, and its usual one over the second.
constexpr double kShortWindowS = 10;
constexpr double kLongWindowS = 60;
/// If most machines of a run lose more than this to the hypervisor, a spare may still be better.
constexpr double kMaxTypicalPausedShare = 0.05;
/// A machine's delay must exceed the typical one by this factor.
constexpr double kMinSlowRatio = 1.1;
/// From this factor on, half of the hold time already loses about as much as a switch costs.
constexpr double kMinSevereRatio = 3;
/// A single pause makes one long sample, which must not pass for a lasting phase.
constexpr double kMaxCountedSampleS = 3;
/// However long other phases were, one of this length has lasted.
constexpr double kMaxPhaseS = 120;
/// This many slow phases of one machine within the window predict more.
constexpr int kMinRecurringPhaseCount = 3;
constexpr double kRecurrenceWindowS = 120;

}  // namespace

void MachineHistory::start_generation() {
  usages_.clear();
  generation_s_ = 0;
}

void MachineHistory::record_usage(const std::vector<MachineMeasurement>& machines,
                                  const NodeResources& capacities,
                                  const NodeNames& colocated_names) {
  std::vector<MachineMeasurement> intervals;
  for (const MachineMeasurement& machine : machines) {
    // The start-up says nothing about a machine.
    if (machine.usage.packet_events == 0) return;
    const MachineUsage& earlier = usages_.try_emplace(machine.name, machine.usage).first->second;
    MachineMeasurement& interval = intervals.emplace_back();
    interval.name = machine.name;
    interval.recent_usage = machine.usage.subtract_usage(earlier);
  }
  const std::map<std::string, NodeCondition> conditions = derive_conditions({intervals});
  if (machines.empty() || conditions.size() < machines.size()) return;

  Sample& sample = samples_.emplace_front();
  for (const MachineMeasurement& interval : intervals) {
    const MachineUsage& usage = interval.recent_usage;
    NodeCondition condition = conditions.at(interval.name);
    if (const auto node = capacities.find(interval.name); node != capacities.end()) {
      condition.excess_round_trip_s = node->second.condition.excess_round_trip_s;
    }
    sample.machines[interval.name] = {
        colocated_names.contains(interval.name) ? condition.exclude_contention() : condition,
        usage.busiest_worker.get_work_s() / usage.wall_s};
    sample.duration_s += usage.wall_s / static_cast<double>(intervals.size());
    sample.packet_events += usage.packet_events;
  }
  for (const MachineMeasurement& machine : machines) usages_[machine.name] = machine.usage;
  generation_s_ += sample.duration_s;
  if (samples_.size() > kMaxSampleCount) samples_.pop_back();
}

double MachineHistory::compute_event_rate(double duration_s) const {
  double total_s = 0;
  double event_count = 0;
  for (auto sample = samples_.begin(); sample != samples_.end() && total_s < duration_s; ++sample) {
    total_s += sample->duration_s;
    event_count += static_cast<double>(sample->packet_events);
  }
  return total_s > 0 ? event_count / total_s : 0;
}

MachineForecast MachineHistory::average_samples(const std::string& name, double duration_s) const {
  MachineForecast mean{{.is_measured = true}};
  double total_s = 0;
  for (const Sample& sample : samples_) {
    if (total_s >= duration_s || !sample.machines.contains(name)) break;
    const MachineForecast& machine = sample.machines.at(name);
    total_s += sample.duration_s;
    const double weight = sample.duration_s / total_s;
    for (const auto member : {&NodeCondition::stall_share, &NodeCondition::preempted_share,
                              &NodeCondition::slowdown, &NodeCondition::excess_round_trip_s})
      mean.condition.*member = std::lerp(mean.condition.*member, machine.condition.*member, weight);
    mean.work_share = std::lerp(mean.work_share, machine.work_share, weight);
  }
  return mean;
}

MachineHistory::SlowPhases MachineHistory::measure_slow_phases(const std::string& name,
                                                               double min_delay) const {
  SlowPhases phases;
  bool is_current = true;
  double phase_s = 0;
  // One quiet sample does not end a phase.
  double gap_s = 0;
  double age_s = 0;
  for (const Sample& sample : samples_) {
    if (!sample.machines.contains(name)) break;
    const double duration_s = std::min(sample.duration_s, kMaxCountedSampleS);
    age_s += sample.duration_s;
    if (sample.machines.at(name).condition.get_delay() >= min_delay) {
      if (age_s <= kRecurrenceWindowS) {
        phases.recent_s += duration_s;
        phases.recent_count += phase_s == 0 ? 1 : 0;
      }
      phase_s += std::exchange(gap_s, 0) + duration_s;
      double& longest_s = is_current ? phases.current_s : phases.longest_ended_s;
      longest_s = std::max(longest_s, phase_s);
    } else if (phase_s > 0 && gap_s == 0) {
      gap_s = duration_s;
    } else {
      is_current = false;
      phase_s = gap_s = 0;
    }
  }
  return phases;
}

RunForecast MachineHistory::forecast_machines(double hold_s, double severe_hold_s) const {
  RunForecast forecast;
  if (generation_s_ == 0) return forecast;
  for (const auto& [name, sample] : samples_.front().machines)
    forecast.machines[name] = average_samples(name, kLongWindowS);
  const auto compute_typical = [&](const auto& get_value) {
    std::vector<double> values;
    for (const auto& [name, machine] : forecast.machines) {
      if (!machine.is_slow()) values.push_back(get_value(machine));
    }
    return compute_median(std::move(values));
  };
  const auto get_preempted_share = [](const MachineForecast& machine) {
    return machine.condition.preempted_share;
  };
  const auto get_stall_share = [](const MachineForecast& machine) {
    return machine.condition.stall_share;
  };
  NodeCondition& typical = forecast.typical_machine.condition;
  typical.stall_share = std::min(compute_typical(get_stall_share),
                                 compute_typical(get_preempted_share) + kMaxTypicalPausedShare);
  forecast.typical_machine.work_share = compute_typical(std::mem_fn(&MachineForecast::work_share));

  const double typical_factor = 1 + typical.get_delay();
  for (auto& [name, machine] : forecast.machines) {
    MachineForecast recent = average_samples(name, kShortWindowS);
    const double factor = 1 + recent.condition.get_delay();
    if (factor < kMinSlowRatio * typical_factor) continue;
    const double min_delay = std::sqrt(factor * typical_factor) - 1;
    double longest_ended_s = 0;
    std::vector<double> recent_durations_s;
    for (const auto& [other_name, other] : forecast.machines) {
      const SlowPhases other_phases = measure_slow_phases(other_name, min_delay);
      longest_ended_s = std::max(longest_ended_s, other_phases.longest_ended_s);
      recent_durations_s.push_back(other_phases.recent_s);
    }
    const SlowPhases phases = measure_slow_phases(name, min_delay);
    machine.slow_duration_s = recent.slow_duration_s = phases.current_s;
    machine.is_severe = recent.is_severe = factor >= kMinSevereRatio * typical_factor;
    machine.required_duration_s = recent.required_duration_s = std::max(
        recent.is_severe ? severe_hold_s : hold_s, std::min(2 * longest_ended_s, kMaxPhaseS));
    const double excess_s = phases.recent_s - 2 * compute_median(std::move(recent_durations_s));
    if (recent.is_slow()) {
      machine = recent;
    } else if (phases.recent_count >= kMinRecurringPhaseCount && excess_s >= hold_s) {
      // It keeps the mean condition of the long window, which includes the quiet phases.
      machine.slow_duration_s = excess_s;
      machine.required_duration_s = hold_s;
      machine.is_recurring = true;
    }
  }
  typical.stall_share = std::max(typical.stall_share, compute_typical(get_stall_share));
  return forecast;
}

}  // namespace orbitwarp
