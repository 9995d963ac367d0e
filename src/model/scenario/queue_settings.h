// The settings of a queue that docs/queue-disciplines.md describes.
#pragma once

#include <cstdint>

#include "orbitwarp/types.h"

namespace orbitwarp {

enum class QueueDiscipline : std::uint8_t { kDropTail, kDropFront, kCodel, kFqCodel, kPriority };

inline constexpr int kMaxTrafficPriority = 7;

/// The defaults are those of RFC 8289 and RFC 8290, with the quantum in IP bytes.
struct QueueSettings {
  QueueDiscipline discipline = QueueDiscipline::kDropTail;
  /// Whether CoDel marks an ECN-capable packet instead of dropping it.
  bool marks_ecn = true;
  TimeNs target_ns = 5 * kMillisecond;
  TimeNs interval_ns = 100 * kMillisecond;
  std::uint32_t flow_queue_count = 1024;
  std::int32_t quantum_bytes = 1500;

  bool is_drop_tail() const { return discipline == QueueDiscipline::kDropTail; }
  bool has_codel() const {
    return discipline == QueueDiscipline::kCodel || discipline == QueueDiscipline::kFqCodel;
  }
};

}  // namespace orbitwarp
