#pragma once

#include "engine/host/tcp/state_archive.h"
#include "engine/host/tcp/tcp_header.h"

namespace orbitwarp {

/// The sender's state for explicit congestion notification (RFC 3168, section 6.1.2).
struct EcnResponse {
  /// The next unsent segment when the flag ECE began the current reduction, or kNoSegment. A loss
  /// or a timeout ends that reduction and continues it as its own.
  SegmentNumber reduction_end = kNoSegment;
  /// The window was reduced, which the next new segment reports with the flag CWR.
  bool needs_cwr_flag = false;
  /// The flag ECE has arrived since the latest reduction began, so that was not spurious.
  bool has_confirmed_congestion = false;

  bool is_reducing() const { return reduction_end != kNoSegment; }

  void serialize_state(TcpStateArchive& archive) {
    archive(reduction_end, needs_cwr_flag, has_confirmed_congestion);
  }
};

}  // namespace orbitwarp
