// The unit of communication between the processes of a run, in shared memory and over TLS.
#pragma once

#include <cstdint>

#include "base/byte_stream.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// A *stage* is an epoch, or a part of it before or after a *cut*. It has one placement, and ends
/// with a hand-off. A job numbers its stages from its first epoch on, and its frames and hand-off
/// counts refer to these numbers.
using Stage = Epoch;

enum class FrameKind : std::uint16_t {
  // To a worker, directly or through the machine processes.
  /// An array of events.
  kEvents,
  /// The output of an EventEncoder on another machine.
  kEncodedEvents,
  /// Snapshot records from which the frame's stage starts.
  kSnapshots,

  // From a worker to its machine process.
  kTraceBlock,
  kCheckpointChunk,
  kEpochReport,
  /// The start of the payload of the sender's next frame of another kind.
  kPayloadPart,

  // Between machine processes.
  kProgress,
  kWindowTime,
  kCheckpointDecision,
  kCutDecision,
  kCutTime,
  kOwnerTimes,
  kEpochDirective,
  kWorkerMap,
  kWorkerLookahead,
  kLinkCounters,
  kCreatedBytes,
  kFlowPacketCounts,
  kSpeed,
  kEpochTiming,
  /// From the machine that has read a checkpoint object.
  kCheckpointContent,
  /// The bytes of the receiver's frames that the sender holds for its workers and its planner.
  kBacklog,
  kPing,
  kPong,
};

struct FrameHeader {
  FrameKind kind = FrameKind::kEvents;
  /// The receiver of a frame on its way to another machine.
  std::uint16_t machine = 0;
  Stage stage = 0;
  std::uint32_t payload_bytes = 0;
  std::uint16_t sending_worker = 0;
  std::uint16_t receiving_worker = 0;
};

struct Frame {
  FrameKind kind;
  /// In a message about a whole epoch, the number of that epoch.
  Stage stage = 0;
  ByteView payload;
  std::uint16_t machine = 0;
  /// Only for kEncodedEvents, and from a worker to its machine process.
  std::uint16_t sending_worker = 0;
  /// Only for kEncodedEvents.
  std::uint16_t receiving_worker = 0;

  FrameHeader make_header() const {
    return {kind,           machine,         stage, static_cast<std::uint32_t>(payload.size()),
            sending_worker, receiving_worker};
  }
};

inline void append_frame(Bytes& stream, const Frame& frame) {
  append_value(stream, frame.make_header());
  stream.append(frame.payload);
}

/// Calls `visit(Frame)` for each complete frame at the start of `stream`, and returns their size.
/// Throws Error if a header announces more than 1 GiB.
template <typename Visit>
std::size_t for_each_frame(ByteView stream, Visit&& visit) {
  constexpr std::uint64_t kMaxPayloadBytes = 1 << 30;
  std::size_t consumed_bytes = 0;
  while (stream.size() - consumed_bytes >= sizeof(FrameHeader)) {
    ByteReader reader(stream.substr(consumed_bytes));
    const auto header = reader.read_value<FrameHeader>();
    if (header.payload_bytes > kMaxPayloadBytes) {
      throw Error("a frame has {} bytes; the limit is {}", header.payload_bytes, kMaxPayloadBytes);
    }
    if (header.payload_bytes > reader.get_remaining().size()) break;
    visit(Frame{header.kind, header.stage, reader.read_bytes(header.payload_bytes), header.machine,
                header.sending_worker, header.receiving_worker});
    consumed_bytes += sizeof header + header.payload_bytes;
  }
  return consumed_bytes;
}

}  // namespace orbitwarp
