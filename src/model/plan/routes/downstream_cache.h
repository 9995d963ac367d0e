#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/large_vector.h"
#include "model/plan/routes/route_table.h"

namespace orbitwarp {

/// The planned and downstream ports of the (router, column) pairs that packets have used in one
/// epoch. A hit reads one cache line on a huge page, where the route table takes five on small
/// ones.
class DownstreamCache {
 public:
  static constexpr std::size_t kMaxPorts = 4;

  struct alignas(32) Entry {
    /// 0 in an empty slot.
    std::uint64_t key = 0;
    std::array<std::uint32_t, kMaxPorts> path_weights{};
    std::array<std::uint8_t, kMaxPorts> ports{};
    std::uint8_t port_count = 0;
    std::uint16_t planned_port = 0;
  };

  static std::uint64_t make_key(std::uint32_t revision, NodeId router, std::uint32_t column) {
    return ((std::uint64_t{revision} << 24) + column + 1) << 24 | router;
  }

  /// Empties the cache unless its entries belong to `epoch`.
  void select_epoch(Epoch epoch) {
    if (std::exchange(epoch_, epoch) == epoch) return;
    std::ranges::fill(slots_, Entry{});
    entry_count_ = 0;
  }

  /// Where the search for `key` starts.
  const Entry* get_home_slot(std::uint64_t key) const { return &slots_[get_home_index(key)]; }

  /// Returns null on a miss.
  const Entry* find_entry(std::uint64_t key) {
    const Entry& slot = find_slot(key);
    return slot.key == key ? &slot : nullptr;
  }

  /// `key` is not in the cache. Does nothing if the cache is full or the ports do not fit an Entry.
  void insert_entry(std::uint64_t key, PortIndex planned_port,
                    std::span<const DownstreamPort> downstream_ports);

 private:
  std::size_t get_home_index(std::uint64_t key) const {
    return (key * 0x9e3779b97f4a7c15 >> 32) * slots_.size() >> 32;
  }

  /// The slot that holds `key`, or the empty one where it belongs.
  Entry& find_slot(std::uint64_t key) {
    std::size_t index = get_home_index(key);
    while (slots_[index].key != key && slots_[index].key != 0) {
      index = (index + 1) & (slots_.size() - 1);
    }
    return slots_[index];
  }

  /// Open addressing. The size is a power of two, and at least half of the slots are empty.
  LargeVector<Entry> slots_ = LargeVector<Entry>(16);
  std::size_t entry_count_ = 0;
  Epoch epoch_ = 0;
};

}  // namespace orbitwarp
