#pragma once

#include <map>

#include "transport/frame.h"

namespace orbitwarp {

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
