#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <unordered_map>

#include "parallel/machine/progress_sender.h"

namespace orbitwarp {

/// Merges the frames from the two copies of a machine into a sequence that one copy could have
/// sent. Neither copy ever waits for the other. docs/synchronization.md has the safety argument.
///
/// A *stream* is the events from one worker to another, the values of the reductions, or the
/// messages of the planner. Both copies send the same frames on each, so the first copy to deliver
/// its n-th frame wins. Snapshots have no fixed order, so those of a stage all come from one copy.
class CopyMerger {
 public:
  using Visit = std::function<void(const Frame&)>;

  /// Errors name the machine by `description`.
  explicit CopyMerger(std::string description) : description_(std::move(description)) {}

  /// Takes the next frame of copy `copy_index`, and calls `visit` for each frame that this adds to
  /// the merged sequence. Throws Error if the copies have sent different frames on a stream.
  void add_frame(std::uint32_t copy_index, const Frame& frame, const Visit& visit);

 private:
  /// The frames of a stream up to some point.
  struct StreamPrefix {
    std::uint64_t frame_count = 0;
    std::uint64_t hash = 0;
  };
  struct Stream {
    /// By copy.
    std::array<StreamPrefix, 2> received;
    /// A prefix that only one copy has delivered. It is compared when the other has too.
    std::optional<StreamPrefix> uncompared;
  };

  /// Returns true if the other copy has not delivered `frame`.
  bool count_frame(std::uint32_t copy_index, const Frame& frame);
  void add_progress(std::uint32_t copy_index, Frame frame, const Visit& visit);

  std::string description_;
  std::unordered_map<std::uint64_t, Stream> streams_;
  MachineProgress progress_;
  /// By copy and stage: the frames of snapshots that `progress_` does not cover.
  std::array<std::map<Stage, Bytes>, 2> snapshot_frames_;
};

}  // namespace orbitwarp
