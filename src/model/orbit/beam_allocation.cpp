#include "model/orbit/beam_allocation.h"

#include <algorithm>
#include <boost/sort/pdqsort/pdqsort.hpp>
#include <functional>
#include <numeric>

namespace orbitwarp {
namespace {

/// A cell, and the index of a link or of a downlink in it. One word, so that sorting is fast.
class CellMember {
 public:
  CellMember(CellId cell, std::uint32_t index) : key_(std::uint64_t{cell} << 32 | index) {}
  CellId get_cell() const { return key_ >> 32; }
  std::uint32_t get_index() const { return static_cast<std::uint32_t>(key_); }
  std::uint64_t get_key() const { return key_; }

 private:
  std::uint64_t key_;
};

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

/// Sorts `members`, and calls `visit(run)` for those of each cell.
void visit_cells(std::vector<CellMember>& members, auto visit) {
  boost::sort::pdqsort_branchless(members.begin(), members.end(), [](CellMember a, CellMember b) {
    return a.get_key() < b.get_key();
  });
  visit_runs(std::span<const CellMember>(members), &CellMember::get_cell, visit);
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
  std::vector<CellMember> members;
  members.reserve(downlinks.size());
  for (const CellDownlink& downlink : downlinks)
    members.emplace_back(downlink.cell, members.size());
  visit_cells(members, [&](std::span<const CellMember> run) {
    std::int64_t sum_bps = 0;
    for (const CellMember member : run) sum_bps += downlinks[member.get_index()].rate_bps;
    if (sum_bps <= max_cell_bps) return;
    for (const CellMember member : run) {
      std::int64_t& rate_bps = downlinks[member.get_index()].rate_bps;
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
    for (const TerminalLink& link : satellite_links) {
      constexpr std::size_t kPrefetchDistance = 32;
      const std::size_t position = &link - links.data();
      cells.prefetch_cell(links[std::min(position + kPrefetchDistance, links.size() - 1)].terminal);
      members.emplace_back(cells.find_cell(link.terminal, epoch * scenario.epoch_ns), link.index);
    }
    visit_cells(members, [&](std::span<const CellMember> run) {
      for (const CellMember member : run)
        allocation.downlink_indices[member.get_index()] = downlinks.size();
      downlinks.push_back({satellite_links.front().satellite, run.front().get_cell()});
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

BeamAllocation allocate_terminal_beams(const TerminalCells& cells, Epoch epoch,
                                       std::vector<TerminalLink> links,
                                       const std::function<bool(std::uint32_t)>& is_backup) {
  BeamAllocation allocation = allocate_terminal_beams(cells, epoch, links);
  if (std::erase_if(links, [&](const TerminalLink& link) { return is_backup(link.index); }) == 0)
    return allocation;
  const BeamAllocation planned = allocate_terminal_beams(cells, epoch, links);
  for (const TerminalLink& link : links) {
    allocation.downlinks[allocation.downlink_indices[link.index]] =
        planned.downlinks[planned.downlink_indices[link.index]];
  }
  return allocation;
}

}  // namespace orbitwarp
