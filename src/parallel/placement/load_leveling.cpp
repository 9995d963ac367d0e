#include "parallel/placement/load_leveling.h"

#include <algorithm>

#include "base/grouped_values.h"
#include "parallel/placement/contraction.h"

namespace orbitwarp {
namespace {

// Relative to the mean load of a part. journal/hot-nodes.md has the measurements.
constexpr double kMaxRelativeLoad = 1.03;
/// Each pass counts only the vertices of at least this load, so light ones make room for heavy
/// ones.
constexpr std::array kMinVertexLoads = {0.3, 0.1, 0.0};
/// Added to the traffic that a move cuts, so that few large moves beat many small ones.
constexpr double kMoveCost = 0.01;

struct Neighbor {
  NodeId vertex = 0;
  float rate_pps = 0;
};

class LoadLeveler {
 public:
  LoadLeveler(const RouterGraph& graph, std::span<const double> speeds,
              std::span<const NodeId> exclusive_vertices, std::span<std::uint32_t> parts)
      : loads_(graph.get_load().router_events),
        parts_(parts),
        capacities_(speeds.begin(), speeds.end()),
        has_exclusive_vertex_(speeds.size()),
        is_fixed_(parts.size()),
        is_exclusive_(parts.size()) {
    for (NodeId vertex = 0; vertex < parts.size(); ++vertex)
      mean_load_ += parts[vertex] == kNoPart ? 0 : loads_[vertex] / speeds.size();
    const double mean_speed = std::reduce(speeds.begin(), speeds.end()) / speeds.size();
    for (double& capacity : capacities_) capacity *= mean_load_ / mean_speed;
    for (const NodeId vertex : exclusive_vertices)
      is_exclusive_[vertex] = has_exclusive_vertex_[parts[vertex]] = true;
    neighbors_ = group_values<Neighbor>(parts.size(), [&](auto emit) {
      for (const auto& [vertex_a, vertex_b, link, delay_ns] : graph.get_edges()) {
        if (delay_ns < kShortLinkNs) is_fixed_[vertex_a] = is_fixed_[vertex_b] = true;
        emit(vertex_a, Neighbor{vertex_b, graph.get_load().link_packets[link]});
        emit(vertex_b, Neighbor{vertex_a, graph.get_load().link_packets[link]});
      }
    });
  }

  void run_pass(double min_relative_load) {
    relative_loads_.assign(capacities_.size(), 0);
    members_.assign(capacities_.size(), {});
    for (NodeId vertex = 0; vertex < parts_.size(); ++vertex) {
      const std::uint32_t part = parts_[vertex];
      if (part == kNoPart) continue;
      const bool is_heavy = loads_[vertex] >= min_relative_load * mean_load_;
      if (is_heavy || is_fixed_[vertex])
        relative_loads_[part] += loads_[vertex] / capacities_[part];
      // An idle vertex gains nothing, and may be the only satellite of its worker.
      if (is_heavy && !is_fixed_[vertex] && loads_[vertex] > kMoveCost * mean_load_ / 10)
        members_[part].push_back(vertex);
    }
    // Each move lowers the sum of the squared loads, and a vertex moves at most once.
    for (bool has_moved = true; has_moved;) {
      has_moved = false;
      for (std::uint32_t part = 0; part < capacities_.size(); ++part)
        has_moved |= relative_loads_[part] > kMaxRelativeLoad && move_best_vertex(part);
    }
    // Later passes must not undo this one.
    for (NodeId vertex = 0; vertex < parts_.size(); ++vertex) {
      if (loads_[vertex] >= min_relative_load * mean_load_) is_fixed_[vertex] = true;
    }
  }

 private:
  bool move_best_vertex(std::uint32_t from) {
    double best_score = 0;
    std::pair<NodeId, std::uint32_t> best_move;
    for (const NodeId vertex : members_[from]) {
      rates_pps_.assign(capacities_.size(), 0);
      for (const Neighbor& neighbor : neighbors_[vertex])
        rates_pps_[parts_[neighbor.vertex]] += neighbor.rate_pps;
      const double load = loads_[vertex];
      for (std::uint32_t to = 0; to < capacities_.size(); ++to) {
        if (is_exclusive_[vertex] && has_exclusive_vertex_[to]) continue;
        const double gain = load * (relative_loads_[from] - load / capacities_[from] / 2 -
                                    relative_loads_[to] - load / capacities_[to] / 2);
        const double score =
            gain / (std::max(rates_pps_[from] - rates_pps_[to], 0.0) + kMoveCost * mean_load_);
        if (score <= best_score) continue;
        best_score = score;
        best_move = {vertex, to};
      }
    }
    if (best_score == 0) return false;
    const auto [vertex, to] = best_move;
    relative_loads_[from] -= loads_[vertex] / capacities_[from];
    relative_loads_[to] += loads_[vertex] / capacities_[to];
    std::erase(members_[from], vertex);
    parts_[vertex] = to;
    if (is_exclusive_[vertex]) {
      has_exclusive_vertex_[from] = false;
      has_exclusive_vertex_[to] = true;
    }
    return true;
  }

  std::span<const double> loads_;
  std::span<std::uint32_t> parts_;
  double mean_load_ = 0;
  // By part.
  std::vector<double> capacities_;
  std::vector<bool> has_exclusive_vertex_;
  std::vector<double> relative_loads_;
  /// The vertices that may still move in this pass.
  std::vector<std::vector<NodeId>> members_;
  /// The traffic of one vertex.
  std::vector<double> rates_pps_;
  // By vertex.
  std::vector<bool> is_fixed_;
  std::vector<bool> is_exclusive_;
  GroupedValues<Neighbor> neighbors_;
};

}  // namespace

void level_loads(const RouterGraph& graph, std::span<const double> speeds,
                 std::span<const NodeId> exclusive_vertices, std::span<std::uint32_t> parts) {
  LoadLeveler leveler(graph, speeds, exclusive_vertices, parts);
  for (const double min_relative_load : kMinVertexLoads) leveler.run_pass(min_relative_load);
}

}  // namespace orbitwarp
