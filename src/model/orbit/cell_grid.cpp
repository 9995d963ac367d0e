#include "model/orbit/cell_grid.h"

#include <cmath>

#include "model/orbit/site_track.h"

namespace orbitwarp {

CellGrid::CellGrid(double cell_diameter_km) {
  using std::numbers::pi;
  const double side_rad = cell_diameter_km / sphere::kRadiusKm * std::sqrt(pi) / 2;
  row_count_ = static_cast<std::uint32_t>(pi / side_rad) | 1;
  equator_area_ = 4 * pi * math::sin(pi / 2 / row_count_) / (side_rad * side_rad);
  row_stride_ = count_columns(row_count_ / 2);
}

double CellGrid::get_row_latitude_deg(std::uint32_t row) const {
  return 180 * (row + 0.5) / row_count_ - 90;
}

std::uint32_t CellGrid::count_columns(std::uint32_t row) const {
  const double area = equator_area_ * math::cos(math::to_radians(get_row_latitude_deg(row)));
  return std::max(1L, std::lround(area));
}

CellId CellGrid::find_cell(sphere::Coordinates point) const {
  const auto row = static_cast<std::uint32_t>(
      std::clamp((point.latitude_deg + 90) / 180 * row_count_, 0.0, row_count_ - 1.0));
  const std::uint32_t column_count = count_columns(row);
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
          std::remainder(360.0 * (cell % row_stride_) / count_columns(row), 360)};
}

}  // namespace orbitwarp
