#pragma once

#include "model/scenario/scenario.h"
#include "model/scenario/sphere.h"
#include "orbitwarp/beams.h"

namespace orbitwarp {

/// Divides the Earth into rows of equal height, and each row into nearly square cells with about
/// the area of a circle of `cell_diameter_km`. docs/beams.md has the formulas.
class CellGrid {
 public:
  explicit CellGrid(double cell_diameter_km);

  CellId find_cell(sphere::Coordinates point) const;
  /// The cell that contains `site` at `time_ns`.
  CellId find_site_cell(const Site& site, TimeNs time_ns) const;
  sphere::Coordinates get_center(CellId cell) const;

 private:
  double get_row_latitude_deg(std::uint32_t row) const;
  std::uint32_t count_columns(std::uint32_t row) const;

  /// Odd, so that a row is centered on the equator.
  std::uint32_t row_count_;
  /// The area of that row, in cells.
  double equator_area_;
  /// The difference between the first ids of consecutive rows.
  std::uint32_t row_stride_;
};

}  // namespace orbitwarp
