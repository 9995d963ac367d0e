#pragma once

#include <vector>

#include "parallel/placement/depth_selector.h"
#include "parallel/sync/machine_bus.h"

namespace orbitwarp {

/// Reads from the workers' timers how long a machine computed and waited.
class EpochTimer {
 public:
  EpochTimer(const MachineBus& bus, unsigned core_count)
      : bus_(bus), core_count_(core_count), totals_(bus.get_layout().get_worker_count()) {}

  /// Covers the wall time since the last call, and sets only the two times.
  EpochTiming take_timing();

 private:
  const MachineBus& bus_;
  unsigned core_count_;
  /// By worker: its seconds at the last call.
  std::vector<EpochTiming> totals_;
};

}  // namespace orbitwarp
