// Events between machines, where bytes cost more than instructions. Within a machine, events are
// copied as they are.
//
// The packets of a flow that reach one node differ in little but their times. Both ends of a stream
// keep the last such packet as a *context*, and only the difference travels.
#pragma once

#include <tsl/robin_map.h>

#include <functional>
#include <vector>

#include "base/bytes.h"
#include "engine/event.h"

namespace orbitwarp {

inline constexpr std::size_t kMaxEventsPerFrame = 1 << 14;

class EventEncoder {
 public:
  /// Appends a frame to `output`. `events` is an array of 1 to kMaxEventsPerFrame events.
  void encode_events(ByteView events, Bytes& output);

 private:
  struct KeyHash {
    std::size_t operator()(std::uint64_t key) const {
      const __uint128_t product = __uint128_t{key} * 0x9E3779B97F4A7C15;
      return product ^ product >> 64;
    }
  };

  tsl::robin_map<std::uint64_t, std::uint32_t, KeyHash> context_indices_;
  std::vector<Event> contexts_;
};

/// Takes all frames of one EventEncoder, in order.
class EventDecoder {
 public:
  using Visit = std::function<void(const Event&)>;

  /// Calls `visit` for each event. `validate` precedes it unless the event differs from one that
  /// was validated only in its times, packet id and payload. Throws Error if `frame` is malformed.
  void decode_events(ByteView frame, const Visit& validate, const Visit& visit);

 private:
  std::vector<Event> contexts_;
};

}  // namespace orbitwarp
