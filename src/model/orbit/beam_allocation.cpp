#include "model/orbit/beam_allocation.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace orbitwarp {
namespace {

/// A cell, and the index of a link or of a downlink in it.
using CellMember = std::pair<CellId, std::uint32_t>;

/// Calls `visit(run)` for each maximal run of `values` with equal keys.
template <typename Value>
void visit_runs(std::span<Value> values, auto get_key, auto visit) {
  for (auto begin = values.begin(); begin != values.end();) {
    const auto end = std::find_if(begin, values.end(), [&](const Value& value) {
      return std::invoke(get_key, value) != std::invoke(get_key, *begin);
    });
    visit(std::span(std::exchange(begin, end), end));
  }
}

/// Sets the rates of one satellite's `downlinks`, which have `terminal_counts`.
void divide_beams(std::int64_t beam_count, std::int64_t beam_bps,
                  const std::vector<std::int64_t>& terminal_counts,
                  std::span<CellDownlink> downlinks) {
  std::vector<std::int64_t> sorted_counts = terminal_counts;
  std::ranges::sort(sorted_counts, std::greater());
  // The cells that get less than a whole beam share `beam_count` among `sharing_count` terminals.
  std::int64_t sharing_count = std::reduce(sorted_counts.begin(), sorted_counts.end());
  for (const std::int64_t count : sorted_counts) {
    if (count * beam_count < sharing_count) break;
    --beam_count;
    sharing_count -= count;
  }
  for (std::size_t index = 0; index < downlinks.size(); ++index) {
    const std::int64_t numerator = terminal_counts[index] * beam_count;
    downlinks[index].rate_bps =
        numerator >= sharing_count
            ? beam_bps
            : static_cast<std::int64_t>(__int128_t{beam_bps} * numerator / sharing_count);
  }
}

/// Scales the rates in each cell down to a sum of at most `max_cell_bps`.
void limit_cell_rates(std::int64_t max_cell_bps, std::span<CellDownlink> downlinks) {
  std::vector<CellMember> members(downlinks.size());
  for (std::uint32_t index = 0; index < members.size(); ++index)
    members[index] = {downlinks[index].cell, index};
  std::ranges::sort(members);
  visit_runs(std::span(members), &CellMember::first, [&](std::span<const CellMember> run) {
    std::int64_t sum_bps = 0;
    for (const auto& [cell, index] : run) sum_bps += downlinks[index].rate_bps;
    if (sum_bps <= max_cell_bps) return;
    for (const auto& [cell, index] : run) {
      std::int64_t& rate_bps = downlinks[index].rate_bps;
      rate_bps = static_cast<std::int64_t>(__int128_t{rate_bps} * max_cell_bps / sum_bps);
    }
  });
}

}  // namespace

BeamAllocation allocate_terminal_beams(const TerminalCells& cells, Epoch epoch,
                                       std::span<const TerminalLink> links) {
  const Scenario& scenario = cells.get_scenario();
  if (!scenario.beams || links.empty()) return {};
  const BeamSettings& beams = *scenario.beams;
  const std::int64_t beam_bps = scenario.terminals.downlink_bps;
  BeamAllocation allocation{{}, std::vector<std::uint32_t>(links.back().index + 1)};
  std::vector<CellDownlink>& downlinks = allocation.downlinks;
  std::vector<CellMember> members;
  std::vector<std::int64_t> terminal_counts;
  visit_runs(links, &TerminalLink::satellite, [&](std::span<const TerminalLink> satellite_links) {
    members.clear();
    terminal_counts.clear();
    for (const TerminalLink& link : satellite_links)
      members.emplace_back(cells.find_cell(link.terminal, epoch * scenario.epoch_ns), link.index);
    std::ranges::sort(members);
    visit_runs(std::span(members), &CellMember::first, [&](std::span<const CellMember> run) {
      for (const auto& [cell, index] : run) allocation.downlink_indices[index] = downlinks.size();
      downlinks.push_back({satellite_links.front().satellite, run.front().first});
      terminal_counts.push_back(std::ssize(run));
    });
    divide_beams(beams.per_satellite, beam_bps, terminal_counts,
                 std::span(downlinks).last(terminal_counts.size()));
  });
  limit_cell_rates(beams.per_cell * beam_bps, downlinks);
  for (CellDownlink& downlink : downlinks)
    downlink.rate_bps = std::max<std::int64_t>(downlink.rate_bps, 1);
  return allocation;
}

}  // namespace orbitwarp
