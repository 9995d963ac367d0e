#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "base/random_batch.h"
#include "engine/units/packet_exchange.h"

namespace orbitwarp {

/// Carries all kinds of packets from a transmitter to the other end of its link, in batches that
/// pass through the hop kernel.
///
/// The sender records a hop, since it knows all the fields. A hop that arrives in a later epoch
/// travels with the snapshot of its receiver, which records it then.
class LinkPropagator {
 public:
  LinkPropagator(PartitionState& state, PacketScheduler& scheduler, PacketEndBuffer& packet_ends,
                 PacketExchange& exchange)
      : state_(state),
        scheduler_(scheduler),
        packet_ends_(packet_ends),
        exchange_(exchange),
        has_link_loss_(state.access_links.has_link_loss()) {}

  void begin_epoch();

  /// Takes any packet that `transmitter` accepted at the packet's time.
  void send_packet(const Event& packet, Transmitter& transmitter, TimeNs send_ns);

  /// Propagates the *sorted batch*, and replaces it by consecutive events of the open bucket.
  /// Returns the result of VectorKernel::load_hops.
  HopMask load_sorted_batch(std::span<Event* const> events, Transmitter* const* transmitters,
                            std::uint32_t stop_flags);
  /// The caller may accept its packets of flows whose transmitters lack kNeedsChecks, and must
  /// count their bytes.
  HopBatch& get_sorted_batch() { return sorted_batch_; }

  /// Within the open bucket, no packet that awaits propagation arrives before this time.
  TimeNs get_earliest_arrival_ns() const { return earliest_arrival_ns_; }
  // These schedule or export the arrivals of send_packet, and of all accepted packets.
  void propagate_copies();
  void propagate_packets();

  /// Takes a packet that was on a link at the start of the epoch.
  void resume_propagation(const Event& packet, const Transmission& transmission);

  /// The hops recorded in this generation.
  std::uint64_t get_packet_event_count() const { return packet_event_count_; }

 private:
  void propagate_batch(HopBatch& batch);
  void drop_lost_packets(HopBatch& batch);
  /// Takes a hop that does not end within the epoch.
  void defer_hop(const HopBatch& batch, std::size_t hop);
  void record_hops(const HopBatch& batch, const HopResults& results);

  HopBatch sorted_batch_{};
  /// The packets of send_packet.
  HopBatch copied_batch_{};
  std::array<Event, HopBatch::kCapacity> copies_{};
  std::array<const Event*, HopBatch::kCapacity> copy_addresses_{};
  std::array<Transmitter*, 2 * HopBatch::kCapacity> copy_transmitters_{};
  std::size_t copy_count_ = 0;
  TimeNs earliest_arrival_ns_ = kInfiniteTime;

  const VectorKernel& kernel_ = get_vector_kernel();
  PartitionState& state_;
  PacketScheduler& scheduler_;
  PacketEndBuffer& packet_ends_;
  PacketExchange& exchange_;
  bool has_link_loss_;
  RandomBatch loss_draws_;
  std::uint64_t packet_event_count_ = 0;
};

}  // namespace orbitwarp
