// Events between machines, where bytes cost more than instructions. Within a machine, events are
// copied as they are.
#pragma once

#include <functional>

#include "base/bytes.h"
#include "engine/event.h"

namespace orbitwarp {

inline constexpr std::size_t kMaxEventsPerFrame = 1 << 14;

/// Packs an array of 1 to kMaxEventsPerFrame arrivals into about a third of its size. Omits the
/// hops of a source route that a packet has made.
Bytes pack_arrivals(ByteView events);

/// Throws Error if `packed` is malformed. Does not check the fields against a scenario.
void unpack_arrivals(ByteView packed, const std::function<void(const Event&)>& visit);

}  // namespace orbitwarp
