#pragma once

#include "orbitwarp/types.h"

namespace orbitwarp {

/// A worker as a synchronization protocol sees it.
class LogicalProcess {
 public:
  virtual ~LogicalProcess() = default;

  /// Schedules the events that other partitions have sent so far.
  virtual void receive_events() = 0;

  /// Must precede each advance of the clock to `time_ns`. Returns that time, or the end of the
  /// stage if that is earlier. It may wait for the decision on a cut.
  virtual TimeNs claim_time_ns(TimeNs time_ns) { return time_ns; }
  /// The time at which the epoch is cut, as far as that is decided, or else its end or later. It
  /// exceeds every result of claim_time_ns that was returned before the decision.
  virtual TimeNs get_cut_ns() const { return kInfiniteTime; }

  /// Executes all scheduled events before `bound_ns`, and sends what they cause elsewhere.
  /// Returns true if it sent an event to a local worker.
  virtual bool execute_until(TimeNs bound_ns) = 0;

  /// Sends the events for other machines, if execute_until only collects them. The protocols call
  /// it at the same simulated times in both copies of a machine.
  virtual void export_events() {}

  /// A power of two. Execution is most efficient if each bound is a multiple of it.
  virtual TimeNs get_batch_interval_ns() const { return 1; }

  /// The earliest time of a scheduled event, or of an event sent since the last call.
  virtual TimeNs take_earliest_time_ns() = 0;

  /// The frames of events that it has received from local workers.
  virtual std::uint64_t get_received_frame_count() const = 0;
};

}  // namespace orbitwarp
