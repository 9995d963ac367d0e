#pragma once

#include <vector>

#include "base/large_vector.h"
#include "base/prefetch.h"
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

  /// Odd, so that a row is centered on the equator.
  std::uint32_t row_count_;
  /// By row.
  std::vector<std::uint32_t> column_counts_;
  /// The difference between the first ids of consecutive rows.
  std::uint32_t row_stride_;
};

/// The cells of the terminals of `scenario`, which must outlive it. Thread-safe.
class TerminalCells {
 public:
  explicit TerminalCells(const Scenario& scenario);

  const Scenario& get_scenario() const { return scenario_; }
  /// Requires `[beams]`.
  CellId find_cell(NodeId terminal, TimeNs time_ns) const {
    const CellId cell = stationary_cells_[terminal - first_terminal_];
    return cell != kNoCell ? cell : grid_.find_site_cell(scenario_.get_site(terminal), time_ns);
  }
  void prefetch_cell(NodeId terminal) const {
    prefetch(&stationary_cells_[terminal - first_terminal_]);
  }

 private:
  const Scenario& scenario_;
  NodeId first_terminal_;
  CellGrid grid_;
  /// By terminal index. kNoCell for a terminal that moves.
  LargeVector<CellId> stationary_cells_;
};

}  // namespace orbitwarp
