// Places consecutive epochs of a scenario without executing them, and prints the quality and the
// cost of the placements. A LAYOUT is MACHINESxWORKERS, such as 32x7.
//
//   bench_placement SCENARIO EPOCH_COUNT LAYOUT[,LAYOUT]... [KEY=VALUE]...
//
// Loads and traffic are the predicted ones, and schemes that read link counters get zeros.

#include <fmt/core.h>

#include <ctime>
#include <deque>
#include <set>
#include <sstream>

#include "base/parallel.h"
#include "model/plan/planner.h"
#include "model/scenario/loader.h"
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
    fmt::print("{:44}{:>9}{:>9}{:>9}{:>9}{:>9}\n", "", "first", "last", "mean", "min", "max");
    for (const auto& [name, values] : rows_) {
      fmt::print("{:44}{:9.2f}{:9.2f}{:9.2f}{:9.2f}{:9.2f}\n", name, values.front(), values.back(),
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

  void place_epoch(const Scenario& scenario, const Ephemeris& ephemeris, const EpochPlan& plan,
                   Arena& arena) {
    const RouterGraph graph(scenario, ephemeris, plan, placers_.size() * worker_count_, 1);
    double prediction_ms = 0;
    measure_call(prediction_ms, [&] { return graph.get_load().event_rate; });
    double assignment_ms = 0;
    const MachineAssignment assignment =
        measure_call(assignment_ms, [&] { return assigner_.assign_routers(graph); });

    double placement_ms = 0;
    std::vector<std::uint32_t> workers(graph.get_router_count());
    std::vector<NodeId> host_routers;
    for (MachineIndex machine = 0; machine < placers_.size(); ++machine) {
      arena.reset();
      const NodeMap node_map = measure_call(placement_ms, [&] {
        return placers_[machine].place_next_epoch(graph, assignment, arena).node_map;
      });
      for (NodeId router = 0; router < workers.size(); ++router) {
        if (assignment.owners[router] == machine)
          workers[router] = machine * worker_count_ + node_map.workers[router];
      }
      if (machine == 0)
        host_routers.assign(node_map.units.host_routers.begin(), node_map.units.host_routers.end());
    }
    if (placers_.size() > 1)
      add_level("machines", graph, assignment.owners, placers_.size(), host_routers,
                machine_nodes_);
    add_level("workers", graph, workers, placers_.size() * worker_count_, host_routers,
              worker_nodes_);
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
  /// `parts` is indexed by router. `node_parts` holds the part of each node in the last epoch.
  void add_level(const std::string& level, const RouterGraph& graph,
                 std::span<const std::uint32_t> parts, std::size_t part_count,
                 std::span<const NodeId> host_routers, std::vector<std::uint32_t>& node_parts) {
    const PredictedLoad& load = graph.get_load();
    std::vector<std::set<std::uint32_t>> peers(part_count);
    double cut_rate_pps = 0;
    for (const RouterEdge& edge : graph.get_edges()) {
      if (parts[edge.router_a] == parts[edge.router_b]) continue;
      peers[parts[edge.router_a]].insert(parts[edge.router_b]);
      peers[parts[edge.router_b]].insert(parts[edge.router_a]);
      cut_rate_pps += load.link_packets[edge.link];
    }
    std::vector<double> peer_counts(part_count);
    std::ranges::transform(peers, peer_counts.begin(), std::ranges::size);
    std::vector<double> loads(part_count);
    for (NodeId router = 0; router < parts.size(); ++router)
      loads[parts[router]] += load.router_events[router];
    const auto get_mean = [](const std::vector<double>& values) {
      return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
    };
    figures_.add_value(level + ": peers, mean", get_mean(peer_counts));
    figures_.add_value(level + ": peers, max", std::ranges::max(peer_counts));
    figures_.add_value(level + ": cut events, %", 100 * cut_rate_pps / load.event_rate);
    figures_.add_value(level + ": lookahead, ms",
                       static_cast<double>(graph.get_min_cut_delay_ns(parts)) / kMillisecond);
    figures_.add_value(level + ": max load over mean", std::ranges::max(loads) / get_mean(loads));

    const bool is_first_epoch = node_parts.empty();
    node_parts.resize(host_routers.size());
    double router_count = 0;
    double terminal_count = 0;
    for (NodeId node = 0; node < host_routers.size(); ++node) {
      const std::uint32_t part = parts[host_routers[node]];
      if (std::exchange(node_parts[node], part) != part)
        ++(node < parts.size() ? router_count : terminal_count);
    }
    if (is_first_epoch) return;
    figures_.add_value(level + ": migrated routers, %", 100 * router_count / parts.size());
    figures_.add_value(
        level + ": migrated terminals, %",
        100 * terminal_count / std::max<std::size_t>(host_routers.size() - parts.size(), 1));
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
  Arena plan_arena(kArenaBytes);
  Arena placement_arena(kArenaBytes);
  // By parity of the epoch, so that each is passed to the planner two epochs after it is sized.
  std::array<std::vector<LinkCounters>, 2> counters;
  for (Epoch epoch = 0; epoch < std::min(epoch_count, scenario.get_epoch_count()); ++epoch) {
    plan_arena.reset();
    const EpochPlan plan = planner.plan_next_epoch(plan_arena, counters[epoch % 2]);
    if (planner.needs_counters()) counters[epoch % 2].assign(2 * plan.links.size(), {});
    for (LayoutTrial& trial : trials) trial.place_epoch(scenario, ephemeris, plan, placement_arena);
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
