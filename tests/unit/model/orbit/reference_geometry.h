// The geometry of docs/model.md from textbook formulas and <cmath>. Shares no code or constant with
// src/model/orbit. Positions are inertial, in kilometres.
#pragma once

#include <algorithm>
#include <cmath>
#include <numbers>

#include "model/scenario/scenario.h"
#include "orbitwarp/vector3.h"

namespace orbitwarp::reference_geometry {

inline constexpr double kDegree = std::numbers::pi / 180;

inline double compute_mean_motion(double semi_major_axis_km) {
  return std::sqrt(398600.4418 / std::pow(semi_major_axis_km, 3));
}

inline Vector3 rotate_about_z(const Vector3& vector, double angle_rad) {
  return {vector.x * std::cos(angle_rad) - vector.y * std::sin(angle_rad),
          vector.x * std::sin(angle_rad) + vector.y * std::cos(angle_rad), vector.z};
}

inline Vector3 compute_orbit_position(const OrbitalElements& elements, TimeNs time_ns) {
  const double eccentricity = elements.eccentricity;
  const double mean_anomaly = elements.mean_anomaly_deg * kDegree +
                              compute_mean_motion(elements.semi_major_axis_km) * time_ns / 1e9;
  // Bisection on Kepler's equation.
  double anomaly = mean_anomaly;
  // NOLINTNEXTLINE(bugprone-float-loop-counter): division by 2 is exact
  for (double step = eccentricity / 2; step > 1e-14; step /= 2) {
    anomaly += anomaly - eccentricity * std::sin(anomaly) < mean_anomaly ? step : -step;
  }
  const double true_anomaly = 2 * std::atan2(std::sqrt(1 + eccentricity) * std::sin(anomaly / 2),
                                             std::sqrt(1 - eccentricity) * std::cos(anomaly / 2));
  const double argument = elements.argument_of_perigee_deg * kDegree + true_anomaly;
  const double inclination = elements.inclination_deg * kDegree;
  return elements.semi_major_axis_km * (1 - eccentricity * std::cos(anomaly)) *
         rotate_about_z({std::cos(argument), std::sin(argument) * std::cos(inclination),
                         std::sin(argument) * std::sin(inclination)},
                        elements.raan_deg * kDegree);
}

struct Pose {
  Vector3 position;
  /// Sites only.
  Vector3 zenith;
};

inline Pose compute_site_pose(const Site& site, double rotation_angle_deg, TimeNs time_ns) {
  constexpr double kMajorKm = 6378.137;
  constexpr double kMinorKm = 6356.752314245;
  const double arc = site.speed_kmh * time_ns / 3600e9 / ((2 * kMajorKm + kMinorKm) / 3);
  const double heading = site.heading_deg * kDegree;
  const double origin = site.latitude_deg * kDegree;
  const double sine =
      std::sin(origin) * std::cos(arc) + std::cos(origin) * std::sin(arc) * std::cos(heading);
  const double cosine = std::sqrt(1 - sine * sine);
  const double longitude = (site.longitude_deg + rotation_angle_deg) * kDegree +
                           7.2921150e-5 * time_ns / 1e9 +
                           std::atan2(std::sin(heading) * std::sin(arc) * std::cos(origin),
                                      std::cos(arc) - std::sin(origin) * sine);
  const Vector3 zenith{cosine, 0, sine};
  const Vector3 surface = (1 / std::hypot(kMajorKm * cosine, kMinorKm * sine)) *
                          Vector3{kMajorKm * kMajorKm * cosine, 0, kMinorKm * kMinorKm * sine};
  return {rotate_about_z(surface + site.altitude_m / 1000 * zenith, longitude),
          rotate_about_z(zenith, longitude)};
}

inline Pose compute_pose(const Scenario& scenario, NodeId node, TimeNs time_ns) {
  if (node < scenario.get_satellite_count())
    return {compute_orbit_position(scenario.satellites[node], time_ns), {}};
  return compute_site_pose(scenario.get_site(node), scenario.earth_rotation_angle_deg, time_ns);
}

/// All nodes at one time.
class Snapshot {
 public:
  Snapshot(const Scenario& scenario, TimeNs time_ns) {
    for (NodeId node = 0; node < scenario.get_node_count(); ++node)
      poses_.push_back(compute_pose(scenario, node, time_ns));
  }

  const Vector3& get_position(NodeId node) const { return poses_[node].position; }

  double get_range_km(NodeId node_a, NodeId node_b) const {
    return get_distance(get_position(node_a), get_position(node_b));
  }

  double get_delay_ns(NodeId node_a, NodeId node_b) const {
    return std::max(get_range_km(node_a, node_b) / 299792.458 * 1e9, 1000.0);
  }

  double get_elevation_deg(NodeId site, NodeId satellite) const {
    const double height_km = dot(get_position(satellite) - get_position(site), poses_[site].zenith);
    return std::asin(std::clamp(height_km / get_range_km(site, satellite), -1.0, 1.0)) / kDegree;
  }

  /// The least angle at `site` between `satellite` and 3,600 points of the geostationary arc.
  double get_gso_angle_deg(NodeId site, NodeId satellite) const {
    const Vector3 link = get_position(satellite) - get_position(site);
    const auto get_cosine = [&](int index) {
      const Vector3 line =
          rotate_about_z({42164.17, 0, 0}, index * kDegree / 10) - get_position(site);
      return dot(line, link) / (get_length(line) * get_length(link));
    };
    int best_index = 0;
    for (const int step : {300, -300, 20, -20, 1, -1}) {
      while (get_cosine(best_index + step) > get_cosine(best_index)) best_index += step;
    }
    return std::acos(get_cosine(best_index)) / kDegree;
  }

  double get_absolute_latitude_deg(NodeId node) const {
    return std::asin(std::abs(get_position(node).z) / get_length(get_position(node))) / kDegree;
  }

  /// The least distance from the centre of the Earth to the segment between two nodes.
  double get_clearance_km(NodeId node_a, NodeId node_b) const {
    const Vector3& start = get_position(node_a);
    const Vector3 segment = get_position(node_b) - start;
    const double fraction = -dot(start, segment) / std::max(dot(segment, segment), 1e-30);
    return get_length(start + std::clamp(fraction, 0.0, 1.0) * segment);
  }

 private:
  std::vector<Pose> poses_;
};

}  // namespace orbitwarp::reference_geometry
