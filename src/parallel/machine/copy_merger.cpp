#include "parallel/machine/copy_merger.h"

#include "base/hash.h"

namespace orbitwarp {
namespace {

std::uint64_t get_stream_key(const Frame& frame) {
  const bool is_message =
      frame.kind != FrameKind::kEncodedEvents && frame.kind != FrameKind::kWindowTime;
  if (is_message) return 0;
  return static_cast<std::uint64_t>(frame.kind) << 32 | std::uint64_t{frame.sending_worker} << 16 |
         frame.receiving_worker;
}

}  // namespace

void CopyMerger::add_frame(std::uint32_t copy_index, const Frame& frame, const Visit& visit) {
  if (frame.kind == FrameKind::kProgress) {
    add_progress(copy_index, frame, visit);
  } else if (frame.kind == FrameKind::kSnapshots) {
    if (frame.stage >= progress_.handoff_count)
      append_frame(snapshot_frames_.at(copy_index)[frame.stage], frame);
  } else if (count_frame(copy_index, frame)) {
    visit(frame);
  }
}

bool CopyMerger::count_frame(std::uint32_t copy_index, const Frame& frame) {
  Stream& stream = streams_[get_stream_key(frame)];
  StreamPrefix& prefix = stream.received.at(copy_index);
  ++prefix.frame_count;
  // A machine's share of a reduction may or may not include an event that is in transit to it.
  if (frame.kind != FrameKind::kWindowTime)
    prefix.hash = hash_bytes(frame.payload, prefix.hash + frame.stage);
  if (prefix.frame_count > stream.received[1 - copy_index].frame_count) {
    if (!stream.uncompared) stream.uncompared = prefix;
    return true;
  }
  if (stream.uncompared->frame_count == prefix.frame_count) {
    if (stream.uncompared->hash != prefix.hash) {
      throw Error(
          "the copies on {} differ in the first {} frames of a stream; the last has kind {} and "
          "stage {}, from worker {} to worker {}",
          description_, prefix.frame_count, static_cast<int>(frame.kind), frame.stage,
          frame.sending_worker, frame.receiving_worker);
    }
    const StreamPrefix& other = stream.received[1 - copy_index];
    stream.uncompared =
        other.frame_count > prefix.frame_count ? std::optional(other) : std::nullopt;
  }
  return false;
}

void CopyMerger::add_progress(std::uint32_t copy_index, Frame frame, const Visit& visit) {
  const auto received = ByteReader(frame.payload).read_value<MachineProgress>();
  const MachineProgress merged{std::max(progress_.promise, received.promise),
                               std::max(progress_.handoff_count, received.handoff_count),
                               std::max(progress_.flush_count, received.flush_count)};
  if (std::exchange(progress_, merged) == merged) return;
  const auto is_covered = [&](const auto& entry) { return entry.first < merged.handoff_count; };
  for (const auto& entry : snapshot_frames_.at(copy_index)) {
    if (is_covered(entry)) for_each_frame(entry.second, visit);
  }
  for (auto& frames : snapshot_frames_) std::erase_if(frames, is_covered);
  frame.payload = view_bytes(merged);
  visit(frame);
}

}  // namespace orbitwarp
