#pragma once

#include <vector>

#include "parallel/placement/placement.h"
#include "parallel/sync/machine_bus.h"

namespace orbitwarp {

/// One worker's ends of the EventRings.
///
/// Workers in lockstep exchange a few events every few microseconds. A ring needs no atomic
/// read-modify-write for that, and its position travels in the cache line of the sender's promise.
class EventRings {
 public:
  EventRings(const MachineBus& bus, PartitionIndex worker) : bus_(bus), worker_(worker) {}

  void begin_epoch(const Placement& placement);

  /// Returns false if the local worker `receiver` has no ring, or no room for all of `events`.
  bool try_write_events(PartitionIndex receiver, std::span<const Event> events);
  /// Lets the receivers see what has been written.
  void publish_events();

  /// Calls `visit(events)` for all published events of the current epoch.
  void receive_events(const std::function<void(std::span<const Event>)>& visit);

 private:
  /// Positions count events, modulo 256.
  struct Peer {
    std::uint8_t write_position = 0;
    /// The peer's read position, when it was last loaded.
    std::uint8_t free_position = 0;
    std::uint8_t read_position = 0;
    std::uint8_t readable_count = 0;
  };

  Peer& get_peer(PartitionIndex worker) { return peers_[bus_.get_ring_index(worker)]; }

  const MachineBus& bus_;
  PartitionIndex worker_;
  TimeNs end_ns_ = 0;
  std::vector<PartitionIndex> senders_;
  /// The receivers and sizes of the writes that are not published.
  std::vector<std::pair<PartitionIndex, std::size_t>> writes_;
  std::array<Peer, kMaxRingWorkers> peers_;
};

}  // namespace orbitwarp
