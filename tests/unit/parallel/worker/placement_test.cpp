// Places planned epochs, which needs the schemes that the worker module links.
#include <gtest/gtest.h>

#include <set>

#include "model/plan/planner.h"
#include "model/scenario/loader.h"
#include "parallel/placement/crossing_load.h"
#include "parallel/placement/machine_speeds.h"
#include "parallel/placement/unit_partition.h"
#include "parallel/placement/worker_placer.h"

namespace orbitwarp {
namespace {

constexpr unsigned kCoreCount = 2;

/// The first epoch of a shipped scenario.
struct PlannedEpoch {
  PlannedEpoch(const std::string& name, const std::vector<std::string>& overrides)
      : scenario(
            load_scenario(ORBITWARP_SOURCE_DIRECTORY "/scenarios/" + name, overrides).scenario) {}

  MachineAssignment assign_routers(PartitionMode mode,
                                   const std::vector<std::uint32_t>& process_counts,
                                   std::optional<bool> is_replicated,
                                   double round_trip_s = 0) const {
    const ExecutionModel model{0, static_cast<std::uint32_t>(process_counts.size()), kCoreCount,
                               round_trip_s};
    return MachineAssigner(mode, process_counts, is_replicated, model).assign_routers(graph);
  }

  Scenario scenario;
  Ephemeris ephemeris{scenario};
  Arena arena{1 << 30};
  Planner planner{scenario, ephemeris, kCoreCount};
  EpochPlan plan = planner.plan_next_epoch(arena, {});
  RouterGraph graph{scenario, ephemeris, plan, 8, kCoreCount};
};

const std::vector<std::string> kFewPolarSites = {"terminals.count=500", "traffic.peer.flows=500"};

TEST(Placement, KeepsPolarLinksWithinAMachine) {
  const PlannedEpoch epoch("polar.toml", kFewPolarSites);
  const auto get_lookahead_ns = [&](PartitionMode mode) {
    return epoch.graph.get_min_cut_delay_ns(
        epoch.assign_routers(mode, std::vector(8, 32U), false).owners);
  };
  EXPECT_GT(get_lookahead_ns(PartitionMode::kDynamic), kMillisecond);
  EXPECT_LT(get_lookahead_ns(PartitionMode::kById), kMillisecond / 5);
}

/// The work of a machine is its load times `load_factor`, and `crossing_cost` for each crossing.
void check_moving_regions(float load_factor, double crossing_cost) {
  constexpr std::uint32_t kMachineCount = 32;
  const Scenario scenario =
      load_scenario(ORBITWARP_SOURCE_DIRECTORY "/scenarios/reference.toml",
                    std::vector<std::string>{"terminals.count=2000", "epoch_s=60"})
          .scenario;
  const Ephemeris ephemeris(scenario);
  Planner planner(scenario, ephemeris, kCoreCount);
  MachineAssigner assigner(PartitionMode::kDynamic, std::vector(kMachineCount, 1U), false, {});
  Arena arena(1 << 30);
  for (Epoch epoch = 0; epoch < 6; ++epoch, arena.reset()) {
    const EpochPlan plan = planner.plan_next_epoch(arena, {});
    RouterGraph graph(scenario, ephemeris, plan, kMachineCount, kCoreCount);
    PredictedLoad load = graph.get_load();
    for (double& events : load.router_events) events *= load_factor;
    for (float& packets : load.link_packets) packets *= load_factor;
    graph.set_load(load);
    const std::vector<std::uint32_t> owners = assigner.assign_routers(graph).owners;
    std::set<std::pair<MachineIndex, MachineIndex>> peer_pairs;
    std::vector<double> loads(kMachineCount);
    for (const RouterEdge& edge : graph.get_edges()) {
      if (owners[edge.router_a] == owners[edge.router_b]) continue;
      peer_pairs.insert(std::minmax(owners[edge.router_a], owners[edge.router_b]));
      for (const NodeId router : {edge.router_a, edge.router_b})
        loads[owners[router]] += crossing_cost * load.link_packets[edge.link];
    }
    EXPECT_LE(2.0 * peer_pairs.size() / kMachineCount, 9) << "epoch " << epoch;
    for (NodeId router = 0; router < owners.size(); ++router)
      loads[owners[router]] += graph.get_load().router_events[router];
    EXPECT_LT(std::ranges::max(loads), 1.1 * std::reduce(loads.begin(), loads.end()) / loads.size())
        << "epoch " << epoch;
  }
}

TEST(Placement, KeepsRegionsCompactWhileSatellitesMove) { check_moving_regions(1, 0); }

TEST(Placement, BalancesTheCrossingsOfHeavyTraffic) {
  check_moving_regions(16, kMachineCrossingCost);
}

TEST(Placement, KeepsAPartitionOverShortEpochsOnlyIfItsLoadIsLight) {
  const auto follows_surge = [](double worker_load) {
    PlannedEpoch epoch("small.toml", {"epoch_s=1"});
    MachineAssigner assigner(PartitionMode::kDynamic, {1, 1}, false, {});
    PredictedLoad load = epoch.graph.get_load();
    std::ranges::fill(load.router_events, 2 * worker_load / epoch.graph.get_router_count());
    epoch.graph.set_load(load);
    const std::vector<std::uint32_t> owners = assigner.assign_routers(epoch.graph).owners;

    const EpochPlan plan = epoch.planner.plan_next_epoch(epoch.arena, {});
    RouterGraph graph(epoch.scenario, epoch.ephemeris, plan, 2, kCoreCount);
    load.link_packets.assign(plan.links.size(), 1);
    for (NodeId router = 0; router < owners.size(); ++router)
      load.router_events[router] *= owners[router] == 0 ? 3 : 1;
    graph.set_load(load);
    return assigner.assign_routers(graph).owners != owners;
  };
  EXPECT_FALSE(follows_surge(1e6));
  EXPECT_TRUE(follows_surge(1e8));
}

TEST(Placement, GivesEveryWorkerASatellite) {
  PlannedEpoch epoch("small.toml", {});
  const NodeId satellite_count = epoch.scenario.get_satellite_count();
  const std::vector<std::uint32_t> process_counts = {satellite_count - 50, 49, 1};
  for (const PartitionMode mode :
       {PartitionMode::kDynamic, PartitionMode::kRandom, PartitionMode::kById}) {
    const MachineAssignment assignment = epoch.assign_routers(mode, process_counts, false);
    for (MachineIndex machine = 0; machine < process_counts.size(); ++machine) {
      WorkerPlacer placer({process_counts[machine], 0, 3, machine}, mode, kCoreCount);
      for (const WorkerPlacement& worker :
           placer.place_next_epoch(epoch.graph, assignment, epoch.arena).workers) {
        ASSERT_FALSE(worker.nodes.empty());
        ASSERT_LT(worker.nodes.front(), satellite_count);
      }
    }
  }
}

TEST(Placement, GivesIdleSatellitesToTheMachineOfABusyGateway) {
  constexpr std::uint32_t kMachineCount = 100;
  constexpr std::uint32_t kWorkerCount = 30;
  PlannedEpoch epoch("reference.toml", {"terminals.count=2000"});
  PredictedLoad load = epoch.graph.get_load();
  std::vector<double>& loads = load.router_events;
  const NodeId gateway = epoch.scenario.get_satellite_count();
  loads[gateway] = std::reduce(loads.begin(), loads.end()) / (kMachineCount - 1);
  epoch.graph.set_load(load);
  const std::vector<std::uint32_t> owners =
      epoch.assign_routers(PartitionMode::kDynamic, std::vector(kMachineCount, kWorkerCount), false)
          .owners;
  double machine_load = 0;
  for (NodeId router = 0; router < owners.size(); ++router)
    machine_load += owners[router] == owners[gateway] ? loads[router] : 0;
  EXPECT_GT(std::ranges::count(owners, owners[gateway]), kWorkerCount);
  EXPECT_LT(machine_load, 1.25 * loads[gateway]);
}

TEST(Placement, BalancesReplicatedOwnersAcrossPolarLinks) {
  constexpr std::uint32_t kOwnerCount = 256;
  PlannedEpoch epoch("polar.toml", kFewPolarSites);
  const std::vector<double>& loads = epoch.graph.get_load().router_events;
  WorkerPlacer placer({.owner_count = kOwnerCount, .replica_count = 1}, PartitionMode::kDynamic,
                      kCoreCount);
  const Placement placement = placer.place_next_epoch(
      epoch.graph, {std::vector<std::uint32_t>(loads.size()), true}, epoch.arena);
  std::vector<double> owner_loads(kOwnerCount);
  for (NodeId router = 0; router < loads.size(); ++router)
    owner_loads[placement.node_map.workers[router]] += loads[router];
  const double least_possible_load =
      std::max(std::reduce(loads.begin(), loads.end()) / kOwnerCount, std::ranges::max(loads));
  EXPECT_LT(std::ranges::max(owner_loads), 1.3 * least_possible_load);
}

TEST(Placement, SpreadsAServerThatExceedsAMachine) {
  constexpr std::uint32_t kMachineCount = 12;
  constexpr std::uint32_t kWorkerCount = 7;
  PlannedEpoch epoch("backbone.toml",
                     {"terminals.count=20000", "servers.count=2", "gateways.count=300",
                      "terrestrial_links=[{max_distance_km=20000, rate_mbps=400000}]",
                      "traffic.video.flows=100000", "traffic.web.flows=1", "traffic.calls.flows=1",
                      "traffic.live-event.flows=1", "handover.steady_start=false"});
  const NetworkModel model(epoch.scenario, epoch.ephemeris, epoch.planner);
  RouterGraph& graph = epoch.graph;
  graph.allow_divisions(model, true);
  const std::vector<double>& router_loads = graph.get_load().router_events;
  const double total_load = std::reduce(router_loads.begin(), router_loads.end());
  ASSERT_GT(std::ranges::max(router_loads), total_load / kMachineCount);

  const MachineAssignment assignment =
      MachineAssigner(PartitionMode::kDynamic, std::vector(kMachineCount, kWorkerCount), false, {})
          .assign_routers(graph, {}, kMachineCount * kWorkerCount);
  EXPECT_GT(assignment.cycle_lookahead_ns, kMillisecond);
  double placed_load = 0;
  for (MachineIndex machine = 0; machine < kMachineCount; ++machine) {
    WorkerPlacer placer({kWorkerCount, 0, kMachineCount, machine}, PartitionMode::kDynamic,
                        kWorkerCount);
    const Placement placement = placer.place_next_epoch(graph, assignment, epoch.arena);
    EXPECT_GT(placement.worker_lookahead_ns, kMillisecond);
    const NodeMap& node_map = placement.node_map;
    const std::vector<double> loads = get_unit_loads(epoch.plan, graph.get_load(), node_map.units);
    std::vector<double> worker_loads(kWorkerCount);
    for (UnitId unit = 0; unit < loads.size(); ++unit) {
      if (assignment.owners[unit] == machine)
        worker_loads.at(node_map.workers[unit]) += loads[unit];
    }
    // No placement can divide one transmitter.
    const double least_possible_load =
        std::max(total_load / kMachineCount / kWorkerCount, std::ranges::max(loads));
    EXPECT_LT(least_possible_load, std::ranges::max(router_loads) / 5);
    EXPECT_LT(std::ranges::max(worker_loads), 1.2 * least_possible_load);
    placed_load += std::reduce(worker_loads.begin(), worker_loads.end());
  }
  EXPECT_NEAR(placed_load, total_load, total_load / 1000);
}

TEST(Placement, ChargesAMachineForItsEndpointsAndCrossingsPerEvent) {
  const PlannedEpoch epoch("small.toml", {});
  const PredictedLoad& load = epoch.graph.get_load();
  const double total_load = std::reduce(load.router_events.begin(), load.router_events.end());
  MachineAssignment assignment{std::vector<std::uint32_t>(epoch.graph.get_router_count())};
  const double mean_work = predict_work_per_event(epoch.graph, assignment, 1).front();
  EXPECT_NEAR(mean_work, total_load / load.event_rate, 1e-3);

  // The second machine gets the routers that only forward.
  for (NodeId router = 0; router < assignment.owners.size(); ++router)
    assignment.owners[router] = load.endpoint_events[router] == 0 ? 1 : 0;
  const std::vector<double> work = predict_work_per_event(epoch.graph, assignment, 2);
  assignment.is_replicated = true;
  const std::vector<double> replicated_work = predict_work_per_event(epoch.graph, assignment, 2);
  EXPECT_GT(replicated_work[0], mean_work);
  EXPECT_NEAR(replicated_work[1], 1, 1e-3);
  EXPECT_GT(work[0], replicated_work[0]);
  EXPECT_GT(work[1], 1.1);
}

TEST(Placement, PredictsASurgeThatStartsWithinTheEpoch) {
  const auto predict_events = [](const std::string& start_s) {
    const PlannedEpoch epoch("small.toml", {"traffic.peer.start_s=" + start_s});
    const std::vector<double>& loads = epoch.graph.get_load().router_events;
    return std::reduce(loads.begin(), loads.end());
  };
  const double without_surge = predict_events("15");
  const double surge = predict_events("0") - without_surge;
  EXPECT_GT(surge, 1000);
  EXPECT_NEAR(predict_events("10") - without_surge, surge / 3, surge / 30);
}

TEST(Placement, ReplicatesOnlyWhereWaitingCostsMoreThanComputing) {
  const auto is_replicated = [](const std::vector<std::string>& overrides, double round_trip_s) {
    return PlannedEpoch("small.toml", overrides)
        .assign_routers(PartitionMode::kDynamic, std::vector(4, 2U), std::nullopt, round_trip_s)
        .is_replicated;
  };
  EXPECT_TRUE(is_replicated({}, 2e-3));
  EXPECT_FALSE(is_replicated({"traffic.peer.rate_pps=1e5", "lasers.rate_mbps=1e6",
                              "terminals.uplink_mbps=1e6", "terminals.downlink_mbps=1e6"},
                             50e-6));
}

}  // namespace
}  // namespace orbitwarp
