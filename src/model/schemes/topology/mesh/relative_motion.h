#pragma once

#include <array>
#include <vector>

#include "orbitwarp/topology.h"

namespace orbitwarp::mesh {

/// Where a satellite is, as seen from another and averaged over an orbit. Opposite directions
/// differ in the lowest bit.
enum Direction : unsigned { kAhead, kBehind, kEast, kWest };

/// A satellite's position, followed by its position a quarter of a circular orbit later. The
/// squared distance of two such points is twice the mean squared distance of the satellites over
/// an orbit.
using PhasePoint = std::array<double, 6>;

/// How satellites move relative to each other, from the start of the context's epoch on.
class RelativeMotion {
 public:
  RelativeMotion(const TopologyContext& context, TimeNs min_lifetime_ns);

  PhasePoint get_phase_point(NodeId satellite) const;
  double compute_squared_phase_distance(NodePair pair) const;
  /// The direction of `pair.node_b` from `pair.node_a`.
  Direction find_direction(NodePair pair) const;
  /// True if the satellites stay in range and in sight for `min_lifetime_ns`.
  bool is_long_lived(NodePair pair);

 private:
  /// The vectors have length 1.
  struct OrbitFrame {
    double radius_km;
    Vector3 up;
    Vector3 forward;
    Vector3 normal;
  };
  struct TrackSample {
    Vector3 position;
    double horizon_distance_km;
  };

  /// Computed on first use.
  const std::vector<TrackSample>& get_track(NodeId satellite);

  const TopologyContext& context_;
  TimeNs min_lifetime_ns_;
  std::vector<OrbitFrame> frames_;
  std::vector<std::vector<TrackSample>> tracks_;
};

}  // namespace orbitwarp::mesh
