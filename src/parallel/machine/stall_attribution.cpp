#include "parallel/machine/stall_attribution.h"

#include <algorithm>
#include <span>

namespace orbitwarp {
namespace {

using enum TimeCategory;

constexpr double kMaxTimerTickS = 0.01;
constexpr std::array kWorkingCategories = {kComputing, kReplicating, kHandoff, kOutput, kSending};
constexpr std::array kWaitingCategories = {kLoading, kPlanning, kDisk, kWaitingForWorkers,
                                           kWaitingForMachines};

/// Removes up to `max_s` from `categories`, in proportion to their times. Returns how much.
double remove_time(CategoryTimes& times, std::span<const TimeCategory> categories, double max_s) {
  double total_s = 0;
  for (const TimeCategory category : categories) total_s += times[category];
  if (total_s <= 0 || max_s <= 0) return 0;
  const double removed_s = std::min(max_s, total_s);
  for (const TimeCategory category : categories) times[category] *= 1 - removed_s / total_s;
  return removed_s;
}

}  // namespace

WorkerCounts WorkerCounts::subtract_counts(const WorkerCounts& earlier) const {
  WorkerCounts interval = *this;
  interval.wall_s -= earlier.wall_s;
  interval.categories.add_times(earlier.categories, -1);
  for (std::size_t machine = 0; machine < earlier.peers_s.size(); ++machine)
    interval.peers_s[machine] -= earlier.peers_s[machine];
  interval.asleep_s -= earlier.asleep_s;
  interval.wakeup_delay_s -= earlier.wakeup_delay_s;
  interval.polling_gaps_s -= earlier.polling_gaps_s;
  interval.cpu_s -= earlier.cpu_s;
  interval.run_delay_s -= earlier.run_delay_s;
  return interval;
}

void StallAttribution::attribute_stalls(WorkerCounts& interval, double pause_s) {
  CategoryTimes& times = interval.categories;
  const double balance_s = interval.wall_s - interval.asleep_s - interval.cpu_s - cpu_surplus_s_;
  cpu_surplus_s_ = std::clamp(-balance_s, 0.0, kMaxTimerTickS);
  const double missing_s = std::max(balance_s, 0.0);
  const double lost_s = missing_s + interval.wakeup_delay_s;
  const double preempted_share = lost_s > 0 ? std::min(interval.run_delay_s / lost_s, 1.0) : 0;

  const double working_loss_s =
      remove_time(times, kWorkingCategories, missing_s - interval.polling_gaps_s);
  times[kPreempted] = preempted_share * working_loss_s;
  times[kStalled] = working_loss_s - times[kPreempted];

  // A polling worker that yields its core to another process has lost nothing.
  const double polling_stall_s = (1 - preempted_share) * (missing_s - working_loss_s);
  const double machine_waiting_s = times[kWaitingForMachines];
  times[kStalled] +=
      remove_time(times, kWaitingCategories, polling_stall_s + std::max(pause_s - lost_s, 0.0));
  unattributed_delay_s_ += interval.wakeup_delay_s;
  const double delay_s = remove_time(times, kWaitingCategories, unattributed_delay_s_);
  unattributed_delay_s_ -= delay_s;
  times[kPreempted] += preempted_share * delay_s;
  times[kStalled] += (1 - preempted_share) * delay_s;
  if (machine_waiting_s <= 0) return;
  for (double& peer_s : interval.peers_s) peer_s *= times[kWaitingForMachines] / machine_waiting_s;
}

}  // namespace orbitwarp
