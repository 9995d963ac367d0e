#include "parallel/worker/event_rings.h"

#include "base/prefetch.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kCapacity = EventRing::kCapacity;

}  // namespace

void EventRings::begin_epoch(const Placement& placement) {
  end_ns_ = placement.slices.get_end_ns();
  senders_.clear();
  for (const Channel& input : placement.workers[worker_].inputs) {
    if (bus_.has_ring(input.sender, worker_)) senders_.push_back(input.sender);
  }
}

bool EventRings::try_write_events(PartitionIndex receiver, std::span<const Event> events) {
  if (!bus_.has_ring(worker_, receiver) || events.size() > kCapacity) return false;
  EventRing& ring = bus_.get_ring(worker_, receiver);
  Peer& peer = get_peer(receiver);
  const auto has_room = [&] {
    return static_cast<std::uint8_t>(peer.write_position - peer.free_position) + events.size() <=
           kCapacity;
  };
  if (!has_room()) peer.free_position = ring.read_position.load(std::memory_order_acquire);
  if (!has_room()) return false;
  const std::size_t first = peer.write_position % kCapacity;
  const std::size_t first_count = std::min(events.size(), kCapacity - first);
  std::ranges::copy(events.first(first_count), &ring.events[first]);
  std::ranges::copy(events.subspan(first_count), ring.events.data());
  peer.write_position += events.size();
  writes_.emplace_back(receiver, events.size());
  return true;
}

void EventRings::publish_events() {
  for (const auto& [receiver, count] : writes_) {
    bus_.get_progress(worker_).ring_positions[bus_.get_ring_index(receiver)].store(
        get_peer(receiver).write_position, std::memory_order_release);
  }
  // The next step will probably write as many.
  for (const auto& [receiver, count] : writes_) {
    const EventRing& ring = bus_.get_ring(worker_, receiver);
    const std::size_t first = get_peer(receiver).write_position;
    for (std::size_t position = first; position < first + std::min(count + 2, kCapacity / 4);
         ++position)
      prefetch_for_writing(&ring.events[position % kCapacity]);
  }
  writes_.clear();
}

void EventRings::receive_events(const std::function<void(std::span<const Event>)>& visit) {
  for (const PartitionIndex sender : senders_) {
    Peer& peer = get_peer(sender);
    const auto& position = bus_.get_progress(sender).ring_positions[bus_.get_ring_index(worker_)];
    peer.readable_count = position.load(std::memory_order_acquire) - peer.read_position;
    const EventRing& ring = bus_.get_ring(sender, worker_);
    for (std::size_t offset = 0; offset < peer.readable_count; ++offset)
      prefetch(&ring.events[(peer.read_position + offset) % kCapacity]);
  }
  for (const PartitionIndex sender : senders_) {
    Peer& peer = get_peer(sender);
    EventRing& ring = bus_.get_ring(sender, worker_);
    const std::size_t first = peer.read_position % kCapacity;
    std::size_t count = peer.readable_count;
    // The sender may have started the next epoch.
    while (count > 0 && ring.events[(first + count - 1) % kCapacity].time_ns >= end_ns_) --count;
    if (count == 0) continue;
    const std::size_t first_count = std::min(count, kCapacity - first);
    visit(std::span(ring.events).subspan(first, first_count));
    if (first_count < count) visit(std::span(ring.events).first(count - first_count));
    peer.read_position += count;
    ring.read_position.store(peer.read_position, std::memory_order_release);
  }
}

}  // namespace orbitwarp
