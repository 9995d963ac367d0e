// Lets the null-message protocol skip a time in which no worker of any machine has an event.
// docs/synchronization.md has the safety argument.
#pragma once

#include "parallel/sync/time_reduction.h"

namespace orbitwarp {

/// With a short lookahead, all workers of all machines stop at common times, the *horizons*, and
/// find the earliest pending event by a reduction. A horizon depends only on values that are equal
/// in all workers.
class ReductionSchedule {
 public:
  explicit ReductionSchedule(const SyncContext& context)
      : context_(context),
        step_ns_(get_step_ns(context.placement)),
        horizon_ns_(step_ns_ != kInfiniteTime ? context.placement.slices.get_start_ns()
                                              : context.placement.slices.get_end_ns()) {}

  static bool has_horizons(const Placement& placement) {
    return get_step_ns(placement) != kInfiniteTime;
  }

  /// The time of the next reduction, or the end of the epoch.
  TimeNs get_horizon_ns() const { return horizon_ns_; }

  /// Requires that the worker has executed its events before the horizon. Returns a time before
  /// which no worker has an event, and moves the horizon beyond it.
  TimeNs skip_idle_time() {
    TimeNs earliest_ns = reduce_earliest_time_ns();
    // A sender also reports events that have since been executed, but it reports each only once.
    if (earliest_ns < horizon_ns_) earliest_ns = reduce_earliest_time_ns();
    const TimeNs end_ns = context_.placement.slices.get_end_ns();
    earliest_ns = std::clamp(earliest_ns, horizon_ns_, end_ns);
    const bool has_skipped = earliest_ns - horizon_ns_ >= step_ns_;
    step_count_ = has_skipped ? 1 : std::min(2 * step_count_, kMaxStepCount);
    horizon_ns_ = std::min(earliest_ns + step_count_ * step_ns_, end_ns);
    return earliest_ns;
  }

 private:
  /// With this lookahead between all workers, null messages alone advance fast enough.
  static constexpr TimeNs kSufficientLookaheadNs = 500 * kMicrosecond;
  /// The rounds in shared memory that take as long as one between machines.
  static constexpr TimeNs kLocalRoundsPerStep = 32;
  /// Bounds the idle steps that follow a burst of events.
  static constexpr TimeNs kMaxStepCount = 256;

  /// How far null messages advance during one round between machines, or kInfiniteTime if the epoch
  /// needs no reductions.
  static TimeNs get_step_ns(const Placement& placement) {
    const TimeNs lookahead_ns =
        std::min(placement.machine_lookahead_ns, placement.global_worker_lookahead_ns);
    if (placement.machine_lookahead_ns == kInfiniteTime || lookahead_ns >= kSufficientLookaheadNs)
      return kInfiniteTime;
    return std::min(placement.machine_lookahead_ns, kLocalRoundsPerStep * lookahead_ns);
  }

  TimeNs reduce_earliest_time_ns() const {
    const TimeNs time_ns = reduce_time_ns(context_, context_.process.take_earliest_time_ns());
    context_.process.receive_events();
    return time_ns;
  }

  const SyncContext& context_;
  const TimeNs step_ns_;
  TimeNs horizon_ns_;
  /// Between the last two horizons, apart from the skipped time.
  TimeNs step_count_ = 1;
};

}  // namespace orbitwarp
