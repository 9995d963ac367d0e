#include "engine/link/transmitter_table.h"

#include <algorithm>

#include "base/errors.h"
#include "engine/link/link_search.h"
#include "model/orbit/site_conditions.h"
#include "model/plan/routes/route_target.h"
#include "results/trace/link_counters.h"

namespace orbitwarp {

TransmitterTable::TransmitterTable(const NetworkModel& model, UnitTable& units)
    : model_(model),
      units_(units),
      index_arena_(sizeof(std::uint32_t) * model.scenario.get_node_count() + kCacheLineBytes),
      first_indices_(index_arena_.allocate<std::uint32_t>(model.scenario.get_node_count())) {}

void TransmitterTable::begin_epoch(const EpochPlan& plan, std::span<const NodeId> nodes,
                                   TimeNs bucket_ns) {
  plan_ = &plan;
  bucket_ns_ = bucket_ns;
  has_short_links_ = false;
  transmitters_.clear();
  details_.clear();
  cell_max_waits_ns_.clear();
  stored_delays_ns_.clear();
  secondary_indices_.clear();
  receiver_rows_.clear();
  // `nodes` is sorted, so each satellite precedes its terminals.
  const std::span terminals(std::ranges::lower_bound(nodes, plan.routes.router_count), nodes.end());
  // Growing by steps would touch twice the memory. Secondary links may still need more.
  std::size_t count = 2 * terminals.size();
  for (const NodeId router : nodes.first(nodes.size() - terminals.size()))
    count += count_shared_downlinks(router) + plan.get_ports(router).size();
  if (count > transmitters_.capacity()) {
    transmitters_.reserve(2 * count);
    details_.reserve(2 * count);
  }
  for (const NodeId router : nodes.first(nodes.size() - terminals.size())) add_router(router);
  for (std::size_t index = 0; index < terminals.size(); ++index) {
    constexpr std::size_t kPrefetchDistance = 16;
    const NodeId later_terminal =
        terminals[std::min(index + kPrefetchDistance, terminals.size() - 1)];
    const LinkIndex link = plan.terminal_links[later_terminal - plan.routes.router_count];
    if (link != kNoLink) {
      prefetch(&plan.links[link]);
      prefetch(&view_bytes(plan.links[link]).back());
    }
    add_terminal(terminals[index]);
  }
  if (transmitters_.size() > std::size_t{1} << LinkEnd::kIndexBits) {
    throw InputError("a process has {} transmitters, but the limit is {}; use more processes",
                     transmitters_.size(), 1 << LinkEnd::kIndexBits);
  }

  if (!model_.has_packet_decisions) return;
  const bool bypasses_idle_ports = model_.forwarder != model_.unconditional_forwarder;
  for (const NodeId router : nodes.first(nodes.size() - terminals.size())) {
    for (Transmitter& port : std::span(get_first(router), plan.get_ports(router).size()))
      set_bypass_limit(port, bypasses_idle_ports ? 0 : kNoBypass);
  }
}

void TransmitterTable::set_bypass_limit(Transmitter& port, TimeNs limit_ns) {
  port.bypass_kind = limit_ns < 0               ? BypassKind::kNone
                     : limit_ns == 0            ? BypassKind::kIdleOnly
                     : limit_ns < kInfiniteTime ? BypassKind::kOwnLimit
                                                : BypassKind::kUnlimited;
  if (port.bypass_kind != BypassKind::kOwnLimit) return;
  const std::size_t index = static_cast<std::size_t>(port.bypass_kind) + port.link.queue_index;
  if (index >= bypass_limits_ns_.size()) bypass_limits_ns_.resize(index + 1);
  bypass_limits_ns_[index] = limit_ns;
}

void TransmitterTable::set_stored_bytes(const Transmitter& port, std::int64_t size_bytes) {
  if (get_index(port) >= stored_delays_ns_.size()) stored_delays_ns_.resize(get_index(port) + 1);
  stored_delays_ns_[get_index(port)] =
      get_serialization_ns(size_bytes, get_parameters(port).rate_bps);
}

bool TransmitterTable::is_long_link(const Link& link, bool returns_packets) const {
  const TimeNs length_ns = plan_->end_ns - plan_->start_ns;
  return (!returns_packets && link.curve.is_fitted()) ||
         link.curve.is_certainly_above(bucket_ns_, length_ns) ||
         (link.curve.is_fitted() && link.midpoint_delay_ns > bucket_ns_ &&
          link.curve.get_min_delay_ns(0, length_ns) > bucket_ns_);
}

bool TransmitterTable::may_fail(NodeId sender, const Link& link) const {
  return model_.failures.is_failed_after(sender, plan_->start_ns) ||
         model_.failures.get_links().is_failed_during(link.node_a, link.node_b, plan_->start_ns,
                                                      plan_->end_ns);
}

Transmitter& TransmitterTable::add_transmitter(NodeId sender, LinkIndex link_index,
                                               ReceiverRow receivers) {
  const Link& link = plan_->links[link_index];
  const bool is_from_node_b = sender == link.node_b;
  const LinkClassIndex link_class = link.get_class(sender);
  details_.push_back({sender, 2 * link_index + (is_from_node_b ? 1 : 0)});
  const bool has_setup = link.previous_index == kNoLink && plan_->epoch > 0 &&
                         model_.link_classes[link_class].setup_ns > 0;
  const bool is_long = is_long_link(link, receivers.includes_sender);
  has_short_links_ |= !is_long && link.node_b >= model_.scenario.get_satellite_count();
  if (!receivers.is_local()) {
    receiver_rows_.resize(transmitters_.size() + 1);
    receiver_rows_.back() = receivers;
  }
  return transmitters_.emplace_back(Transmitter{
      .curve = link.curve,
      .link = {.receiver = is_from_node_b ? link.node_a : link.node_b,
               .link_class = link_class,
               .flags = (receivers.is_local() ? LinkEnd::kIsLocal : 0) |
                        (has_setup ? LinkEnd::kHasSetup : 0) |
                        (!is_long || may_fail(sender, link) ? LinkEnd::kNeedsChecks : 0),
               .queue_index = static_cast<std::uint32_t>(transmitters_.size())}});
}

void TransmitterTable::add_secondary_transmitter(NodeId sender, LinkIndex link_index, UnitId unit) {
  const Link& link = plan_->links[link_index];
  secondary_indices_[link_index][sender == link.node_a ? 0 : 1] = transmitters_.size();
  add_transmitter(sender, link_index, units_.find_row(unit, link.node_a + link.node_b - sender));
}

const CellDownlink* TransmitterTable::find_cell_downlink(NodeId satellite, CellId cell) const {
  const std::span downlinks = plan_->get_cell_downlinks(satellite);
  const auto downlink = std::ranges::lower_bound(downlinks, cell, {}, &CellDownlink::cell);
  return downlink == downlinks.end() || downlink->cell != cell ? nullptr : &*downlink;
}

Transmitter& TransmitterTable::get_cell_queue(const CellDownlink& downlink) {
  const NodeId satellite = downlink.satellite;
  return transmitters_[get_shared_downlink_index(
      satellite, &downlink - plan_->get_cell_downlinks(satellite).data())];
}

void TransmitterTable::attach_downlink(LinkIndex link) {
  const NodeId satellite = plan_->links[link].node_a;
  LinkEnd& link_end = transmitters_.back().link;
  link_end.queue_index = get_shared_downlink_index(satellite, 0);
  if (model_.scenario.beams) {
    link_end.queue_index = &get_cell_queue(plan_->cell_downlinks[plan_->get_downlink_index(link)]) -
                           transmitters_.data();
  } else if (plan_->conditions.empty() ||
             plan_->conditions[link].rate_ppm[kDownlink] == kNominalRatePpm) {
    return;
  }
  link_end.flags |= LinkEnd::kHasCellRate;
  const LinkParameters parameters = plan_->get_parameters(link, satellite);
  cell_max_waits_ns_.resize(transmitters_.size());
  cell_max_waits_ns_.back() = get_serialization_ns(parameters.queue_bytes, parameters.rate_bps);
  transmitters_.back().store_cell_rate(parameters.rate_bps, cell_max_waits_ns_.back());
}

void TransmitterTable::add_router(NodeId router) {
  for (std::size_t count = count_shared_downlinks(router); count > 0; --count) {
    details_.push_back({router});
    transmitters_.emplace_back();
  }
  first_indices_[router] = transmitters_.size();
  const UnitMap& map = units_.get_map();
  const std::span<const Port> ports = plan_->get_ports(router);
  for (const Port& port : ports) {
    const UnitId unit = map.get_port_unit(router, &port - ports.data());
    add_transmitter(router, port.link, units_.find_row(unit, port.neighbor));
  }
  if (plan_->secondary_links.empty()) return;
  for (const Link& link : std::ranges::equal_range(plan_->links, router, {}, &Link::node_a)) {
    if (!link.is_secondary) continue;
    const LinkIndex index = &link - plan_->links.data();
    add_secondary_transmitter(router, index,
                              map.get_downlink_unit(router, plan_->get_downlink_index(index)));
    attach_downlink(index);
  }
}

void TransmitterTable::add_terminal(NodeId terminal) {
  const LinkIndex link = plan_->terminal_links[terminal - plan_->routes.router_count];
  first_indices_[terminal] = transmitters_.size();
  if (link == kNoLink) return;
  const NodeId satellite = plan_->links[link].node_a;
  const UnitMap& map = units_.get_map();
  const bool is_divided = map.is_divided(satellite);
  const UnitId unit = is_divided ? map.get_node_unit(terminal) : satellite;
  add_transmitter(terminal, link, is_divided ? units_.find_row(unit, satellite) : ReceiverRow());
  add_transmitter(satellite, link,
                  is_divided ? units_.find_row(map.get_primary_downlink_unit(terminal), terminal)
                             : ReceiverRow());
  attach_downlink(link);
  const LinkIndex secondary_link = plan_->get_secondary_link(terminal - plan_->routes.router_count);
  if (secondary_link != kNoLink) add_secondary_transmitter(terminal, secondary_link, unit);
}

Transmitter* TransmitterTable::find_transmitter(NodeId sender, NodeId receiver) {
  const auto [satellite, site] = std::minmax(sender, receiver);
  if (site >= plan_->routes.router_count) {
    if (get_access_router(*plan_, site) == satellite)
      return site == receiver ? get_downlink(site) : get_first(site);
    const LinkIndex link = find_terminal_link(*plan_, satellite, site);
    if (link == kNoLink) return nullptr;
    return &transmitters_[secondary_indices_.at(link)[sender == satellite ? 0 : 1]];
  }
  const PortIndex port = find_port(*plan_, sender, receiver);
  return port == kNoPort ? nullptr : get_first(sender) + port;
}

TimeNs TransmitterTable::get_delay_ns(const Transmitter& transmitter, TimeNs send_ns) const {
  if (transmitter.curve.is_fitted())
    return transmitter.curve.get_delay_ns(send_ns - plan_->start_ns);
  const Link& link = plan_->links[get_link_index(transmitter)];
  return apply_delay_trace(model_.scenario, get_sender(transmitter), transmitter.link.receiver,
                           send_ns, plan_->get_delay_ns(model_.ephemeris, link, send_ns));
}

void TransmitterTable::clear_queues(NodeId node) {
  const bool is_router = node < plan_->routes.router_count;
  for (std::size_t index = first_indices_[node] - (is_router ? count_shared_downlinks(node) : 0);
       index < details_.size() && details_[index].sender == node; ++index) {
    if (!transmitters_[index].has_flag(LinkEnd::kHasCellRate))
      transmitters_[index].busy_until_ns = 0;
  }
  if (is_router) return;
  const LinkIndex link = plan_->get_secondary_link(node - plan_->routes.router_count);
  if (link != kNoLink) find_transmitter(node, plan_->links[link].node_a)->busy_until_ns = 0;
}

void TransmitterTable::write_counters(std::span<LinkCounters> counters) const {
  for (std::size_t index = 0; index < transmitters_.size(); ++index) {
    const Transmitter& transmitter = transmitters_[index];
    const Details& details = details_[index];
    const std::uint64_t bytes =
        std::uint64_t{details.bytes_sent_high} << 32 | transmitter.bytes_sent;
    const TimeNs max_queue_ns = transmitter.max_queue_ns;
    if (bytes > 0 || details.drops > 0 || max_queue_ns > 0)
      merge_link_counters(counters[details.counter_index], {bytes, details.drops, max_queue_ns});
  }
}

void TransmitterTable::save_snapshots(SnapshotWriter& writer, TimeNs time_ns) const {
  for (std::size_t index = 0; index < transmitters_.size(); ++index) {
    if (transmitters_[index].busy_until_ns > time_ns) save_transmitter(writer, index);
  }
}

void TransmitterTable::save_transmitter(SnapshotWriter& writer, std::size_t index) const {
  const Transmitter& transmitter = transmitters_[index];
  write_queue_record(
      writer, SnapshotKind::kTransmitter, index, transmitter.busy_until_ns,
      transmitter.busy_excess != 0 ? view_bytes(transmitter.busy_excess) : ByteView());
}

void TransmitterTable::write_queue_record(SnapshotWriter& writer, SnapshotKind kind,
                                          std::size_t index, TimeNs time_ns,
                                          ByteView suffix) const {
  const Details& details = details_[index];
  writer.write_record(details.sender, kind, [&](Bytes& payload) {
    const bool is_shared = details.counter_index == kNoCounter;
    append_value(payload, is_shared ? kNoNode : NodeId{transmitters_[index].link.receiver});
    append_value(payload, time_ns);
    if (is_shared && model_.scenario.beams) {
      const std::size_t cell_index = get_shared_downlink_index(details.sender, 0) - index;
      append_value(payload, plan_->get_cell_downlinks(details.sender)[cell_index].cell);
    }
    payload += suffix;
  });
}

std::pair<Transmitter*, TimeNs> TransmitterTable::read_queue_record(NodeId node,
                                                                    ByteReader& payload) {
  const auto receiver = payload.read_value<NodeId>();
  const auto time_ns = payload.read_value<TimeNs>();
  const UnitMap& map = units_.get_map();
  Transmitter* transmitter = nullptr;
  if (receiver != kNoNode) {
    const UnitId unit = map.find_transmitter_unit(*plan_, node, receiver);
    if (unit == kNoUnit || !units_.is_local(unit)) return {};
    transmitter = find_transmitter(node, receiver);
  } else if (model_.scenario.beams) {
    const CellDownlink* const downlink = find_cell_downlink(node, payload.read_value<CellId>());
    if (downlink == nullptr ||
        !units_.is_local(map.get_downlink_unit(node, downlink - plan_->cell_downlinks.data())))
      return {};
    transmitter = &get_cell_queue(*downlink);
  } else {
    if (!units_.is_local(map.get_downlink_unit(node, node))) return {};
    transmitter = &transmitters_[get_shared_downlink_index(node, 0)];
  }
  return {transmitter, time_ns};
}

void TransmitterTable::restore_snapshot(NodeId node, ByteReader& payload) {
  const auto [transmitter, busy_until_ns] = read_queue_record(node, payload);
  if (transmitter == nullptr) return;
  transmitter->busy_until_ns = busy_until_ns;
  transmitter->busy_excess = payload.is_empty() ? 0 : payload.read_value<std::uint32_t>();
}

}  // namespace orbitwarp
