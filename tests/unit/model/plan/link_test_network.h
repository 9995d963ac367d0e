// Scenarios and a planner for the tests of links, handover schemes and laser topologies.
#pragma once

#include <fstream>
#include <set>

#include "base/temporary_directory.h"
#include "model/plan/links/link_planner.h"
#include "model/scenario/loader.h"

namespace orbitwarp {

using LinkSet = std::set<std::pair<NodeId, NodeId>>;

/// 96 satellites, 4 gateways and 30 terminals, changed by `overrides` as by `--set`.
inline Scenario load_link_scenario(const std::vector<std::string>& overrides = {}) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "links.toml";
  std::ofstream(path) << R"(
    duration_s = 100000
    earth = { rotation_angle_deg = 17 }
    gateways = { count = 4, placement = "uniform", antennas = 2, min_elevation_deg = 5 }
    terminals = { count = 30, placement = "uniform", min_elevation_deg = 10 }
    [[shells]]
    name = "main"
    altitude_km = 1300
    inclination_deg = 65
    planes = 8
    satellites_per_plane = 12
    phasing = 3
  )";
  return load_scenario(path, overrides).scenario;
}

/// Gives each satellite its own eccentricity below `max_eccentricity`, and keeps its perigee
/// radius.
inline void set_eccentricities(Scenario& scenario, double max_eccentricity) {
  for (NodeId satellite = 0; satellite < scenario.get_satellite_count(); ++satellite) {
    OrbitalElements& elements = scenario.satellites[satellite];
    elements.eccentricity = max_eccentricity * (satellite * 37 % 101) / 101;
    elements.semi_major_axis_km /= 1 - elements.eccentricity;
  }
}

/// Plans the links of consecutive epochs.
class LinkTestNetwork {
 public:
  explicit LinkTestNetwork(Scenario scenario, unsigned thread_count = 1)
      : scenario_(std::move(scenario)), ephemeris_(scenario_), thread_count_(thread_count) {
    create_planner();
  }

  /// The load in each direction of every link whose greater end is `node_b`.
  static std::uint64_t get_link_bytes(Epoch epoch, NodeId node_b) {
    return (node_b * 7 + epoch * 3) % 11 * 1000;
  }

  /// The plan is valid until the next call.
  const LinkPlan& plan_next_epoch() {
    arena_.reset();
    std::swap(counters_, other_counters_);
    plan_ = planner_->plan_next_epoch(arena_, counters_);
    counters_.clear();
    for (const Link& link : plan_.links)
      counters_.insert(counters_.end(), 2, {.bytes = get_link_bytes(plan_.epoch, link.node_b)});
    return plan_;
  }

  /// Replaces the planner by a new one with the saved state.
  void restart_planner() {
    const Bytes state = planner_->save_state();
    create_planner();
    planner_->restore_state(state);
  }

  const Ephemeris& get_ephemeris() const { return ephemeris_; }

  LinkSet get_links() const { return get_links_below(scenario_.get_node_count()); }
  LinkSet get_laser_links() const { return get_links_below(scenario_.get_satellite_count()); }

  /// In ascending order.
  std::vector<NodeId> get_satellites(NodeId site) const {
    std::vector<NodeId> satellites;
    for (const Link& link : plan_.links) {
      if (link.node_b == site) satellites.push_back(link.node_a);
    }
    return satellites;
  }

 private:
  void create_planner() {
    planner_ =
        std::make_unique<LinkPlanner>(scenario_, ephemeris_, SchemeRegistry(), thread_count_);
  }

  LinkSet get_links_below(NodeId end_node) const {
    LinkSet links;
    for (const Link& link : plan_.links) {
      if (link.node_b < end_node) links.emplace(link.node_a, link.node_b);
    }
    return links;
  }

  Scenario scenario_;
  Ephemeris ephemeris_;
  unsigned thread_count_;
  std::unique_ptr<LinkPlanner> planner_;
  Arena arena_{std::size_t{1} << 26};
  LinkPlan plan_;
  /// Of the last two epochs. They alternate, so that the planner receives those of epoch `k - 2`.
  std::vector<LinkCounters> counters_;
  std::vector<LinkCounters> other_counters_;
};

}  // namespace orbitwarp
