#pragma once

#include <limits>

#include "base/large_vector.h"
#include "engine/core/event.h"

namespace orbitwarp {

/// Any number of FIFO lists of packets in one pool. It serves the transmitters that cannot fix
/// `send_ns` when a packet is offered, and take it out at a NodeTimer::kDequeue.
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
    if (free_slot_ == kNoSlot) [[unlikely]] {
      free_slot_ = packets_.size();
      packets_.emplace_back();
      links_.push_back({});
    }
    const Slot slot = std::exchange(free_slot_, links_[free_slot_].next_slot);
    packets_[slot] = packet;
    links_[slot] = {kNoSlot, transmitter_index};
    (list.is_empty() ? list.first_slot : links_[list.last_slot].next_slot) = slot;
    list.last_slot = slot;
    list.size_bytes += packet.size_bytes;
  }

  /// `list` must not be empty. The slot keeps its content until the next append_packet.
  Slot take_packet(List& list) {
    const Slot slot = list.first_slot;
    list.first_slot = std::exchange(links_[slot].next_slot, std::exchange(free_slot_, slot));
    list.size_bytes -= packets_[slot].size_bytes;
    return slot;
  }

  Event& get_packet(Slot slot) { return packets_[slot]; }
  std::uint32_t get_transmitter_index(Slot slot) const { return links_[slot].transmitter_index; }

 private:
  struct SlotLinks {
    /// In the packet's list, or in that of the free slots.
    Slot next_slot = kNoSlot;
    std::uint32_t transmitter_index = 0;
  };

  LargeVector<Event> packets_;
  /// By slot.
  LargeVector<SlotLinks> links_;
  Slot free_slot_ = kNoSlot;
};

}  // namespace orbitwarp
