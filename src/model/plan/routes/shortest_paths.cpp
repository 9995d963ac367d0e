#include "model/plan/routes/shortest_paths.h"

#include <atomic>
#include <optional>

#include "base/hash.h"
#include "base/parallel.h"
#include "model/plan/routes/path_search.h"
#include "model/plan/routes/target_batches.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kBatchColumns = RouteTable::kBatchColumns;
/// About half a millisecond of work, which outweighs starting a thread.
constexpr std::size_t kMinEntriesPerThread = 1 << 18;
/// With heavier links, distances are unlikely to fit 32 bits.
constexpr Weight kMaxNarrowWeight = Weight{1} << 29;

struct WeightSummary {
  Weight maximum = 1;
  Weight typical = 1;
};

/// The median of a sample.
Weight find_typical_weight(std::span<const ForwardingPort> ports) {
  if (ports.empty()) return 1;
  constexpr std::size_t kSampleSize = 255;
  std::vector<Weight> sample;
  for (std::size_t index = 0; index < ports.size(); index += ports.size() / kSampleSize | 1) {
    sample.push_back(ports[index].weight);
  }
  const auto median = sample.begin() + sample.size() / 2;
  std::ranges::nth_element(sample, median);
  return *median;
}

WeightSummary summarize_weights(std::span<const ForwardingPort> ports) {
  if (ports.empty()) return {};
  return {std::ranges::max(ports, {}, &ForwardingPort::weight).weight, find_typical_weight(ports)};
}

/// Given the links and the targets, the weights determine the next hops, and are far fewer.
std::uint64_t hash_weights(std::span<const ForwardingPort> ports, std::uint64_t seed) {
  std::vector<Weight> weights(ports.size());
  std::ranges::transform(ports, weights.begin(), &ForwardingPort::weight);
  return hash_bytes(view_range_bytes(weights), seed);
}

/// The incoming arcs of PathSearch, or nothing if they equal the outgoing ones.
template <typename Distance>
std::optional<ArcTable<Distance>> reverse_arcs(const PortGraph& graph) {
  std::vector<ForwardingPort> ports(graph.ports.size());
  std::vector<std::uint32_t> next_port(graph.first_port.begin(), graph.first_port.end());
  bool is_symmetric = graph.relay_count == graph.get_router_count();
  for (NodeId router = 0; router < graph.get_router_count(); ++router) {
    for (const ForwardingPort& port : graph.get_ports(router)) {
      const std::uint32_t reverse_port = next_port[port.neighbor]++;
      ports[reverse_port] = {.neighbor = router < graph.relay_count ? router : port.neighbor,
                             .is_up = port.is_up,
                             .weight = port.weight};
      is_symmetric &= graph.ports[reverse_port].weight == port.weight;
    }
  }
  if (is_symmetric) return std::nullopt;
  return ArcTable<Distance>({.first_port = graph.first_port, .ports = ports});
}

/// Fills a table with searches on distances of type `Distance`, one task per batch of columns.
template <typename Distance>
class TableSolver {
 public:
  TableSolver(const PortGraph& graph, const WeightSummary& weights,
              std::span<const NodeId> column_targets, const ShortestPathOptions& options,
              MutableRouteTable& routes)
      : graph_(graph),
        weights_(weights),
        column_targets_(column_targets),
        options_(options),
        routes_(routes),
        outgoing_arcs_(graph),
        incoming_arcs_(reverse_arcs<Distance>(graph)),
        max_distance_(
            std::min(kMaxWeight, std::numeric_limits<Distance>::max() - 2 * weights.maximum - 1)) {}

  /// Returns false if a distance is too great for `Distance`.
  bool fill_table() {
    const std::size_t batch_count = (column_targets_.size() + kBatchColumns - 1) / kBatchColumns;
    const unsigned thread_count = std::clamp<std::size_t>(
        routes_.low_bytes.size() / kMinEntriesPerThread, 1, options_.thread_count);
    std::vector<std::optional<SearchWorkspace<Distance>>> workspaces(thread_count);
    run_in_parallel(batch_count, thread_count, [&](std::size_t batch, unsigned thread_index) {
      auto& workspace = workspaces[thread_index];
      if (!workspace) workspace.emplace(graph_.get_router_count());
      for (std::size_t lane = 0; lane < kBatchColumns; lane += kLaneCount<Distance>) {
        if (has_overflowed_) return;
        fill_columns(batch * kBatchColumns + lane, *workspace);
      }
    });
    return !has_overflowed_;
  }

 private:
  PathSearchFunction<Distance> get_search_function() const {
    constexpr std::array kFunctions = {&kSse2PathSearch, &kAvx2PathSearch, &kAvx512PathSearch};
    return std::get<PathSearchFunction<Distance>>(
        *kFunctions.at(static_cast<std::size_t>(options_.instruction_set)));
  }

  void fill_columns(std::size_t first_column, SearchWorkspace<Distance>& workspace) {
    const auto targets = column_targets_.subspan(std::min(first_column, column_targets_.size()));
    const std::size_t entry = routes_.table.get_entry(0, first_column);
    const PathSearch<Distance> search{
        .outgoing_arcs = outgoing_arcs_,
        .incoming_arcs = incoming_arcs_ ? *incoming_arcs_ : outgoing_arcs_,
        .relay_count = graph_.relay_count,
        .infinity = static_cast<Distance>(max_distance_ + weights_.maximum + 1),
        .max_distance = static_cast<Distance>(max_distance_),
        .typical_weight = static_cast<Distance>(weights_.typical),
        .targets = targets.first(std::min(targets.size(), kLaneCount<Distance>)),
        .low_bytes = &routes_.low_bytes[entry],
        .high_bytes = routes_.high_bytes.empty() ? nullptr : &routes_.high_bytes[entry],
        .log = options_.history == nullptr ? nullptr : &options_.history->get_log(first_column)};
    if (!get_search_function()(search, workspace)) has_overflowed_ = true;
    store_distance_words<0>(workspace.labels, first_column, routes_.distance_low_words);
    store_distance_words<32>(workspace.labels, first_column, routes_.distance_high_words);
  }

  /// Transposes `labels` into `words`, in blocks of routers that fit the first-level cache.
  template <int kShift>
  static void store_distance_words(std::span<const DistanceLabel<Distance>> labels,
                                   std::size_t first_column, std::span<std::uint32_t> words) {
    if (words.empty()) return;
    constexpr std::size_t kBlockSize = 256;
    for (std::size_t begin = 0; begin < labels.size(); begin += kBlockSize) {
      const std::size_t end = std::min(begin + kBlockSize, labels.size());
      for (std::size_t lane = 0; lane < kLaneCount<Distance>; ++lane) {
        std::uint32_t* column_words = &words[(first_column + lane) * labels.size()];
#pragma GCC unroll 8
        for (std::size_t router = begin; router < end; ++router) {
          column_words[router] = Weight{labels[router][lane]} >> kShift;
        }
      }
    }
  }

  const PortGraph& graph_;
  WeightSummary weights_;
  std::span<const NodeId> column_targets_;
  const ShortestPathOptions& options_;
  MutableRouteTable& routes_;
  ArcTable<Distance> outgoing_arcs_;
  std::optional<ArcTable<Distance>> incoming_arcs_;
  /// If no distance exceeds this, one more link stays below infinity, so no path was missed.
  Weight max_distance_;
  std::atomic<bool> has_overflowed_ = false;
};

}  // namespace

MutableRouteTable find_shortest_paths(const PortGraph& graph, std::span<const NodeId> targets,
                                      const ShortestPathOptions& options, Arena& arena) {
  const Weight typical_weight = find_typical_weight(graph.ports);
  if (SearchHistory* const history = options.history) {
    history->begin_epoch(graph, targets, typical_weight, options.thread_count);
    return find_shortest_paths_by_column(graph, history->get_column_targets(), options, arena);
  }
  const std::vector<NodeId> column_targets =
      order_targets_in_batches(graph, targets, kBatchColumns, typical_weight, options.thread_count);
  return find_shortest_paths_by_column(graph, column_targets, options, arena);
}

MutableRouteTable find_shortest_paths_by_column(const PortGraph& graph,
                                                std::span<const NodeId> column_targets,
                                                const ShortestPathOptions& options, Arena& arena) {
  const WeightSummary weights = summarize_weights(graph.ports);
  MutableRouteTable routes(graph, column_targets, arena);
  if (column_targets.empty()) return routes;
  routes.table.hash = hash_weights(graph.ports, routes.table.hash);
  const std::size_t word_count = options.keep_distances ? routes.low_bytes.size() : 0;

  routes.table.distance_low_words = routes.distance_low_words =
      arena.allocate<std::uint32_t>(word_count);
  if (weights.maximum <= kMaxNarrowWeight &&
      TableSolver<std::int32_t>(graph, weights, column_targets, options, routes).fill_table()) {
    return routes;
  }
  routes.table.distance_high_words = routes.distance_high_words =
      arena.allocate<std::uint32_t>(word_count);
  if (!TableSolver<std::int64_t>(graph, weights, column_targets, options, routes).fill_table()) {
    throw PathWeightError();
  }
  return routes;
}

}  // namespace orbitwarp
