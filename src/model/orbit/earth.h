// The WGS-84 Earth, and the geometric quantities that link conditions are stated in. Lengths are in
// kilometres. The Earth-fixed frame has x on the prime meridian and z through the north pole.
#pragma once

#include <algorithm>

#include "orbitwarp/math.h"
#include "orbitwarp/shell.h"
#include "orbitwarp/types.h"
#include "orbitwarp/vector3.h"

namespace orbitwarp {

inline constexpr double kEarthFlattening = 1 / 298.257223563;
/// In km^3/s^2.
inline constexpr double kGravitationalParameter = 398600.4418;
inline constexpr double kEarthRotationRadPerS = 7.2921150e-5;
inline constexpr double kGeostationaryRadiusKm = 42164.17;
inline constexpr double kSpeedOfLightKmPerS = 299792.458;
inline constexpr double kLightNsPerKm = kSecond / kSpeedOfLightKmPerS;
/// The least distance of a laser link from the centre of the Earth.
inline constexpr double kMinLaserClearanceKm = kEquatorialRadiusKm + 80;

struct GeodeticPosition {
  double latitude_deg = 0;
  /// In [-180, 180].
  double longitude_deg = 0;
  /// Height above the ellipsoid.
  double altitude_km = 0;
};

/// A position with the unit normal of the ellipsoid below it.
struct SitePose {
  Vector3 position;
  Vector3 zenith;
};

constexpr double convert_to_seconds(TimeNs time_ns) { return static_cast<double>(time_ns) * 1e-9; }

/// The light time, rounded to the nearest nanosecond and at least 1 microsecond.
inline TimeNs convert_to_delay_ns(double distance_km) {
  // NOLINTNEXTLINE(bugprone-incorrect-roundings): the value is not negative
  return std::max(static_cast<TimeNs>(distance_km * kLightNsPerKm + 0.5), kMicrosecond);
}

/// `rotation` is that of the angle from the inertial x axis east to the prime meridian.
constexpr Vector3 convert_to_earth_fixed(const Vector3& inertial,
                                         const math::SineCosine& rotation) {
  return {rotation.cosine * inertial.x + rotation.sine * inertial.y,
          rotation.cosine * inertial.y - rotation.sine * inertial.x, inertial.z};
}

constexpr Vector3 convert_to_inertial(const Vector3& earth_fixed,
                                      const math::SineCosine& rotation) {
  return convert_to_earth_fixed(earth_fixed, {-rotation.sine, rotation.cosine});
}

GeodeticPosition convert_to_geodetic(const Vector3& earth_fixed);

/// The pose at `altitude_km` above the point of the ellipsoid whose normal is `zenith`.
SitePose make_site_pose(const Vector3& zenith, double altitude_km);

/// The angle of `target` above the plane tangent to the ellipsoid. Both are in the same frame.
double compute_elevation_deg(const SitePose& site, const Vector3& target);

double compute_geocentric_latitude_deg(const Vector3& position);

/// The least distance from the origin to the segment between `a` and `b`.
inline double compute_clearance_km(const Vector3& a, const Vector3& b) {
  const Vector3 direction = b - a;
  const double projection = -dot(a, direction);
  const double squared_length = get_squared_length(direction);
  if (projection <= 0) return get_length(a);
  if (projection >= squared_length) return get_length(b);
  return get_length(a + (projection / squared_length) * direction);
}

}  // namespace orbitwarp
