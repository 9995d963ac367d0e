#include "parallel/placement/halo_planner.h"

#include "base/failpoint.h"

namespace orbitwarp {
namespace {

constexpr std::array kCandidateDepthsMs = {0.0,  2.0, 2.5, 3.0, 3.25, 3.5, 3.75, 4.0,
                                           4.25, 4.5, 5.0, 5.5, 6.0,  7.0, 8.0};
/// By DepthEstimate::level: the slowdown up to which each machine deepens its halo. Halos of equal
/// depth differ by several times in their work, and the machine with the most would delay all.
constexpr std::array kMaxSlowdowns = {0.0, 1.01, 1.21, 1.51, 2.01, 3.01, 8.0};
/// Halos change too little in a shorter time.
constexpr TimeNs kEstimateIntervalNs = 5 * kSecond;
/// The same while no machine has a halo.
constexpr TimeNs kIdleIntervalNs = 60 * kSecond;

/// `candidates` is indexed by machine.
DepthEstimate combine_candidates(const RouterGraph& graph, std::size_t level,
                                 std::span<const HaloCandidate> candidates) {
  // Machines hardly wait with a greater one, and it may be infinite.
  constexpr TimeNs kMaxLookaheadNs = 100 * kMillisecond;
  DepthEstimate estimate{level, kMaxLookaheadNs, 1, 0, graph.get_load().event_rate};
  TimeNs lookahead_sum_ns = 0;
  for (const HaloCandidate& candidate : candidates) {
    lookahead_sum_ns += std::min(candidate.lookahead_ns, kMaxLookaheadNs);
    estimate.lookahead_ns = std::min(estimate.lookahead_ns, candidate.lookahead_ns);
    estimate.slowdown = std::max(estimate.slowdown, candidate.slowdown * candidate.owner_cost);
    estimate.input_rate_pps = std::max(estimate.input_rate_pps, candidate.input_rate_pps);
  }
  estimate.lookahead_ns =
      std::midpoint(estimate.lookahead_ns, lookahead_sum_ns / std::ssize(candidates));
  return estimate;
}

}  // namespace

void HaloPlanner::estimate_levels(const RouterGraph& graph, MachineAssignment assignment) {
  const auto convert_to_ns = [](double depth_ms) -> TimeNs { return depth_ms * kMillisecond; };
  const std::vector max_depths_ns(capacities_.size(), convert_to_ns(kCandidateDepthsMs.back()));
  const HaloCandidateBuilder builder(graph, capacities_, max_depths_ns, assignment);
  // By level and machine: the deepest candidate that fits.
  std::vector levels(kMaxSlowdowns.size(), std::vector<HaloCandidate>(capacities_.size()));
  for (MachineIndex machine = 0; machine < capacities_.size(); ++machine) {
    for (const double depth_ms : kCandidateDepthsMs) {
      HaloCandidate candidate = builder.build_candidate(machine, convert_to_ns(depth_ms));
      if (candidate.slowdown > kMaxSlowdowns.back()) break;
      candidate.halo = {};
      for (std::size_t level = 0; level < levels.size(); ++level) {
        if (depth_ms == 0 || candidate.slowdown <= kMaxSlowdowns[level])
          levels[level][machine] = candidate;
      }
    }
  }
  std::vector<DepthEstimate> estimates(levels.size());
  level_depths_ns_.assign(levels.size(), max_depths_ns);
  for (std::size_t level = 0; level < levels.size(); ++level) {
    estimates[level] = combine_candidates(graph, level, levels[level]);
    std::ranges::transform(levels[level], level_depths_ns_[level].begin(),
                           &HaloCandidate::depth_ns);
  }
  selector_.set_estimates(std::move(estimates));
}

std::vector<TimeNs> HaloPlanner::choose_depths_ns(const RouterGraph& graph,
                                                  const MachineAssignment& assignment) {
  const EpochPlan& plan = graph.get_plan();
  std::vector depths_ns(capacities_.size(), forced_depth_ns_.value_or(0));
  if (forced_depth_ns_) return depths_ns;
  if (is_failpoint_active("cycle_halo_depth")) {
    std::ranges::fill(depths_ns,
                      get_cycled_depth_ns(plan.epoch + graph.get_cut_number()) % kCompleteHaloNs);
    // The machines' depths may differ.
    depths_ns.front() *= 2;
    return depths_ns;
  }
  // A halo's work depends on the details of the assignment.
  const TimeNs interval_ns = selector_.get_level() == 0 ? kIdleIntervalNs : kEstimateIntervalNs;
  const bool is_changed = selector_.get_level() != estimated_level_ || graph.get_cut_number() != 0;
  if (level_depths_ns_.empty() || std::abs(plan.start_ns - estimated_ns_) >= interval_ns ||
      (is_changed && selector_.get_level() > 0)) {
    estimate_levels(graph, assignment);
    estimated_ns_ = plan.start_ns;
    estimated_level_ = selector_.get_level();
  }
  placed_estimates_[plan.epoch] = selector_.get_estimate();
  return level_depths_ns_[selector_.get_level()];
}

DepthEstimate HaloPlanner::add_halos(const RouterGraph& graph, MachineAssignment& assignment) {
  placed_estimates_.erase(graph.get_plan().epoch);
  if (assignment.is_replicated) return {};
  const std::vector<TimeNs> depths_ns = choose_depths_ns(graph, assignment);
  const HaloCandidateBuilder builder(graph, capacities_, depths_ns, assignment);
  std::vector<HaloCandidate> candidates(capacities_.size());
  for (MachineIndex machine = 0; machine < candidates.size(); ++machine) {
    candidates[machine] = builder.build_candidate(machine, depths_ns[machine]);
    assignment.halos.push_back(candidates[machine].halo);
  }
  return combine_candidates(graph, selector_.get_level(), candidates);
}

void HaloPlanner::add_timing(Epoch epoch, bool ends_epoch, const EpochTiming& timing) {
  if (placed_estimates_.contains(epoch)) selector_.add_timing(placed_estimates_[epoch], timing);
  running_epoch_ = ends_epoch ? epoch + 1 : epoch;
  placed_estimates_.erase(placed_estimates_.begin(), placed_estimates_.lower_bound(running_epoch_));
}

bool HaloPlanner::is_outdated() const {
  const auto entry = placed_estimates_.find(running_epoch_);
  return entry != placed_estimates_.end() && entry->second.level != selector_.get_level();
}

}  // namespace orbitwarp
