#include "model/orbit/site_track.h"

namespace orbitwarp {
namespace {

constexpr double kMeanRadiusKm = kEquatorialRadiusKm * (1 - kEarthFlattening / 3);
constexpr double kSecondsPerHour = 3600;

}  // namespace

SiteTrack::SiteTrack(const Site& site)
    : angular_rate_rad_per_s_(site.speed_kmh / kSecondsPerHour / kMeanRadiusKm),
      altitude_km_(site.altitude_m / 1000) {
  const auto latitude = math::sincos(math::to_radians(site.latitude_deg));
  const auto longitude = math::sincos(math::to_radians(site.longitude_deg));
  const auto heading = math::sincos(math::to_radians(site.heading_deg));
  const Vector3 meridian{longitude.cosine, longitude.sine, 0};
  const Vector3 east{-longitude.sine, longitude.cosine, 0};
  const Vector3 pole{0, 0, 1};
  const Vector3 north = latitude.cosine * pole - latitude.sine * meridian;
  initial_pose_ = make_site_pose(latitude.cosine * meridian + latitude.sine * pole, altitude_km_);
  initial_direction_ = heading.cosine * north + heading.sine * east;
}

SitePose SiteTrack::compute_moved_pose(TimeNs time_ns) const {
  const auto [sine, cosine] = math::sincos(angular_rate_rad_per_s_ * convert_to_seconds(time_ns));
  return make_site_pose(cosine * initial_pose_.zenith + sine * initial_direction_, altitude_km_);
}

MotionBounds SiteTrack::get_motion_bounds() const {
  // The flattening changes the derivatives of the position by under 3% from those on a sphere.
  constexpr double kFlatteningFactor = 1.03;
  const double radius_km = kEquatorialRadiusKm + altitude_km_;
  const double rate = kEarthRotationRadPerS + angular_rate_rad_per_s_;
  return {.min_radius_km = radius_km - kEquatorialRadiusKm * kEarthFlattening,
          .max_radius_km = radius_km,
          .max_speed_km_per_s = kFlatteningFactor * radius_km * rate,
          .max_acceleration_km_per_s2 = kFlatteningFactor * radius_km * rate * rate,
          .max_angular_rate_rad_per_s = rate};
}

}  // namespace orbitwarp
