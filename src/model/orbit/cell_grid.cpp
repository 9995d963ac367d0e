#include "model/orbit/cell_grid.h"

#include <cmath>

#include "model/orbit/site_track.h"

namespace orbitwarp {

CellGrid::CellGrid(double cell_diameter_km) {
  using std::numbers::pi;
  const double side_rad = cell_diameter_km / sphere::kRadiusKm * std::sqrt(pi) / 2;
  row_count_ = static_cast<std::uint32_t>(pi / side_rad) | 1;
  // In cells.
  const double equator_area = 4 * pi * math::sin(pi / 2 / row_count_) / (side_rad * side_rad);
  for (std::uint32_t row = 0; row < row_count_; ++row) {
    const double area = equator_area * math::cos(math::to_radians(get_row_latitude_deg(row)));
    column_counts_.push_back(std::max(1L, std::lround(area)));
  }
  row_stride_ = column_counts_[row_count_ / 2];
}

double CellGrid::get_row_latitude_deg(std::uint32_t row) const {
  return 180 * (row + 0.5) / row_count_ - 90;
}

CellId CellGrid::find_cell(sphere::Coordinates point) const {
  const auto row = static_cast<std::uint32_t>(
      std::clamp((point.latitude_deg + 90) / 180 * row_count_, 0.0, row_count_ - 1.0));
  const std::uint32_t column_count = column_counts_[row];
  const double turns = point.longitude_deg / 360;
  return row * row_stride_ + std::lround((turns - std::floor(turns)) * column_count) % column_count;
}

CellId CellGrid::find_site_cell(const Site& site, TimeNs time_ns) const {
  if (site.speed_kmh == 0) return find_cell({site.latitude_deg, site.longitude_deg});
  const Vector3 zenith = SiteTrack(site).get_pose(time_ns).zenith;
  return find_cell({math::to_degrees(math::asin(std::clamp(zenith.z, -1.0, 1.0))),
                    math::to_degrees(math::atan2(zenith.y, zenith.x))});
}

sphere::Coordinates CellGrid::get_center(CellId cell) const {
  const std::uint32_t row = cell / row_stride_;
  return {get_row_latitude_deg(row),
          std::remainder(360.0 * (cell % row_stride_) / column_counts_.at(row), 360)};
}

TerminalCells::TerminalCells(const Scenario& scenario)
    : scenario_(scenario),
      first_terminal_(scenario.get_router_count()),
      grid_(scenario.beams.value_or(BeamSettings()).cell_diameter_km) {
  if (!scenario.beams) return;
  stationary_cells_.reserve(scenario.terminals.sites.size());
  for (const Site& site : scenario.terminals.sites)
    stationary_cells_.push_back(site.speed_kmh == 0 ? grid_.find_site_cell(site, 0) : kNoCell);
}

}  // namespace orbitwarp
