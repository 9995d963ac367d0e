// Checks the saved links against exact positions. It shares no link test with the planner.
#include <algorithm>

#include "base/parallel.h"
#include "model/scenario/link_failures.h"
#include "model/scenario/model_changes.h"
#include "tools/export/derived_tables.h"
#include "tools/verify/verify_checks.h"

namespace orbitwarp {
namespace {

/// The conditions are checked at both ends of an epoch, and at least this often between them.
constexpr TimeNs kMaxSampleIntervalNs = 5 * kSecond;
constexpr double kRoundingAllowanceKm = 1e-6;
constexpr std::uint32_t kMaxLaserLinks = 4;

/// The longest projection of `offset` onto a line from `site` to the geostationary arc.
double find_longest_gso_projection_km(const Vector3& site, const Vector3& offset) {
  constexpr int kCoarseStepDeg = 30;
  constexpr int kRefinementCount = 12;
  double longest_km = -get_length(offset);
  double best_longitude_deg = 0;
  const auto try_longitude = [&](double longitude_deg) {
    const auto [sine, cosine] = math::sincos(math::to_radians(longitude_deg));
    const Vector3 line = kGeostationaryRadiusKm * Vector3{cosine, sine, 0} - site;
    const double projection_km = dot(offset, line) / get_length(line);
    if (projection_km > longest_km) best_longitude_deg = longitude_deg;
    longest_km = std::max(longest_km, projection_km);
  };
  for (int longitude_deg = 0; longitude_deg < 360; longitude_deg += kCoarseStepDeg)
    try_longitude(longitude_deg);
  for (int level = 1; level <= kRefinementCount; ++level) {
    const double center_deg = best_longitude_deg;
    for (const double sign : {-1.0, 1.0})
      try_longitude(center_deg + sign * kCoarseStepDeg / (1 << level));
  }
  return longest_km;
}

/// The positions of all nodes at one time, in the Earth-fixed frame.
class GeometrySample {
 public:
  GeometrySample(const VerificationContext& context, TimeNs time_ns)
      : scenario_(context.scenario), ephemeris_(context.ephemeris), time_ns_(time_ns) {
    const math::SineCosine rotation = ephemeris_.get_earth_rotation(time_ns);
    for (const Shell& shell : scenario_.shells) {
      for (NodeId index = 0; index < shell.planes * shell.satellites_per_plane; ++index) {
        const NodeId node = shell.first_satellite + index;
        satellites_.push_back(
            {convert_to_earth_fixed(ephemeris_.get_position(node, time_ns), rotation),
             node - index % shell.satellites_per_plane});
      }
    }
  }

  /// Returns the condition that `link` violates, or null.
  const char* find_violation(const LinkEnds& link) const {
    if (link.node_a >= satellites_.size()) {
      const bool is_declared = scenario_.find_terrestrial_link(link.node_a, link.node_b) != nullptr;
      return is_declared ? nullptr : "terrestrial_links";
    }
    return link.node_b < satellites_.size()
               ? find_laser_violation(satellites_[link.node_a], satellites_[link.node_b])
               : find_ground_violation(satellites_[link.node_a], link.node_b);
  }

 private:
  struct Satellite {
    Vector3 position;
    /// The first satellite of its plane.
    NodeId plane = 0;
  };

  static double compute_sine(double degrees) { return math::sin(math::to_radians(degrees)); }
  static bool exceeds(double left_km, double right_km) {
    return left_km > right_km + kRoundingAllowanceKm;
  }

  const char* find_laser_violation(const Satellite& a, const Satellite& b) const {
    if (exceeds(get_distance(a.position, b.position), scenario_.lasers.max_range_km)) {
      return "max_range_km";
    }
    if (exceeds(kMinLaserClearanceKm, compute_clearance_km(a.position, b.position))) {
      return "the clearance above the Earth";
    }
    const auto is_polar = [&](const Vector3& position) {
      return exceeds(std::abs(position.z), max_latitude_sine_ * get_length(position));
    };
    return a.plane != b.plane && (is_polar(a.position) || is_polar(b.position)) ? "max_latitude_deg"
                                                                                : nullptr;
  }

  const char* find_ground_violation(const Satellite& satellite, NodeId site) const {
    const SitePose pose = ephemeris_.get_site_track(site).get_pose(time_ns_);
    const Vector3 offset = satellite.position - pose.position;
    const double range_km = get_length(offset);
    if (exceeds(range_km, scenario_.get_site_table(site).max_range_km)) return "max_range_km";
    if (const double min_angle_deg = scenario_.get_site_table(site).gso_avoidance_deg;
        min_angle_deg > 0 && exceeds(find_longest_gso_projection_km(pose.position, offset),
                                     compute_sine(90 - min_angle_deg) * range_km)) {
      return "gso_avoidance_deg";
    }
    const double min_sine =
        site < scenario_.get_router_count() ? gateway_elevation_sine_ : terminal_elevation_sine_;
    return exceeds(min_sine * range_km, dot(offset, pose.zenith)) ? "min_elevation_deg" : nullptr;
  }

  const Scenario& scenario_;
  const Ephemeris& ephemeris_;
  TimeNs time_ns_;
  std::vector<Satellite> satellites_;
  double max_latitude_sine_ = compute_sine(scenario_.lasers.max_latitude_deg);
  double gateway_elevation_sine_ = compute_sine(scenario_.gateways.min_elevation_deg);
  double terminal_elevation_sine_ = compute_sine(scenario_.terminals.min_elevation_deg);
};

void verify_geometry(const VerificationContext& context, Epoch epoch,
                     std::span<const LinkRecord> links) {
  const TimeNs epoch_ns = context.scenario.epoch_ns;
  const TimeNs interval_count = (epoch_ns + kMaxSampleIntervalNs - 1) / kMaxSampleIntervalNs;
  for (TimeNs index = 0; index <= interval_count; ++index) {
    const TimeNs time_ns = epoch * epoch_ns + index * epoch_ns / interval_count;
    const GeometrySample sample(context, time_ns);
    for (const LinkRecord& link : links) {
      if (const char* const condition = sample.find_violation(link)) {
        throw Error("the link between nodes {} and {} in epoch {} violates {} at {} ns",
                    link.node_a, link.node_b, epoch, condition, time_ns);
      }
    }
  }
}

/// By node: whether an outage or a detected failure removes it from `epoch`.
std::vector<bool> list_absent_nodes(const VerificationContext& context, Epoch epoch) {
  const Scenario& scenario = context.scenario;
  const TimeNs start_ns = epoch * scenario.epoch_ns;
  std::vector<bool> is_absent(scenario.get_node_count());
  const auto mark_nodes = [&](const Downtime& downtime, bool has_started) {
    if (!has_started || downtime.stop_ns <= std::max(start_ns, downtime.start_ns)) return;
    for (const NodeId node : downtime.nodes) is_absent[node] = true;
  };
  for (const Downtime& outage : scenario.outages) {
    mark_nodes(outage, outage.start_ns < start_ns + scenario.epoch_ns);
  }
  for (const Downtime& failure : scenario.failures) {
    mark_nodes(failure, was_failure_planned(scenario, context.reader.get_manifest().model_version,
                                            failure, start_ns));
  }
  return is_absent;
}

void verify_degrees(const VerificationContext& context, Epoch epoch,
                    std::span<const LinkRecord> links) {
  const Scenario& scenario = context.scenario;
  const std::vector<bool> is_absent = list_absent_nodes(context, epoch);
  // By node, and by the kind of node at the other end.
  std::vector<std::array<std::uint32_t, 3>> degrees(scenario.get_node_count());
  const auto add_link_end = [&](NodeId node, NodeKind other_kind, std::uint32_t limit) {
    if (is_absent[node]) throw Error("node {} is down in epoch {}, but has a link", node, epoch);
    if (++degrees[node][static_cast<std::size_t>(other_kind)] <= limit) return;
    throw Error("node {} exceeds its limit of {} links in epoch {}", node, limit, epoch);
  };
  constexpr std::uint32_t kUnlimited = std::numeric_limits<std::uint32_t>::max();
  const std::array satellite_limits = {
      kMaxLaserLinks, kUnlimited,
      scenario.handover.max_terminals_per_satellite.value_or(kUnlimited)};
  const std::array node_b_limits = {kMaxLaserLinks, scenario.gateways.antennas,
                                    scenario.terminals.antennas};
  for (const LinkRecord& link : links) {
    if (link.node_a >= scenario.get_satellite_count()) {
      for (const NodeId site : {link.node_a, link.node_b})
        add_link_end(site, NodeKind::kGateway, kUnlimited);
      continue;
    }
    const NodeKind kind = scenario.get_node_kind(link.node_b);
    add_link_end(link.node_a, kind, satellite_limits[static_cast<std::size_t>(kind)]);
    // A backup link counts in an element of its own.
    if (link.attributes.is_backup) {
      const std::uint32_t limit = kind == NodeKind::kGateway ? scenario.gateways.antennas : 1;
      add_link_end(link.node_b, NodeKind::kTerminal, scenario.handover.reacquire ? limit : 0);
    } else {
      add_link_end(link.node_b, NodeKind::kSatellite,
                   node_b_limits[static_cast<std::size_t>(kind)]);
    }
  }
}

void verify_failed_links(const VerificationContext& context, Epoch epoch,
                         std::span<const LinkRecord> links) {
  const Scenario& scenario = context.scenario;
  const LinkFailures failures(scenario);
  const auto is_planned = [&](const Downtime* failure) {
    return was_failure_planned(scenario, context.reader.get_manifest().model_version, *failure,
                               epoch * scenario.epoch_ns);
  };
  for (const LinkRecord& link : links) {
    if (std::ranges::none_of(failures.list_failures(link.node_a, link.node_b), is_planned))
      continue;
    throw Error("the link between nodes {} and {} exists in epoch {} despite a detected failure",
                link.node_a, link.node_b, epoch);
  }
}

void verify_topology_counts(const VerificationContext& context, Epoch epoch,
                            std::span<const LinkRecord> links) {
  std::vector<LinkRecord> previous_links;
  if (epoch > 0) previous_links = context.reader.read_links_without_cells(epoch - 1);
  std::vector<bool> is_changed(context.scenario.get_node_count());
  const auto mark_difference = [&](std::span<const LinkRecord> all,
                                   std::span<const LinkRecord> kept) {
    std::vector<LinkEnds> changed;
    std::ranges::set_difference(all, kept, std::back_inserter(changed), std::less<LinkEnds>());
    for (const LinkEnds& link : changed) is_changed[link.node_a] = is_changed[link.node_b] = true;
    return changed.size();
  };
  const auto handover_count = std::ranges::count_if(
      list_handovers(context.reader, epoch),
      [](const HandoverRecord& row) { return row.from_satellite && row.to_satellite; });

  const EpochStatistics& counts = context.statistics.epochs[epoch];
  const auto check_count = [&](const char* name, std::uint64_t actual, std::uint64_t expected) {
    check_equal(actual, expected, "{} in epoch {}, against the statistics", name, epoch);
  };
  check_count("links", links.size(), counts.links);
  check_count("links_added", mark_difference(links, previous_links), counts.links_added);
  check_count("links_removed", mark_difference(previous_links, links), counts.links_removed);
  check_count("nodes_changed", std::ranges::count(is_changed, true), counts.nodes_changed);
  check_count("handovers", handover_count, counts.handovers);
}

}  // namespace

void verify_links(const VerificationContext& context) {
  run_in_parallel(context.reader.get_epoch_count(),
                  std::min(context.thread_count, context.reader.choose_link_thread_count()),
                  [&](std::size_t epoch, unsigned /*thread_index*/) {
                    const auto links = context.reader.read_links_without_cells(epoch);
                    verify_geometry(context, epoch, links);
                    verify_degrees(context, epoch, links);
                    verify_failed_links(context, epoch, links);
                    verify_topology_counts(context, epoch, links);
                  });
}

}  // namespace orbitwarp
