#pragma once

#include <vector>

#include "base/grouped_values.h"
#include "base/large_vector.h"
#include "engine/link/failure_schedule.h"
#include "engine/link/link_class.h"
#include "model/plan/planner.h"

namespace orbitwarp {

/// The constants of one end of a flow.
struct EndpointInfo {
  FlowId flow = 0;
  /// The site at the other end.
  NodeId peer = 0;
  std::uint16_t traffic_table = 0;
  std::uint16_t packet_bytes = 0;
  /// 0 at the flow's source, 1 at its destination.
  std::uint8_t direction = 0;
  Protocol protocol = Protocol::kUdp;
};

/// What all workers read and none writes during a run. Built once, before they are forked.
struct NetworkModel {
  NetworkModel(const Scenario& scenario, const Ephemeris& ephemeris, const Planner& planner);

  /// Flow::table without the cache miss.
  std::uint16_t find_traffic_table(FlowId flow) const {
    const auto& tables = scenario.traffic;
    return std::ranges::upper_bound(tables, flow, {}, &TrafficTable::first_flow) - tables.begin() -
           1;
  }

  /// Sets the four mutable members, of which each process has its own copy. It writes nothing
  /// unless the schedule has another scheme for `epoch`.
  void select_routing_scheme(Epoch epoch) const;

  const Scenario& scenario;
  const Ephemeris& ephemeris;
  /// Null if the routing scheme has no per-packet half.
  mutable const Forwarder* forwarder = nullptr;
  /// `forwarder`, or null if that decides only at a planned port that is busy.
  mutable const Forwarder* unconditional_forwarder = nullptr;
  /// Null if the routing scheme has no agents.
  mutable const DistributedScheme* distributed_scheme = nullptr;
  /// True if the scheme may divert a packet from its source route.
  mutable bool has_packet_decisions = false;
  const Planner& planner;
  /// The greatest Forwarder::get_node_state_bytes of any epoch.
  std::size_t max_node_state_bytes = 0;
  std::vector<LinkClass> link_classes;
  /// See make_queue_table.
  std::vector<QueueParameters> queue_table;
  FailureSchedule failures;
  /// By node: the sources of UDP and ping flows.
  GroupedValues<EndpointInfo> sources;
  double total_source_rate_pps = 0;
  /// By node: the endpoints that receive packets.
  GroupedValues<EndpointInfo> receivers;
  /// By `2 * flow + direction`: the index of that endpoint among its node's receivers.
  LargeVector<std::uint32_t> receiver_ordinals;
};

}  // namespace orbitwarp
