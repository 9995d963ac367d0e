#include "model/orbit/earth.h"

namespace orbitwarp {
namespace {

constexpr double kSquaredEccentricity = kEarthFlattening * (2 - kEarthFlattening);

double compute_prime_vertical_radius_km(double latitude_sine) {
  return kEquatorialRadiusKm / std::sqrt(1 - kSquaredEccentricity * latitude_sine * latitude_sine);
}

}  // namespace

GeodeticPosition convert_to_geodetic(const Vector3& earth_fixed) {
  // Above the surface, each iteration divides the error of the zenith by at least 149.
  constexpr int kIterationCount = 8;
  Vector3 zenith;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    Vector3 normal = earth_fixed;
    normal.z += kSquaredEccentricity * compute_prime_vertical_radius_km(zenith.z) * zenith.z;
    zenith = (1 / get_length(normal)) * normal;
  }
  return {.latitude_deg = compute_geocentric_latitude_deg(zenith),
          .longitude_deg = math::to_degrees(math::atan2(earth_fixed.y, earth_fixed.x)),
          .altitude_km = dot(earth_fixed - make_site_pose(zenith, 0).position, zenith)};
}

SitePose make_site_pose(const Vector3& zenith, double altitude_km) {
  const double radius_km = compute_prime_vertical_radius_km(zenith.z);
  Vector3 position = (radius_km + altitude_km) * zenith;
  position.z -= kSquaredEccentricity * radius_km * zenith.z;
  return {position, zenith};
}

double compute_elevation_deg(const SitePose& site, const Vector3& target) {
  const Vector3 offset = target - site.position;
  const double height_km = dot(offset, site.zenith);
  return math::to_degrees(math::atan2(height_km, get_length(offset - height_km * site.zenith)));
}

double compute_geocentric_latitude_deg(const Vector3& position) {
  return math::to_degrees(math::atan2(position.z, get_length({position.x, position.y, 0})));
}

}  // namespace orbitwarp
