#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "parallel/placement/placement.h"
#include "parallel/sync/machine_bus.h"

namespace orbitwarp {

/// The payload of a kProgress frame.
struct MachineProgress {
  Promise promise = -1;
  std::uint64_t handoff_count = 0;
  /// See MachineBus. A machine that encodes rows stalls its peers, so they encode theirs meanwhile.
  std::uint64_t flush_count = 0;

  bool operator==(const MachineProgress&) const = default;
};

/// Decides what this machine promises one peer, and when.
///
/// Only the owners with a link to the peer limit the promise, so the others may lag.
class ProgressSender {
 public:
  /// Stages are added in order. `step_ns` is the least advance that is sent.
  void add_stage(const SliceGrid& slices, std::span<const PartitionIndex> senders, TimeNs step_ns);

  /// Ends the stage that contains `cut_ns` there, and forgets the later ones.
  void cut_stage(TimeNs cut_ns);

  /// Returns the progress if it is worth a frame. `handoff_count` is that of all owners.
  std::optional<MachineProgress> take_due_progress(const MachineBus& bus, Stage handoff_count);

 private:
  struct StageChannel {
    TimeNs start_ns;
    TimeNs end_ns;
    TimeNs step_ns;
    std::vector<PartitionIndex> senders;
  };

  /// The stages in which the peer depends on this machine, from the first that is not finished.
  std::deque<StageChannel> channels_;
  MachineProgress sent_;
};

}  // namespace orbitwarp
