#pragma once

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "base/random_batch.h"
#include "engine/outbox.h"
#include "network/packet_end_buffer.h"
#include "network/packet_scheduler.h"

namespace orbitwarp {

/// Carries packets from a transmitter to the other end of its link.
///
/// The sender records a hop, since it knows all the fields. A hop that arrives in a later epoch
/// travels with the snapshot of its receiver, which records it then.
class LinkPropagator {
 public:
  /// Events for other partitions go to `outbox`.
  LinkPropagator(PartitionState& state, PacketScheduler& scheduler, PacketEndBuffer& packet_ends,
                 Outbox& outbox)
      : state_(state),
        scheduler_(scheduler),
        packet_ends_(packet_ends),
        outbox_(outbox),
        has_link_loss_(std::ranges::any_of(
            state.model.link_classes,
            [](const LinkClass& link_class) { return link_class.loss_probability > 0; })) {}

  /// Takes any packet that `transmitter` has accepted.
  void send_packet(Event& packet, Transmitter& transmitter, TimeNs enqueue_ns, TimeNs send_ns);

  /// Takes a packet that leaves in this epoch and that no failure affects.
  void add_sent_packet(Event& packet, Transmitter& transmitter, TimeNs enqueue_ns, TimeNs send_ns) {
    SentPacket& sent = *sent_end_++;
    sent.packet = &packet;
    sent.transmitter = &transmitter;
    sent.transmission.enqueue_ns = enqueue_ns;
    sent.transmission.send_ns = send_ns;
    if (&sent == &sent_packets_.back()) [[unlikely]] {
      propagate_packets();
    }
  }

  /// Schedules or exports the arrivals of all sent packets.
  void propagate_packets();

  /// Takes a packet that was on a link at the start of the epoch.
  void resume_propagation(Event& packet, const Transmission& transmission);

  /// Passes an arrival to all partitions that need the packets of `transmitter`.
  void export_packet(Event& packet, const Transmitter& transmitter);

  /// Schedules an arrival that another partition exported.
  void import_packet(const Event& packet) {
    if (packet.has_attachment) [[unlikely]] {
      return import_attachment(packet);
    }
    schedule_imported_packet(packet);
  }

  /// The hops recorded in this generation.
  std::uint64_t get_packet_event_count() const { return packet_event_count_; }
  /// The hashes of the packets that left the partition since the last call, less those that
  /// entered.
  std::uint64_t take_transfer_balance() { return std::exchange(transfer_balance_, 0); }
  /// The earliest arrival that was exported since the last call.
  TimeNs take_earliest_export_ns() { return std::exchange(earliest_export_ns_, kInfiniteTime); }

 private:
  struct SentPacket {
    Event* packet;
    Transmitter* transmitter;
    Transmission transmission;
  };
  static constexpr std::size_t kMaxSentPackets = RandomBatch::kLaneCount;

  static std::uint64_t hash_arrival(const Event& packet) {
    constexpr std::uint64_t kOddMultiplier = 0x9E3779B97F4A7C15;
    return ((packet.time_ns * kOddMultiplier + packet.created_ns) * kOddMultiplier + packet.node) ^
           packet.key;
  }

  /// Returns the packets that are not lost.
  std::span<SentPacket> drop_lost_packets(std::span<SentPacket> packets);
  /// Turns the events into arrivals, and returns those of this epoch.
  std::span<SentPacket> compute_arrivals(std::span<SentPacket> packets);
  void record_hops(std::span<const SentPacket> packets);
  void schedule_arrivals(std::span<const SentPacket> packets);
  Event& schedule_imported_packet(const Event& packet) {
    transfer_balance_ -= hash_arrival(packet);
    Event& stored = state_.queue.store(packet);
    state_.queue.schedule(stored);
    return stored;
  }
  void import_attachment(const Event& event);

  PartitionState& state_;
  PacketScheduler& scheduler_;
  PacketEndBuffer& packet_ends_;
  Outbox& outbox_;
  bool has_link_loss_;
  RandomBatch loss_draws_;
  std::uint64_t packet_event_count_ = 0;
  std::uint64_t transfer_balance_ = 0;
  TimeNs earliest_export_ns_ = kInfiniteTime;
  /// Hops are completed in batches, so that the processor need not wait for each one's delay.
  std::array<SentPacket, kMaxSentPackets> sent_packets_{};
  SentPacket* sent_end_ = sent_packets_.data();
};

}  // namespace orbitwarp
