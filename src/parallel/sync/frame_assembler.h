#pragma once

#include <map>

#include "parallel/sync/frame.h"

namespace orbitwarp {

/// Calls `send(Frame)` for frames with at most `part_bytes`, which a FrameAssembler joins to
/// `frame`.
void split_frame(Frame frame, std::size_t part_bytes, auto send) {
  for (; frame.payload.size() > part_bytes; frame.payload.remove_prefix(part_bytes)) {
    Frame part = frame;
    part.kind = FrameKind::kPayloadPart;
    part.payload = frame.payload.substr(0, part_bytes);
    send(part);
  }
  send(frame);
}

/// Joins frames of kind kPayloadPart with the frame that ends them.
class FrameAssembler {
 public:
  /// Calls `visit(Frame)` if `frame` completes one.
  void add_frame(Frame frame, auto visit) {
    if (frame.kind == FrameKind::kPayloadPart) {
      payloads_[frame.sending_worker] += frame.payload;
      return;
    }
    const auto parts = payloads_.extract(frame.sending_worker);
    if (parts) frame.payload = parts.mapped() += frame.payload;
    visit(frame);
  }

 private:
  /// By sending worker.
  std::map<std::uint16_t, Bytes> payloads_;
};

}  // namespace orbitwarp
