#pragma once

#include <vector>

#include "engine/core/transmitter.h"
#include "model/scenario/link_classes.h"

namespace orbitwarp {

/// LinkParameters in the form that the event loop reads.
struct LinkClass {
  /// The serialization time of a full queue.
  TimeNs max_wait_ns = 0;
  double loss_probability = 0;
  TimeNs setup_ns = 0;
  bool hold_during_setup = true;
  std::int64_t queue_bytes = 0;
  QueueSettings queue;
};

/// By LinkClassIndex.
std::vector<LinkClass> make_link_classes(const Scenario& scenario);

/// By get_queue_table_index. It spares each hop a division.
std::vector<QueueParameters> make_queue_table(const Scenario& scenario);

}  // namespace orbitwarp
