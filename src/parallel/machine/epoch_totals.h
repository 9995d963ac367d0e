// The members of an EpochContext to which all stages of an epoch add.
#pragma once

#include "base/serialization.h"
#include "parallel/machine/sparse_vector.h"
#include "parallel/worker/epoch_slots.h"
#include "results/trace/link_counters.h"

namespace orbitwarp {

inline void add_counters(const SparseVector<LinkCounters>& counters,
                         std::span<LinkCounters> totals) {
  counters.merge_into(totals, merge_link_counters);
}

inline void add_counters(const SparseVector<std::uint64_t>& counters,
                         std::span<std::uint64_t> totals) {
  counters.merge_into(totals, [](std::uint64_t& total, std::uint64_t count) { total += count; });
}

/// The content of a CheckpointChunkKind::kEpochTotals.
inline Bytes encode_epoch_totals(const EpochContext& context) {
  return serialize_values(SparseVector<LinkCounters>(context.counters),
                          SparseVector<std::uint64_t>(context.created_bytes));
}

inline void add_epoch_totals(ByteView encoded, const EpochContext& context) {
  SparseVector<LinkCounters> counters;
  SparseVector<std::uint64_t> created_bytes;
  deserialize_values(encoded, counters, created_bytes);
  add_counters(counters, context.counters);
  add_counters(created_bytes, context.created_bytes);
}

}  // namespace orbitwarp
