#pragma once

#include <optional>
#include <vector>

#include "run/complete_segment.h"
#include "run/profile/machine_recorder.h"
#include "run/run_status.h"
#include "run/timing.h"

namespace orbitwarp {

/// The machine processes that produce the segments of one generation. Destruction stops them.
/// `update_status` may be called from any thread, and must not block.
class Execution {
 public:
  virtual ~Execution() = default;

  /// Returns the segments completed since the last call, in order. Waits for one, at most for
  /// `timeout` or until a failure.
  virtual std::vector<CompleteSegment> take_segments(Milliseconds timeout) = 0;

  /// Call before each attempt to commit, with all uncommitted segments. Where a mirror has written
  /// a share whose holder is lost, this substitutes it.
  virtual void replace_lost_shares(std::span<CompleteSegment> /*segments*/) {}

  /// All segments up to `end_ns` are committed.
  virtual void acknowledge_commit(TimeNs end_ns) = 0;

  /// Asks for a segment that ends soon. The request may be lost.
  virtual void request_checkpoint() {}

  /// The reason why the generation must end, if there is one.
  virtual std::optional<MachineFailed> get_failure() const = 0;

  /// Sets the workers and the progress of `status`. Sets its state and reason unless the workers
  /// are still starting.
  virtual void update_status(RunStatus& status) const = 0;

  /// One element per machine process. Like `update_status`, it may be called from any thread.
  virtual std::vector<MachineMeasurement> list_measurements() const { return {}; }

  /// False once the generation has no more work for this machine of its job.
  virtual bool uses_machine(const std::string& /*node_name*/) const { return true; }

  /// Stops the copy on `node_name`, if its machine has another that works. May be called from any
  /// thread.
  virtual void release_copy(const std::string& /*node_name*/, const std::string& /*reason*/) {}
  /// In the order of the drops.
  virtual std::vector<DroppedCopy> list_dropped_copies() const { return {}; }
};

}  // namespace orbitwarp
