#pragma once

#include <map>
#include <tuple>

#include "engine/partition/packet_scheduler.h"

namespace orbitwarp {

/// Passes packets to the partitions that run the units which take them, and takes theirs.
///
/// The unit that takes a packet at a divided router follows from the packet's next hop. That hop is
/// a function of the plan, the packet and its arrival time, so the sender can look ahead.
class PacketExchange {
 public:
  /// Events for other partitions go to `outbox`.
  PacketExchange(PartitionState& state, PacketScheduler& scheduler, Outbox& outbox)
      : state_(state), scheduler_(scheduler), outbox_(outbox) {}

  void begin_epoch() { earliest_export_ns_ = kInfiniteTime; }

  /// The unit that takes `packet` at its node and time, which is within the epoch.
  UnitId find_unit(const Event& packet);

  /// Takes the `hops` over transmitters without LinkEnd::kIsLocal. `deliveries` bring a UDP packet
  /// to its destination.
  void export_arrivals(const HopBatch& batch, HopMask hops, HopMask deliveries);
  /// Takes a packet that a detached endpoint has created while it handled the event `cause_key`.
  /// Returns true if this partition must route it too.
  bool export_created_packet(const Event& packet, std::uint16_t export_index,
                             std::uint64_t cause_key);

  /// Schedules what another partition exported.
  void import_packets(std::span<const Event> packets);
  /// The packets of a NodeTimer::kResponses, in the order of their creation.
  std::vector<Event> take_responses(const Event& timer);

  /// The hashes of the packets that left the partition since the last call, less those that
  /// entered.
  std::uint64_t take_transfer_balance() { return std::exchange(transfer_balance_, 0); }
  /// The earliest packet that was exported since the last call.
  TimeNs take_earliest_export_ns() { return std::exchange(earliest_export_ns_, kInfiniteTime); }

 private:
  using EntryIndices = HopBatch::Column<std::uint32_t>;

  /// The common case of export_arrivals, in one loop. Returns the other hops.
  HopMask export_to_only_receivers(const HopBatch& batch, HopMask hops);
  void export_to_receiver_lists(const HopBatch& batch, HopMask hops, HopMask deliveries);
  /// Adds the slot of the unit that takes each of the `hops` to its element of `entries`.
  /// Skips and returns those that ReceiverRow::local_codes keeps in this partition.
  HopMask add_slots(const HopBatch& batch, HopMask hops, EntryIndices& entries);
  /// Sends `packet` to all `receivers` but this partition.
  void export_packet(const Event& packet, const LinkReceivers& receivers);
  void copy_to_outbox(const HopBatch& batch, std::size_t hop, ReceiverIndex receiver);
  void schedule_imported_packets(std::span<const Event> packets);
  void import_response(Event packet);

  const VectorKernel& kernel_ = get_vector_kernel();
  PartitionState& state_;
  PacketScheduler& scheduler_;
  Outbox& outbox_;
  std::uint64_t transfer_balance_ = 0;
  TimeNs earliest_export_ns_ = kInfiniteTime;
  /// By the time, the node and the key of their timer.
  std::map<std::tuple<TimeNs, NodeId, std::uint64_t>, std::vector<Event>> responses_;
};

}  // namespace orbitwarp
