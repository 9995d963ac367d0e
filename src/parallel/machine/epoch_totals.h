// The members of an EpochContext to which all stages of an epoch add.
#pragma once

#include "base/serialization.h"
#include "parallel/machine/sparse_vector.h"
#include "parallel/worker/epoch_slots.h"
#include "results/trace/link_counters.h"

namespace orbitwarp {

/// The content of a CheckpointChunkKind::kEpochTotals.
inline Bytes encode_epoch_totals(const EpochContext& context) {
  return serialize_values(SparseVector<LinkCounters>(context.counters));
}

inline void add_epoch_totals(ByteView encoded, const EpochContext& context) {
  SparseVector<LinkCounters> counters;
  deserialize_values(encoded, counters);
  counters.merge_into(context.counters, merge_link_counters);
}

}  // namespace orbitwarp
