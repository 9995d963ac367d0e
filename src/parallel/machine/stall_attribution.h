// Separates the time in which a worker could not run from its working and waiting.
#pragma once

#include <vector>

#include "parallel/machine/machine_usage.h"

namespace orbitwarp {

/// What a worker and the kernel have counted, up to some time or in an interval.
struct WorkerCounts {
  double wall_s = 0;
  /// As in ThreadTimes, but kWaitingForMachines includes `peers_s`.
  CategoryTimes categories;
  std::vector<double> peers_s;
  double asleep_s = 0;
  double wakeup_delay_s = 0;
  double polling_gaps_s = 0;
  /// Without the time that a hypervisor gave to other guests, if it tells the kernel.
  double cpu_s = 0;
  /// The time in the kernel's run queue.
  double run_delay_s = 0;

  WorkerCounts subtract_counts(const WorkerCounts& earlier) const;
};

/// Attributes the consecutive intervals of one worker.
class StallAttribution {
 public:
  /// Moves time of `interval.categories` and `interval.peers_s` to kPreempted and kStalled.
  /// `pause_s` is how long the whole machine did not run, which a sleeping worker cannot notice.
  void attribute_stalls(WorkerCounts& interval, double pause_s);

 private:
  /// The CPU time of a running process is updated once per timer tick, so an interval can have
  /// more than its wall time. The next intervals have less.
  double cpu_surplus_s_ = 0;
  /// A wake-up delay is known only at its end, when earlier intervals have counted it as waiting.
  double unattributed_delay_s_ = 0;
};

}  // namespace orbitwarp
