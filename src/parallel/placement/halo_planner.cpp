#include "parallel/placement/halo_planner.h"

#include "base/failpoint.h"

namespace orbitwarp {
namespace {

constexpr std::array kCandidateDepthsMs = {0.0,  2.0, 2.5, 3.0, 3.25, 3.5, 3.75, 4.0,
                                           4.25, 4.5, 5.0, 5.5, 6.0,  7.0, 8.0};
/// By DepthEstimate::level: the slowdown up to which each machine deepens its halo. Halos of equal
/// depth differ by several times in their work, and the machine with the most would delay all.
constexpr std::array kMaxSlowdowns = {0.0, 1.01, 1.1, 1.21, 1.51, 2.01, 3.01, 5.0, 8.0};
/// Loads and stalls change too little in a shorter time.
constexpr TimeNs kSelectionIntervalNs = 5 * kSecond;
constexpr std::size_t kArenaBytes = std::size_t{4} << 30;

/// One machine's halo of one depth.
struct Candidate {
  TimeNs depth_ns = 0;
  Halo halo;
  // See DepthEstimate.
  double slowdown = 1;
  double input_rate_pps = 0;
  TimeNs lookahead_ns = 0;
};

/// Adds to `assignment` a division of each router that a halo would otherwise copy whole.
/// `depths_ns` is indexed by machine.
void divide_border_routers(const RouterGraph& graph, std::span<const MachineCapacity> capacities,
                           std::span<const TimeNs> depths_ns, Arena& arena,
                           MachineAssignment& assignment) {
  if (!graph.allows_divisions() || std::ranges::max(depths_ns) == 0) return;
  const UnitMap routers = graph.divide_routers({}, arena);
  const HaloFinder finder(routers, list_unit_edges(graph, routers),
                          std::span(assignment.owners).first(routers.router_count),
                          capacities.size());
  std::vector<bool> is_divided(routers.router_count);
  for (const RouterDivision& division : assignment.divisions) is_divided[division.router] = true;
  const UnitMap old_units = graph.number_units(assignment.divisions);
  for (MachineIndex machine = 0; machine < capacities.size(); ++machine) {
    const Halo halo =
        finder.find_halo(machine, depths_ns[machine], capacities[machine].replica_count);
    for (const HaloLayer& layer : halo.layers) {
      for (const NodeId router : layer.units) {
        if (!is_divided[router]) assignment.divisions.push_back({router});
        is_divided[router] = true;
      }
    }
  }
  assignment.owners =
      inherit_unit_values(old_units, assignment.owners, graph.number_units(assignment.divisions));
}

class CandidateBuilder {
 public:
  CandidateBuilder(const RouterGraph& graph, const MachineAssignment& assignment,
                   std::span<const MachineCapacity> capacities, Arena& arena)
      : load_(graph.get_load()),
        owners_(assignment.owners),
        capacities_(capacities),
        units_(graph.divide_routers(assignment.divisions, arena)),
        edges_(list_unit_edges(graph, units_)),
        finder_(units_, edges_, owners_, capacities.size()),
        unit_loads_(get_unit_loads(graph.get_plan(), load_, units_)),
        output_rates_pps_(owners_.size()),
        owned_loads_(capacities.size(), 1),
        cut_rates_pps_(capacities.size()),
        cycle_lookahead_ns_(assignment.cycle_lookahead_ns) {
    for (UnitId unit = 0; unit < owners_.size(); ++unit)
      owned_loads_[owners_[unit]] += unit_loads_[unit];
    for (const UnitEdge& edge : edges_) {
      if (edge.link == kNoLink) continue;
      const double rate_pps = load_.link_packets[edge.link] / 2;
      const bool is_cut = owners_[edge.sender] != owners_[edge.receiver];
      (is_cut ? cut_rates_pps_[owners_[edge.receiver]] : output_rates_pps_[edge.sender]) +=
          rate_pps;
    }
  }

  Candidate build_candidate(MachineIndex machine, TimeNs depth_ns) const {
    Candidate candidate{depth_ns,
                        finder_.find_halo(machine, depth_ns, capacities_[machine].replica_count), 1,
                        cut_rates_pps_[machine]};
    std::vector<double> layer_shares;
    for (const HaloLayer& layer : candidate.halo.layers) {
      double& share = layer_shares.emplace_back();
      for (const UnitId unit : layer.units) {
        share += unit_loads_[unit] / owned_loads_[machine];
        candidate.input_rate_pps += output_rates_pps_[unit];
      }
    }
    candidate.slowdown = divide_cores(capacities_[machine], layer_shares, candidate.halo);
    candidate.lookahead_ns = std::max(candidate.halo.lookahead_ns, cycle_lookahead_ns_);
    return candidate;
  }

 private:
  const PredictedLoad& load_;
  std::span<const MachineIndex> owners_;
  std::span<const MachineCapacity> capacities_;
  UnitMap units_;
  std::vector<UnitEdge> edges_;
  HaloFinder finder_;
  // By unit.
  std::vector<double> unit_loads_;
  /// The packets that stay on the owner's machine. A copy needs about as many more from there.
  std::vector<double> output_rates_pps_;
  // By machine.
  std::vector<double> owned_loads_;
  std::vector<double> cut_rates_pps_;
  TimeNs cycle_lookahead_ns_;
};

/// `candidates` is indexed by machine.
DepthEstimate combine_candidates(const RouterGraph& graph, std::size_t level,
                                 std::span<const Candidate> candidates) {
  // Machines hardly wait with a greater one, and it may be infinite.
  constexpr TimeNs kMaxLookaheadNs = 100 * kMillisecond;
  DepthEstimate estimate{level, kMaxLookaheadNs, 1, 0, graph.get_load().event_rate};
  TimeNs lookahead_sum_ns = 0;
  for (const Candidate& candidate : candidates) {
    lookahead_sum_ns += std::min(candidate.lookahead_ns, kMaxLookaheadNs);
    estimate.lookahead_ns = std::min(estimate.lookahead_ns, candidate.lookahead_ns);
    estimate.slowdown = std::max(estimate.slowdown, candidate.slowdown);
    estimate.input_rate_pps = std::max(estimate.input_rate_pps, candidate.input_rate_pps);
  }
  estimate.lookahead_ns =
      std::midpoint(estimate.lookahead_ns, lookahead_sum_ns / std::ssize(candidates));
  return estimate;
}

}  // namespace

void HaloPlanner::select_depths(const RouterGraph& graph, MachineAssignment assignment) {
  const auto convert_to_ns = [](double depth_ms) -> TimeNs { return depth_ms * kMillisecond; };
  Arena arena(kArenaBytes);
  std::ranges::fill(depths_ns_, convert_to_ns(kCandidateDepthsMs.back()));
  divide_border_routers(graph, capacities_, depths_ns_, arena, assignment);
  const CandidateBuilder builder(graph, assignment, capacities_, arena);
  // By level and machine: the deepest candidate that fits.
  std::vector levels(kMaxSlowdowns.size(), std::vector<Candidate>(capacities_.size()));
  for (MachineIndex machine = 0; machine < capacities_.size(); ++machine) {
    for (const double depth_ms : kCandidateDepthsMs) {
      Candidate candidate = builder.build_candidate(machine, convert_to_ns(depth_ms));
      if (candidate.slowdown > kMaxSlowdowns.back()) break;
      candidate.halo.layers.clear();
      for (std::size_t level = 0; level < levels.size(); ++level) {
        if (depth_ms == 0 || candidate.slowdown <= kMaxSlowdowns[level])
          levels[level][machine] = candidate;
      }
    }
  }
  std::vector<DepthEstimate> estimates(levels.size());
  for (std::size_t level = 0; level < levels.size(); ++level)
    estimates[level] = combine_candidates(graph, level, levels[level]);
  selector_.select_level(estimates);
  std::ranges::transform(levels[selector_.get_level()], depths_ns_.begin(), &Candidate::depth_ns);
}

DepthEstimate HaloPlanner::add_halos(const RouterGraph& graph, MachineAssignment& assignment) {
  const EpochPlan& plan = graph.get_plan();
  if (forced_depth_ns_) {
    std::ranges::fill(depths_ns_, *forced_depth_ns_);
  } else if (is_failpoint_active("cycle_halo_depth")) {
    // The first machine's halo is deeper than the others.
    std::ranges::fill(depths_ns_,
                      get_cycled_depth_ns(plan.epoch + graph.get_cut_number()) % kCompleteHaloNs);
    depths_ns_.front() *= 2;
  } else if (plan.start_ns <= selection_ns_ || graph.get_cut_number() != 0 ||
             plan.start_ns >= selection_ns_ + kSelectionIntervalNs) {
    // An epoch can be placed again, with newer timings.
    selection_ns_ = plan.start_ns;
    select_depths(graph, assignment);
  }
  Arena arena(kArenaBytes);
  divide_border_routers(graph, capacities_, depths_ns_, arena, assignment);
  const CandidateBuilder builder(graph, assignment, capacities_, arena);
  std::vector<Candidate> candidates(capacities_.size());
  for (MachineIndex machine = 0; machine < candidates.size(); ++machine) {
    candidates[machine] = builder.build_candidate(machine, depths_ns_[machine]);
    assignment.halos.push_back(candidates[machine].halo);
  }
  const DepthEstimate estimate = combine_candidates(graph, selector_.get_level(), candidates);
  if (!forced_depth_ns_) estimates_[plan.epoch] = estimate;
  return estimate;
}

void HaloPlanner::add_timing(Epoch epoch, const EpochTiming& timing) {
  estimates_.erase(estimates_.begin(), estimates_.lower_bound(epoch));
  if (estimates_.contains(epoch)) selector_.add_timing(estimates_[epoch], timing);
}

}  // namespace orbitwarp
