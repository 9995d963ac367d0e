#include "parallel/placement/halo_planner.h"

#include "base/failpoint.h"

namespace orbitwarp {
namespace {

constexpr std::array kCandidateDepthsMs = {0, 3, 4, 5, 6, 8};
/// Loads and stalls change too little in a shorter time.
constexpr TimeNs kSelectionIntervalNs = 5 * kSecond;
constexpr std::size_t kArenaBytes = std::size_t{4} << 30;

/// The halos of one depth.
struct Candidate {
  DepthEstimate estimate;
  std::vector<Halo> halos;
};

/// By unit: its predicted events per second.
std::vector<double> estimate_unit_loads(const RouterGraph& graph, const UnitMap& units) {
  const PredictedLoad& load = graph.get_load();
  std::vector<double> loads = load.router_events;
  loads.resize(units.get_unit_count());
  for (NodeId router = 0; router < units.router_count; ++router) {
    if (!units.is_divided(router) || units.routers[router].port_count == 0) continue;
    const std::span ports = graph.get_plan().get_ports(router);
    double port_events = 1;
    for (const Port& port : ports) port_events += load.link_packets[port.link] / 2;
    const double router_events = std::exchange(loads[router], 0);
    const double scale = graph.is_satellite(router) ? std::min(router_events / port_events, 1.0)
                                                    : router_events / port_events;
    const std::size_t slot_count = units.get_slot_count(router);
    for (std::size_t slot = 1; slot < slot_count; ++slot) {
      loads[units.get_unit(router, slot)] =
          slot <= ports.size()
              ? scale * load.link_packets[ports[slot - 1].link] / 2
              : (router_events - scale * port_events) / (slot_count - 1 - ports.size());
    }
  }
  return loads;
}

/// Adds to `assignment` a division of each router that some halo of `depth_ns` would otherwise
/// copy whole.
void divide_border_routers(const RouterGraph& graph, std::span<const MachineCapacity> capacities,
                           TimeNs depth_ns, Arena& arena, MachineAssignment& assignment) {
  if (!graph.allows_divisions() || depth_ns == 0) return;
  const UnitMap routers = graph.divide_routers({}, arena);
  const HaloFinder finder(routers, list_unit_edges(graph, routers), assignment.owners,
                          capacities.size());
  std::vector<bool> is_divided(routers.router_count);
  for (const RouterDivision& division : assignment.divisions) is_divided[division.router] = true;
  const UnitMap old_units = graph.number_units(assignment.divisions);
  for (MachineIndex machine = 0; machine < capacities.size(); ++machine) {
    const Halo halo = finder.find_halo(machine, depth_ns, capacities[machine].replica_count);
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
        unit_loads_(estimate_unit_loads(graph, units_)),
        output_rates_pps_(owners_.size()),
        owned_loads_(capacities.size(), 1),
        cut_rates_pps_(capacities.size()) {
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

  Candidate build_candidate(TimeNs depth_ns) const {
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
};

}  // namespace

TimeNs HaloPlanner::choose_depth_ns(const RouterGraph& graph, MachineAssignment assignment) {
  if (forced_depth_ns_) return *forced_depth_ns_;
  const EpochPlan& plan = graph.get_plan();
  if (is_failpoint_active("cycle_halo_depth"))
    return get_cycled_depth_ns(plan.epoch) % kCompleteHaloNs;
  if (plan.start_ns < next_selection_ns_) return selector_.get_depth_ns();
  next_selection_ns_ = plan.start_ns + kSelectionIntervalNs;
  Arena arena(kArenaBytes);
  divide_border_routers(graph, capacities_, kCandidateDepthsMs.back() * kMillisecond, arena,
                        assignment);
  const CandidateBuilder builder(graph, assignment, capacities_, arena);
  std::vector<DepthEstimate> estimates(kCandidateDepthsMs.size());
  std::ranges::transform(kCandidateDepthsMs, estimates.begin(), [&](TimeNs depth_ms) {
    return builder.build_candidate(depth_ms * kMillisecond).estimate;
  });
  selector_.select_depth(estimates);
  return selector_.get_depth_ns();
}

DepthEstimate HaloPlanner::add_halos(const RouterGraph& graph, MachineAssignment& assignment) {
  const TimeNs depth_ns = choose_depth_ns(graph, assignment);
  Arena arena(kArenaBytes);
  divide_border_routers(graph, capacities_, depth_ns, arena, assignment);
  Candidate candidate =
      CandidateBuilder(graph, assignment, capacities_, arena).build_candidate(depth_ns);
  assignment.halos = std::move(candidate.halos);
  return estimates_[graph.get_plan().epoch] = candidate.estimate;
}

void HaloPlanner::add_timing(Epoch epoch, const EpochTiming& timing) {
  if (const auto entry = estimates_.extract(epoch)) selector_.add_timing(entry.mapped(), timing);
}

}  // namespace orbitwarp
