#include "parallel/placement/partition_refinement.h"

#include <gtest/gtest.h>

#include <array>

namespace orbitwarp {
namespace {

using GroupPair = std::array<std::uint32_t, 2>;

/// Equal groups, with one link of equal weight for each of `pairs`.
PartitionProblem make_problem(std::uint32_t group_count, const std::vector<GroupPair>& pairs,
                              std::vector<double> part_shares) {
  const float weight = 1.0F / static_cast<float>(pairs.size());
  const auto emit_edges = [&](auto emit) {
    for (const auto [group_a, group_b] : pairs) {
      emit(group_a, GroupEdge{group_b, weight, 1});
      emit(group_b, GroupEdge{group_a, weight, 1});
    }
  };
  return {group_values<GroupEdge>(group_count, emit_edges),
          std::vector(group_count, 1.0 / group_count), std::move(part_shares)};
}

std::vector<GroupPair> make_grid(std::uint32_t row_count, std::uint32_t column_count) {
  std::vector<GroupPair> pairs;
  for (std::uint32_t group = 0; group < row_count * column_count; ++group) {
    if (group >= column_count) pairs.push_back({group - column_count, group});
    if (group % column_count > 0) pairs.push_back({group - 1, group});
  }
  return pairs;
}

/// Equal ranges of groups.
std::vector<std::uint32_t> make_bands(std::uint32_t group_count, std::uint32_t part_count) {
  std::vector<std::uint32_t> parts(group_count);
  for (std::uint32_t group = 0; group < group_count; ++group)
    parts[group] = group * part_count / group_count;
  return parts;
}

TEST(PartitionRefinement, KeepsAnOptimalPartition) {
  const PartitionProblem problem = make_problem(400, make_grid(40, 10), std::vector(4, 0.25));
  EXPECT_EQ(refine_partition(problem, make_bands(400, 4)).parts, make_bands(400, 4));
}

TEST(PartitionRefinement, MovesLoadThroughIntermediateParts) {
  const std::vector shares = {0.2, 0.25, 0.25, 0.3};
  const GroupPartition partition =
      refine_partition(make_problem(400, make_grid(40, 10), shares), make_bands(400, 4));
  EXPECT_LT(partition.imbalance, 1.04);
  for (std::uint32_t part = 0; part < shares.size(); ++part)
    EXPECT_LE(std::ranges::count(partition.parts, part), 1.04 * 400 * shares[part]);
}

TEST(PartitionRefinement, GivesNewGroupsThePartOfANeighbor) {
  std::vector<std::uint32_t> parts = make_bands(400, 4);
  std::fill(parts.begin() + 310, parts.end(), kNoPart);
  EXPECT_EQ(
      refine_partition(make_problem(400, make_grid(40, 10), std::vector(4, 0.25)), parts).parts,
      make_bands(400, 4));
}

TEST(PartitionRefinement, RemovesASmallContactOnlyIfPeersCount) {
  // Group 300 has two links to the third band and one to each other. It alone joins the first
  // band to the third.
  std::vector<GroupPair> pairs = make_grid(30, 10);
  pairs.insert(pairs.end(), {{300, 99}, {300, 199}, {300, 209}, {300, 219}});
  PartitionProblem problem = make_problem(301, pairs, std::vector(3, 1.0 / 3));
  problem.group_shares.assign(300, 1.0 / 300);
  problem.group_shares.push_back(1e-9);
  std::vector<std::uint32_t> parts = make_bands(300, 3);
  parts.push_back(2);
  EXPECT_EQ(refine_partition(problem, parts).parts.back(), 2U);
  problem.minimizes_peers = true;
  EXPECT_EQ(refine_partition(problem, parts).parts.back(), 1U);
}

}  // namespace
}  // namespace orbitwarp
