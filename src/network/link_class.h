#pragma once

#include <array>
#include <vector>

#include "base/arena.h"
#include "scenario/link_classes.h"

namespace orbitwarp {

/// LinkParameters in the form that the event loop reads.
struct alignas(kCacheLineBytes) LinkClass {
  /// By packet size, which spares each hop a division.
  std::vector<TimeNs> serialization_ns;
  /// The serialization time of a full queue.
  TimeNs max_wait_ns = 0;
  double loss_probability = 0;
  TimeNs setup_ns = 0;
  bool hold_during_setup = true;
};

/// By LinkClassIndex. A fixed size spares each hop the load of a pointer.
using LinkClasses = std::array<LinkClass, kMaxLinkClasses>;

LinkClasses make_link_classes(const Scenario& scenario);

}  // namespace orbitwarp
