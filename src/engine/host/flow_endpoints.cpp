#include "engine/host/flow_endpoints.h"

#include <algorithm>

#include "engine/host/handover_notices.h"

namespace orbitwarp {
namespace {

std::size_t count_tcp_ids(const Scenario& scenario) {
  return scenario.has_tcp() ? 2 * scenario.flows.size() : 0;
}

}  // namespace

FlowEndpoints::FlowEndpoints(const NetworkModel& model, UnitTable& units, CalendarQueue& queue,
                             EpochRecorder& recorder, bool records_output)
    : model_(model),
      units_(units),
      queue_(queue),
      recorder_(recorder),
      records_output_(records_output),
      first_indices_(
          std::make_unique_for_overwrite<std::uint32_t[]>(model.scenario.get_node_count())),
      index_arena_(count_tcp_ids(model.scenario) * sizeof(std::uint32_t) + kCacheLineBytes),
      tcp_indices_(index_arena_.allocate<std::uint32_t>(count_tcp_ids(model.scenario))) {}

void FlowEndpoints::begin_epoch(const EpochPlan& plan, std::span<const NodeId> nodes) {
  if (plan_ == nullptr) {
    // Growing by steps would touch twice the memory.
    std::size_t count = 0;
    for (const NodeId node : nodes) {
      count += std::ranges::count_if(model_.receivers[node], [](const EndpointInfo& info) {
        return info.protocol != Protocol::kUdp;
      });
    }
    responders_.reserve(2 * count);
    active_responders_.reserve(count);
  }
  plan_ = &plan;
  assembled_sites_.clear();
  for (Responder& responder : responders_) begin_responder(responder);
}

void FlowEndpoints::begin_responder(Responder& responder) {
  responder.packets_created = 0;
  responder.goodput_bytes = 0;
  responder.scheduled_timer_ns = kInfiniteTime;
  if (!responder.is_tcp) return;
  tcp_indices_[responder.get_endpoint_id()] = &responder - responders_.data();
  schedule_timer(responder, responder.endpoint.get_timer_ns());
  if (!plan_->next_handovers.empty()) schedule_notice(responder);
  if (const std::uint64_t bytes = responder.endpoint.count_buffered_bytes();
      bytes > 0 && records_output_)
    recorder_.record_reassembly(responder.packets.get_flow(), bytes, 0);
}

void FlowEndpoints::start_site(NodeId site) {
  if (!model_.receivers[site].empty()) add_site(site, nullptr);
}

void FlowEndpoints::restore_snapshot(NodeId site, ByteReader& payload) { add_site(site, &payload); }

void FlowEndpoints::restore_single_endpoint(NodeId site, ByteReader& payload) {
  const auto id = payload.read_value<std::uint32_t>();
  if (!units_.is_local_endpoint(site, id)) return;
  if (assembled_sites_.insert(site).second) allocate_site(site);
  start_endpoint(site, model_.receiver_ordinals[id], &payload);
}

void FlowEndpoints::add_site(NodeId site, ByteReader* state) {
  allocate_site(site);
  for (std::size_t ordinal = 0; ordinal < model_.receivers[site].size(); ++ordinal)
    start_endpoint(site, ordinal, state);
}

void FlowEndpoints::allocate_site(NodeId site) {
  sites_.emplace_back(site, model_.receivers[site].size());
  first_indices_[site] = histories_.size();
  for (const EndpointInfo& info : model_.receivers[site]) {
    histories_.emplace_back();
    if (!units_.is_local_endpoint(site, 2 * info.flow + info.direction)) {
      responder_indices_.push_back(kAbsent);
    } else if (info.protocol == Protocol::kUdp) {
      responder_indices_.push_back(kNoResponder);
    } else {
      responder_indices_.push_back(responders_.size());
      responders_.emplace_back();
    }
  }
}

void FlowEndpoints::start_endpoint(NodeId site, std::size_t ordinal, ByteReader* state) {
  const EndpointInfo& info = model_.receivers[site][ordinal];
  const std::size_t index = first_indices_[site] + ordinal;
  FlowReceiver::History& history = histories_[index];
  if (plan_->start_ns > 0) history.last_delay_ns = FlowReceiver::History::kDetached;
  if (state != nullptr) history = state->read_value<FlowReceiver::History>();
  if (responder_indices_[index] == kAbsent && info.protocol == Protocol::kTcp && state != nullptr) {
    state->read_value<std::uint64_t>();
    TcpEndpoint::skip_state(*state);
  }
  if (responder_indices_[index] >= kAbsent) return;
  Responder& responder = responders_[responder_indices_[index]];
  responder.packets = PacketTemplate(info, site);
  responder.traffic_table = info.traffic_table;
  if (info.protocol != Protocol::kTcp) return;

  responder.is_tcp = true;
  responder.deliveries.history = history;
  responder.has_series = recorder_.needs_deliveries(info.flow, info.traffic_table);
  responder.may_fail = !model_.failures.get_failures(site).empty();
  responder.export_index = units_.find_export_index(site, responder.get_endpoint_id());
  if (state == nullptr) {
    responder.endpoint = TcpEndpoint(model_.scenario, info.flow, info.direction);
  } else {
    responder.packets.key += 2 * state->read_value<std::uint64_t>();
    responder.endpoint = TcpEndpoint(model_.scenario, info.flow, info.direction, *state);
  }
  begin_responder(responder);
}

Responder* FlowEndpoints::find_tcp_responder_at(std::size_t index) {
  const std::uint32_t responder = responder_indices_[index];
  return responder < kAbsent && responders_[responder].is_tcp ? &responders_[responder] : nullptr;
}

FlowReceiver::History& FlowEndpoints::get_history_at(std::size_t index) {
  Responder* const responder = find_tcp_responder_at(index);
  return responder != nullptr ? responder->deliveries.history : histories_[index];
}

void FlowEndpoints::save_endpoint(std::size_t index, Bytes& payload) {
  append_value(payload, get_history_at(index));
  if (const Responder* const responder = find_tcp_responder_at(index)) {
    append_value(payload, responder->packets.get_packet() / 2);
    responder->endpoint.save_state(payload);
  }
}

void FlowEndpoints::save_site(NodeId site, std::size_t first_index, SnapshotWriter& writer) {
  const std::span endpoints = model_.receivers[site];
  if (!units_.get_map().is_divided(site)) {
    return writer.write_record(site, SnapshotKind::kFlowEndpoints, [&](Bytes& payload) {
      for (std::size_t ordinal = 0; ordinal < endpoints.size(); ++ordinal)
        save_endpoint(first_index + ordinal, payload);
    });
  }
  for (std::size_t ordinal = 0; ordinal < endpoints.size(); ++ordinal) {
    if (responder_indices_[first_index + ordinal] == kAbsent) continue;
    writer.write_record(site, SnapshotKind::kSingleFlowEndpoint, [&](Bytes& payload) {
      append_value<std::uint32_t>(payload,
                                  2 * endpoints[ordinal].flow + endpoints[ordinal].direction);
      save_endpoint(first_index + ordinal, payload);
    });
  }
}

void FlowEndpoints::save_snapshots(SnapshotWriter& writer, const KeepsSite& keeps_site) {
  deactivate_responders();
  std::size_t end = 0;
  std::size_t kept_count = 0;
  std::uint32_t responder_count = 0;
  for (const auto& [site, count] : std::exchange(sites_, {})) {
    const std::size_t first = std::exchange(end, end + count);
    if (units_.get_map().is_divided(site) || !keeps_site(site)) {
      save_site(site, first, writer);
      continue;
    }
    sites_.emplace_back(site, count);
    first_indices_[site] = kept_count;
    for (std::size_t index = first; index < end; ++index, ++kept_count) {
      const std::uint32_t responder = responder_indices_[index];
      histories_[kept_count] = histories_[index];
      responder_indices_[kept_count] = responder == kNoResponder ? kNoResponder : responder_count++;
      if (responder_indices_[kept_count] != responder)
        responders_[responder_indices_[kept_count]] = std::move(responders_[responder]);
    }
  }
  histories_.resize(kept_count);
  responder_indices_.resize(kept_count);
  responders_.resize(responder_count);
}

std::vector<std::uint64_t> FlowEndpoints::detach_histories() {
  deactivate_responders();
  std::vector<std::uint64_t> highest_keys;
  std::size_t index = 0;
  for (const auto& [site, count] : sites_) {
    for (const EndpointInfo& info : model_.receivers[site]) {
      if (responder_indices_[index++] == kAbsent) continue;
      FlowReceiver::History& history = get_history_at(index - 1);
      if (history.last_delay_ns >= 0)
        recorder_.record_last_delay(info.flow, 1 - info.direction, history.last_delay_ns);
      history.last_delay_ns = FlowReceiver::History::kDetached;
      if (history.highest_packet > 0)
        highest_keys.push_back(make_packet_key(info.flow, history.highest_packet));
    }
  }
  return highest_keys;
}

void FlowEndpoints::add_timer_event(Responder& responder, TimeNs timer_ns) {
  responder.scheduled_timer_ns = timer_ns;
  create_timer_event(responder, timer_ns, kTimerPacketId);
}

void FlowEndpoints::schedule_notice(const Responder& responder) {
  const std::optional notice = find_handover_notice(
      model_.scenario, *plan_, responder.packets.get_flow(), responder.get_direction());
  // After a cut, the clock is later than the start of the epoch.
  if (notice && notice->now_ns >= queue_.get_clock_ns() && notice->now_ns < plan_->end_ns)
    create_timer_event(responder, notice->now_ns, kNoticePacketId);
}

inline void FlowEndpoints::create_timer_event(const Responder& responder, TimeNs time_ns,
                                              PacketId packet_id) {
  PacketTemplate fields;
  fields.position = (responder.packets.position & kNodeMask) |
                    static_cast<std::uint64_t>(EventKind::kTcpTimer) << kKindShift;
  fields.key = make_packet_key(responder.packets.get_flow(), packet_id);
  Event& timer = queue_.allocate(time_ns);
  fields.set_fields(timer, time_ns);
  timer.set_payload(std::uint64_t{responder.get_direction()});
}

void FlowEndpoints::request_move(const Responder& responder) {
  moving_ids_.push_back(responder.get_endpoint_id());
}

void FlowEndpoints::move_requested_endpoints() {
  for (const std::uint32_t id : moving_ids_) {
    const Responder& responder = find_tcp_responder(id);
    const bool has_transfer = responder.endpoint.has_transfer();
    if (has_transfer == responder.is_active) continue;
    if (has_transfer) {
      activate_responder(tcp_indices_[id]);
    } else {
      deactivate_responder(tcp_indices_[id] - kActiveBit);
    }
  }
  moving_ids_.clear();
}

void FlowEndpoints::activate_responder(std::uint32_t home_index) {
  if (free_slots_.empty()) {
    free_slots_.push_back(home_indices_.size());
    home_indices_.emplace_back();
    active_responders_.emplace_back();
  }
  const std::uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  home_indices_[slot] = home_index;
  Responder& responder = active_responders_[slot] = std::move(responders_[home_index]);
  responder.is_active = true;
  tcp_indices_[responder.get_endpoint_id()] = kActiveBit + slot;
}

void FlowEndpoints::deactivate_responder(std::uint32_t slot) {
  free_slots_.push_back(slot);
  const std::uint32_t home_index = std::exchange(home_indices_[slot], kNoResponder);
  Responder& responder = responders_[home_index] = std::move(active_responders_[slot]);
  responder.is_active = false;
  tcp_indices_[responder.get_endpoint_id()] = home_index;
}

void FlowEndpoints::deactivate_responders() {
  moving_ids_.clear();
  for (std::uint32_t slot = 0; slot < home_indices_.size(); ++slot) {
    if (home_indices_[slot] != kNoResponder) deactivate_responder(slot);
  }
  home_indices_.clear();
  free_slots_.clear();
  active_responders_.clear();
}

void FlowEndpoints::record_deliveries(Responder& responder) {
  recorder_.record_deliveries(responder.packets.get_flow(), responder.traffic_table,
                              1 - responder.get_direction(), responder.deliveries.take_totals());
}

void FlowEndpoints::record_activity() {
  deactivate_responders();
  for (Responder& responder : responders_) {
    if (responder.deliveries.packets_delivered > 0) record_deliveries(responder);
    const FlowId flow = responder.packets.get_flow();
    if (responder.retransmission_count > 0)
      recorder_.record_retransmissions(flow, std::exchange(responder.retransmission_count, 0));
    if (const std::uint64_t bytes = responder.endpoint.count_buffered_bytes(); bytes > 0)
      recorder_.record_reassembly(flow, 0, bytes);
    if (responder.packets_created == 0 && responder.goodput_bytes == 0) continue;
    recorder_.record_creations(flow, responder.traffic_table, responder.get_direction(),
                               responder.packets_created, responder.goodput_bytes);
  }
}

}  // namespace orbitwarp
