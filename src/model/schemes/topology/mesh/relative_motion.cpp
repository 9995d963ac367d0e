#include "relative_motion.h"

#include <algorithm>
#include <cmath>

namespace orbitwarp::mesh {
namespace {

constexpr int kTrackSampleCount = 16;
/// Covers a peak of the distance between two samples.
constexpr double kRangeMargin = 1.01;
/// The altitude that the engine requires of every point of a laser link.
constexpr double kHorizonRadiusKm = kEquatorialRadiusKm + 80;

Vector3 compute_cross_product(const Vector3& a, const Vector3& b) {
  return {a.y * b.z - a.z * b.y, a.z * b.x - a.x * b.z, a.x * b.y - a.y * b.x};
}

Vector3 normalize_vector(const Vector3& vector) { return (1 / get_length(vector)) * vector; }

}  // namespace

RelativeMotion::RelativeMotion(const TopologyContext& context, TimeNs min_lifetime_ns)
    : context_(context), min_lifetime_ns_(min_lifetime_ns), tracks_(context.get_satellite_count()) {
  frames_.reserve(tracks_.size());
  for (NodeId satellite = 0; satellite < tracks_.size(); ++satellite) {
    const Vector3 position = context.get_position(satellite, context.get_start_ns());
    const Vector3 next_position = context.get_position(satellite, context.get_start_ns() + kSecond);
    const Vector3 up = normalize_vector(position);
    const Vector3 normal = normalize_vector(compute_cross_product(position, next_position));
    frames_.push_back({get_length(position), up, compute_cross_product(normal, up), normal});
  }
}

PhasePoint RelativeMotion::get_phase_point(NodeId satellite) const {
  const OrbitFrame& frame = frames_[satellite];
  const Vector3 position = frame.radius_km * frame.up;
  const Vector3 later_position = frame.radius_km * frame.forward;
  return {position.x, position.y, position.z, later_position.x, later_position.y, later_position.z};
}

double RelativeMotion::compute_squared_phase_distance(NodePair pair) const {
  const OrbitFrame& a = frames_[pair.node_a];
  const OrbitFrame& b = frames_[pair.node_b];
  return get_squared_length(a.radius_km * a.up - b.radius_km * b.up) +
         get_squared_length(a.radius_km * a.forward - b.radius_km * b.forward);
}

Direction RelativeMotion::find_direction(NodePair pair) const {
  const OrbitFrame& a = frames_[pair.node_a];
  const OrbitFrame& b = frames_[pair.node_b];
  const double along_track_offset = (dot(a.forward, b.up) - dot(b.forward, a.up)) / 2;
  if (std::abs(along_track_offset) >= get_distance(a.normal, b.normal)) {
    return along_track_offset > 0 ? kAhead : kBehind;
  }
  return compute_cross_product(a.normal, b.normal).z > 0 ? kEast : kWest;
}

bool RelativeMotion::is_long_lived(NodePair pair) {
  const double max_range_km = context_.get_max_range_km();
  return std::ranges::equal(get_track(pair.node_a), get_track(pair.node_b),
                            [&](const TrackSample& a, const TrackSample& b) {
                              return kRangeMargin * get_distance(a.position, b.position) <=
                                     std::min(max_range_km,
                                              a.horizon_distance_km + b.horizon_distance_km);
                            });
}

const std::vector<RelativeMotion::TrackSample>& RelativeMotion::get_track(NodeId satellite) {
  std::vector<TrackSample>& track = tracks_[satellite];
  for (int sample = track.size() + 1; sample <= kTrackSampleCount; ++sample) {
    const Vector3 position = context_.get_position(
        satellite, context_.get_start_ns() + min_lifetime_ns_ * sample / kTrackSampleCount);
    const double squared_distance =
        get_squared_length(position) - kHorizonRadiusKm * kHorizonRadiusKm;
    track.push_back({position, std::sqrt(std::max(squared_distance, 0.0))});
  }
  return track;
}

}  // namespace orbitwarp::mesh
