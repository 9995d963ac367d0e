#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/large_vector.h"
#include "engine/core/event.h"

namespace orbitwarp {

/// A direct-mapped cache of the address of a node's first transmitter, and of that of a TCP
/// endpoint. The tables behind it have the size of the whole network, so each node and endpoint of
/// one worker is on another page there, and costs a TLB miss. EventIndexer reads it in vector
/// lanes.
class AddressCache {
 public:
  /// A *key* is an endpoint id, or a node with this bit.
  static constexpr std::uint32_t kNodeBit = 2 * kFirstControlFlow;
  /// An entry is an address, with the *tag* of its key above it.
  static constexpr int kTagShift = 48;

  /// Removes all entries, and sizes the cache for about `key_count` keys.
  void reset(std::size_t key_count) {
    slot_bits_ = std::clamp<int>(std::bit_width(key_count), kMinSlotBits, kMaxSlotBits);
    entries_.assign(std::size_t{1} << slot_bits_, 0);
  }
  void clear() { std::ranges::fill(entries_, 0); }

  void insert(std::uint32_t key, const void* address) {
    entries_[key & get_slot_mask()] = std::uint64_t{(key | kTagBit) >> slot_bits_} << kTagShift |
                                      reinterpret_cast<std::uintptr_t>(address);
  }
  void erase(std::uint32_t key) { entries_[key & get_slot_mask()] = 0; }

  /// The tag is `(key | kTagBit) >> get_slot_bits()`, so that it differs from an empty entry's.
  static constexpr std::uint32_t kTagBit = 2 * kNodeBit;
  int get_slot_bits() const { return slot_bits_; }
  std::uint32_t get_slot_mask() const { return (1U << slot_bits_) - 1; }
  const std::uint64_t* get_entries() const { return entries_.data(); }

 private:
  static constexpr int kMinSlotBits = std::bit_width(kTagBit) - (64 - kTagShift);
  static constexpr int kMaxSlotBits = 15;

  int slot_bits_ = kMinSlotBits;
  LargeVector<std::uint64_t> entries_ = LargeVector<std::uint64_t>(1 << kMinSlotBits);
};

}  // namespace orbitwarp
