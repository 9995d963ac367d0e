#pragma once

#include <atomic>
#include <deque>

#include "base/arena.h"
#include "model/plan/epoch_plan.h"
#include "model/plan/plan_capacity.h"
#include "parallel/placement/placement.h"

namespace orbitwarp {

struct WorkerLoad {
  std::uint64_t executed_events = 0;
  double events_s = 0;
};

/// All that the machine process tells its workers about one epoch.
struct EpochContext {
  EpochPlan plan;
  Placement placement;
  /// Two per link, initially zero. Owners fill in their link directions at the end of the epoch.
  std::span<LinkCounters> counters;
  /// See CreatedBytes. Filled in like `counters`, but empty unless the scheme reads the demand.
  std::span<std::uint64_t> created_bytes;
  // Owners fill in these two at the same time.
  std::span<WorkerLoad> owner_loads;
  /// By flow: the packets that its TCP sender created. Empty if placement does not need them.
  std::span<std::uint32_t> flow_packet_counts;
  /// True if the snapshots at the end of the epoch are saved.
  bool is_checkpointed = false;
};

/// The shared memory of the epochs in progress. Constructed before the workers are forked.
///
/// Epoch `k + 2` is planned once every local worker has executed epoch `k`. It overwrites the
/// routes of epoch `k`, or of `k - 1` if route updates take time. The hand-off still reads context
/// `k`.
class EpochSlots {
 public:
  explicit EpochSlots(const Scenario& scenario)
      : keeps_previous_plan_(
            scenario.routing.boundary_delay_ns + scenario.routing.boundary_jitter_ns > 0),
        header_arena_(kHugePageBytes, Arena::Sharing::kSharedWithChildren),
        published_count_(header_arena_.construct<std::atomic<Epoch>>(1).front()),
        contexts_(header_arena_.construct<EpochContext>(3)) {
    while (arenas_.size() < (keeps_previous_plan_ ? 3 : 2)) add_arena(scenario);
  }

  /// Lets routes be planned one epoch earlier. Must precede the fork of the workers.
  void add_arena(const Scenario& scenario) {
    arenas_.emplace_back(get_plan_capacity_bytes(scenario), Arena::Sharing::kSharedWithChildren);
  }

  EpochContext& get_context(Epoch epoch) const { return contexts_[epoch % contexts_.size()]; }
  Arena& get_arena(Epoch epoch) { return arenas_[epoch % arenas_.size()]; }

  /// Null unless route updates take time.
  const EpochPlan* get_previous_plan(Epoch epoch) const {
    return keeps_previous_plan_ && epoch > 0 ? &get_context(epoch - 1).plan : nullptr;
  }

  void publish(Epoch epoch) { published_count_ = epoch + 1; }
  bool is_published(Epoch epoch) const { return epoch < published_count_; }

 private:
  bool keeps_previous_plan_;
  Arena header_arena_;
  std::atomic<Epoch>& published_count_;
  std::span<EpochContext> contexts_;
  std::deque<Arena> arenas_;
};

}  // namespace orbitwarp
