// Events between partitions. Most have no payload, and travel without it.
#pragma once

#include "base/byte_stream.h"
#include "engine/event.h"

namespace orbitwarp {

inline ByteView encode_event(const Event& event) {
  return view_bytes(event).substr(
      0, event.has_payload || event.is_source_routed ? sizeof event : offsetof(Event, payload));
}

/// Consumes one encoded event.
inline Event decode_event(ByteReader& reader) {
  Event event{};
  std::memcpy(&event, reader.read_bytes(offsetof(Event, payload)).data(), offsetof(Event, payload));
  if (event.has_payload || event.is_source_routed)
    event.payload = reader.read_value<decltype(event.payload)>();
  return event;
}

}  // namespace orbitwarp
