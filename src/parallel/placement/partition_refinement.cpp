#include "parallel/placement/partition_refinement.h"

#include <algorithm>
#include <cmath>

namespace orbitwarp {
namespace {

// journal/compact-regions.md has the measurements behind these values.
constexpr int kPassCount = 16;
/// The factors of the quadratic penalty on the loads. Early passes follow the traffic, and late
/// ones restore the balance.
constexpr double kFirstBalancePenalty = 2;
constexpr double kLastBalancePenalty = 15;
/// After each pass, the multiplier of a part grows by this share of its penalty's slope. With the
/// penalty alone, load would spread from a surge only until the cut's cost balances it.
constexpr double kMultiplierStep = 0.5;
/// Two parts with `n` links between them cost this weight times the square root of `n`, over the
/// number of parts. The root makes the last links the most expensive, so small contacts vanish.
constexpr double kPeerWeight = 0.012;
/// An event that crosses between parts costs about this many more.
constexpr double kCutEventCost = 2;

/// Gives each group with kNoPart the part of the nearest group that has one, or else part 0.
void extend_parts(const GroupGraph& graph, std::vector<std::uint32_t>& parts) {
  if (std::ranges::count(parts, kNoPart) == 0) return;
  std::vector<std::uint32_t> queue;
  for (std::uint32_t group = 0; group < parts.size(); ++group) {
    if (parts[group] != kNoPart) queue.push_back(group);
  }
  for (std::size_t index = 0; index < queue.size(); ++index) {
    for (const GroupEdge& edge : graph[queue[index]]) {
      if (parts[edge.neighbor] != kNoPart) continue;
      parts[edge.neighbor] = parts[queue[index]];
      queue.push_back(edge.neighbor);
    }
  }
  std::ranges::replace(parts, kNoPart, 0);
}

/// Minimizes the cut and the peers by the method of multipliers, with the loads as constraints.
class Refiner {
 public:
  Refiner(const PartitionProblem& problem, std::vector<std::uint32_t> group_parts)
      : problem_(problem),
        group_parts_(std::move(group_parts)),
        parts_(problem.part_shares.size()),
        link_counts_(problem.minimizes_peers ? parts_.size() * parts_.size() : 0) {
    for (std::uint32_t group = 0; group < group_parts_.size(); ++group) {
      const std::uint32_t part = group_parts_[group];
      parts_[part].relative_load += get_relative_load(group, part);
      for (const GroupEdge& edge : problem.graph[group]) {
        const std::uint32_t other_part = group_parts_[edge.neighbor];
        if (other_part <= part) continue;
        cut_weight_ += edge.weight;
        if (problem.minimizes_peers) add_links(part, other_part, edge.link_count);
      }
    }
  }

  void run_pass(double penalty) {
    for (std::uint32_t group = 0; group < group_parts_.size(); ++group) {
      const bool is_at_border = std::ranges::any_of(problem_.graph[group], [&](const auto& edge) {
        return group_parts_[edge.neighbor] != group_parts_[group];
      });
      if (is_at_border) move_group(group, penalty);
    }
    for (Part& part : parts_)
      part.multiplier += kMultiplierStep * penalty * (part.relative_load - 1);
  }

  GroupPartition get_partition() const {
    const double imbalance = std::ranges::max(parts_, {}, &Part::relative_load).relative_load;
    return {group_parts_, imbalance, imbalance * (1 + kCutEventCost * (cut_weight_ + peer_cost_))};
  }

 private:
  struct Part {
    /// The load over the part's share.
    double relative_load = 0;
    double multiplier = 0;
    // The edges to the group that move_group places.
    bool is_adjacent = false;
    double edge_weight = 0;
    std::int32_t link_count = 0;
  };

  double get_relative_load(std::uint32_t group, std::uint32_t part) const {
    return problem_.group_shares[group] / problem_.part_shares[part];
  }

  std::size_t get_pair_index(std::uint32_t part_a, std::uint32_t part_b) const {
    return std::min(part_a, part_b) * parts_.size() + std::max(part_a, part_b);
  }

  double compute_added_peer_cost(std::uint32_t part_a, std::uint32_t part_b,
                                 std::int32_t link_count) const {
    const std::int32_t present_count = link_counts_[get_pair_index(part_a, part_b)];
    return peer_weight_ * (std::sqrt(present_count + link_count) - std::sqrt(present_count));
  }

  void add_links(std::uint32_t part_a, std::uint32_t part_b, std::int32_t link_count) {
    peer_cost_ += compute_added_peer_cost(part_a, part_b, link_count);
    link_counts_[get_pair_index(part_a, part_b)] += link_count;
  }

  /// Calls `visit(other_part, link_count)` for the links that the group would have from `part`.
  template <typename Visit>
  void for_each_peer(std::uint32_t part, Visit visit) const {
    if (!problem_.minimizes_peers) return;
    for (const std::uint32_t other : adjacent_parts_) {
      if (other != part && parts_[other].link_count > 0) visit(other, parts_[other].link_count);
    }
  }

  /// Adds the group to `part` if `sign` is 1, and removes it if `sign` is -1.
  void count_group(std::uint32_t group, std::uint32_t part, int sign) {
    parts_[part].relative_load += sign * get_relative_load(group, part);
    cut_weight_ -= sign * parts_[part].edge_weight;
    for_each_peer(part, [&](std::uint32_t other, std::int32_t link_count) {
      add_links(part, other, sign * link_count);
    });
  }

  double compute_added_cost(std::uint32_t group, std::uint32_t part, double penalty) const {
    const Part& state = parts_[part];
    const double mean_load = state.relative_load + get_relative_load(group, part) / 2;
    double cost =
        problem_.group_shares[group] * (state.multiplier + penalty * mean_load) - state.edge_weight;
    for_each_peer(part, [&](std::uint32_t other, std::int32_t link_count) {
      cost += compute_added_peer_cost(part, other, link_count);
    });
    return cost;
  }

  void move_group(std::uint32_t group, double penalty) {
    std::uint32_t& best_part = group_parts_[group];
    // The group's own part is first, and so wins a tie.
    adjacent_parts_.assign(1, best_part);
    parts_[best_part].is_adjacent = true;
    for (const GroupEdge& edge : problem_.graph[group]) {
      Part& part = parts_[group_parts_[edge.neighbor]];
      if (!std::exchange(part.is_adjacent, true))
        adjacent_parts_.push_back(group_parts_[edge.neighbor]);
      part.edge_weight += edge.weight;
      part.link_count += static_cast<std::int32_t>(edge.link_count);
    }
    count_group(group, best_part, -1);
    double least_cost = std::numeric_limits<double>::infinity();
    for (const std::uint32_t part : adjacent_parts_) {
      if (const double cost = compute_added_cost(group, part, penalty); cost < least_cost) {
        least_cost = cost;
        best_part = part;
      }
    }
    count_group(group, best_part, 1);
    for (const std::uint32_t part : adjacent_parts_)
      parts_[part] = {parts_[part].relative_load, parts_[part].multiplier};
  }

  const PartitionProblem& problem_;
  std::vector<std::uint32_t> group_parts_;
  std::vector<Part> parts_;
  double peer_weight_ = kPeerWeight / static_cast<double>(parts_.size());
  /// By get_pair_index.
  std::vector<std::int32_t> link_counts_;
  std::vector<std::uint32_t> adjacent_parts_;
  double cut_weight_ = 0;
  double peer_cost_ = 0;
};

}  // namespace

GroupPartition refine_partition(const PartitionProblem& problem, std::vector<std::uint32_t> parts) {
  extend_parts(problem.graph, parts);
  Refiner refiner(problem, std::move(parts));
  GroupPartition best = refiner.get_partition();
  for (int pass = 0; pass < kPassCount; ++pass) {
    refiner.run_pass(kFirstBalancePenalty * std::pow(kLastBalancePenalty / kFirstBalancePenalty,
                                                     pass / (kPassCount - 1.0)));
    if (GroupPartition partition = refiner.get_partition(); partition.cost < best.cost)
      best = std::move(partition);
  }
  return best;
}

}  // namespace orbitwarp
