#pragma once

#include <span>
#include <vector>

#include "engine/core/event.h"

namespace orbitwarp {

/// Gives the events that leave a worker a form that depends only on their set. The order in which
/// the engine emits them depends on the worker's steps, and so on timing.
class EventSorter {
 public:
  /// The fragments of an attachment keep their order, and still precede their packet. The index of
  /// the attachment, which only the sender can use, becomes 0. The result lasts until the next
  /// call.
  std::span<const Event> sort_events(std::span<const Event> events);

 private:
  std::vector<std::uint32_t> bucket_starts_;
  /// Into the argument, in the new order.
  std::vector<std::uint32_t> indices_;
  std::vector<Event> sorted_events_;
};

}  // namespace orbitwarp
