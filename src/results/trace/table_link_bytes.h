// The part of a link's byte counter that belongs to one counted table. See counted_tables.h.
#pragma once

#include <span>
#include <vector>

#include "base/large_vector.h"
#include "results/trace/trace_block.h"

namespace orbitwarp {

struct TableLinkBytes {
  std::uint16_t table = 0;
  NodeId sender = 0;
  NodeId receiver = 0;
  std::uint64_t bytes = 0;
};

/// The sums of one worker in one epoch.
class TableLinkCounters {
 public:
  void add_bytes(std::span<const TableLinkBytes> addends);
  /// Passes the sums to `sink` as trace blocks, and removes them.
  void flush_blocks(Epoch epoch, const ByteSink& sink);

 private:
  struct Slot {
    /// The table, the sender and the receiver, or 0 in a free slot.
    std::uint64_t key = 0;
    std::uint64_t bytes = 0;
  };

  std::size_t get_first_index(std::uint64_t key) const;
  /// The slot of `key`, or the free one for it.
  Slot& find_slot(std::uint64_t key);
  void add_pending_bytes();

  /// A hash table with linear probing. It exceeds the cache, and robin_map cannot prefetch.
  LargeVector<Slot> slots_ = LargeVector<Slot>(16);
  std::size_t used_slot_count_ = 0;
  /// The addends of the last call, whose slots are being prefetched.
  std::vector<Slot> pending_;
};

/// Throws Error on a corrupt block. The caller must check the ids.
std::vector<TableLinkBytes> decode_table_link_block(const BlockLocation& block);

}  // namespace orbitwarp
