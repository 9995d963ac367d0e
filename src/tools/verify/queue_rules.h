// What docs/queue-disciplines.md implies for a single record.
#pragma once

#include "model/scenario/link_classes.h"
#include "results/trace/records.h"

namespace orbitwarp {

/// They hold for all hops of a link with the same epochs of `enqueue_ns` and `send_ns`.
struct DisciplineBounds {
  /// The rate is that of the unknown time at which the packet left the discipline.
  std::int64_t max_rate_bps = 0;
  /// kInfiniteTime unless the queue is a FIFO before a constant rate.
  TimeNs max_wait_ns = kInfiniteTime;
};

/// `parameters` are those of the link at `hop.enqueue_ns`, without its conditions.
DisciplineBounds bound_discipline(const Scenario& scenario, const HopRecord& hop,
                                  const QueueSettings& queue, const LinkParameters& parameters,
                                  bool has_control_packets);

/// True if a link from `sender` can have CoDel.
bool has_codel(const Scenario& scenario, NodeId sender);

}  // namespace orbitwarp
