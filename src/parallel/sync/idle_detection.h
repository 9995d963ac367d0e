// Lets the null-message protocol skip a time in which no worker of the machine has an event.
#pragma once

#include "parallel/sync/machine_bus.h"

namespace orbitwarp {

/// Returns a time before which no worker will execute an event, or `known_ns` if no later one can
/// be proved. Valid only while no other machine sends events.
///
/// Each worker's `next_event_ns` covers the frames that it had received when it published the
/// value. If those add up to all frames sent, as read afterwards, no event is unaccounted for.
inline TimeNs find_idle_end_ns(const MachineBus& bus, TimeNs known_ns) {
  const std::uint32_t worker_count = bus.get_layout().get_worker_count();
  TimeNs end_ns = kInfiniteTime;
  std::uint64_t frame_balance = 0;
  for (PartitionIndex worker = 0; worker < worker_count; ++worker) {
    frame_balance -= bus.get_activity(worker).received_frame_count;
    end_ns = std::min(end_ns, bus.get_activity(worker).next_event_ns.load());
    if (end_ns <= known_ns) return known_ns;
  }
  for (PartitionIndex worker = 0; worker < worker_count; ++worker)
    frame_balance += bus.get_activity(worker).sent_frame_count;
  return frame_balance == 0 ? end_ns : known_ns;
}

inline void publish_activity(WorkerActivity& activity, TimeNs next_event_ns,
                             std::uint64_t received_frame_count) {
  activity.next_event_ns = next_event_ns;
  activity.received_frame_count = received_frame_count;
}

}  // namespace orbitwarp
