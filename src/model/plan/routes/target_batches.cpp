// Targets with similar distances to a few landmarks have similar trees. The targets are bisected
// recursively by those distances. journal/shortest-paths.md has the measurements.
#include "model/plan/routes/target_batches.h"

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "base/parallel.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kLandmarkCount = 8;
/// Weights are rounded to whole steps, of which a typical one has this many.
constexpr double kTypicalStepCount = 8;
constexpr std::uint32_t kMaxStepCount = 63;
constexpr std::uint32_t kUnreachedSteps = 1 << 16;

using Coordinates = std::array<float, kLandmarkCount>;

struct TargetPoint {
  Coordinates coordinates{};
  NodeId target = 0;
  float projection = 0;
};

struct RoundedArc {
  NodeId neighbor : 26;
  std::uint32_t step_count : 6;
};

/// By router: its distance from `landmark`, at most kUnreachedSteps. This is Dial's algorithm.
/// `arcs` is parallel to `graph.ports`.
std::vector<std::uint32_t> measure_distances(const PortGraph& graph,
                                             std::span<const RoundedArc> arcs, NodeId landmark) {
  constexpr std::size_t kBucketCount = kMaxStepCount + 1;
  std::vector distances(graph.get_router_count(), kUnreachedSteps);
  // Row `i` has element `i` of every bucket, so only the first rows are ever touched.
  const auto rows =
      std::make_unique_for_overwrite<std::array<NodeId, kBucketCount>[]>(distances.size() + 1);
  std::array<std::size_t, kBucketCount> bucket_sizes{1};
  rows[0][0] = landmark;
  distances[landmark] = 0;
  for (std::uint32_t distance = 0, empty_count = 0; empty_count < kBucketCount; ++distance) {
    const std::size_t size = std::exchange(bucket_sizes[distance % kBucketCount], 0);
    empty_count = size == 0 ? empty_count + 1 : 0;
    for (std::size_t index = 0; index < size; ++index) {
      const NodeId router = rows[index][distance % kBucketCount];
      if (distances[router] < distance || (router >= graph.relay_count && distance > 0)) continue;
      const std::uint32_t first_port = graph.first_port[router];
      for (const RoundedArc arc :
           arcs.subspan(first_port, graph.first_port[router + 1] - first_port)) {
        const std::uint32_t candidate = distance + arc.step_count;
        const std::uint32_t previous = distances[arc.neighbor];
        distances[arc.neighbor] = std::min(candidate, previous);
        std::size_t& bucket_size = bucket_sizes[candidate % kBucketCount];
        rows[bucket_size][candidate % kBucketCount] = arc.neighbor;
        bucket_size += candidate < previous;
      }
    }
  }
  return distances;
}

float compute_dot_product(const Coordinates& left, const Coordinates& right) {
  float sum = 0;
#pragma GCC unroll 8
  for (std::size_t axis = 0; axis < kLandmarkCount; ++axis) sum += left[axis] * right[axis];
  return sum;
}

Coordinates subtract_coordinates(Coordinates left, const Coordinates& right) {
  for (std::size_t axis = 0; axis < kLandmarkCount; ++axis) left[axis] -= right[axis];
  return left;
}

Coordinates compute_centroid(std::span<const TargetPoint> points) {
  Coordinates sum{};
  for (const TargetPoint& point : points) {
#pragma GCC unroll 8
    for (std::size_t axis = 0; axis < kLandmarkCount; ++axis) sum[axis] += point.coordinates[axis];
  }
  for (float& coordinate : sum) coordinate /= static_cast<float>(points.size());
  return sum;
}

/// Splits `points` by 2-means, with a whole number of batches in the first part.
void bisect_points(std::span<TargetPoint> points, std::size_t batch_size) {
  constexpr int kIterationCount = 3;
  if (points.size() <= batch_size) return;
  Coordinates second_center = compute_centroid(points);
  Coordinates first_center = std::ranges::max(points, {}, [&](const TargetPoint& point) {
                               const auto offset =
                                   subtract_coordinates(point.coordinates, second_center);
                               return compute_dot_product(offset, offset);
                             }).coordinates;
  std::size_t first_size = 0;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const Coordinates axis = subtract_coordinates(second_center, first_center);
    // The first boundary passes through the centroid, so that an outlier is not left alone.
    const float boundary =
        (compute_dot_product(axis, iteration == 0 ? second_center : first_center) +
         compute_dot_product(axis, second_center)) /
        2;
    for (TargetPoint& point : points)
      point.projection = compute_dot_product(axis, point.coordinates);
    first_size = points.size() - std::ranges::partition(points, [&](const TargetPoint& point) {
                                   return point.projection < boundary;
                                 }).size();
    if (first_size == 0 || first_size == points.size()) {
      first_size = points.size() / 2;
      break;
    }
    first_center = compute_centroid(points.first(first_size));
    second_center = compute_centroid(points.subspan(first_size));
  }
  first_size = batch_size * std::clamp<std::size_t>((first_size + batch_size / 2) / batch_size, 1,
                                                    (points.size() - 1) / batch_size);
  std::ranges::nth_element(points, points.begin() + first_size, {}, &TargetPoint::projection);
  bisect_points(points.first(first_size), batch_size);
  bisect_points(points.subspan(first_size), batch_size);
}

}  // namespace

std::vector<NodeId> order_targets_in_batches(const PortGraph& graph,
                                             std::span<const NodeId> targets,
                                             std::size_t batch_size, Weight typical_weight,
                                             unsigned thread_count) {
  std::vector ordered_targets(targets.begin(), targets.end());
  if (targets.size() <= batch_size) return ordered_targets;

  std::vector<RoundedArc> arcs(graph.ports.size());
  const double steps_per_weight = kTypicalStepCount / static_cast<double>(typical_weight);
  std::ranges::transform(graph.ports, arcs.begin(), [&](const ForwardingPort& port) {
    const std::uint32_t step_count =
        std::clamp<double>(port.weight * steps_per_weight + 0.5, 1, kMaxStepCount);
    return RoundedArc{port.neighbor, step_count};
  });
  constexpr std::size_t kRouterCostNs = 20;
  std::array<std::vector<std::uint32_t>, kLandmarkCount> distances;
  ThreadBudget(thread_count)
      .run_tasks(kLandmarkCount, kLandmarkCount * graph.get_router_count() * kRouterCostNs,
                 [&](std::size_t index) {
                   distances[index] = measure_distances(
                       graph, arcs, targets[index * targets.size() / kLandmarkCount]);
                 });

  std::vector<TargetPoint> points;
  for (const NodeId target : targets) {
    TargetPoint& point = points.emplace_back(TargetPoint{.target = target});
    for (std::size_t axis = 0; axis < kLandmarkCount; ++axis)
      point.coordinates[axis] = static_cast<float>(distances[axis][target]);
  }
  bisect_points(points, batch_size);
  std::ranges::transform(points, ordered_targets.begin(), &TargetPoint::target);
  return ordered_targets;
}

}  // namespace orbitwarp
