// Spot beams, which satellites divide among cells that are fixed on the Earth.
#pragma once

#include <cstdint>
#include <limits>

namespace orbitwarp {

/// Below 2^31. The ids are not consecutive.
using CellId = std::uint32_t;
inline constexpr CellId kNoCell = std::numeric_limits<CellId>::max();

/// The `[beams]` table.
struct BeamSettings {
  std::uint32_t per_satellite = 48;
  std::uint32_t per_cell = 8;
  double cell_diameter_km = 24;
};

/// One satellite's use of its beams in one epoch.
struct BeamUse {
  /// The cells in which it has a link to a terminal.
  std::uint32_t cell_count = 0;
  /// The sum of its shares in those cells. At most BeamSettings::per_satellite.
  double beam_count = 0;
};

}  // namespace orbitwarp
