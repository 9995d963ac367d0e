#pragma once

#include <atomic>
#include <deque>
#include <optional>

#include "base/arena.h"
#include "model/plan/epoch_plan.h"
#include "model/plan/plan_capacity.h"
#include "parallel/placement/placement.h"
#include "parallel/worker/stage_end.h"

namespace orbitwarp {

struct WorkerLoad {
  std::uint64_t executed_events = 0;
  double events_s = 0;
};

/// All that the machine process tells its workers about one stage.
struct EpochContext {
  Stage stage = 0;
  /// The start of the epoch, or a cut. The end is in a StageEnd.
  TimeNs start_ns = 0;
  EpochPlan plan;
  /// Empty unless route updates take time.
  std::optional<EpochPlan> previous_plan;
  Placement placement;
  /// Two per link, shared by the stages of the epoch. Owners add to them at the end of each stage.
  std::span<LinkCounters> counters;
  /// See CreatedBytes. Filled in like `counters`, but empty unless the scheme reads the demand.
  std::span<std::uint64_t> created_bytes;
  // Owners fill in these two at the same time. They cover this stage alone.
  std::span<WorkerLoad> owner_loads;
  /// By flow: the packets that its TCP sender created. Empty if placement does not need them.
  std::span<std::uint32_t> flow_packet_counts;
  // By machine. Empty unless this machine estimates the speeds of all.
  /// See predict_work_per_event.
  std::span<const double> work_per_event;
  /// The relative loads for which `placement` was computed.
  std::span<const double> placed_speeds;
  /// True if the snapshots at the end of the epoch are saved. Those of a cut always are.
  bool is_checkpointed = false;

  bool follows_cut() const { return start_ns > plan.start_ns; }
};

/// The shared memory of the epochs in progress. Constructed before the workers are forked.
///
/// Epoch `k + 2` is planned once every local worker has executed epoch `k`. It overwrites the
/// routes of epoch `k`, or of `k - 1` if route updates take time. The hand-off still reads the
/// context of its last stage.
class EpochSlots {
 public:
  EpochSlots(const Scenario& scenario, std::size_t worker_count)
      : keeps_previous_plan_(
            scenario.routing.boundary_delay_ns + scenario.routing.boundary_jitter_ns > 0),
        header_arena_(kHugePageBytes, Arena::Sharing::kSharedWithChildren),
        published_count_(header_arena_.construct<std::atomic<Epoch>>(1).front()),
        locked_stage_(header_arena_.construct<std::atomic<Stage>>(1, kNoStage).front()),
        contexts_(header_arena_.construct<EpochContext>(3)),
        ends_(header_arena_.construct<StageEnd>(contexts_.size())),
        claims_(header_arena_.construct<TimeClaim>(worker_count)) {
    while (arenas_.size() < (keeps_previous_plan_ ? 3 : 2)) add_arena(scenario);
  }

  /// Lets routes be planned one epoch earlier. Must precede the fork of the workers.
  void add_arena(const Scenario& scenario) {
    arenas_.emplace_back(get_plan_capacity_bytes(scenario), Arena::Sharing::kSharedOnHugePages);
  }

  EpochContext& get_context(Stage stage) const { return contexts_[stage % contexts_.size()]; }
  StageEnd& get_stage_end(Stage stage) const { return ends_[stage % ends_.size()]; }
  /// By worker.
  std::span<TimeClaim> get_claims() const { return claims_; }
  Arena& get_arena(Epoch epoch) { return arenas_[epoch % arenas_.size()]; }

  /// True if route updates take time.
  bool keeps_previous_plan() const { return keeps_previous_plan_; }

  /// Also withdraws the next stage, which no worker may have read.
  void publish(Stage stage) { published_count_ = stage + 1; }
  bool is_published(Stage stage) const { return stage < published_count_; }

  /// From a cut until the planner has saved the epoch's totals, the next stage must not add to
  /// them.
  void lock_totals(Stage stage) { locked_stage_ = stage; }
  void unlock_totals() { locked_stage_ = kNoStage; }
  bool are_totals_writable(Stage stage) const { return stage != locked_stage_; }

 private:
  static constexpr Stage kNoStage = std::numeric_limits<Stage>::max();

  bool keeps_previous_plan_;
  Arena header_arena_;
  std::atomic<Epoch>& published_count_;
  std::atomic<Stage>& locked_stage_;
  std::span<EpochContext> contexts_;
  std::span<StageEnd> ends_;
  std::span<TimeClaim> claims_;
  std::deque<Arena> arenas_;
};

}  // namespace orbitwarp
