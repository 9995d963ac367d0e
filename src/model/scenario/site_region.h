#pragma once

#include "model/scenario/sphere.h"

namespace orbitwarp {

/// The points of the Earth within a great-circle distance of a centre.
struct SiteRegion {
  SiteRegion(double latitude_deg, double longitude_deg, double radius_km)
      : centre(sphere::make_unit_vector(latitude_deg, longitude_deg)),
        max_squared_chord(sphere::convert_to_squared_chord(radius_km)) {}

  bool contains(const Vector3& unit_vector) const {
    return sphere::compute_squared_chord(unit_vector, centre) <= max_squared_chord;
  }
  bool contains(double latitude_deg, double longitude_deg) const {
    return contains(sphere::make_unit_vector(latitude_deg, longitude_deg));
  }

  /// A unit vector.
  Vector3 centre;
  /// See sphere::convert_to_squared_chord.
  double max_squared_chord;
};

}  // namespace orbitwarp
