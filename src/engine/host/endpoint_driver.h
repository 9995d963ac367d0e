#pragma once

#include <span>
#include <vector>

#include "engine/host/call_prefetcher.h"
#include "engine/units/packet_exchange.h"

namespace orbitwarp {

/// Connects the responders of FlowEndpoints to the network: it passes them their packets and
/// timers, records what they report, and creates their packets.
///
/// Packets that are created later are scheduled. Those that are created at once are *responses*,
/// which the caller must route before the next event.
class EndpointDriver {
 public:
  EndpointDriver(PartitionState& state, PacketEndBuffer& packet_ends, PacketExchange& exchange)
      : state_(state), packet_ends_(packet_ends), exchange_(exchange) {}

  void begin_epoch(const EpochPlan& plan);
  /// See CallPrefetcher.
  void prepare_calls(std::span<SortedCall> calls, std::span<const std::uint32_t> late_ids) {
    prefetcher_.prepare_calls(calls, late_ids);
  }

  // The clock must be at the time of the event.
  /// Takes the calls of prepare_calls in their order.
  void execute_call(const SortedCall& call);
  /// Takes a TCP delivery or timer that was scheduled into the open bucket.
  void execute_late_call(Event& event);
  void deliver_ping_packet(const Event& packet);

  bool has_responses() const { return !responses_.empty(); }
  /// Passes each response to `route(Event&)`.
  void take_responses(auto route) {
    for (Event& response : responses_) route(response);
    responses_.clear();
  }

 private:
  void dispatch_call(const SortedCall& call, bool is_prefetched);
  template <typename Role>
  void deliver_segment(Responder& responder, const Event& packet, const TcpCall& call);
  template <typename Role>
  void expire_timer(Responder& responder, const TcpCall& call);
  void deliver_notice(Responder& responder);
  void call_application(Responder& responder, const Event& event, const TcpCall& call);
  void count_delivery(Responder& responder, const Event& packet, bool is_ack);
  /// Follows each call to the endpoint, and clears `tcp_output_`. `is_inner_segment` means that the
  /// call delivered data other than the last of a transfer.
  template <typename Role>
  void consume_output(Responder& responder, bool is_inner_segment);
  void consume_rare_output(Responder& responder);
  void create_segments(Responder& responder);
  void measure_demand(const Responder& responder) const;
  /// Replaces create_packet for a segment whose first hop another partition needs.
  void export_segment(const PacketTemplate& fields, const TcpHeader& header,
                      std::uint16_t export_index);
  /// Counts the packets that `responder` is about to create, and gives it its route.
  void prepare_packets(Responder& responder, std::size_t count) const;
  void trace_route(Responder& responder) const;
  Event& allocate_packet(TimeNs time_ns);
  Event& create_packet(const PacketTemplate& fields, TimeNs time_ns);

  PartitionState& state_;
  PacketEndBuffer& packet_ends_;
  PacketExchange& exchange_;
  EpochRecorder& recorder_ = state_.recorder;
  bool records_output_ = state_.options.records_output;
  const EpochPlan* plan_ = nullptr;
  TimeNs nominal_epoch_end_ns_ = 0;
  CallPrefetcher prefetcher_{state_.model.scenario.seed, state_.endpoints};
  /// The event of the current call.
  const Event* cause_ = nullptr;
  TcpOutput tcp_output_;
  std::vector<Event> responses_;
};

}  // namespace orbitwarp
