#pragma once

#include "unit/model/orbit/reference_geometry.h"

namespace orbitwarp {

/// Decides link conditions by brute force, at evenly spaced times of one nominal epoch.
class SampledEpoch {
 public:
  using Snapshot = reference_geometry::Snapshot;

  SampledEpoch(const Scenario& scenario, Epoch epoch) : scenario_(scenario) {
    const TimeNs step_count = std::max<TimeNs>(16, scenario.epoch_ns / (2 * kSecond));
    for (TimeNs step = 0; step <= step_count; ++step)
      snapshots_.emplace_back(scenario,
                              epoch * scenario.epoch_ns + scenario.epoch_ns * step / step_count);
  }

  const Snapshot& get_start() const { return snapshots_.front(); }

  /// The satellites that are visible from `site` throughout the epoch, in ascending order.
  std::vector<NodeId> find_candidates(NodeId site) const {
    const SiteTable& table = scenario_.get_site_table(site);
    std::vector<NodeId> candidates;
    for (NodeId satellite = 0; satellite < scenario_.get_satellite_count(); ++satellite) {
      const auto is_visible = [&](const Snapshot& snapshot) {
        return snapshot.get_elevation_deg(site, satellite) >= table.min_elevation_deg &&
               snapshot.get_range_km(site, satellite) <= table.max_range_km &&
               (table.gso_avoidance_deg == 0 ||
                snapshot.get_gso_angle_deg(site, satellite) >= table.gso_avoidance_deg);
      };
      if (std::ranges::all_of(snapshots_, is_visible)) candidates.push_back(satellite);
    }
    return candidates;
  }

  /// Both satellites are in the first shell.
  bool is_cross_plane(NodeId satellite_a, NodeId satellite_b) const {
    const NodeId slot_count = scenario_.shells.front().satellites_per_plane;
    return satellite_a / slot_count != satellite_b / slot_count;
  }

  bool is_laser_feasible(NodeId satellite_a, NodeId satellite_b) const {
    const double max_latitude_deg =
        is_cross_plane(satellite_a, satellite_b) ? scenario_.lasers.max_latitude_deg : 90;
    return std::ranges::all_of(snapshots_, [&](const Snapshot& snapshot) {
      return snapshot.get_range_km(satellite_a, satellite_b) <= scenario_.lasers.max_range_km &&
             snapshot.get_clearance_km(satellite_a, satellite_b) >= 6458.137 &&
             snapshot.get_absolute_latitude_deg(satellite_a) <= max_latitude_deg &&
             snapshot.get_absolute_latitude_deg(satellite_b) <= max_latitude_deg;
    });
  }

 private:
  const Scenario& scenario_;
  std::vector<Snapshot> snapshots_;
};

}  // namespace orbitwarp
