#pragma once

#include <memory>
#include <vector>

#include "base/arena.h"
#include "base/errors.h"
#include "parallel/worker/machine_context.h"

namespace orbitwarp {

/// The shared memory of the placements that cuts add. Constructed before the workers are forked.
class StageArenas {
 public:
  explicit StageArenas(const MachineContext& machine) {
    // The last retired stage may hold two. The current one, the next one, and a stage that a cut
    // inserts or places again each hold one more.
    constexpr std::size_t kMaxLiveCount = 5;
    const std::size_t partition_count = machine.settings.layout.get_partition_count();
    // Address space for what a placement stores by link, by flow and by pair of partitions.
    const std::size_t capacity_bytes = (64 << 20) + 1024 * bound_link_count(machine.scenario) +
                                       64 * machine.scenario.flows.size() +
                                       256 * partition_count * partition_count;
    while (machine.cuts_epochs && arenas_.size() < kMaxLiveCount) {
      arenas_.push_back(
          std::make_shared<Arena>(capacity_bytes, Arena::Sharing::kSharedOnHugePages));
    }
  }

  /// Returns an empty arena, which is in use until the result and its copies are destroyed.
  std::shared_ptr<Arena> acquire_arena() {
    for (const std::shared_ptr<Arena>& arena : arenas_) {
      if (arena.use_count() > 1) continue;
      arena->reset();
      return arena;
    }
    throw Error("all {} arenas for stages are in use", arenas_.size());
  }

 private:
  std::vector<std::shared_ptr<Arena>> arenas_;
};

}  // namespace orbitwarp
