#include "parallel/placement/balanced_partition.h"

#include <metis.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/errors.h"

namespace orbitwarp {
namespace {

/// METIS fails on parts of fewer vertices.
constexpr std::size_t kMinGroupsPerPart = 4;
/// What METIS gets for an edge weight of 1, and the greatest sum of the vertex weights.
constexpr double kTotalWeight = 1 << 22;
/// METIS multiplies the target weight of a part by the actual weight of another in 32 bits.
constexpr double kMaxPartWeight = 1 << 14;
constexpr double kImbalanceTolerance = 1.05;
/// METIS runs again when the refined partition is out of balance, or costs this multiple of the
/// least cost since its last run.
constexpr double kCostTolerance = 1.03;
/// A refinement changes the sizes that the parts should have. journal/many-workers.md has the
/// measurements.
constexpr int kResizeCount = 3;
/// More parts than this share cores, and gain nothing from having few peers.
constexpr std::size_t kMaxCompactPartCount = 256;

std::vector<std::uint32_t> run_metis(const PartitionProblem& problem) {
  std::vector<idx_t> offsets(problem.graph.offsets.begin(), problem.graph.offsets.end());
  std::vector<idx_t> neighbors;
  std::vector<idx_t> edge_weights;
  for (const GroupEdge& edge : problem.graph.values) {
    neighbors.push_back(edge.neighbor);
    edge_weights.push_back(1 + static_cast<idx_t>(kTotalWeight * edge.weight));
  }
  idx_t vertex_count = problem.group_shares.size();
  idx_t part_count = problem.part_shares.size();
  std::vector<idx_t> vertex_weights =
      compute_vertex_weights(problem.group_shares, problem.part_shares);
  std::vector<real_t> target_weights(problem.part_shares.begin(), problem.part_shares.end());
  std::vector<idx_t> parts(vertex_count);
  idx_t constraint_count = 1;
  idx_t cut_weight = 0;
  const int status =
      METIS_PartGraphKway(&vertex_count, &constraint_count, offsets.data(), neighbors.data(),
                          vertex_weights.data(), nullptr, edge_weights.data(), &part_count,
                          target_weights.data(), nullptr, nullptr, &cut_weight, parts.data());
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

GroupPartition compute_new_partition(const PartitionProblem& problem) {
  std::vector<std::uint32_t> parts(problem.group_shares.size());
  if (parts.size() >= kMinGroupsPerPart * problem.part_shares.size()) parts = run_metis(problem);
  GroupPartition partition = refine_partition(problem, std::move(parts));
  if (partition.imbalance <= kImbalanceTolerance) return partition;
  // This is the last resort, because it moves groups to distant parts, which become peers.
  parts = partition.parts;
  move_overload(problem.group_shares, problem.part_shares, parts);
  return std::ranges::min(partition, refine_partition(problem, std::move(parts)), {},
                          &GroupPartition::cost);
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

std::vector<std::uint32_t> GroupPartitioner::partition_groups(
    const RouterGraph& graph, const RouterGroups& groups, std::span<const double> part_sizes,
    std::vector<std::uint32_t> previous_parts, bool is_compact, const ResizeParts& resize_parts) {
  is_compact &= part_sizes.size() <= kMaxCompactPartCount;
  PartitionProblem problem{build_group_graph(graph, groups, is_compact), to_shares(groups.loads),
                           to_shares(part_sizes), is_compact};
  // A group that exceeds a part counts as a full one, so that the other parts can be equal.
  if (groups.loads.size() > part_sizes.size()) {
    problem.group_shares =
        limit_shares(problem.group_shares, std::ranges::max(problem.part_shares));
  }
  GroupPartition partition{.cost = std::numeric_limits<double>::infinity()};
  const auto refine_resized_parts = [&](std::vector<std::uint32_t> parts) {
    GroupPartition result{std::move(parts)};
    for (int round = 0; round < (resize_parts ? kResizeCount : 1); ++round) {
      if (resize_parts) problem.part_shares = to_shares(resize_parts(result.parts));
      result = refine_partition(problem, std::move(result.parts));
    }
    return result;
  };
  if (!previous_parts.empty()) partition = refine_resized_parts(std::move(previous_parts));
  if (partition.cost > kCostTolerance * least_cost_ || partition.imbalance > kImbalanceTolerance) {
    problem.part_shares = to_shares(part_sizes);
    GroupPartition new_partition = compute_new_partition(problem);
    if (resize_parts) new_partition = refine_resized_parts(std::move(new_partition.parts));
    partition = std::ranges::min(partition, new_partition, {}, &GroupPartition::cost);
    least_cost_ = partition.cost;
  }
  least_cost_ = std::min(least_cost_, partition.cost);
  return std::move(partition.parts);
}

}  // namespace orbitwarp
