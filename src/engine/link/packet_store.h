#pragma once

#include <limits>

#include "base/large_vector.h"
#include "engine/core/event.h"

namespace orbitwarp {

/// Any number of FIFO lists of packets in one pool. It serves the transmitters that cannot fix
/// `send_ns` when a packet is offered, and take it out at a NodeTimer::kDequeue.
class PacketStore {
 public:
  static constexpr std::uint32_t kNoSlot = std::numeric_limits<std::uint32_t>::max();

  struct List {
    std::uint32_t first_slot = kNoSlot;
    std::uint32_t last_slot = kNoSlot;
    std::int64_t size_bytes = 0;

    bool is_empty() const { return first_slot == kNoSlot; }
  };

  void append_packet(List& list, const Event& packet) {
    if (free_slots_.empty()) {
      free_slots_.push_back(packets_.size());
      packets_.emplace_back();
      next_slots_.emplace_back();
    }
    const std::uint32_t slot = free_slots_.back();
    free_slots_.pop_back();
    packets_[slot] = packet;
    next_slots_[slot] = kNoSlot;
    (list.is_empty() ? list.first_slot : next_slots_[list.last_slot]) = slot;
    list.last_slot = slot;
    list.size_bytes += packet.size_bytes;
  }

  // These two need a list that is not empty.
  const Event& get_first_packet(const List& list) const { return packets_[list.first_slot]; }
  Event take_packet(List& list) {
    const std::uint32_t slot = std::exchange(list.first_slot, next_slots_[list.first_slot]);
    free_slots_.push_back(slot);
    list.size_bytes -= packets_[slot].size_bytes;
    return packets_[slot];
  }

 private:
  LargeVector<Event> packets_;
  /// By slot.
  LargeVector<std::uint32_t> next_slots_;
  std::vector<std::uint32_t> free_slots_;
};

}  // namespace orbitwarp
