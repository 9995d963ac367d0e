// Geometry on a sphere of Earth's mean radius, for placing sites and choosing flow endpoints. The
// network model itself uses the ellipsoid.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "orbitwarp/vector3.h"

namespace orbitwarp::sphere {

inline constexpr double kRadiusKm = 6371.0088;

struct Coordinates {
  double latitude_deg = 0;
  double longitude_deg = 0;
};

/// Unit vectors at a point.
struct LocalFrame {
  Vector3 up;
  Vector3 east;
  Vector3 north;
};

LocalFrame make_local_frame(double latitude_deg, double longitude_deg);

inline Vector3 make_unit_vector(double latitude_deg, double longitude_deg) {
  return make_local_frame(latitude_deg, longitude_deg).up;
}

/// The end of a great-circle arc that starts at `origin`.
Coordinates move_along_great_circle(const LocalFrame& origin, double bearing_rad,
                                    double distance_km);

/// The squared distance of two unit vectors, which increases with their great-circle distance.
inline double compute_squared_chord(const Vector3& a, const Vector3& b) {
  return (a.x - b.x) * (a.x - b.x) + (a.y - b.y) * (a.y - b.y) + (a.z - b.z) * (a.z - b.z);
}

/// The great-circle distance of two unit vectors.
double compute_distance_km(const Vector3& a, const Vector3& b);

/// The squared chord of a great-circle distance. Infinite beyond the antipode.
double convert_to_squared_chord(double distance_km);

/// Finds the nearest of a fixed, non-empty set of unit vectors.
class NearestPointIndex {
 public:
  explicit NearestPointIndex(std::span<const Vector3> points);

  /// An index into `points`; the lowest in a tie.
  std::uint32_t find_nearest(const Vector3& query) const;

 private:
  struct Entry {
    Vector3 point;
    std::uint32_t index;
  };

  /// Sorted by z.
  std::vector<Entry> entries_;
};

}  // namespace orbitwarp::sphere
