#include "parallel/placement/halo_planner.h"

#include "base/failpoint.h"

namespace orbitwarp {
namespace {

constexpr std::array kCandidateDepthsMs = {0, 3, 4, 5, 6, 8};
/// Loads and stalls change too little in a shorter time.
constexpr TimeNs kSelectionIntervalNs = 5 * kSecond;

/// The halos of one depth.
struct Candidate {
  DepthEstimate estimate;
  std::vector<Halo> halos;
};

class CandidateBuilder {
 public:
  CandidateBuilder(const RouterGraph& graph, const MachineAssignment& assignment,
                   std::span<const MachineCapacity> capacities)
      : load_(graph.get_load()),
        owners_(assignment.owners),
        capacities_(capacities),
        edges_(list_unit_edges(graph)),
        finder_(edges_, owners_, capacities.size()),
        unit_loads_(load_.router_events),
        output_rates_pps_(owners_.size()),
        owned_loads_(capacities.size(), 1),
        cut_rates_pps_(capacities.size()) {
    for (UnitId unit = 0; unit < owners_.size(); ++unit)
      owned_loads_[owners_[unit]] += unit_loads_[unit];
    for (const UnitEdge& edge : edges_) {
      const double rate_pps = load_.link_packets[edge.link] / 2;
      const bool is_cut = owners_[edge.sender] != owners_[edge.receiver];
      (is_cut ? cut_rates_pps_[owners_[edge.receiver]] : output_rates_pps_[edge.sender]) += rate_pps;
    }
  }

  Candidate build_candidate(TimeNs depth_ns) {
    Candidate candidate{{depth_ns, kInfiniteTime, 1, 0, load_.event_rate}};
    DepthEstimate& estimate = candidate.estimate;
    for (MachineIndex machine = 0; machine < capacities_.size(); ++machine) {
      Halo halo = finder_.find_halo(machine, depth_ns, capacities_[machine].replica_count);
      std::vector<double> layer_shares;
      double input_rate_pps = cut_rates_pps_[machine];
      for (const HaloLayer& layer : halo.layers) {
        double& share = layer_shares.emplace_back();
        for (const UnitId unit : layer.units) {
          share += unit_loads_[unit] / owned_loads_[machine];
          input_rate_pps += output_rates_pps_[unit];
        }
      }
      estimate.lookahead_ns = std::min(estimate.lookahead_ns, halo.lookahead_ns);
      estimate.slowdown =
          std::max(estimate.slowdown, divide_cores(capacities_[machine], layer_shares, halo));
      estimate.input_rate_pps = std::max(estimate.input_rate_pps, input_rate_pps);
      candidate.halos.push_back(std::move(halo));
    }
    return candidate;
  }

 private:
  const PredictedLoad& load_;
  std::span<const MachineIndex> owners_;
  std::span<const MachineCapacity> capacities_;
  std::vector<UnitEdge> edges_;
  HaloFinder finder_;
  // By unit.
  std::vector<double> unit_loads_;
  /// The packets that stay on the owner's machine. A copy needs about as many more from there.
  std::vector<double> output_rates_pps_;
  // By machine.
  std::vector<double> owned_loads_;
  std::vector<double> cut_rates_pps_;
};

}  // namespace

std::vector<TimeNs> HaloPlanner::list_candidate_depths(const RouterGraph& graph) {
  if (forced_depth_ns_) return {*forced_depth_ns_};
  const EpochPlan& plan = graph.get_plan();
  if (is_failpoint_active("cycle_halo_depth")) return {get_cycled_depth_ns(plan.epoch) % kCompleteHaloNs};
  if (plan.start_ns < next_selection_ns_) return {selected_depth_ns_};
  next_selection_ns_ = plan.start_ns + kSelectionIntervalNs;
  std::vector<TimeNs> depths_ns;
  for (const int depth_ms : kCandidateDepthsMs) depths_ns.push_back(depth_ms * kMillisecond);
  return depths_ns;
}

DepthEstimate HaloPlanner::add_halos(const RouterGraph& graph, MachineAssignment& assignment) {
  CandidateBuilder builder(graph, assignment, capacities_);
  std::vector<std::vector<Halo>> halos;
  std::vector<DepthEstimate> estimates;
  for (const TimeNs depth_ns : list_candidate_depths(graph)) {
    Candidate candidate = builder.build_candidate(depth_ns);
    estimates.push_back(candidate.estimate);
    halos.push_back(std::move(candidate.halos));
  }
  const std::size_t index = selector_.select_depth(estimates);
  assignment.halos = std::move(halos[index]);
  selected_depth_ns_ = estimates[index].depth_ns;
  return estimates_[graph.get_plan().epoch] = estimates[index];
}

void HaloPlanner::add_timing(Epoch epoch, const EpochTiming& timing) {
  if (const auto entry = estimates_.extract(epoch)) selector_.add_timing(entry.mapped(), timing);
}

}  // namespace orbitwarp
