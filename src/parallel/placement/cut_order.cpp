#include "parallel/placement/cut_order.h"

#include <algorithm>

#include "base/grouped_values.h"
#include "parallel/placement/contraction.h"

namespace orbitwarp {

std::optional<std::vector<std::uint32_t>> find_levels(std::span<const CutEdge> edges,
                                                      std::size_t vertex_count) {
  const auto receivers = group_values<std::uint32_t>(vertex_count, [&](auto emit) {
    for (const CutEdge& edge : edges) emit(edge.sender, edge.receiver);
  });
  std::vector<std::uint32_t> input_counts(vertex_count);
  for (const CutEdge& edge : edges) ++input_counts[edge.receiver];
  std::vector<std::uint32_t> queue;
  for (std::uint32_t vertex = 0; vertex < vertex_count; ++vertex) {
    if (input_counts[vertex] == 0) queue.push_back(vertex);
  }
  std::vector<std::uint32_t> levels(vertex_count);
  for (std::size_t index = 0; index < queue.size(); ++index) {
    for (const std::uint32_t receiver : receivers[queue[index]]) {
      levels[receiver] = levels[queue[index]] + 1;
      if (--input_counts[receiver] == 0) queue.push_back(receiver);
    }
  }
  return queue.size() == vertex_count ? std::optional(std::move(levels)) : std::nullopt;
}

CutOrder order_cut(std::vector<CutEdge> edges, std::size_t partition_count) {
  if (edges.empty()) return {};
  std::ranges::sort(edges, {}, &CutEdge::delay_ns);
  const auto find_shorter_levels = [&](TimeNs delay_ns) {
    return find_levels(
        {edges.begin(), std::ranges::lower_bound(edges, delay_ns, {}, &CutEdge::delay_ns)},
        partition_count);
  };
  const TimeNs limit_ns = std::max(edges.front().delay_ns, kShortLinkNs);
  const auto closing_edge = std::ranges::partition_point(edges, [&](const CutEdge& edge) {
    return edge.delay_ns < limit_ns && find_shorter_levels(edge.delay_ns + 1).has_value();
  });
  const TimeNs lookahead_ns = closing_edge == edges.end() ? limit_ns : closing_edge->delay_ns;
  return {lookahead_ns, std::ranges::max(find_shorter_levels(lookahead_ns).value())};
}

}  // namespace orbitwarp
