#include "parallel/sync/protocols.h"
#include "parallel/sync/time_reduction.h"

namespace orbitwarp {

TimeNs reduce_time_ns(const SyncContext& context, TimeNs time_ns) {
  WindowReduction& window = context.bus.get_window();
  const MachineLayout& layout = context.bus.get_layout();
  const std::uint64_t round = window.global_round;
  TimeNs partial_ns = window.partial_time_ns;
  while (time_ns < partial_ns &&
         !window.partial_time_ns.compare_exchange_weak(partial_ns, time_ns)) {
  }
  if (++window.arrived_count == layout.get_worker_count()) {
    window.arrived_count = 0;
    const TimeNs local_time_ns = window.partial_time_ns.exchange(kInfiniteTime);
    if (context.placement.machine_lookahead_ns == kInfiniteTime) {
      context.bus.publish_window_time(local_time_ns);
    } else {
      // The relay completes the reduction with the other machines.
      window.local_time_ns = local_time_ns;
      ++window.local_round;
    }
  }
  context.waiter.wait_until(kWindowTopic, [&] { return window.global_round != round; });
  return window.global_time_ns;
}

SyncCounts run_window_protocol(const SyncContext& context) {
  const SliceGrid& slices = context.placement.slices;
  std::atomic<Promise>& promise = context.bus.get_progress(context.worker).promise;
  SyncCounts counts;
  for (;; ++counts.rounds) {
    context.process.export_events();
    // Senders account for the events in transit, which have all arrived after the reduction.
    const TimeNs earliest_ns = reduce_time_ns(context, context.process.take_earliest_time_ns());
    const TimeNs claimed_ns = context.process.claim_time_ns(earliest_ns);
    context.process.receive_events();
    if (claimed_ns >= get_stage_end_ns(context)) break;
    TimeNs bound_ns = std::min(slices.get_end_ns(), earliest_ns + kMaxStepNs);
    for (const Channel& input : context.placement.workers[context.worker].inputs) {
      bound_ns = std::min(bound_ns, input.lookahead.get_safe_time_ns(slices, earliest_ns));
    }
    promise = make_running_promise(earliest_ns);
    context.process.execute_until(context.process.claim_time_ns(bound_ns));
  }
  promise = make_finished_promise(get_stage_end_ns(context));
  return counts;
}

}  // namespace orbitwarp
