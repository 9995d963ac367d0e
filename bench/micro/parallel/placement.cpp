// Places consecutive epochs of a scenario without executing them, and prints the quality and the
// cost of the placements. A LAYOUT is MACHINESxWORKERS, such as 32x7.
//
//   bench_placement SCENARIO EPOCH_COUNT LAYOUT[,LAYOUT]... [KEY=VALUE]...
//
// Loads and traffic are the predicted ones, and schemes that read link counters get zeros.

#include <fmt/core.h>

#include <ctime>
#include <deque>
#include <map>
#include <sstream>

#include "base/parallel.h"
#include "model/plan/planner.h"
#include "model/scenario/loader.h"
#include "parallel/placement/crossing_load.h"
#include "parallel/placement/hot_routers.h"
#include "parallel/placement/unit_partition.h"
#include "parallel/placement/worker_placer.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kArenaBytes = std::size_t{8} << 30;

/// Adds the CPU time of `function` to `total_ms`.
template <typename Function>
auto measure_call(double& total_ms, const Function& function) {
  const std::clock_t start = std::clock();
  auto result = function();
  total_ms += 1e3 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  return result;
}

/// Named figures, each with one value per epoch.
class FigureTable {
 public:
  void add_value(const std::string& name, double value) {
    auto row = std::ranges::find(rows_, name, &Row::name);
    if (row == rows_.end()) row = rows_.insert(row, {name});
    row->values.push_back(value);
  }

  void print_rows() const {
    fmt::print("{:48}{:>9}{:>9}{:>9}{:>9}{:>9}\n", "", "first", "last", "mean", "min", "max");
    for (const auto& [name, values] : rows_) {
      fmt::print("{:48}{:9.2f}{:9.2f}{:9.2f}{:9.2f}{:9.2f}\n", name, values.front(), values.back(),
                 std::reduce(values.begin(), values.end()) / static_cast<double>(values.size()),
                 std::ranges::min(values), std::ranges::max(values));
    }
  }

 private:
  struct Row {
    std::string name;
    std::vector<double> values;
  };
  std::vector<Row> rows_;
};

/// The placements of one layout.
class LayoutTrial {
 public:
  LayoutTrial(std::uint32_t machine_count, std::uint32_t worker_count)
      : worker_count_(worker_count),
        assigner_(PartitionMode::kDynamic, std::vector(machine_count, worker_count), false, {}) {
    for (MachineIndex machine = 0; machine < machine_count; ++machine) {
      placers_.emplace_back(MachineLayout{worker_count, 0, machine_count, machine},
                            PartitionMode::kDynamic, worker_count);
    }
  }

  void place_epoch(const NetworkModel& model, const EpochPlan& plan, Arena& arena) {
    const std::size_t process_count = placers_.size() * worker_count_;
    RouterGraph graph(model.scenario, model.ephemeris, plan, process_count, 1);
    graph.allow_divisions(model, true);
    double prediction_ms = 0;
    measure_call(prediction_ms, [&] { return graph.get_load().event_rate; });
    double assignment_ms = 0;
    const MachineAssignment assignment = measure_call(assignment_ms, [&] {
      return placers_.size() > 1 ? assigner_.assign_routers(graph, {}, process_count)
                                 : assign_to_one_machine(graph, process_count);
    });

    double placement_ms = 0;
    std::vector<std::uint32_t> workers(assignment.owners.size());
    std::uint32_t depth = 0;
    for (MachineIndex machine = 0; machine < placers_.size(); ++machine) {
      arena.reset();
      const Placement placement = measure_call(placement_ms, [&] {
        return placers_[machine].place_next_epoch(graph, assignment, arena);
      });
      depth = std::max(depth, placement.ordered_depth);
      for (UnitId unit = 0; unit < workers.size(); ++unit) {
        if (assignment.owners[unit] == machine)
          workers[unit] = machine * worker_count_ + placement.node_map.workers[unit];
      }
    }
    const UnitMap map = graph.divide_routers(assignment.divisions, arena);
    const std::vector<UnitEdge> edges = list_unit_edges(graph, map);
    UnitSet units{map, edges, get_unit_loads(plan, graph.get_load(), map)};
    add_short_link_loads(graph, map, units.loads, [&](UnitId unit_a, UnitId unit_b) {
      return workers[unit_a] == workers[unit_b];
    });
    if (placers_.size() > 1)
      add_level("machines", graph, units, assignment.owners, placers_.size(), machine_nodes_);
    add_level("workers", graph, units, workers, process_count, worker_nodes_);
    const double total_load = std::reduce(units.loads.begin(), units.loads.end());
    figures_.add_value("heaviest unit over the workers' mean",
                       std::ranges::max(units.loads) * process_count / total_load);
    figures_.add_value("divided routers", static_cast<double>(assignment.divisions.size()));
    figures_.add_value("most consecutive ordered edges", depth);
    figures_.add_value("CPU ms to predict the load", prediction_ms);
    figures_.add_value("CPU ms to assign the machines", assignment_ms);
    figures_.add_value("CPU ms per machine to place its workers",
                       placement_ms / static_cast<double>(placers_.size()));
  }

  void print_figures() const {
    fmt::print("\n{} machines with {} workers each\n", placers_.size(), worker_count_);
    figures_.print_rows();
  }

 private:
  /// `parts` is indexed by unit. `node_parts` holds the part of each node in the last epoch.
  void add_level(const std::string& level, const RouterGraph& graph, const UnitSet& units,
                 std::span<const std::uint32_t> parts, std::size_t part_count,
                 std::vector<std::uint32_t>& node_parts) {
    const PredictedLoad& load = graph.get_load();
    const UnitMap& map = units.map;
    // By part and peer: the least delay from that peer.
    std::vector<std::map<std::uint32_t, TimeNs>> peers(part_count);
    for (const UnitEdge& edge : units.edges) {
      for_each_receiver(map, edge, [&](UnitId receiver) {
        if (parts[receiver] == parts[edge.sender]) return;
        TimeNs& delay_ns =
            peers[parts[receiver]].try_emplace(parts[edge.sender], kInfiniteTime).first->second;
        delay_ns = std::min(delay_ns, edge.min_delay_ns);
      });
    }
    // A link counts as cut if its two transmitters are apart.
    double cut_rate_pps = 0;
    std::vector<double> crossing_loads(part_count);
    const std::size_t parts_per_machine = part_count / placers_.size();
    for (const RouterEdge& edge : graph.get_edges()) {
      const EpochPlan& plan = graph.get_plan();
      const Link& link = plan.links[edge.link];
      const std::uint32_t part_a = parts[map.find_transmitter_unit(plan, link.node_a, link.node_b)];
      const std::uint32_t part_b = parts[map.find_transmitter_unit(plan, link.node_b, link.node_a)];
      if (part_a == part_b) continue;
      cut_rate_pps += load.link_packets[edge.link];
      const bool is_local = part_a / parts_per_machine == part_b / parts_per_machine;
      for (const std::uint32_t part : {part_a, part_b})
        crossing_loads[part] +=
            load.link_packets[edge.link] * (is_local ? kWorkerCrossingCost : kMachineCrossingCost);
    }
    std::vector<double> peer_counts(part_count);
    std::ranges::transform(peers, peer_counts.begin(), std::ranges::size);
    std::vector<double> loads(part_count);
    for (UnitId unit = 0; unit < parts.size(); ++unit) loads[parts[unit]] += units.loads[unit];
    const auto get_mean = [](const std::vector<double>& values) {
      return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
    };
    figures_.add_value(level + ": peers, mean", get_mean(peer_counts));
    figures_.add_value(level + ": peers, max", std::ranges::max(peer_counts));
    figures_.add_value(level + ": cut events, %", 100 * cut_rate_pps / load.event_rate);
    figures_.add_value(
        level + ": lookahead, ms",
        static_cast<double>(find_cycle_lookahead_ns(units, parts, part_count)) / kMillisecond);
    std::vector<double> delays_ms;
    for (const auto& inputs : peers) {
      for (const auto& [peer, delay_ns] : inputs)
        delays_ms.push_back(static_cast<double>(delay_ns) / kMillisecond);
    }
    std::ranges::sort(delays_ms);
    figures_.add_value(level + ": delay of a peer, 10th percentile, ms",
                       delays_ms.empty() ? 0 : delays_ms[delays_ms.size() / 10]);
    figures_.add_value(level + ": max load over mean", std::ranges::max(loads) / get_mean(loads));
    std::ranges::transform(loads, crossing_loads, loads.begin(), std::plus());
    figures_.add_value(level + ": the same with crossings",
                       std::ranges::max(loads) / get_mean(loads));

    const bool is_first_epoch = node_parts.empty();
    node_parts.resize(map.host_routers.size());
    double router_count = 0;
    double terminal_count = 0;
    for (NodeId node = 0; node < map.host_routers.size(); ++node) {
      const std::uint32_t part = parts[map.get_node_unit(node)];
      if (std::exchange(node_parts[node], part) != part)
        ++(node < map.router_count ? router_count : terminal_count);
    }
    if (is_first_epoch) return;
    figures_.add_value(level + ": migrated routers, %", 100 * router_count / map.router_count);
    figures_.add_value(level + ": migrated terminals, %",
                       100 * terminal_count /
                           std::max<std::size_t>(map.host_routers.size() - map.router_count, 1));
  }

  std::uint32_t worker_count_;
  MachineAssigner assigner_;
  std::deque<WorkerPlacer> placers_;
  std::vector<std::uint32_t> machine_nodes_;
  std::vector<std::uint32_t> worker_nodes_;
  FigureTable figures_;
};

void run_benchmark(const Scenario& scenario, Epoch epoch_count, const std::string& layouts) {
  std::deque<LayoutTrial> trials;
  std::istringstream stream(layouts);
  for (std::string layout; std::getline(stream, layout, ',');) {
    trials.emplace_back(std::stoul(layout), std::stoul(layout.substr(layout.find('x') + 1)));
  }
  const Ephemeris ephemeris(scenario);
  Planner planner(scenario, ephemeris, count_available_cores());
  const NetworkModel model(scenario, ephemeris, planner);
  Arena plan_arena(kArenaBytes);
  Arena placement_arena(kArenaBytes);
  // By parity of the epoch, so that each is passed to the planner two epochs after it is sized.
  std::array<std::vector<LinkCounters>, 2> counters;
  for (Epoch epoch = 0; epoch < std::min(epoch_count, scenario.get_epoch_count()); ++epoch) {
    plan_arena.reset();
    const EpochPlan plan = planner.plan_next_epoch(plan_arena, counters[epoch % 2]);
    if (planner.needs_counters()) counters[epoch % 2].assign(2 * plan.links.size(), {});
    for (LayoutTrial& trial : trials) trial.place_epoch(model, plan, placement_arena);
  }
  for (const LayoutTrial& trial : trials) trial.print_figures();
}

}  // namespace
}  // namespace orbitwarp

int main(int argc, char** argv) {
  if (argc < 4) {
    fmt::print(stderr, "usage: {} SCENARIO EPOCH_COUNT LAYOUT[,LAYOUT]... [KEY=VALUE]...\n",
               argv[0]);
    return 2;
  }
  orbitwarp::run_benchmark(orbitwarp::load_scenario(argv[1], {argv + 4, argv + argc}).scenario,
                           std::stoul(argv[2]), argv[3]);
}
