#include "run/profile/bottleneck.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "base/median.h"

namespace orbitwarp {
namespace {

using enum TimeCategory;

/// A machine stands out if its busiest worker is occupied this much more of the wall time.
constexpr double kMinExcessShare = 0.1;
/// Below this share of occupied time, even the busiest worker mostly waits.
constexpr double kMinBusyShare = 0.5;
/// The busiest worker's work over the mean, from which the imbalance is the cause.
constexpr double kMinImbalance = 1.5;
/// The time per event over that of the typical machine, from which the evidence mentions it.
constexpr double kMinSlowdown = 1.2;

using UsageMetric = std::function<double(const MachineUsage&)>;

double get_occupied_share(const MachineUsage& usage) {
  return usage.busiest_worker.get_occupied_s() / usage.wall_s;
}

double get_ns_per_event(const MachineUsage& usage) {
  return 1e9 * get_work_per_event_s(usage).value_or(0);
}

double get_events_per_core_s(const MachineUsage& usage) {
  return static_cast<double>(usage.packet_events) / usage.core_s;
}

/// The work of the busiest worker over the mean work of a core that has a worker.
double get_imbalance(const MachineUsage& usage) {
  const double used_core_s = std::min(usage.core_s, usage.workers.get_total_s());
  const double mean_work_s = usage.workers.get_work_s() * usage.wall_s / used_core_s;
  return mean_work_s > 0 ? usage.busiest_worker.get_work_s() / mean_work_s : 1;
}

/// The lower median, or 0 without machines.
double get_median(const std::vector<const MachineUsage*>& machines, const UsageMetric& metric) {
  std::vector<double> values(machines.size());
  std::ranges::transform(machines, values.begin(), [&](auto* usage) { return metric(*usage); });
  return compute_median(std::move(values));
}

/// Compares one machine with `others`. Without others, it names what takes the most time.
class CauseFinder {
 public:
  CauseFinder(const MachineUsage& usage, std::vector<const MachineUsage*> others)
      : usage_(usage), others_(std::move(others)) {}

  void set_cause(Bottleneck& bottleneck) const {
    // Where all machines share their cores, more work also brings more preemption.
    const double typical_preemption = get_median(others_, [](const MachineUsage& usage) {
      return usage.busiest_worker[kPreempted] / std::max(usage.busiest_worker.get_work_s(), 1e-9);
    });
    const double work_excess = get_excess(
        [](const MachineUsage& usage) { return usage.busiest_worker.get_work_s() / usage.wall_s; });
    const double explained_preemption = std::max(work_excess, 0.0) * typical_preemption;
    double max_excess = work_excess;
    set_work_cause(bottleneck);
    for (const TimeCategory category :
         {kLoading, kPlanning, kReplicating, kSending, kDisk, kPreempted, kStalled}) {
      const auto get_share = [&](const MachineUsage& usage) {
        return usage.busiest_worker[category] / usage.wall_s;
      };
      const double excess =
          get_excess(get_share) - (category == kPreempted ? explained_preemption : 0);
      if (excess <= max_excess) continue;
      max_excess = excess;
      bottleneck.cause = kTimeCategoryNames[static_cast<std::size_t>(category)];
      bottleneck.evidence = fmt::format("its busiest worker spent {:.0f}% of the time in `{}`",
                                        100 * get_share(usage_), bottleneck.cause);
      if (!others_.empty()) {
        bottleneck.evidence += fmt::format(", against {:.0f}% on the typical machine",
                                           100 * get_median(others_, get_share));
      }
    }
    if (bottleneck.cause != "slower" && get_ratio(get_ns_per_event) >= kMinSlowdown)
      bottleneck.evidence += "; also, " + describe_event_cost();
  }

 private:
  std::string describe_event_cost() const {
    return fmt::format("an event took {:.0f} ns, against {:.0f} ns on the typical machine",
                       get_ns_per_event(usage_), get_median(others_, get_ns_per_event));
  }

  double get_excess(const UsageMetric& metric) const {
    return metric(usage_) - get_median(others_, metric);
  }
  double get_ratio(const UsageMetric& metric) const {
    const double median = get_median(others_, metric);
    return median > 0 ? metric(usage_) / median : 1;
  }

  void set_work_cause(Bottleneck& bottleneck) const {
    const double cost_ratio = get_ratio(get_ns_per_event);
    const double event_ratio = get_ratio(get_events_per_core_s);
    const bool is_imbalanced = others_.empty()
                                   ? get_imbalance(usage_) >= kMinImbalance
                                   : get_ratio(get_imbalance) > std::max(cost_ratio, event_ratio);
    if (is_imbalanced) {
      bottleneck.cause = "imbalance";
      bottleneck.evidence =
          fmt::format("its busiest worker had {:.2f} times the mean work", get_imbalance(usage_));
    } else if (others_.empty()) {
      bottleneck.cause = "computing";
      bottleneck.evidence = fmt::format(
          "its busiest worker worked {:.0f}% of the time, and an event took {:.0f} ns",
          100 * usage_.busiest_worker.get_work_s() / usage_.wall_s, get_ns_per_event(usage_));
    } else if (cost_ratio > event_ratio) {
      bottleneck.cause = "slower";
      bottleneck.evidence = describe_event_cost();
    } else {
      bottleneck.cause = "more_work";
      bottleneck.evidence = fmt::format(
          "each of its cores had {:.2f} times the events of the typical machine", event_ratio);
    }
  }

  const MachineUsage& usage_;
  const std::vector<const MachineUsage*> others_;
};

}  // namespace

std::optional<double> get_work_per_event_s(const MachineUsage& usage) {
  if (usage.packet_events == 0) return std::nullopt;
  return usage.workers.get_work_s() / static_cast<double>(usage.packet_events);
}

void remove_busier_copies(MachineUsages& machines,
                          const std::map<std::string, std::string>& mirrors) {
  for (const auto& [first_name, second_name] : mirrors) {
    if (!machines.contains(first_name) || !machines.contains(second_name)) continue;
    const auto get_share = [&](const std::string& name) {
      const MachineUsage& usage = machines.at(name);
      return usage.wall_s > 0 ? get_occupied_share(usage) : 1;
    };
    machines.erase(get_share(first_name) > get_share(second_name) ? first_name : second_name);
  }
}

std::optional<Bottleneck> find_bottleneck(const MachineUsages& machines) {
  std::vector<const MachineUsage*> measured;
  for (const auto& [name, usage] : machines) {
    if (usage.wall_s > 0) measured.push_back(&usage);
  }
  if (measured.empty()) return std::nullopt;
  // Machines that took part in a run for different times compare by seconds, not by shares.
  const double median_share = get_median(measured, get_occupied_share);
  const auto& [name, limiting] = *std::ranges::max_element(machines, {}, [&](const auto& machine) {
    const MachineUsage& candidate = machine.second;
    return std::pair(candidate.wall_s > 0,
                     candidate.busiest_worker.get_occupied_s() - median_share * candidate.wall_s);
  });
  std::erase(measured, &limiting);
  const double share = get_occupied_share(limiting);
  const double excess_share =
      measured.empty() ? 0 : share - get_median(measured, get_occupied_share);
  Bottleneck bottleneck{.machine = name, .excess_s = excess_share * limiting.wall_s};
  if (excess_share >= kMinExcessShare) {
    CauseFinder(limiting, std::move(measured)).set_cause(bottleneck);
  } else if (share >= kMinBusyShare) {
    CauseFinder(limiting, {}).set_cause(bottleneck);
    if (!measured.empty()) bottleneck.evidence += "; the typical machine is as busy";
  } else {
    bottleneck.cause = "waiting";
    bottleneck.evidence =
        fmt::format("even the busiest worker of the busiest machine waited {:.0f}% of the time",
                    100 * limiting.busiest_worker.get_waiting_s() / limiting.wall_s);
  }
  return bottleneck;
}

}  // namespace orbitwarp
