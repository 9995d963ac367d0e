#include "model/plan/routes/shortest_paths.h"

#include <gmock/gmock.h>

#include <map>
#include <queue>
#include <random>

#include "base/errors.h"

namespace orbitwarp {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

/// By (from, to).
using ArcWeights = std::map<std::pair<NodeId, NodeId>, Weight>;

constexpr Weight kUnreachable = 2 * kMaxWeight;

struct TestGraph {
  TestGraph(NodeId router_count, NodeId relay_count, ArcWeights arc_weights)
      : weights(std::move(arc_weights)), first_port(router_count + 1) {
    for (const auto& [ends, weight] : weights) {
      ports.push_back({ends.second, ends.second < relay_count, true, weight});
      ++first_port[ends.first + 1];
    }
    std::partial_sum(first_port.begin(), first_port.end(), first_port.begin());
    graph = {first_port, ports, relay_count};
  }

  ArcWeights weights;
  std::vector<std::uint32_t> first_port;
  std::vector<ForwardingPort> ports;
  PortGraph graph;
};

/// By router: its distance to `target` and its lowest next hop.
std::vector<std::pair<Weight, NodeId>> run_dijkstra(const TestGraph& test_graph, NodeId target) {
  using Entry = std::pair<Weight, NodeId>;
  const PortGraph& graph = test_graph.graph;
  std::vector<Entry> routes(graph.get_router_count(), {kUnreachable, kNoNode});
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  routes[target].first = 0;
  queue.emplace(0, target);
  while (!queue.empty()) {
    const auto [distance, router] = queue.top();
    queue.pop();
    if (router >= graph.relay_count && router != target) continue;
    for (const ForwardingPort& port : graph.get_ports(router)) {
      const Entry route(distance + test_graph.weights.at({port.neighbor, router}), router);
      if (route.first < routes[port.neighbor].first) queue.emplace(route.first, port.neighbor);
      routes[port.neighbor] = std::min(routes[port.neighbor], route);
    }
  }
  return routes;
}

/// The content of `table` for `target`, in the form of run_dijkstra.
std::vector<std::pair<Weight, NodeId>> read_routes(const PortGraph& graph, const RouteTable& table,
                                                   NodeId target) {
  const std::size_t offset = table.columns[target] * table.router_count;
  const TargetDistances distances(
      &table.distance_low_words[offset],
      table.distance_high_words.empty() ? nullptr : &table.distance_high_words[offset]);
  std::vector<std::pair<Weight, NodeId>> routes;
  for (NodeId router = 0; router < table.router_count; ++router) {
    const PortIndex port = table.get_next_port(router, table.columns[target]);
    routes.emplace_back(port != kNoPort || router == target ? distances[router] : kUnreachable,
                        port == kNoPort ? kNoNode : graph.get_ports(router)[port].neighbor);
  }
  return routes;
}

/// Compares the routes of every supported instruction set with Dijkstra's.
void expect_dijkstra_routes(const TestGraph& test_graph, const std::vector<NodeId>& targets,
                            std::span<SearchHistory> histories = {}) {
  Arena arena(1 << 28);
  std::vector<RouteTable> tables;
  for (unsigned index = 0; index <= static_cast<unsigned>(detect_instruction_set()); ++index) {
    const ShortestPathOptions options{.keep_distances = true,
                                      .thread_count = 3 - index,
                                      .instruction_set = static_cast<InstructionSet>(index),
                                      .history = histories.empty() ? nullptr : &histories[index]};
    tables.push_back(find_shortest_paths(test_graph.graph, targets, options, arena).table);
    EXPECT_EQ(tables.back().hash, tables.front().hash);
  }
  for (const NodeId target : targets) {
    const auto expected_routes = run_dijkstra(test_graph, target);
    for (const RouteTable& table : tables) {
      ASSERT_EQ(read_routes(test_graph.graph, table, target), expected_routes)
          << "target " << target;
    }
  }
}

ArcWeights create_chain(NodeId router_count, Weight weight) {
  ArcWeights weights;
  for (NodeId router = 1; router < router_count; ++router) {
    weights[{router - 1, router}] = weights[{router, router - 1}] = weight;
  }
  return weights;
}

/// Draws the density, the share of relays, the targets, and the range and symmetry of the weights.
/// Each further epoch changes some links and targets.
void expect_dijkstra_routes_on_random_graph(std::uint64_t seed, NodeId router_count,
                                            int epoch_count = 1) {
  SCOPED_TRACE(testing::Message() << "seed " << seed);
  std::mt19937_64 random(seed);
  const NodeId relay_count = random() % 2 == 0 ? router_count : 1 + random() % router_count;
  const bool is_symmetric = random() % 2 == 0;
  const bool is_skewed = random() % 2 == 0;
  const int weight_bits = std::array{1, 2, 23, 29, 30, 50}[random() % 6];
  const auto draw_weight = [&]() -> Weight {
    const int bits = is_skewed ? 1 + random() % weight_bits : weight_bits;
    return 1 + (random() >> (64 - bits));
  };
  ArcWeights weights;
  std::vector<bool> is_target(router_count);
  std::vector<SearchHistory> histories(epoch_count > 1 ? 3 : 0);
  for (int epoch = 0; epoch < epoch_count; ++epoch) {
    if (!weights.empty()) {
      const auto [from, to] = std::next(weights.begin(), random() % weights.size())->first;
      weights.erase({from, to});
      weights.erase({to, from});
    }
    for (auto link_count = random() % (epoch == 0 ? 4 * router_count : 4); link_count > 0;
         --link_count) {
      const NodeId from = random() % relay_count;
      const NodeId to = random() % router_count;
      if (from == to) continue;
      const Weight weight = weights[{from, to}] = draw_weight();
      weights[{to, from}] = is_symmetric ? weight : draw_weight();
    }
    std::vector<NodeId> targets;
    for (NodeId router = 0; router < router_count; ++router) {
      if (random() % (epoch == 0 ? 2 : router_count) == 0) is_target[router].flip();
      if (is_target[router]) targets.push_back(router);
    }
    expect_dijkstra_routes(TestGraph(router_count, relay_count, weights), targets, histories);
  }
}

TEST(ShortestPathsTest, MatchesDijkstraWithHistoryOfChangingGraphs) {
  for (std::uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    expect_dijkstra_routes_on_random_graph(seed, 1 + 2 * seed, 8);
  }
}

TEST(ShortestPathsTest, MatchesDijkstraOnRandomGraphs) {
  for (std::uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    expect_dijkstra_routes_on_random_graph(seed, 1 + seed % 80);
  }
}

TEST(ShortestPathsTest, MatchesDijkstraOnGraphLargeEnoughForThreads) {
  expect_dijkstra_routes_on_random_graph(1, 1300);
}

TEST(ShortestPathsTest, SupportsMoreThan255Ports) {
  ArcWeights weights;
  for (NodeId leaf = 1; leaf <= 600; ++leaf) weights[{0, leaf}] = weights[{leaf, 0}] = leaf;
  expect_dijkstra_routes(TestGraph(601, 601, weights), {0, 1, 255, 256, 257, 512, 600});
}

TEST(ShortestPathsTest, SupportsLongPathsOnBothSidesOfThe32BitLimit) {
  for (NodeId router_count = 507; router_count <= 515; ++router_count) {
    for (const Weight weight : {(1 << 22) - 1, 1 << 22, 1 << 23}) {
      // The last router does not relay, so its distance comes from another code path.
      expect_dijkstra_routes(
          TestGraph(router_count, router_count - 1, create_chain(router_count, weight)), {0});
    }
  }
}

TEST(ShortestPathsTest, RejectsPathAboveMaxWeight) {
  expect_dijkstra_routes(TestGraph(2, 2, create_chain(2, kMaxWeight)), {0});
  EXPECT_THAT([] { expect_dijkstra_routes(TestGraph(20, 20, create_chain(20, kMaxWeight)), {0}); },
              ThrowsMessage<Error>(HasSubstr("a shortest path weighs more than")));
}

}  // namespace
}  // namespace orbitwarp
