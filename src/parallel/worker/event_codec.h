// Events between machines, where bytes cost more than instructions. Within a machine, events are
// copied as they are.
//
// The packets of a flow that reach one node differ in little but their times. Both ends of a stream
// keep the last such packet as a *context*, and only the difference travels.
#pragma once

#include <functional>
#include <span>

#include "base/block_pool.h"
#include "base/bytes.h"
#include "engine/core/event.h"

namespace orbitwarp {

inline constexpr std::size_t kMaxEventsPerFrame = 1 << 14;

class EventEncoder {
 public:
  /// Appends a frame of 1 to kMaxEventsPerFrame `events` to `output`.
  void encode_events(std::span<const Event> events, Bytes& output);

 private:
  /// Unused while `hash` is 0.
  struct Slot {
    std::uint32_t hash = 0;
    std::uint32_t context = 0;
  };

  Slot& find_slot(std::uint32_t hash);
  // Both return an index into `contexts_`.
  std::uint32_t find_context(std::uint32_t hash);
  std::uint32_t add_context(std::uint32_t hash);

  /// A hash table whose slots can be prefetched. Its size is a power of two.
  PooledVector<Slot> slots_ = PooledVector<Slot>(8);
  PooledVector<Event> contexts_;
};

/// Takes all frames of one EventEncoder, in order.
class EventDecoder {
 public:
  using Validate = std::function<void(const Event&)>;
  using Visit = std::function<void(std::span<const Event>)>;

  /// Passes all events to `visit`. `validate` gets each one first, unless it differs from one that
  /// was validated only in its times, packet id and payload. Throws Error if `frame` is malformed.
  void decode_events(ByteView frame, const Validate& validate, const Visit& visit);

 private:
  PooledVector<Event> contexts_;
  Bytes padded_frame_;
};

}  // namespace orbitwarp
