#include "parallel/sync/idle_detection.h"
#include "parallel/sync/protocols.h"
#include "parallel/sync/reduction_schedule.h"

#include "parallel/sync/factors.h"
#include "base/affinity.h"
namespace orbitwarp {
namespace {

/// A shorter step costs more in promises than it gains in overlap.
constexpr TimeNs kMinStepNs = 250 * kMicrosecond;
/// The same for workers that follow each other over ordered edges.
constexpr TimeNs kMinOrderedStepNs = 30 * kMicrosecond;
/// The wake-up intervals by which an owner may lag another worker of its machine.
constexpr TimeNs kMaxLagIntervals = 4;

/// The input that limits the worker, and the promise that it has made.
struct Limit {
  TimeNs safe_time_ns;
  PartitionIndex sender = kNoPartition;
  Promise promise = 0;
};

/// No worker executes an event before `idle_end_ns`. The result is at most `horizon_ns`.
Limit find_limit(const SyncContext& context, TimeNs idle_end_ns, TimeNs horizon_ns) {
  const SliceGrid& slices = context.placement.slices;
  const bool is_fed_by_replicas = context.placement.node_map.is_replicated &&
                                  context.worker < context.bus.get_layout().owner_count;
  Limit limit{horizon_ns};
  for (const Channel& input : context.placement.workers[context.worker].inputs) {
    const Promise promise = context.bus.get_progress(input.sender).promise;
    const bool has_started = promise >= make_running_promise(slices.get_start_ns());
    TimeNs sent_ns = get_promised_time_ns(promise);
    // The sender has finished the stage. Another machine can do so before this one knows of a cut.
    if (sent_ns >= get_stage_end_ns(context) ||
        (has_started && promise == make_finished_promise(sent_ns)))
      continue;
    if (is_fed_by_replicas)
      sent_ns = std::max(sent_ns & -context.holding_interval_ns, slices.get_start_ns());
    const TimeNs safe_time_ns =
        has_started ? input.lookahead.get_safe_time_ns(slices, std::max(sent_ns, idle_end_ns))
                    : slices.get_start_ns();
    if (safe_time_ns < limit.safe_time_ns) limit = {safe_time_ns, input.sender, promise};
  }
  return limit;
}

/// Wakes the workers that wait for this one, and waits for the owners that lag too far. They must
/// store a replica's packets, and a cut cannot precede the clock of any worker, even one that has
/// no input. Returns the time of the next call.
TimeNs begin_wakeup_interval(const SyncContext& context, TimeNs clock_ns) {
  const MachineBus& bus = context.bus;
  bus.notify_all(get_progress_topic(context.worker));
  const TimeNs interval = clock_ns / context.wakeup_interval_ns;
  const Promise min_promise =
      make_finished_promise((interval - kMaxLagIntervals) * context.wakeup_interval_ns);
  for (PartitionIndex owner = 0; owner < bus.get_layout().owner_count; ++owner) {
    context.waiter.wait_until(get_progress_topic(owner),
                              [&] { return bus.get_progress(owner).promise >= min_promise; });
  }
  return (interval + 1) * context.wakeup_interval_ns;
}

/// Follows the worker's own finished promise.
void receive_events_before_cut(const SyncContext& context, TimeNs cut_ns) {
  const MachineBus& bus = context.bus;
  for (const Channel& input : context.placement.workers[context.worker].inputs) {
    context.waiter.wait_until(get_progress_topic(input.sender), [&] {
      return bus.get_progress(input.sender).promise >= make_finished_promise(cut_ns);
    });
  }
  context.process.receive_events();
  // The hand-off may give the worker earlier events than those that it has published.
  publish_activity(bus.get_activity(context.worker), cut_ns,
                   context.process.get_received_frame_count());
}

}  // namespace

SyncCounts run_null_message_protocol(const SyncContext& context) {
  const MachineBus& bus = context.bus;
  const auto dependents = context.placement.workers[context.worker].dependents;
  const TimeNs end_ns = context.placement.slices.get_end_ns();
  // Two neighbors that each used their whole allowance before promising would take turns instead of
  // running at the same time. Workers that share a core take turns anyway.
  const bool is_in_lockstep = !dependents.empty() && context.waiter.has_own_core();
  const TimeNs lookahead_ns = context.placement.worker_lookahead_ns;
  // Steps end at multiples of this. It never stops the worker with the least promise.
  const TimeNs unit_ns =
      std::min<TimeNs>({context.process.get_batch_interval_ns(),
                        static_cast<TimeNs>(std::bit_floor<std::uint64_t>(lookahead_ns / 2)),
                        get_max_step_unit_ns(context.placement.machine_lookahead_ns)});
  // Each worker on a path of ordered edges runs one step behind the previous one.
  const TimeNs depth = context.placement.ordered_depth;
  const TimeNs step_count =
      std::max<TimeNs>(context.steps_per_lookahead, depth == 0 ? 1 : 4 * depth);
  const TimeNs export_interval_ns = context.export_interval_ns;
  TimeNs max_step_ns =
      round_up(is_in_lockstep ? std::clamp((lookahead_ns & -unit_ns) / step_count,
                                           depth == 0 ? kMinStepNs : kMinOrderedStepNs, kMaxStepNs)
                              : kMaxStepNs,
               unit_ns);
  if (export_interval_ns > max_step_ns) {
    // The steps between two exports are equal, so that the last one is not tiny.
    const TimeNs count = (export_interval_ns + max_step_ns / 2) / max_step_ns;
    max_step_ns = round_up((export_interval_ns + count - 1) / count, unit_ns);
  }
  ReductionSchedule reductions(context);
  const auto align_time = [&](TimeNs time_ns) {
    return time_ns == reductions.get_horizon_ns() || !is_in_lockstep ? time_ns : time_ns & -unit_ns;
  };

  TimeNs wakeup_ns = context.wakeup_interval_ns == kInfiniteTime ? kInfiniteTime : 0;
  const bool skips_idle_time = context.placement.machine_lookahead_ns == kInfiniteTime &&
                               !context.placement.node_map.is_replicated;
  TimeNs idle_end_ns = 0;
  SyncCounts counts;
  // The next time at which the worker exports events. With 0, it does so at once.
  TimeNs export_ns = 0;
  const auto publish_promise = [&](Promise promise, bool exports_events) {
    bus.get_progress(context.worker).promise = promise;
    for (const PartitionIndex dependent : dependents) {
      bus.get_notifier(dependent).notify(get_progress_topic(context.worker));
    }
    counts.promises += dependents.size();
    if (!exports_events) return;
    context.process.export_events();
    bus.get_progress(context.worker).exported_promise.store(promise, std::memory_order_release);
    if (export_interval_ns > 0)
      export_ns = round_up(get_promised_time_ns(promise) + 1, export_interval_ns);
  };
  for (TimeNs clock_ns = context.placement.slices.get_start_ns();
       clock_ns < get_stage_end_ns(context); ++counts.rounds) {
    const TimeNs horizon_ns = reductions.get_horizon_ns();
    publish_promise(make_running_promise(clock_ns), clock_ns >= std::min(export_ns, horizon_ns));
    if (clock_ns >= wakeup_ns) wakeup_ns = begin_wakeup_interval(context, clock_ns);
    if (clock_ns == horizon_ns) {
      clock_ns = idle_end_ns = context.process.claim_time_ns(reductions.skip_idle_time());
      export_ns = 0;
      continue;
    }
    worker_wait_level = get_level(clock_ns, kWorkerWait);
    static const cpu_set_t all_cores = get_thread_affinity();
    static int pinning = 0;
    if (std::exchange(pinning, get_level(clock_ns, kPinning)) != get_level(clock_ns, kPinning)) {
      set_thread_affinity(all_cores);
      if (pinning) pin_thread(CPU_COUNT(&all_cores) - 1 - context.worker % CPU_COUNT(&all_cores));
    }
    const int step_level = get_level(clock_ns, kWorkerStep);
    const TimeNs step_ns = round_up(step_level == 0 ? max_step_ns : step_level == 1 ? max_step_ns / 2 : 2 * max_step_ns, unit_ns);
    Limit limit = find_limit(context, idle_end_ns, horizon_ns);
    for (; align_time(limit.safe_time_ns) <= clock_ns;
         limit = find_limit(context, idle_end_ns, horizon_ns)) {
      context.waiter.wait_until(get_progress_topic(limit.sender), [&] {
        return bus.get_progress(limit.sender).promise != limit.promise;
      });
    }
    // The promises were read first, so the inbox has every event that precedes them.
    context.process.receive_events();
    const TimeNs bound_ns =
        align_time(std::min(limit.safe_time_ns, std::max(clock_ns, idle_end_ns) + step_ns));
    clock_ns =
        context.process.claim_time_ns(export_ns > 0 ? std::min(bound_ns, export_ns) : bound_ns);
    if (context.process.execute_until(clock_ns) || !skips_idle_time) continue;
    const TimeNs next_event_ns = std::min(context.process.take_earliest_time_ns(), end_ns);
    publish_activity(bus.get_activity(context.worker), next_event_ns,
                     context.process.get_received_frame_count());
    if (next_event_ns > limit.safe_time_ns) idle_end_ns = find_idle_end_ns(bus, idle_end_ns);
  }
  const TimeNs stage_end_ns = get_stage_end_ns(context);
  publish_promise(make_finished_promise(stage_end_ns), true);
  bus.notify_all(get_progress_topic(context.worker));
  if (stage_end_ns < end_ns) receive_events_before_cut(context, stage_end_ns);
  return counts;
}

}  // namespace orbitwarp
