// The built-in list of cities.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "model/scenario/sphere.h"

namespace orbitwarp {

struct City {
  /// With its country.
  std::string name;
  sphere::Coordinates coordinates;
  /// Of this city and all larger ones.
  std::uint64_t cumulative_population = 0;
};

/// In order of descending population.
const std::vector<City>& get_cities();

}  // namespace orbitwarp
