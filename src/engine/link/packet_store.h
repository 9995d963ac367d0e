#pragma once

#include <limits>

#include "base/large_vector.h"
#include "base/prefetch.h"
#include "engine/core/event.h"

namespace orbitwarp {

/// Any number of FIFO lists of packets in one pool. It serves the transmitters that cannot fix
/// `send_ns` when a packet is offered, and take it out at a NodeTimer::kDequeue.
///
/// A list is a chain of *chunks* of consecutive slots, so that the cache misses of a burst overlap.
class PacketStore {
 public:
  using Slot = std::uint32_t;
  static constexpr Slot kNoSlot = std::numeric_limits<Slot>::max();

  struct List {
    Slot first_slot = kNoSlot;
    Slot last_slot = kNoSlot;
    std::int64_t size_bytes = 0;

    bool is_empty() const { return first_slot == kNoSlot; }
  };

  void append_packet(List& list, const Event& packet, std::uint32_t transmitter_index) {
    Slot slot = list.last_slot + 1;
    if (list.is_empty() || slot % kChunkSlots == 0) {
      slot = allocate_chunk();
      (list.is_empty() ? list.first_slot : get_chunk(list.last_slot).next_slot) = slot;
    }
    packets_[slot] = packet;
    prefetch(&packets_[slot] + 1);
    get_chunk(slot).transmitter_indices[slot % kChunkSlots] = transmitter_index;
    list.last_slot = slot;
    list.size_bytes += packet.size_bytes;
  }

  /// `list` must not be empty. The slot keeps its content until the next append_packet.
  Slot take_packet(List& list) {
    const Slot slot = list.first_slot++;
    const Slot next_chunk_slot = get_chunk(slot).next_slot;
    if (next_chunk_slot != kNoSlot) {
      prefetch(&packets_[next_chunk_slot + slot % kChunkSlots]);
      prefetch(&get_chunk(next_chunk_slot));
    }
    if (slot == list.last_slot || list.first_slot % kChunkSlots == 0) {
      list.first_slot = next_chunk_slot;
      free_chunk_slots_.push_back(slot - slot % kChunkSlots);
    }
    list.size_bytes -= packets_[slot].size_bytes;
    return slot;
  }

  /// Starts loading the packets of the first chunk.
  void prefetch_packets(const List& list) {
    if (list.is_empty()) return;
    prefetch(&get_chunk(list.first_slot));
    const Slot last_slot = list.first_slot | (kChunkSlots - 1);
    for (Slot slot = list.first_slot; slot <= last_slot; ++slot) prefetch(&packets_[slot]);
  }

  Event& get_packet(Slot slot) { return packets_[slot]; }
  std::uint32_t get_transmitter_index(Slot slot) {
    return get_chunk(slot).transmitter_indices[slot % kChunkSlots];
  }

 private:
  static constexpr Slot kChunkSlots = 8;

  struct alignas(kCacheLineBytes) Chunk {
    /// The first slot of the list's next chunk.
    Slot next_slot = kNoSlot;
    std::array<std::uint32_t, kChunkSlots> transmitter_indices{};
  };

  Chunk& get_chunk(Slot slot) { return chunks_[slot / kChunkSlots]; }

  /// Returns its first slot.
  Slot allocate_chunk() {
    if (free_chunk_slots_.empty()) [[unlikely]] {
      free_chunk_slots_.push_back(packets_.size());
      packets_.resize(packets_.size() + kChunkSlots);
      chunks_.emplace_back();
    }
    const Slot slot = free_chunk_slots_.back();
    free_chunk_slots_.pop_back();
    get_chunk(slot).next_slot = kNoSlot;
    return slot;
  }

  LargeVector<Event> packets_;
  LargeVector<Chunk> chunks_;
  /// The first slots of the free chunks.
  std::vector<Slot> free_chunk_slots_;
};

}  // namespace orbitwarp
