// Decides whether two time ranges have the same future.
//
// The *canonical state* at a boundary is the planner's state and the set of snapshot records, which
// depend on neither the layout nor the order. One kind of record is reduced. Without TCP, a flow
// endpoint holds only its last delay and its highest packet id, and those of an idle flow never
// converge:
//
// - The last delay moves into the statistics at each boundary. See DelayEnds.
// - Any packet that is yet to be created has a higher id. So all that matters is which of the
//   packets in flight, and of the echoes that they may cause, would count as reordered.
#pragma once

#include "base/bytes.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// The share of snapshot `records` in the digest of the canonical state. Shares add modulo 2^64.
std::uint64_t hash_canonical_records(ByteView records);

/// Compares the canonical states of two checkpoint objects of time ranges, from which `epoch`
/// starts.
bool have_equal_states(Epoch epoch, ByteView first_checkpoint, ByteView second_checkpoint);

}  // namespace orbitwarp
