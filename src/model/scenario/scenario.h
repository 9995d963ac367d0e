// A validated scenario, with its sites and flows generated. docs/scenario.md describes each key.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/storage/run_origin.h"
#include "model/scenario/access_settings.h"
#include "model/scenario/demand_settings.h"
#include "model/scenario/queue_settings.h"
#include "orbitwarp/application_profile.h"
#include "orbitwarp/beams.h"
#include "orbitwarp/congestion_events.h"
#include "orbitwarp/option_value.h"
#include "orbitwarp/shell.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// A value with the text that starts an error message about it, such as "a.toml:7:
/// lasers.topology".
template <typename Value>
struct Located {
  Value value;
  std::string location;
};

struct PluginFile {
  std::filesystem::path path;
  /// The bytes that the run stores. The file may have changed since they were read.
  std::shared_ptr<const std::string> content;
};

using OptionTable = std::map<std::string, Located<OptionValue>>;
/// The `[routing.<scheme>]`, `[handover.<scheme>]` or `[lasers.<topology>]` tables, by scheme name.
/// The scheme registry validates them, since plugins declare their own options.
using SchemeOptionTables = std::map<std::string, Located<OptionTable>>;

struct OrbitalElements {
  double semi_major_axis_km = 0;
  double eccentricity = 0;
  double inclination_deg = 0;
  double raan_deg = 0;
  double argument_of_perigee_deg = 0;
  double mean_anomaly_deg = 0;
};

/// The `laser_rate_mbps` of the shell with the satellites [first_satellite, end_satellite).
struct ShellLaserRate {
  NodeId first_satellite = 0;
  NodeId end_satellite = 0;
  std::int64_t rate_bps = 0;
};

struct LaserSettings {
  Located<std::string> topology{"grid"};
  SchemeOptionTables options;
  std::int64_t rate_bps = 100'000'000;
  /// If absent, get_queue_bytes() derives it from the rate.
  std::optional<std::int64_t> queue_bytes;
  QueueSettings queue{};
  double max_range_km = 5400;
  double max_latitude_deg = 90;
  TimeNs acquisition_ns = 0;
  double loss_probability = 0;
  /// In ascending order. The other shells have `rate_bps`.
  std::vector<ShellLaserRate> shell_rates;
  /// The location of `planes` in the first shell that omits it, or empty.
  std::string missing_planes_location;
};

struct Site {
  std::string name;
  double latitude_deg = 0;
  double longitude_deg = 0;
  double altitude_m = 0;
  double heading_deg = 0;
  double speed_kmh = 0;
};

/// A relative rate of 1, in parts per million.
inline constexpr std::uint32_t kNominalRatePpm = 1'000'000;

/// A row of `rate_by_elevation`. It applies from its elevation up to that of the next row.
struct RateStep {
  double elevation_deg = 0;
  std::uint32_t rate_ppm = kNominalRatePpm;
};

/// The gateways or the terminals.
struct SiteTable {
  std::vector<Site> sites;
  double min_elevation_deg = 25;
  double max_range_km = std::numeric_limits<double>::infinity();
  /// The least angle at the site between a link and the geostationary arc.
  double gso_avoidance_deg = 0;
  std::int64_t uplink_bps = 100'000'000;
  std::int64_t downlink_bps = 100'000'000;
  /// If absent, get_queue_bytes() derives it from the rate of each direction.
  std::optional<std::int64_t> queue_bytes;
  /// In ascending order of elevation. The first also applies below its elevation.
  std::vector<RateStep> rate_steps;
  TimeNs setup_ns = 0;
  /// False if `setup_ns` is the default.
  bool is_setup_stated = false;
  bool hold_during_setup = true;
  double loss_probability = 0;
  std::uint32_t antennas = 1;
  bool relay = false;
  /// `gateways.handover`, or `handover.scheme` for terminals.
  Located<std::string> handover_scheme{"highest_elevation"};
  AccessSettings access{};
  ByDirection<QueueSettings> queues{};

  std::int64_t get_rate_bps(LinkDirectionIndex direction) const {
    return direction == kUplink ? uplink_bps : downlink_bps;
  }
  /// Without a failed handover.
  TimeNs get_max_interruption_ns(LinkDirectionIndex direction) const {
    const QuantileTable& lengths = access.directions[direction].interruption_lengths;
    return lengths.is_empty() ? setup_ns : static_cast<TimeNs>(lengths.rows.back().value);
  }
  /// No link is unusable for longer after a boundary.
  TimeNs get_max_setup_ns() const {
    return std::max(get_max_interruption_ns(kUplink), get_max_interruption_ns(kDownlink)) +
           access.handover_recovery_ns;
  }
  /// True if each boundary empties the transmitters of `direction`.
  bool restarts_every_epoch(LinkDirectionIndex direction) const {
    return access.interrupts_every_epoch && get_max_interruption_ns(direction) > 0;
  }
};

struct ServerTable {
  std::vector<Site> sites;
  bool relay = false;
};

/// The transmitters of the links of a `[[terrestrial_links]]` table.
struct TerrestrialTable {
  std::int64_t rate_bps = 0;
  std::optional<std::int64_t> queue_bytes;
  double loss_probability = 0;
  QueueSettings queue{};
};

/// A link between two gateways or servers, with node_a < node_b. node_a relays.
struct TerrestrialLink {
  NodeId node_a = 0;
  NodeId node_b = 0;
  /// Index into Scenario::terrestrial_tables.
  std::uint32_t table = 0;
  TimeNs delay_ns = 0;
};

struct RoutingSettings {
  Located<std::string> scheme{"shortest_delay"};
  SchemeOptionTables options;
  // The sum of each delay and its jitter is at most one epoch.
  /// From the detection or the end of a failure until a router has the revised routes.
  TimeNs update_delay_ns = 0;
  TimeNs update_jitter_ns = 0;
  /// From a boundary until a router has the routes of the new epoch.
  TimeNs boundary_delay_ns = 0;
  TimeNs boundary_jitter_ns = 0;
  /// Whether routes are revised within an epoch when a failure is detected or ends.
  bool replan = true;
  /// A scheme plans epoch `k` with the demand of epoch `k - demand_age`.
  Epoch demand_age = 2;

  /// How long before its boundary an epoch is planned, so that its routes tell no router of a
  /// failure sooner than a revision would.
  TimeNs get_planning_lead_ns() const {
    return std::max<TimeNs>(
        {0, update_delay_ns - boundary_delay_ns,
         update_delay_ns + update_jitter_ns - boundary_delay_ns - boundary_jitter_ns});
  }
};

struct HandoverSettings {
  /// Shared by the schemes of gateways and terminals.
  SchemeOptionTables options;
  /// At most one epoch.
  TimeNs location_update_ns = 0;
  bool forward = false;
  /// Only if terminals have two antennas.
  bool make_before_break = false;
  std::optional<std::uint32_t> max_terminals_per_satellite;
  bool steady_start = true;
  /// Gives a site a new link when its satellite's failure is detected, instead of at the
  /// next boundary. Off by default, because it would change the results of released scenarios with
  /// failures, and takes the backups' packets off the batch path. Turn it on for a study of
  /// failures whose antennas can steer to another satellite (journal/access-link.md).
  bool reacquire = false;
};

enum class Protocol : std::uint8_t { kUdp, kPing, kTcp };
/// Echo replies and ACKs travel in the second direction.
constexpr int count_directions(Protocol protocol) { return protocol == Protocol::kUdp ? 1 : 2; }
/// `direction` is 0 for packets from the flow's source.
constexpr bool is_ack(Protocol protocol, unsigned direction) {
  return protocol == Protocol::kTcp && direction == 1;
}

enum class ArrivalProcess : std::uint8_t { kPeriodic, kPoisson, kOnOff };
enum class CongestionAlgorithm : std::uint8_t { kNewReno, kCubic, kBbr };
/// By CongestionAlgorithm. The engine has these algorithms, and the others are schemes.
inline constexpr std::array<std::string_view, 3> kEngineAlgorithmNames = {"newreno", "cubic",
                                                                          "bbr"};

struct TcpSettings {
  /// With TrafficTable::congestion, it is the algorithm that the estimates assume.
  CongestionAlgorithm congestion_control = CongestionAlgorithm::kCubic;
  /// The default of TrafficTable::get_transfer_bytes.
  std::optional<std::int64_t> transfer_bytes;
  std::optional<TimeNs> think_ns;
  std::optional<std::int64_t> receive_window_bytes;
  TimeNs min_rto_ns = 200 * kMillisecond;
  /// The interval of a network adapter's interrupts under bulk traffic
  /// (journal/tcp-host-timing.md).
  TimeNs send_jitter_ns = 250 * kMicrosecond;
  bool delayed_ack = true;
  bool sack = true;
  /// False if `delayed_ack` is the default.
  bool is_delayed_ack_stated = false;
  /// For the connections of applications.
  bool slow_start_after_idle = true;
  bool ecn = false;
};

class Application;
class CongestionScheme;

struct CongestionSettings {
  Located<std::string> name;
  SchemeOptionTables options{};
  /// load_traffic_schemes sets these two.
  std::shared_ptr<const CongestionScheme> instance{};
  CongestionProfile profile{};
};

struct ApplicationSettings {
  Located<std::string> name;
  SchemeOptionTables options{};
  /// load_traffic_schemes sets these two. A catalog has only the transport and the metrics.
  std::shared_ptr<const Application> instance{};
  ApplicationProfile profile{};
};

struct TrafficTable {
  std::string name;
  /// kTcp for every application, since the engine drives their endpoints as it does TCP's. A
  /// catalog has get_wire_protocol() instead.
  Protocol protocol = Protocol::kUdp;
  FlowId first_flow = 0;
  std::uint32_t flow_count = 0;
  ArrivalProcess arrivals = ArrivalProcess::kPoisson;
  /// False if the packets of a periodic flow are evenly spaced.
  bool has_timing_noise = true;
  /// False if evenly spaced flows start with phase 0.
  bool has_seeded_phase = true;
  TimeNs on_ns = kSecond;
  TimeNs off_ns = 4 * kSecond;
  TcpSettings tcp;
  /// The transfer size of each flow from `first_flow` on, if the traffic matrix has that column.
  std::vector<std::int64_t> flow_transfer_bytes;
  DemandSettings demand{};
  std::optional<ApplicationSettings> application{};
  /// Absent for the algorithms of the engine.
  std::optional<CongestionSettings> congestion{};
  /// Gives each flow's longest interruption, for a study of handovers or failures. Off by default,
  /// because every delivery of the table then takes the slower path that sampled packets take
  /// (journal/applications.md).
  bool measures_delivery_gaps = false;
  /// In a queue with QueueDiscipline::kPriority, greater values are sent first.
  std::uint8_t priority = 0;
  /// The table's own sampling. It keeps at least the rows that OutputSettings does.
  std::optional<std::uint64_t> packet_sample{};
  std::optional<std::uint64_t> hop_sample{};

  std::span<const MetricDescription> get_metrics() const {
    if (!application) return {};
    return application->profile.metrics;
  }
  bool has_datagram_endpoints() const {
    return application && application->profile.transport == Transport::kUdp;
  }
  Protocol get_wire_protocol() const {
    return has_datagram_endpoints() ? Protocol::kUdp : protocol;
  }
  /// 0 if the table's flows get no notice of handovers.
  TimeNs get_handover_lead_ns() const {
    const bool has_control = congestion && get_wire_protocol() == Protocol::kTcp;
    return has_control ? congestion->profile.handover_lead_ns : 0;
  }
  bool has_sized_transfers() const { return tcp.transfer_bytes || !flow_transfer_bytes.empty(); }
  /// The mean size. Empty if the transfers of this table are unlimited.
  std::optional<std::int64_t> get_transfer_bytes(FlowId flow) const {
    if (flow_transfer_bytes.empty()) return tcp.transfer_bytes;
    return flow_transfer_bytes[flow - first_flow];
  }
};

inline constexpr std::uint16_t kMinPacketBytes = 40;
inline constexpr std::uint16_t kMaxPacketBytes = 9000;

/// Traffic between two distinct sites.
struct Flow {
  NodeId source = 0;
  NodeId destination = 0;
  /// Index into Scenario::traffic.
  std::uint16_t table = 0;
  std::uint16_t packet_bytes = 1200;
  TimeNs start_ns = 0;
  /// Independent of the duration, so that a shorter run is a prefix of a longer one.
  TimeNs stop_ns = kInfiniteTime;
  /// Mean rate. 0 for TCP.
  double rate_pps = 0;
};

/// An `[[outages]]` or `[[failures]]` table, with `satellite_fraction` resolved to nodes.
struct Downtime {
  /// Sorted and distinct.
  std::vector<NodeId> nodes;
  TimeNs start_ns = 0;
  TimeNs stop_ns = kInfiniteTime;
  // The remaining members are for failures only.
  TimeNs detection_ns = 0;
  /// Sorted, each with its lower end first. See LinkFailures.
  std::vector<std::array<NodeId, 2>> links{};
  double laser_fraction = 0;

  TimeNs get_detected_ns() const { return start_ns + detection_ns; }
  bool is_detected(TimeNs time_ns) const {
    return get_detected_ns() <= time_ns && time_ns < stop_ns;
  }
};

struct OutputSettings {
  std::uint64_t packet_sample = 1;
  std::uint64_t hop_sample = 100;
  std::uint32_t series_flows = 100;
  TimeNs series_interval_ns = 100 * kMillisecond;
  /// A multiple of the epoch length, below the duration.
  TimeNs warmup_ns = 0;
  /// The flows that keep all their rows, whatever the settings above. Sorted and distinct.
  std::vector<FlowId> trace_flows;
  /// Only in the machine processes of a replay. It replaces all samples of packets and hops.
  std::optional<ReplayFilter> replay_filter{};
};

enum class SchemeKind : std::uint8_t;

/// The epochs in which one instance of a scheme plans.
struct SchemePhase {
  Epoch first_epoch = 0;
  Located<std::string> name;
  SchemeOptionTables options;

  /// Like the first two epochs of a run, those of a phase have no measurements.
  bool has_measurements(Epoch epoch) const { return epoch >= first_epoch + 2; }
};

/// The epochs in which all traffic tables have one sample.
struct SamplePhase {
  Epoch first_epoch = 0;
  std::uint64_t period = 0;
};

/// The phases that the `[[schedule]]` tables start. Each list has ascending epochs above 0.
struct Schedule {
  std::vector<SchemePhase> routing;
  std::vector<SchemePhase> gateway_handover;
  std::vector<SchemePhase> terminal_handover;
  std::vector<SamplePhase> packet_samples;
  std::vector<SamplePhase> hop_samples;
  /// Also those that no phase uses, for their validation.
  std::vector<std::pair<SchemeKind, SchemeOptionTables>> stated_options;

  bool changes_schemes() const {
    return !routing.empty() || !gateway_handover.empty() || !terminal_handover.empty();
  }
  bool changes_routing_at(Epoch epoch) const {
    return std::ranges::count(routing, epoch, &SchemePhase::first_epoch) > 0;
  }
};

/// The number of `phases` that have started by `epoch`.
template <typename Phase>
std::size_t count_started_phases(const std::vector<Phase>& phases, Epoch epoch) {
  return std::ranges::upper_bound(phases, epoch, {}, &Phase::first_epoch) - phases.begin();
}

inline std::string_view get_kind_name(NodeKind kind) {
  constexpr std::array kNames = {"satellite", "gateway", "terminal", "server"};
  return kNames[static_cast<std::size_t>(kind)];
}

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  TimeNs duration_ns = 0;
  TimeNs epoch_ns = 15 * kSecond;
  /// Absolute paths of shared libraries.
  std::vector<Located<PluginFile>> plugins;
  double earth_rotation_angle_deg = 0;
  bool has_j2_drift = false;
  std::vector<Shell> shells;
  /// Indexed by node id, at time 0.
  std::vector<OrbitalElements> satellites;
  /// Indexed by node id, up to the last satellite that its elements file names.
  std::vector<std::string> satellite_names;
  LaserSettings lasers;
  SiteTable gateways{.antennas = 8, .relay = true};
  SiteTable terminals{.uplink_bps = 10'000'000, .downlink_bps = 50'000'000};
  /// `terminals.access_delay_ms`.
  TimeNs access_delay_ns = 0;
  /// If absent, each satellite has one downlink for all its terminals.
  std::optional<BeamSettings> beams;
  ServerTable servers;
  std::vector<TerrestrialTable> terrestrial_tables;
  /// Sorted by (node_a, node_b).
  std::vector<TerrestrialLink> terrestrial_links;
  RoutingSettings routing;
  HandoverSettings handover;
  std::vector<TrafficTable> traffic;
  /// Indexed by flow id.
  std::vector<Flow> flows;
  /// From this time on, the flows with events at one node and nanosecond run in a seeded order,
  /// instead of that of their ids. By default only dense traffic turns it on: at lower rates it
  /// changes the digest, but hardly an expected value (journal/timing-noise.md).
  TimeNs shuffled_ties_ns = kInfiniteTime;
  std::vector<Downtime> outages;
  std::vector<Downtime> failures;
  std::vector<Fade> fades;
  /// Sorted by terminal.
  std::vector<TerminalTraces> traces;
  OutputSettings output;
  Schedule schedule;

  NodeId get_satellite_count() const { return satellites.size(); }
  NodeId get_first_server() const { return get_satellite_count() + gateways.sites.size(); }
  /// Routers are the nodes with a routing table: satellites, gateways and servers. The count is
  /// also the id of the first terminal.
  NodeId get_router_count() const { return get_first_server() + servers.sites.size(); }
  /// The routers with lower ids forward packets. No two of the others are linked.
  NodeId get_relay_count() const {
    if (!gateways.relay) return get_satellite_count();
    return servers.relay ? get_router_count() : get_first_server();
  }
  NodeId get_node_count() const { return get_router_count() + terminals.sites.size(); }
  bool has_tcp() const {
    return std::ranges::count(traffic, Protocol::kTcp, &TrafficTable::protocol) > 0;
  }
  Epoch get_epoch_count() const { return (duration_ns + epoch_ns - 1) / epoch_ns; }
  Epoch get_warmup_epoch_count() const { return output.warmup_ns / epoch_ns; }
  /// The start of `epoch`, or the duration if that is earlier.
  TimeNs get_boundary_ns(Epoch epoch) const { return std::min(epoch * epoch_ns, duration_ns); }

  /// True if the plan of the epoch that starts at `boundary_ns` leaves out the nodes and links of
  /// `failure`.
  bool is_failure_planned(const Downtime& failure, TimeNs boundary_ns) const {
    return failure.get_detected_ns() < boundary_ns - routing.get_planning_lead_ns() &&
           boundary_ns < failure.stop_ns;
  }

  /// True if `flow` has rows in the `series` and `tcp` tables.
  bool has_series(FlowId flow) const {
    return flow - traffic[flows[flow].table].first_flow < output.series_flows ||
           std::ranges::binary_search(output.trace_flows, flow);
  }

  NodeKind get_node_kind(NodeId node) const {
    if (node < get_satellite_count()) return NodeKind::kSatellite;
    if (node < get_first_server()) return NodeKind::kGateway;
    return node < get_router_count() ? NodeKind::kServer : NodeKind::kTerminal;
  }
  /// The first id of the sites of one kind, and one more than the last.
  std::pair<NodeId, NodeId> get_site_range(NodeKind kind) const {
    if (kind == NodeKind::kGateway) return {get_satellite_count(), get_first_server()};
    if (kind == NodeKind::kServer) return {get_first_server(), get_router_count()};
    return {get_router_count(), get_node_count()};
  }
  /// The table of the ground links that `site` uses. A server uses those of the gateways.
  const SiteTable& get_site_table(NodeId site) const {
    return site < get_router_count() ? gateways : terminals;
  }
  const Site& get_site(NodeId site) const {
    if (site < get_first_server()) return gateways.sites[site - get_satellite_count()];
    return site < get_router_count() ? servers.sites[site - get_first_server()]
                                     : terminals.sites[site - get_router_count()];
  }

  /// True if the links of some site have properties that their link classes do not give.
  bool has_link_conditions() const {
    return terminals.access.has_rules() || gateways.access.has_rules() || !fades.empty() ||
           !traces.empty() || handover.reacquire;
  }
  /// From the time at which a terminal moves to its backup until the routers send to it.
  TimeNs get_backup_update_ns() const {
    return std::max(routing.update_delay_ns, handover.location_update_ns);
  }
  /// Null if `site` replays no trace.
  const TerminalTraces* find_traces(NodeId site) const {
    const auto entry = std::ranges::lower_bound(traces, site, {}, &TerminalTraces::terminal);
    return entry != traces.end() && entry->terminal == site ? &*entry : nullptr;
  }

  /// What a link whose greater end is `node_b` adds to the light time.
  TimeNs get_access_delay_ns(NodeId node_b) const {
    return access_delay_ns != 0 && node_b >= get_router_count() ? access_delay_ns : 0;
  }
  /// Null if there is no such link. The order of the nodes does not matter.
  const TerrestrialLink* find_terrestrial_link(NodeId node, NodeId other_node) const {
    const std::pair<NodeId, NodeId> ends = std::minmax(node, other_node);
    const auto get_ends = [](const TerrestrialLink& link) {
      return std::pair(link.node_a, link.node_b);
    };
    const auto link = std::ranges::lower_bound(terrestrial_links, ends, {}, get_ends);
    return link != terrestrial_links.end() && get_ends(*link) == ends ? &*link : nullptr;
  }
};

}  // namespace orbitwarp
