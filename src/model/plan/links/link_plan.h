// The links of one epoch. All spans point into the arena of that epoch.
#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <span>

#include "model/orbit/beam_allocation.h"
#include "model/orbit/ephemeris.h"
#include "model/plan/links/delay_curve.h"
#include "model/scenario/link_classes.h"

namespace orbitwarp {

/// Index into LinkPlan::links. Counters use `2 * link` from node_a and `2 * link + 1` from node_b.
using LinkIndex = std::uint32_t;
inline constexpr LinkIndex kNoLink = std::numeric_limits<LinkIndex>::max();

struct Link {
  /// node_a < node_b, so node_a is a satellite unless the link is terrestrial.
  NodeId node_a = 0;
  NodeId node_b = 0;
  /// The index of this link in the previous epoch, or kNoLink if it is new.
  LinkIndex previous_index = kNoLink;
  /// From node_a, then from node_b.
  std::array<LinkClassIndex, 2> classes{};
  /// node_b is a terminal, and another link is its primary one.
  bool is_secondary = false;
  /// It exists only to replace a link of node_b that fails. A terminal's backup is secondary.
  bool is_backup = false;
  /// The route weight: the delay at the nominal midpoint of the epoch.
  TimeNs midpoint_delay_ns = 0;
  DelayCurve curve;

  LinkClassIndex get_class(NodeId sender) const { return classes[sender == node_a ? 0 : 1]; }
};

/// One end of a link between two routers.
struct Port {
  NodeId neighbor = 0;
  LinkIndex link = 0;
};

/// The link to which an antenna of a gateway moves. Routers regard it as down until `detected_ns`,
/// and `plan_routes` does not see it.
struct GatewayBackup {
  LinkIndex link = 0;
  LinkIndex failed_link = 0;
  /// When the failure is detected, which may precede the epoch.
  TimeNs detected_ns = 0;
};

struct LinkPlan {
  Epoch epoch = 0;
  TimeNs start_ns = 0;
  /// The next boundary, or the duration of the run if that is earlier.
  TimeNs end_ns = 0;
  /// Scenario::access_delay_ns, which fitted curves already contain.
  TimeNs access_delay_ns = 0;
  /// Sorted by (node_a, node_b).
  std::span<const Link> links;
  /// By LinkClassIndex. The same in every epoch.
  std::span<const LinkParameters> link_classes;
  /// By link. Empty unless Scenario::has_link_conditions.
  std::span<const LinkConditions> conditions;
  /// The ports of router r are [first_port[r], first_port[r + 1]), sorted by neighbor. A link to a
  /// terminal has no port.
  std::span<const std::uint32_t> first_port;
  std::span<const Port> ports;
  /// By terminal index (node id less the router count): its primary link, or kNoLink.
  std::span<const LinkIndex> terminal_links;
  /// By terminal index: its secondary link, or kNoLink. Empty if terminals have one antenna and
  /// no backup.
  std::span<const LinkIndex> secondary_links;
  /// By terminal index: when it moves to its secondary link because the primary one has failed, or
  /// kInfiniteTime. Empty if no terminal does.
  std::span<const TimeNs> backup_starts_ns;
  /// Sorted by link.
  std::span<const GatewayBackup> gateway_backups;
  /// No site moves to a backup before this time.
  TimeNs first_backup_ns = kInfiniteTime;
  /// By terminal index: its primary satellite in this epoch and in the previous one, or kNoNode.
  std::span<const NodeId> primary_satellites;
  std::span<const NodeId> previous_satellites;
  /// By terminal index: 1 if the HandoverForecaster expects a handover at the next boundary. Empty
  /// unless a congestion control asks for notices.
  std::span<const std::uint8_t> next_handovers;
  /// The members of the BeamAllocation. Empty without `[beams]`.
  std::span<const CellDownlink> cell_downlinks;
  std::span<const std::uint32_t> downlink_indices;
  /// `terminals.queue_bytes`.
  std::optional<std::int64_t> cell_queue_bytes;

  std::uint32_t links_added = 0;
  std::uint32_t links_removed = 0;
  /// Nodes at an end of an added or removed link.
  std::uint32_t nodes_changed = 0;
  std::uint32_t handovers = 0;
  /// Covers the epoch number and every member of every link.
  std::uint64_t link_hash = 0;

  LinkIndex get_secondary_link(NodeId terminal_index) const {
    return secondary_links.empty() ? kNoLink : secondary_links[terminal_index];
  }
  /// The secondary satellite of a terminal that has a handover, if that link existed in the
  /// previous epoch. Otherwise kNoNode.
  NodeId get_standby_satellite(NodeId terminal_index) const {
    const LinkIndex link = get_secondary_link(terminal_index);
    const bool is_standby =
        link != kNoLink && links[link].previous_index != kNoLink &&
        primary_satellites[terminal_index] != previous_satellites[terminal_index];
    return is_standby ? links[link].node_a : kNoNode;
  }

  /// The router through which packets reach or leave `node`: the node itself, or a terminal's
  /// primary satellite. kNoNode for a terminal without a link.
  NodeId get_access_router(NodeId node) const {
    const NodeId router_count = first_port.size() - 1;
    return node < router_count ? node : primary_satellites[node - router_count];
  }

  /// See `next_handovers`. False for a router.
  bool expects_handover(NodeId node) const {
    const std::size_t router_count = first_port.size() - 1;
    return !next_handovers.empty() && node >= router_count &&
           next_handovers[node - router_count] != 0;
  }

  /// kInfiniteTime for a router, and for a terminal that keeps its primary link.
  TimeNs get_backup_start_ns(NodeId node) const {
    const std::size_t router_count = first_port.size() - 1;
    return backup_starts_ns.empty() || node < router_count ? kInfiniteTime
                                                           : backup_starts_ns[node - router_count];
  }

  /// Null unless `link` is the backup of a gateway.
  const GatewayBackup* find_gateway_backup(LinkIndex link) const {
    const auto backup = std::ranges::lower_bound(gateway_backups, link, {}, &GatewayBackup::link);
    return backup != gateway_backups.end() && backup->link == link ? &*backup : nullptr;
  }
  /// When its site moves to `link` because another link has failed, or kInfiniteTime.
  TimeNs get_takeover_ns(LinkIndex link) const {
    if (const GatewayBackup* const backup = find_gateway_backup(link))
      return std::max(backup->detected_ns, start_ns);
    return links[link].is_secondary ? get_backup_start_ns(links[link].node_b) : kInfiniteTime;
  }

  std::span<const Port> get_ports(NodeId router) const {
    return ports.subspan(first_port[router], first_port[router + 1] - first_port[router]);
  }

  /// The indices in `ports` of a link between routers: that of node_a, then that of node_b.
  std::array<std::uint32_t, 2> find_link_ports(LinkIndex link) const {
    const auto find_port_index = [&](NodeId router) -> std::uint32_t {
      return &*std::ranges::find(get_ports(router), link, &Port::link) - ports.data();
    };
    return {find_port_index(links[link].node_a), find_port_index(links[link].node_b)};
  }

  /// Sorted by cell.
  std::span<const CellDownlink> get_cell_downlinks(NodeId satellite) const {
    return std::ranges::equal_range(cell_downlinks, satellite, {}, &CellDownlink::satellite);
  }

  /// Identifies the downlink that a link to a terminal shares: that of its cell or its satellite.
  std::uint32_t get_downlink_index(LinkIndex link) const {
    return cell_downlinks.empty() ? links[link].node_a : downlink_indices[link];
  }
  /// Greater than every result of get_downlink_index.
  std::size_t get_downlink_index_limit() const {
    return cell_downlinks.empty() ? first_port.size() - 1 : cell_downlinks.size();
  }

  /// Those of the direction's class, with the rate and the queue of its cell if it has one.
  LinkParameters get_class_parameters(LinkIndex link, NodeId sender) const {
    const LinkParameters& parameters = link_classes[links[link].get_class(sender)];
    if (cell_downlinks.empty() || sender != links[link].node_a || !has_terminal(links[link]))
      return parameters;
    return apply_cell_rate(parameters, cell_downlinks[downlink_indices[link]].rate_bps,
                           cell_queue_bytes);
  }
  /// The same under the link's conditions, with the mean rate of the epoch.
  LinkParameters get_parameters(LinkIndex link, NodeId sender) const {
    if (conditions.empty()) return get_class_parameters(link, sender);
    const LinkDirectionIndex direction = get_direction(link, sender);
    const bool has_trace = conditions[link].has_rate_trace[direction];
    return apply_rate_factor(has_trace ? link_classes[get_terminal_class(direction)]
                                       : get_class_parameters(link, sender),
                             conditions[link].rate_ppm[direction],
                             !has_trace && direction == kDownlink && has_terminal(links[link]));
  }
  LinkDirectionIndex get_direction(LinkIndex link, NodeId sender) const {
    return sender == links[link].node_a ? kDownlink : kUplink;
  }
  /// How long the direction is unusable from the start of the epoch.
  TimeNs get_setup_ns(LinkIndex link, NodeId sender) const {
    if (!conditions.empty()) return conditions[link].setup_ns[get_direction(link, sender)];
    const bool is_new = epoch > 0 && links[link].previous_index == kNoLink;
    return is_new ? link_classes[links[link].get_class(sender)].setup_ns : 0;
  }
  /// From this time on, both directions are usable.
  TimeNs get_setup_end_ns(LinkIndex link) const {
    return start_ns +
           std::max(get_setup_ns(link, links[link].node_a), get_setup_ns(link, links[link].node_b));
  }
  std::int64_t get_rate_bps(LinkIndex link, NodeId sender) const {
    return get_parameters(link, sender).rate_bps;
  }

  bool has_terminal(const Link& link) const { return link.node_b >= first_port.size() - 1; }

  TimeNs get_access_delay_ns(const Link& link) const {
    return has_terminal(link) ? access_delay_ns : 0;
  }

  /// The propagation delay of a packet sent at `send_ns`.
  TimeNs get_delay_ns(const Ephemeris& ephemeris, const Link& link, TimeNs send_ns) const {
    return link.curve.is_fitted() ? link.curve.get_delay_ns(send_ns - start_ns)
                                  : ephemeris.get_delay_ns(link.node_a, link.node_b, send_ns) +
                                        get_access_delay_ns(link);
  }

  /// A lower bound of get_delay_ns over [from_ns, to_ns]: at least 1 microsecond, and within about
  /// 1% of the minimum.
  TimeNs get_min_delay_ns(const Ephemeris& ephemeris, const Link& link, TimeNs from_ns,
                          TimeNs to_ns) const;
};

}  // namespace orbitwarp
