#pragma once

#include <deque>
#include <future>
#include <map>
#include <optional>
#include <vector>

#include "base/task_thread.h"
#include "parallel/worker/machine_context.h"

namespace orbitwarp {

/// Feeds a Planner its delayed link counters and demand, and checkpoints them. If no plan depends
/// on results, the links of the next epoch are planned on another thread, beside the routes of this
/// one. With short epochs, a third thread keeps both one epoch ahead of the placement.
///
/// The checkpoint after epoch `k` holds the planner as it was before epoch `k`, and the counters of
/// epochs `k - 2` to `k`. A restart plans epoch `k` again, because routers may still use its
/// routes. The state before epoch 0 includes the result of the steady start. A checkpoint within an
/// epoch holds the same as that before it, and one within epoch 0 the state before that epoch.
class PlanSequence {
 public:
  /// Maps shared memory, so it must precede the fork of the workers.
  explicit PlanSequence(MachineContext& machine);

  /// Forgets all plans, and continues with a new planner. A scheme may restore its state only into
  /// a new instance.
  void replace_planner();
  Planner& get_planner() { return *planner_; }

  bool needs_counters() const { return planner_->needs_counters(); }
  bool needs_demand() const { return planner_->needs_demand(); }
  bool needs_measurements() const { return needs_counters() || needs_demand(); }

  /// `counters` are the sums over all machines. Needed only if needs_counters().
  void add_counters(Epoch epoch, std::vector<LinkCounters> counters);
  /// The same for needs_demand().
  void add_created_bytes(Epoch epoch, std::vector<std::uint64_t> created_bytes);

  /// Epochs are planned in order. The routes overwrite the arena of the epoch's slot. `keep_state`
  /// allows encode_checkpoint(epoch).
  EpochPlan plan_epoch(Epoch epoch, bool keep_state);
  /// Holds the links of a planned `epoch`, and has room for its other data. Unlike the slot, it
  /// stays valid until plan_epoch(epoch + 3).
  Arena& get_link_arena(Epoch epoch) { return link_arenas_[epoch % link_arenas_.size()]; }

  /// The checkpoint after `epoch`, which is among the last three to have been planned. No later
  /// counters may have been added.
  Bytes encode_checkpoint(Epoch epoch) const;
  /// Prepares plan_epoch(epoch), from the result of encode_checkpoint(epoch).
  void restore_checkpoint(Epoch epoch, ByteView checkpoint);

 private:
  struct PlannedLinks {
    /// Planner::save_link_state before the epoch, if it was kept.
    Bytes previous_state;
    LinkPlan plan;
  };
  struct PlannedEpoch {
    /// Planner::save_state before the epoch, if it was kept.
    Bytes previous_state;
    EpochPlan plan;
  };

  std::span<const LinkCounters> get_counters(Epoch epoch) const;
  CreatedBytes get_created_bytes(Epoch epoch) const;
  PlannedLinks plan_links(Epoch epoch, bool keep_state);
  PlannedEpoch plan_routes(Epoch epoch, bool keep_state);

  const MachineContext& machine_;
  /// That of `machine_`, or `own_planner_`.
  Planner* planner_;
  std::optional<Planner> own_planner_;
  EpochSlots& slots_;
  Epoch end_epoch_;
  bool plans_links_ahead_;
  bool plans_routes_ahead_;
  std::deque<Arena> link_arenas_;
  std::map<Epoch, std::vector<LinkCounters>> counters_;
  std::map<Epoch, std::vector<std::uint64_t>> created_bytes_;
  /// By epoch: the planner's state before it.
  std::map<Epoch, Bytes> kept_states_;
  std::future<PlannedLinks> next_links_;
  std::future<PlannedEpoch> next_epoch_;
  TaskThread link_thread_;
  /// Its task waits for `link_thread_`, so it must be destroyed first.
  TaskThread route_thread_;
};

}  // namespace orbitwarp
