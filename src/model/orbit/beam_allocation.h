// The division of beams among cells, as docs/beams.md defines it. It follows from the links of an
// epoch, so a run does not store it.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "model/orbit/cell_grid.h"

namespace orbitwarp {

/// The FIFO transmitter from one satellite to its terminals in one cell.
struct CellDownlink {
  NodeId satellite = 0;
  CellId cell = 0;
  /// Before any reduction by `rate_by_elevation`. At least 1.
  std::int64_t rate_bps = 0;
};

struct BeamAllocation {
  /// Sorted by (satellite, cell).
  std::vector<CellDownlink> downlinks;
  /// By link: an index into `downlinks`. Meaningful only for a link to a terminal.
  std::vector<std::uint32_t> downlink_indices;
};

/// A link from a satellite to a terminal, with its index among the links of the epoch.
struct TerminalLink {
  NodeId satellite = 0;
  NodeId terminal = 0;
  std::uint32_t index = 0;
};

/// `links` are sorted by satellite and by index. The result is empty without `[beams]`.
BeamAllocation allocate_terminal_beams(const TerminalCells& cells, Epoch epoch,
                                       std::span<const TerminalLink> links);

/// The same, but the links of `is_backup(index)` change no rate that the others would have.
BeamAllocation allocate_terminal_beams(const TerminalCells& cells, Epoch epoch,
                                       std::vector<TerminalLink> links,
                                       const std::function<bool(std::uint32_t)>& is_backup);

/// The same for any links with `node_a` and `node_b`, in ascending order. `is_backup` may be empty.
template <typename Links>
BeamAllocation allocate_beams(const TerminalCells& cells, Epoch epoch, const Links& links,
                              const std::function<bool(std::uint32_t)>& is_backup = {}) {
  if (!cells.get_scenario().beams) return {};
  const NodeId first_terminal = cells.get_scenario().get_router_count();
  std::vector<TerminalLink> terminal_links;
  terminal_links.reserve(links.size());
  for (std::uint32_t index = 0; index < links.size(); ++index) {
    if (links[index].node_b >= first_terminal)
      terminal_links.push_back({links[index].node_a, links[index].node_b, index});
  }
  if (is_backup) return allocate_terminal_beams(cells, epoch, std::move(terminal_links), is_backup);
  return allocate_terminal_beams(cells, epoch, terminal_links);
}

/// For a caller that allocates the beams of few epochs.
template <typename Links>
BeamAllocation allocate_beams(const Scenario& scenario, Epoch epoch, const Links& links) {
  return scenario.beams ? allocate_beams(TerminalCells(scenario), epoch, links) : BeamAllocation();
}

}  // namespace orbitwarp
