#pragma once

#include <vector>

#include "engine/core/calendar_queue.h"

namespace orbitwarp {

inline std::vector<const VectorKernel*> list_supported_kernels() {
  std::vector<const VectorKernel*> kernels;
  for (int set = 0; set <= static_cast<int>(detect_instruction_set()); ++set)
    kernels.push_back(&get_vector_kernel(static_cast<InstructionSet>(set)));
  return kernels;
}

/// Calls `execute(event)` for the events before `bound_ns`, including those that it schedules.
void execute_until(CalendarQueue& queue, TimeNs bound_ns, auto execute) {
  for (SortedEvents& sorted = queue.get_sorted_events();;) {
    while (queue.get_next_time_ns() < std::min(bound_ns, queue.get_bucket_end_ns())) {
      const Event& event = queue.is_late_event_next() ? queue.take_late_event()
                           : sorted.is_call_next()    ? *sorted.next_call++->event
                                                      : *sorted.events[sorted.position++];
      queue.advance_clock(event.time_ns);
      execute(event);
    }
    if (queue.get_bucket_end_ns() >= bound_ns) return queue.advance_clock(bound_ns);
    queue.select_next_bucket(bound_ns - 1);
    const UnsortedEvents unsorted = queue.open_bucket(nullptr, nullptr);
    std::vector<Transmitter*> transmitters(unsorted.events.size() + VectorKernel::kPadding);
    for (const std::uint32_t index : unsorted.call_indices)
      transmitters[index] = cast_endpoint(unsorted.events[index]);
    std::vector<Transmitter*> sorted_transmitters(transmitters.size());
    queue.sort_bucket(transmitters.data(), sorted_transmitters.data());
  }
}

}  // namespace orbitwarp
