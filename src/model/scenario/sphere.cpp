#include "model/scenario/sphere.h"

#include <algorithm>
#include <cmath>

#include "orbitwarp/math.h"

namespace orbitwarp::sphere {

LocalFrame make_local_frame(double latitude_deg, double longitude_deg) {
  const double sin_latitude = math::sin(math::to_radians(latitude_deg));
  const double cos_latitude = math::cos(math::to_radians(latitude_deg));
  const double sin_longitude = math::sin(math::to_radians(longitude_deg));
  const double cos_longitude = math::cos(math::to_radians(longitude_deg));
  return {.up = {cos_latitude * cos_longitude, cos_latitude * sin_longitude, sin_latitude},
          .east = {-sin_longitude, cos_longitude, 0},
          .north = {-sin_latitude * cos_longitude, -sin_latitude * sin_longitude, cos_latitude}};
}

Coordinates move_along_great_circle(const LocalFrame& origin, double bearing_rad,
                                    double distance_km) {
  const double up = math::cos(distance_km / kRadiusKm);
  const double horizontal = math::sin(distance_km / kRadiusKm);
  const double east = horizontal * math::sin(bearing_rad);
  const double north = horizontal * math::cos(bearing_rad);
  const auto get_component = [&](double Vector3::*axis) {
    return up * (origin.up.*axis) + east * (origin.east.*axis) + north * (origin.north.*axis);
  };
  return {math::to_degrees(math::asin(std::clamp(get_component(&Vector3::z), -1.0, 1.0))),
          math::to_degrees(math::atan2(get_component(&Vector3::y), get_component(&Vector3::x)))};
}

double compute_distance_km(const Vector3& a, const Vector3& b) {
  return 2 * math::asin(std::min(get_distance(a, b) / 2, 1.0)) * kRadiusKm;
}

double convert_to_squared_chord(double distance_km) {
  if (distance_km >= std::numbers::pi * kRadiusKm) return INFINITY;
  const double chord = 2 * math::sin(distance_km / (2 * kRadiusKm));
  return chord * chord;
}

NearestPointIndex::NearestPointIndex(std::span<const Vector3> points) {
  for (std::uint32_t i = 0; i < points.size(); ++i) entries_.push_back({points[i], i});
  std::ranges::sort(entries_, {}, [](const Entry& entry) { return entry.point.z; });
}

std::uint32_t NearestPointIndex::find_nearest(const Vector3& query) const {
  std::pair<double, std::uint32_t> nearest = {INFINITY, 0};
  const auto scan_entries = [&](auto entry, const auto& end) {
    for (; entry != end; ++entry) {
      const double z_distance = entry->point.z - query.z;
      if (z_distance * z_distance > nearest.first) return;
      nearest = std::min(nearest, {compute_squared_chord(entry->point, query), entry->index});
    }
  };
  const auto middle = std::ranges::partition_point(
      entries_, [&](const Entry& entry) { return entry.point.z < query.z; });
  scan_entries(middle, entries_.end());
  scan_entries(std::reverse_iterator(middle), entries_.rend());
  return nearest.second;
}

}  // namespace orbitwarp::sphere
