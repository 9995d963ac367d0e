#pragma once

#include "engine/host/packet_factory.h"
#include "engine/host/tcp/tcp_endpoint.h"
#include "results/statistics/flow_receiver.h"

namespace orbitwarp {

/// An endpoint that answers packets: either end of a TCP flow, or the destination of a ping flow.
struct alignas(kCacheLineBytes) Responder {
  /// Unused unless `is_tcp`.
  TcpEndpoint endpoint;

  /// For TCP, that of the next packet. Its route is traced with its first packet of the epoch.
  PacketTemplate packets;
  /// In this epoch.
  std::uint64_t packets_created = 0;
  std::uint64_t goodput_bytes = 0;
  /// The earliest timer event in the queue. A postponed timer leaves its event there.
  TimeNs scheduled_timer_ns = kInfiniteTime;
  std::uint16_t traffic_table = 0;
  /// In this epoch, modulo 2^16. EpochRecorder has the rest.
  std::uint16_t retransmission_count = 0;
  /// See UnitTable::find_export_index.
  std::uint16_t export_index = 0;
  bool is_tcp : 1 = false;
  /// EpochRecorder::needs_deliveries of the flow.
  bool has_series : 1 = false;
  /// The scenario has a failure of the site.
  bool may_fail : 1 = false;
  /// See FlowEndpoints::move_endpoints.
  bool is_active = false;

  /// The TCP packets that have arrived since FlowEndpoints::record_deliveries.
  BasicFlowReceiver<std::uint64_t> deliveries;

  /// 0 at the flow's source, and 1 at its destination.
  unsigned get_direction() const { return packets.key % 2; }
  std::uint32_t get_endpoint_id() const { return 2 * packets.get_flow() + get_direction(); }
};
static_assert(sizeof(Responder) == 3 * kCacheLineBytes);

}  // namespace orbitwarp
