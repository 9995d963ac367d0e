#pragma once

#include <map>
#include <vector>

#include "plan/planner.h"

namespace orbitwarp {

/// Feeds a Planner its delayed link counters, and checkpoints both.
///
/// The checkpoint after epoch `k` holds the planner as it was before epoch `k`, and the counters of
/// epochs `k - 2` to `k`. A restart plans epoch `k` again, because routers may still use its
/// routes.
class PlanSequence {
 public:
  explicit PlanSequence(Planner& planner) : planner_(planner) {}

  bool needs_counters() const { return planner_.needs_counters(); }

  /// `counters` are the sums over all machines. Needed only if needs_counters().
  void add_counters(Epoch epoch, std::vector<LinkCounters> counters);

  /// Epochs are planned in order. `keep_state` allows take_checkpoint(epoch).
  EpochPlan plan_epoch(Epoch epoch, Arena& arena, bool keep_state);

  /// The checkpoint after `epoch`, whose counters were the last to be added.
  Bytes take_checkpoint(Epoch epoch);
  /// Prepares plan_epoch for the epoch that ended at `checkpoint`.
  void restore_checkpoint(ByteView checkpoint);

 private:
  Planner& planner_;
  std::map<Epoch, std::vector<LinkCounters>> counters_;
  /// By epoch: the planner's state before it.
  std::map<Epoch, Bytes> kept_states_;
};

}  // namespace orbitwarp
