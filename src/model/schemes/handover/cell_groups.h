// The part of the scheme cell_capacity that does not depend on the loads of the satellites.
#pragma once

#include <span>
#include <vector>

#include "orbitwarp/handover.h"

namespace orbitwarp {

/// The sites of one cell that share a satellite.
struct CellGroup {
  std::span<const NodeId> sites;
  /// Equal for the groups of one cell.
  std::uint32_t cell = 0;
  /// The previous satellite while the group can keep it, or kNoNode.
  NodeId satellite = kNoNode;
  /// The candidates that the sites share, if the group needs a new satellite.
  std::span<const NodeId> options;
  /// By option: the downlink rate of the first site. Null if all rates are equal.
  const double* rates_bps = nullptr;
};

/// Divides the cells into groups. Without beams, each site is a cell. The results do not depend on
/// earlier epochs, from which only memory and the order of the sites are reused.
class CellGroups {
 public:
  /// Returns the groups of one cell after another, the largest cell first. A cell has groups of at
  /// most `max_group_size` sites, unless that takes more than `max_groups_per_cell`.
  std::span<CellGroup> split_cells(const HandoverContext& context, std::size_t max_group_size,
                                   std::size_t max_groups_per_cell);
  /// Sets the options of each group whose satellite is kNoNode.
  void list_options(const HandoverContext& context);

 private:
  struct SiteState {
    /// The previous primary satellite if that is a candidate, or else kNoNode.
    NodeId current_satellite = kNoNode;
    bool has_entered_cell = false;
    bool is_available = false;
  };
  struct Cell {
    /// Indices into sorted_sites_ and grouped_sites_.
    std::uint32_t first_site = 0;
    std::uint32_t site_count = 0;
    std::uint32_t first_group = 0;
    std::uint32_t group_count = 0;
  };
  /// Consecutive cells, which are one parallel task.
  struct Chunk {
    std::span<const Cell> cells;
    /// CellGroup::options and CellGroup::rates_bps point into these.
    std::vector<NodeId> options;
    std::vector<double> rates_bps;
  };
  class CellSplitter;

  /// Sets site_states_ and site_cells_. Returns true if the cell of a site has changed.
  bool update_sites(const HandoverContext& context);
  void sort_cells(const HandoverContext& context, std::size_t max_group_size,
                  std::size_t max_groups_per_cell);
  std::span<CellGroup> get_groups(const Cell& cell) {
    return std::span(groups_).subspan(cell.first_group, cell.group_count);
  }

  // By site index.
  std::vector<SiteState> site_states_;
  std::vector<CellId> site_cells_;
  /// By cell, and then by id.
  std::vector<NodeId> sorted_sites_;
  /// By cell, and then by group.
  std::vector<NodeId> grouped_sites_;
  /// In the order of their ids, in which neighbors are close.
  std::vector<Cell> cells_;
  std::vector<Chunk> chunks_;
  std::vector<CellGroup> groups_;
};

}  // namespace orbitwarp
