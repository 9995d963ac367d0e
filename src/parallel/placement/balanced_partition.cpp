#include "parallel/placement/balanced_partition.h"

#include <metis.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/errors.h"
#include "base/grouped_values.h"

namespace orbitwarp {
namespace {

/// METIS fails on parts of fewer vertices.
constexpr std::size_t kMinGroupsPerPart = 4;
/// The sum of the edge weights given to METIS, and the greatest sum of the vertex weights.
constexpr double kTotalWeight = 1 << 22;
/// METIS multiplies the target weight of a part by the actual weight of another in 32 bits.
constexpr double kMaxPartWeight = 1 << 14;
constexpr double kImbalanceTolerance = 1.05;
/// By pass of refine_parts. Early passes follow the traffic, and late ones restore the balance.
constexpr std::array kBalancePenalties = {1.0, 3.0, 9.0};
/// A refined partition is kept while its cut is at most this multiple of METIS's last one.
constexpr double kCutTolerance = 1.05;

struct MetisGraph {
  std::vector<idx_t> offsets{0};
  std::vector<idx_t> neighbors;
  std::vector<idx_t> edge_weights;
};

MetisGraph build_metis_graph(const RouterGraph& graph, const RouterGroups& groups) {
  const std::vector<float>& link_packets = graph.get_load().link_packets;
  const std::vector<RouterEdge>& edges = graph.get_edges();
  // A share of the weight is uniform, which keeps the parts compact where there is no traffic.
  const double idle_weight = std::max(1.0, 0.25 * kTotalWeight / (edges.size() + 1));
  const double weight_per_packet =
      kTotalWeight / std::reduce(link_packets.begin(), link_packets.end(), 1.0);
  using WeightedNeighbor = std::pair<idx_t, idx_t>;
  const auto adjacency = group_values<WeightedNeighbor>(groups.loads.size(), [&](auto emit) {
    for (const RouterEdge& edge : edges) {
      const auto [low, high] =
          std::minmax(groups.groups[edge.router_a], groups.groups[edge.router_b]);
      if (low == high || high == RouterGroups::kNoGroup) continue;
      const idx_t weight = idle_weight + weight_per_packet * link_packets[edge.link];
      emit(low, WeightedNeighbor(high, weight));
      emit(high, WeightedNeighbor(low, weight));
    }
  });

  // METIS does not accept parallel edges.
  MetisGraph result;
  std::vector<idx_t> last_positions(groups.loads.size(), -1);
  for (std::size_t group = 0; group < groups.loads.size(); ++group) {
    for (const auto& [neighbor, weight] : adjacency[group]) {
      if (last_positions[neighbor] < result.offsets.back()) {
        last_positions[neighbor] = result.neighbors.size();
        result.neighbors.push_back(neighbor);
        result.edge_weights.push_back(0);
      }
      result.edge_weights[last_positions[neighbor]] += weight;
    }
    result.offsets.push_back(result.neighbors.size());
  }
  return result;
}

/// `group_shares` and `part_shares` each sum to 1.
std::vector<std::uint32_t> run_metis(MetisGraph graph, std::span<const double> group_shares,
                                     std::span<const double> part_shares) {
  idx_t vertex_count = group_shares.size();
  idx_t part_count = part_shares.size();
  std::vector<idx_t> vertex_weights = compute_vertex_weights(group_shares, part_shares);
  std::vector<real_t> target_weights(part_shares.begin(), part_shares.end());
  std::vector<idx_t> parts(vertex_count);
  idx_t constraint_count = 1;
  idx_t cut_weight = 0;
  const int status = METIS_PartGraphKway(
      &vertex_count, &constraint_count, graph.offsets.data(), graph.neighbors.data(),
      vertex_weights.data(), nullptr, graph.edge_weights.data(), &part_count, target_weights.data(),
      nullptr, nullptr, &cut_weight, parts.data());
  if (status != METIS_OK) throw Error("METIS_PartGraphKway failed with status {}", status);
  return {parts.begin(), parts.end()};
}

/// Places the groups heaviest first. Each keeps its part unless it would overload it, and otherwise
/// goes to the emptiest one, whose lighter groups then make room in turn.
void move_overload(std::span<const double> group_shares, std::span<const double> part_shares,
                   std::span<std::uint32_t> parts) {
  std::vector<std::uint32_t> groups(parts.size());
  std::iota(groups.begin(), groups.end(), 0);
  std::ranges::sort(groups, std::greater(),
                    [&](std::uint32_t group) { return group_shares[group]; });
  std::vector<double> relative_loads(part_shares.size());
  for (const std::uint32_t group : groups) {
    std::uint32_t& part = parts[group];
    if (relative_loads[part] > 0 &&
        relative_loads[part] + group_shares[group] / part_shares[part] > kImbalanceTolerance) {
      part = std::ranges::min_element(relative_loads) - relative_loads.begin();
    }
    relative_loads[part] += group_shares[group] / part_shares[part];
  }
}

/// The share of the edge weight that joins different parts.
double compute_cut_share(const MetisGraph& graph, std::span<const std::uint32_t> parts) {
  std::int64_t cut_weight = 0;
  for (std::size_t group = 0; group < parts.size(); ++group) {
    for (idx_t edge = graph.offsets[group]; edge < graph.offsets[group + 1]; ++edge)
      cut_weight += parts[graph.neighbors[edge]] != parts[group] ? graph.edge_weights[edge] : 0;
  }
  return cut_weight / std::reduce(graph.edge_weights.begin(), graph.edge_weights.end(), 1.0);
}

/// Moves single groups to neighboring parts, wherever that lowers the sum of the cut and a
/// quadratic penalty on the loads. Returns the greatest load of a part over its share.
double refine_parts(const MetisGraph& graph, std::span<const double> group_shares,
                    std::span<const double> part_shares, std::span<std::uint32_t> parts) {
  std::vector<double> relative_loads(part_shares.size());
  for (std::size_t group = 0; group < parts.size(); ++group)
    relative_loads[parts[group]] += group_shares[group] / part_shares[parts[group]];
  // By part: the weight of its edges to the current group.
  std::vector<idx_t> connections(part_shares.size());
  for (const double penalty : kBalancePenalties) {
    for (std::size_t group = 0; group < parts.size(); ++group) {
      const auto edges = std::views::iota(graph.offsets[group], graph.offsets[group + 1]);
      for (const idx_t edge : edges)
        connections[parts[graph.neighbors[edge]]] += graph.edge_weights[edge];
      const double share = group_shares[group];
      const auto take_score = [&](std::uint32_t part) {
        return std::exchange(connections[part], 0) -
               penalty * kTotalWeight * share *
                   (relative_loads[part] + share / (2 * part_shares[part]));
      };
      std::uint32_t& best_part = parts[group];
      relative_loads[best_part] -= share / part_shares[best_part];
      double best_score = take_score(best_part);
      for (const idx_t edge : edges) {
        const std::uint32_t part = parts[graph.neighbors[edge]];
        if (connections[part] == 0) continue;
        if (const double score = take_score(part); score > best_score) {
          best_score = score;
          best_part = part;
        }
      }
      relative_loads[best_part] += share / part_shares[best_part];
    }
  }
  return std::ranges::max(relative_loads);
}

template <typename Range>
std::vector<double> to_shares(const Range& values) {
  const double total = std::reduce(values.begin(), values.end(), 0.0);
  std::vector<double> shares(values.begin(), values.end());
  for (double& share : shares) share /= total;
  return shares;
}

/// Reduces the greatest `shares` to `max_share`, and scales the others up so that the sum stays 1.
std::vector<double> limit_shares(std::span<const double> shares, double max_share) {
  std::vector<double> result(shares.begin(), shares.end());
  std::ranges::sort(result);
  double scale = 1;
  double unlimited_sum = 0;
  for (std::size_t i = 0; i < result.size(); ++i) {
    unlimited_sum += result[i];
    scale = std::max(scale, (1 - max_share * (result.size() - 1 - i)) / unlimited_sum);
  }
  std::ranges::transform(shares, result.begin(),
                         [&](double share) { return std::min(scale * share, max_share); });
  return result;
}

}  // namespace

std::vector<std::int32_t> compute_vertex_weights(std::span<const double> group_shares,
                                                 std::span<const double> part_shares) {
  const double total_weight =
      std::min(kTotalWeight, kMaxPartWeight / std::ranges::max(part_shares));
  // A vertex that fills a part makes METIS bisect empty graphs, and report that on standard output.
  // move_overload corrects the error.
  const double max_share = 0.5 / part_shares.size();
  std::vector<std::int32_t> weights;
  // Many weights are below 1, so the rounding error carries over to the next vertex.
  double remainder = 0;
  for (const double share : limit_shares(group_shares, max_share)) {
    remainder += total_weight * share;
    remainder -= weights.emplace_back(remainder);
  }
  return weights;
}

GroupPartition partition_groups(const RouterGraph& graph, const RouterGroups& groups,
                                std::span<const double> part_sizes, GroupPartition previous) {
  const std::vector<double> group_shares = to_shares(groups.loads);
  const std::vector<double> part_shares = to_shares(part_sizes);
  const MetisGraph metis_graph = build_metis_graph(graph, groups);
  if (!previous.parts.empty() &&
      refine_parts(metis_graph, group_shares, part_shares, previous.parts) <= kImbalanceTolerance &&
      compute_cut_share(metis_graph, previous.parts) <=
          kCutTolerance * previous.initial_cut_share) {
    return previous;
  }
  std::vector<std::uint32_t> parts(group_shares.size());
  if (group_shares.size() >= kMinGroupsPerPart * part_shares.size()) {
    parts = run_metis(metis_graph, group_shares, part_shares);
  }
  move_overload(group_shares, part_shares, parts);
  return {parts, compute_cut_share(metis_graph, parts)};
}

}  // namespace orbitwarp
