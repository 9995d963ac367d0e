#pragma once

#include <memory>
#include <vector>

#include "base/arena.h"
#include "base/errors.h"
#include "model/plan/plan_capacity.h"

namespace orbitwarp {

/// The shared memory of the placements that cuts add. Constructed before the workers are forked.
class StageArenas {
 public:
  StageArenas(const Scenario& scenario, bool has_cuts) {
    // The last retired stage may hold two. The current one, the next one, and a stage that a cut
    // inserts or places again each hold one more.
    constexpr std::size_t kMaxLiveCount = 5;
    while (has_cuts && arenas_.size() < kMaxLiveCount) {
      arenas_.push_back(std::make_shared<Arena>(get_link_capacity_bytes(scenario),
                                                Arena::Sharing::kSharedWithChildren));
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
