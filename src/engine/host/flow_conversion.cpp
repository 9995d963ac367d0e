#include "engine/host/flow_conversion.h"

#include "engine/host/tcp/tcp_endpoint.h"
#include "model/scenario/arrivals.h"
#include "results/statistics/flow_receiver.h"

namespace orbitwarp {
namespace {

bool is_source_kind(SnapshotKind kind) {
  return kind == SnapshotKind::kPacketSources || kind == SnapshotKind::kSinglePacketSource;
}

}  // namespace

FlowConverter::FlowConverter(const NetworkModel& model, const FlowConversion& conversion,
                             TimeNs time_ns)
    : model_(model),
      conversion_(conversion),
      time_ns_(time_ns),
      has_site_record_(2 * std::size_t{model.scenario.get_node_count()}) {}

bool FlowConverter::keeps_state(const EndpointInfo& endpoint) const {
  return is_stored(endpoint.flow) &&
         std::ranges::count(conversion_.changed_tables, endpoint.traffic_table) == 0;
}

void FlowConverter::convert_source(const EndpointInfo& endpoint, ByteReader& stored,
                                   Bytes& payload) const {
  const Scenario& scenario = model_.scenario;
  ArrivalState state =
      is_stored(endpoint.flow) ? stored.read_value<ArrivalState>() : ArrivalState();
  // A source whose next packet follows the parent's duration may be stored as ended.
  const bool may_continue =
      state.next_ns == kInfiniteTime && scenario.flows[endpoint.flow].stop_ns > time_ns_;
  if (!keeps_state(endpoint) || may_continue) {
    state = start_arrivals(scenario, endpoint.flow);
    skip_arrivals(scenario, state, time_ns_);
  }
  append_value(payload, state);
}

void FlowConverter::convert_receiver(const EndpointInfo& endpoint, ByteReader& stored,
                                     Bytes& payload) const {
  const ByteView remaining = stored.get_remaining();
  const bool is_tcp = endpoint.protocol == Protocol::kTcp;
  if (is_stored(endpoint.flow)) {
    stored.read_bytes(sizeof(FlowReceiver::History) + (is_tcp ? sizeof(std::uint64_t) : 0));
    if (is_tcp) TcpEndpoint::skip_state(stored);
  }
  if (keeps_state(endpoint)) {
    payload += remaining.substr(0, remaining.size() - stored.get_remaining().size());
    return;
  }
  append_value(payload, FlowReceiver::History());
  if (!is_tcp) return;
  append_value<std::uint64_t>(payload, 0);
  TcpEndpoint(model_.scenario, endpoint.flow, endpoint.direction).save_state(payload);
}

void FlowConverter::write_record(NodeId site, SnapshotKind kind,
                                 std::span<const EndpointInfo> endpoints, ByteReader stored) {
  writer_.write_record(site, kind, [&](Bytes& payload) {
    for (const EndpointInfo& endpoint : endpoints) {
      if (is_single_endpoint(kind))
        append_value<std::uint32_t>(payload, 2 * endpoint.flow + endpoint.direction);
      if (is_source_kind(kind)) {
        convert_source(endpoint, stored, payload);
      } else {
        convert_receiver(endpoint, stored, payload);
      }
    }
  });
  if (!stored.is_empty())
    throw Error("the snapshot of node {} has more flows than the parent's scenario", site);
}

void FlowConverter::convert_record(NodeId site, SnapshotKind kind, ByteReader stored) {
  std::span endpoints = list_endpoints(site, is_source_kind(kind));
  if (is_single_endpoint(kind)) {
    const FlowId flow = stored.read_value<std::uint32_t>() / 2;
    endpoints = {std::ranges::lower_bound(endpoints, flow, {}, &EndpointInfo::flow), 1};
  } else {
    has_site_record_[2 * site + (is_source_kind(kind) ? 1 : 0)] = true;
  }
  write_record(site, kind, endpoints, stored);
}

Bytes FlowConverter::convert_records(ByteView records) {
  for_each_snapshot_record(records, [&](const SnapshotRecord& record) {
    const SnapshotKind kind = record.get_content_kind();
    if (kind != SnapshotKind::kPacketSources && kind != SnapshotKind::kFlowEndpoints &&
        !is_single_endpoint(kind)) {
      writer_.write_record(record);
    } else if (record.kind != SnapshotKind::kPart) {
      convert_record(record.node, kind, ByteReader(record.get_payload()));
    } else if (const std::optional<Bytes> payload = parts_.add_part(record)) {
      convert_record(record.node, kind, ByteReader(*payload));
    }
  });
  return std::exchange(output_, {});
}

Bytes FlowConverter::create_missing_records() {
  const ByteReader nothing{ByteView()};
  for (std::size_t index = 0; index < has_site_record_.size(); ++index) {
    const NodeId site = index / 2;
    const bool is_source = index % 2 == 1;
    const std::span endpoints = list_endpoints(site, is_source);
    if (has_site_record_[index] || endpoints.empty()) continue;
    if (!is_stored(endpoints.front().flow)) {
      write_record(site, is_source ? SnapshotKind::kPacketSources : SnapshotKind::kFlowEndpoints,
                   endpoints, nothing);
      continue;
    }
    // The site was divided, so each of its endpoints has a record.
    for (const EndpointInfo& endpoint : endpoints) {
      if (is_stored(endpoint.flow)) continue;
      write_record(
          site, is_source ? SnapshotKind::kSinglePacketSource : SnapshotKind::kSingleFlowEndpoint,
          {&endpoint, 1}, nothing);
    }
  }
  return std::exchange(output_, {});
}

}  // namespace orbitwarp
