#include "tools/verify/path_checker.h"

#include "model/orbit/epoch_link_class.h"
#include "model/scenario/link_traces.h"
#include "results/summary/link_utilization.h"
#include "results/trace/record_hash.h"
#include "tools/verify/access_rules.h"
#include "tools/verify/queue_rules.h"

namespace orbitwarp {
namespace {

/// How far a propagation delay may be from the exact one.
constexpr double kDelayToleranceNs = 10;
constexpr std::size_t kLinkCacheSize = 4096;
/// A DistanceInterpolator costs four exact distances.
constexpr std::uint64_t kMinInterpolatedHopCount = 3;

[[noreturn, gnu::noinline]] void reject_record(const HopRecord& hop, std::string_view reason) {
  throw Error(
      "hop {} of packet {} of flow {}, from node {} to node {} (enqueue_ns {}, send_ns {}, "
      "arrive_ns {}): {}",
      hop.hop, hop.packet, hop.flow, hop.from_node, hop.to_node, hop.enqueue_ns, hop.send_ns,
      hop.arrive_ns, reason);
}

[[noreturn]] void reject_record(const PacketRecord& packet, std::string_view reason) {
  throw Error("packet {} of flow {} (created_ns {}, ended_ns {}, last_node {}, hop_count {}): {}",
              packet.packet, packet.flow, packet.created_ns, packet.ended_ns, packet.last_node,
              packet.hop_count, reason);
}

inline void check_rule(bool is_satisfied, const auto& record, std::string_view reason) {
  if (!is_satisfied) reject_record(record, reason);
}

TimeNs compute_serialization_ns(std::int64_t size_bytes, std::int64_t rate_bps) {
  // The queue of a slow cell can exceed the range of TimeNs.
  return std::min<__uint128_t>(
      (static_cast<__uint128_t>(size_bytes) * 8 * kSecond + rate_bps - 1) / rate_bps,
      kInfiniteTime);
}

[[gnu::noinline]] void check_exact_propagation(const Ephemeris& ephemeris, const HopRecord& hop,
                                               TimeNs access_delay_ns) {
  const double exact_ns =
      access_delay_ns +
      std::max<double>(
          ephemeris.get_distance_km(hop.from_node, hop.to_node, hop.send_ns) * kLightNsPerKm,
          kMicrosecond);
  if (std::abs(static_cast<double>(hop.arrive_ns - hop.send_ns) - exact_ns) > kDelayToleranceNs) {
    reject_record(hop, fmt::format("the propagation delay is {} ns, but the orbits give {:.1f} ns",
                                   hop.arrive_ns - hop.send_ns, exact_ns));
  }
}

}  // namespace

TimeNs compute_max_propagation_ns(const VerificationContext& context) {
  const MotionBounds bounds =
      context.ephemeris.get_motion_bounds(0, context.scenario.get_node_count());
  TimeNs max_ns = convert_to_delay_ns(2 * bounds.max_radius_km) + context.scenario.access_delay_ns;
  for (const TerrestrialLink& link : context.scenario.terrestrial_links) {
    max_ns = std::max(max_ns, link.delay_ns);
  }
  for (const TerminalTraces& traces : context.scenario.traces) {
    for (const auto& trace : traces.delays)
      max_ns = std::max(max_ns, trace ? trace->get_max_delay_ns() : 0);
  }
  return max_ns;
}

PathChecker::PathChecker(const VerificationContext& context)
    : context_(context),
      scenario_(context.scenario),
      has_control_packets_(
          context.statistics.sum_epochs(0, context.reader.get_epoch_count()).control_bytes > 0),
      relay_count_(scenario_.get_relay_count()),
      links_(scenario_.get_router_count(),
             compute_max_propagation_ns(context) / scenario_.epoch_ns + 2),
      link_cache_(kLinkCacheSize) {}

void PathChecker::begin_epoch(Epoch epoch, bool checks_hops) {
  if (checks_hops) links_.add_epoch(context_.reader.read_links_without_cells(epoch));
  std::erase_if(enqueue_links_, [&](const auto& entry) { return entry.first + 1 < epoch; });
  epoch_start_ns_ = scenario_.get_boundary_ns(epoch);
  epoch_end_ns_ = scenario_.get_boundary_ns(epoch + 1);
}

bool PathChecker::is_valid_enqueue_time(const HopRecord& hop, TimeNs ready_ns) const {
  const TimeNs enqueue_ns = hop.enqueue_ns;
  if (enqueue_ns <= ready_ns) return enqueue_ns == ready_ns;
  // A held packet is routed again, perhaps onto another link.
  const bool is_from_terminal = hop.from_node >= scenario_.get_router_count();
  const NodeId site = is_from_terminal
                          ? hop.from_node
                          : get_packet_destination(scenario_.flows[hop.flow], hop.packet);
  // The set-ups of all gateways have the same length.
  const NodeId first_gateway = scenario_.get_satellite_count();
  const TimeNs offset_ns = enqueue_ns % scenario_.epoch_ns;
  if (offset_ns == 0 && (scenario_.has_link_conditions() || has_disciplines_)) return true;
  return scenario_.handover.forward ||
         (!scenario_.gateways.sites.empty() &&
          is_setup_end(scenario_, first_gateway, kUplink, enqueue_ns)) ||
         is_setup_end(scenario_, site, is_from_terminal ? kUplink : kDownlink, enqueue_ns);
}

const LinkRecord& PathChecker::find_enqueue_link(const HopRecord& hop) {
  const auto [entry, is_new] = enqueue_links_.try_emplace(hop.enqueue_ns / scenario_.epoch_ns);
  if (is_new) entry->second = context_.reader.read_links_without_counters(entry->first);
  const LinkRecord* const link = find_link_record(entry->second, hop.from_node, hop.to_node);
  if (link == nullptr) reject_record(hop, "the link does not exist at enqueue_ns");
  return *link;
}

[[gnu::noinline]] PathChecker::CachedLink PathChecker::describe_link(const HopRecord& hop) {
  const Epoch epoch = hop.send_ns / scenario_.epoch_ns;
  const std::optional<Epoch> first_epoch =
      links_.find_first_epoch(epoch, hop.from_node, hop.to_node);
  if (!first_epoch) reject_record(hop, "the link does not exist at send_ns");

  CachedLink link{.from_node = hop.from_node, .to_node = hop.to_node};
  link.start_ns =
      hop.send_ns - hop.send_ns % scenario_.epoch_ns % DistanceInterpolator::kIntervalNs;
  link.end_ns =
      std::min(link.start_ns + DistanceInterpolator::kIntervalNs, (epoch + 1) * scenario_.epoch_ns);
  link.usable_ns = *first_epoch * scenario_.epoch_ns;
  const Epoch enqueue_epoch = hop.enqueue_ns / scenario_.epoch_ns;
  link.enqueue_epoch_start_ns = enqueue_epoch * scenario_.epoch_ns;
  LinkParameters parameters = get_link_parameters(
      scenario_, find_epoch_link_class(scenario_, context_.ephemeris, enqueue_epoch, hop.from_node,
                                       hop.to_node));
  if (scenario_.beams && hop.to_node >= scenario_.get_router_count())
    parameters = apply_cell_rate(parameters, find_enqueue_link(hop).cell_bps,
                                 scenario_.terminals.queue_bytes);
  link.terrestrial_link = scenario_.find_terrestrial_link(hop.from_node, hop.to_node);
  link.access_delay_ns = scenario_.get_access_delay_ns(std::max(hop.from_node, hop.to_node));
  link.rate_bps = parameters.rate_bps;
  const auto [satellite, site] = std::minmax(hop.from_node, hop.to_node);
  if (scenario_.has_link_conditions() && satellite < scenario_.get_satellite_count() &&
      site >= scenario_.get_satellite_count()) {
    const LinkDirectionIndex direction = get_direction(hop.from_node, hop.to_node);
    link.access_parameters = parameters;
    const bool may_be_secondary = scenario_.terminals.antennas > 1 || scenario_.handover.reacquire;
    const LinkAttributes attributes =
        may_be_secondary ? find_enqueue_link(hop).attributes : LinkAttributes();
    link.is_scheduled = scenario_.get_site_table(site).access.directions[direction].schedule &&
                        !attributes.is_secondary;
    if (attributes.is_backup) {
      link.usable_ns = link.enqueue_epoch_start_ns + attributes.takeover_ns +
                       draw_backup_setup_lengths(scenario_, site, enqueue_epoch)[direction];
    }
    link.usable_ns =
        std::max(link.usable_ns, link.enqueue_epoch_start_ns +
                                     draw_setup_lengths(scenario_, site, enqueue_epoch,
                                                        enqueue_epoch == *first_epoch)[direction]);
  } else if (link.usable_ns > 0) {
    link.usable_ns += parameters.setup_ns;
  }
  link.max_wait_ns = compute_serialization_ns(parameters.queue_bytes, parameters.rate_bps);
  const QueueSettings& queue = queues_[find_link_class(scenario_, hop.from_node, hop.to_node)];
  if (!queue.is_drop_tail()) {
    const DisciplineBounds bounds =
        bound_discipline(scenario_, hop, queue, parameters, has_control_packets_);
    link.rate_bps = bounds.max_rate_bps;
    link.max_wait_ns = bounds.max_wait_ns;
    if (link.access_parameters) link.access_parameters->rate_bps = bounds.max_rate_bps;
  }
  return link;
}

inline PathChecker::CachedLink& PathChecker::find_link(const HopRecord& hop) {
  CachedLink& link =
      link_cache_[hash_words(hop.from_node, hop.to_node, 0, 0, 0, 0) % kLinkCacheSize];
  if (link.from_node != hop.from_node || link.to_node != hop.to_node ||
      hop.send_ns < link.start_ns || hop.send_ns >= link.end_ns ||
      hop.enqueue_ns < link.enqueue_epoch_start_ns ||
      hop.enqueue_ns >= link.enqueue_epoch_start_ns + scenario_.epoch_ns) {
    link = describe_link(hop);
  }
  return link;
}

inline void PathChecker::check_propagation(const HopRecord& hop, CachedLink& link) const {
  if (link.terrestrial_link != nullptr) {
    check_rule(hop.arrive_ns - hop.send_ns == link.terrestrial_link->delay_ns, hop,
               "the propagation delay is not that of the terrestrial link");
    return;
  }
  if (link.access_parameters) {
    const TimeNs trace_ns =
        apply_delay_trace(scenario_, hop.from_node, hop.to_node, hop.send_ns, 0);
    check_rule(hop.arrive_ns - hop.send_ns >= trace_ns, hop,
               "the delay is below that of the trace");
    const double light_ns = trace_ns == 0 ? 0
                                          : context_.ephemeris.get_distance_km(
                                                hop.from_node, hop.to_node, hop.send_ns) *
                                                kLightNsPerKm;
    if (hop.arrive_ns - hop.send_ns == trace_ns && trace_ns > light_ns + link.access_delay_ns)
      return;
  }
  if (++link.hop_count == kMinInterpolatedHopCount) {
    link.distance.emplace(context_.ephemeris, hop.from_node, hop.to_node, link.start_ns);
  }
  const TimeNs delay_ns = hop.arrive_ns - hop.send_ns - link.access_delay_ns;
  if (!link.distance || delay_ns < kMicrosecond ||
      !link.distance->is_near(hop.send_ns - link.start_ns, delay_ns * (1 / kLightNsPerKm),
                              kDelayToleranceNs / kLightNsPerKm)) {
    check_exact_propagation(context_.ephemeris, hop, link.access_delay_ns);
  }
}

inline void PathChecker::check_transmission(const HopRecord& hop, CachedLink& link) const {
  check_rule(hop.enqueue_ns >= link.usable_ns, hop, "the link is not usable from enqueue_ns on");
  check_rule(
      !link_failures_.is_failed_during(hop.from_node, hop.to_node, hop.enqueue_ns, hop.send_ns),
      hop, "the link is failed between enqueue_ns and send_ns");
  if (link.access_parameters) {
    const std::optional violation = find_access_violation(
        scenario_, context_.ephemeris, hop, *link.access_parameters, link.is_scheduled);
    if (violation) reject_record(hop, *violation);
    return;
  }
  if (std::exchange(link.size_bytes, hop.size_bytes) != hop.size_bytes) {
    link.serialization_ns = compute_serialization_ns(hop.size_bytes, link.rate_bps);
  }
  const TimeNs wait_ns = hop.send_ns - hop.enqueue_ns - link.serialization_ns;
  check_rule(wait_ns >= 0, hop, "send_ns is earlier than the serialization time allows");
  check_rule(wait_ns <= link.max_wait_ns, hop,
             "the queueing delay is longer than queue_bytes allows");
}

[[gnu::flatten]] void PathChecker::check_hop(const HopRecord& hop, PacketPath& path) {
  check_rule(hop.arrive_ns >= epoch_start_ns_ && hop.arrive_ns < epoch_end_ns_, hop,
             "arrive_ns is outside the epoch that holds the hop");
  check_rule(hop.enqueue_ns >= 0 && hop.enqueue_ns < hop.send_ns && hop.send_ns < hop.arrive_ns,
             hop, "the times do not increase");
  CachedLink& link = find_link(hop);
  check_propagation(hop, link);
  check_transmission(hop, link);

  const Flow& flow = scenario_.flows[hop.flow];
  check_rule(hop.hop == path.hop_count, hop,
             "the hop is repeated, or the one before it is missing");
  if (hop.hop == 0) {
    check_rule(hop.from_node == get_packet_source(flow, hop.packet), hop,
               "the first hop does not start at the source");
    path.first_hop = hop;
  } else {
    const HopRecord& previous = path.last_hop;
    check_rule(hop.from_node == previous.to_node && hop.size_bytes == previous.size_bytes &&
                   is_valid_enqueue_time(hop, previous.arrive_ns),
               hop, "from_node, size_bytes or enqueue_ns does not continue the previous hop");
    check_rule(
        hop.from_node < relay_count_ && hop.from_node != get_packet_destination(flow, hop.packet),
        hop, "from_node may not relay this packet");
  }
  ++path.hop_count;
  path.last_hop = hop;
}

void PathChecker::check_packet(const PacketRecord& packet) const {
  const Flow& flow = scenario_.flows[packet.flow];
  check_rule(packet.ended_ns >= epoch_start_ns_ && packet.ended_ns < epoch_end_ns_, packet,
             "ended_ns is outside the epoch that holds the packet");
  check_rule(packet.created_ns >= flow.start_ns && packet.created_ns <= packet.ended_ns, packet,
             "created_ns is before the flow's start or after ended_ns");
  // An application over UDP chooses the size of each packet.
  const int max_bytes =
      scenario_.traffic[flow.table].has_datagram_endpoints() ? kMaxPacketBytes : flow.packet_bytes;
  check_rule(packet.size_bytes >= kMinPacketBytes && packet.size_bytes <= max_bytes, packet,
             "size_bytes is out of range for the flow");
  check_rule(packet.outcome != Outcome::kAqmDrop || has_codel(scenario_, packet.last_node), packet,
             "the outcome is aqm_drop, but no queue of last_node has CoDel");
}

void PathChecker::check_path_end(const PacketRecord& packet, const PacketPath& path) const {
  check_rule(packet.hop_count == path.hop_count, packet,
             "hop_count is not the number of saved hops");
  if (path.hop_count == 0) {
    check_rule(packet.last_node == get_packet_source(scenario_.flows[packet.flow], packet.packet),
               packet, "a packet without hops must end at its source");
    return;
  }
  const HopRecord& last_hop = path.last_hop;
  check_rule(is_valid_enqueue_time(path.first_hop, packet.created_ns), packet,
             "created_ns does not match the first hop");
  const bool is_end_time_valid = packet.outcome == Outcome::kDelivered
                                     ? packet.ended_ns == last_hop.arrive_ns
                                     : packet.ended_ns >= last_hop.arrive_ns;
  check_rule(is_end_time_valid && packet.last_node == last_hop.to_node &&
                 packet.size_bytes == last_hop.size_bytes,
             packet, "ended_ns, last_node or size_bytes does not match the last hop");
}

}  // namespace orbitwarp
