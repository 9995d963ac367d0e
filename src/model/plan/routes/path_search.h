// One search for the shortest paths to a few nearby targets, in a version per instruction set.
#pragma once

#include "base/arena.h"
#include "model/plan/routes/arc_table.h"
#include "model/plan/routes/route_table.h"
#include "model/plan/routes/search_history.h"

namespace orbitwarp {

inline constexpr std::size_t kLabelBytes = RouteTable::kBatchColumns * sizeof(std::int32_t);

/// The most targets of one search.
template <typename Distance>
inline constexpr std::size_t kLaneCount = kLabelBytes / sizeof(Distance);

/// The distances from one router, by target.
template <typename Distance>
struct alignas(kCacheLineBytes) DistanceLabel : std::array<Distance, kLaneCount<Distance>> {};

/// The memory that one thread reuses for its searches.
template <typename Distance>
struct SearchWorkspace {
  /// The lists have this many spare elements, for unconditional stores and prefetching.
  static constexpr std::size_t kLookahead = 6;

  explicit SearchWorkspace(NodeId router_count)
      : labels(router_count),
        is_queued(router_count),
        queue(router_count + kLookahead),
        released(queue.size()),
        released_with_extra_arcs(queue.size()) {}

  std::vector<DistanceLabel<Distance>> labels;
  /// All zero between searches.
  std::vector<std::uint8_t> is_queued;
  std::vector<NodeId> queue;
  std::vector<NodeId> released;
  std::vector<NodeId> released_with_extra_arcs;
  /// The routers that the last search scanned. Empty if it had no log.
  std::vector<NodeId> scanned;
};

template <typename Distance>
struct PathSearch {
  const ArcTable<Distance>& outgoing_arcs;
  /// Each arc has the weight of the direction from its neighbor. None comes from a router that does
  /// not relay.
  const ArcTable<Distance>& incoming_arcs;
  NodeId relay_count;
  /// The distance of a router without a path. Adding a weight to it does not overflow.
  Distance infinity;
  /// The greatest distance that the caller accepts.
  Distance max_distance;
  /// Affects only the speed.
  Distance typical_weight;
  /// At most kLaneCount distinct routers. The lane of kNoNode is unused.
  std::span<const NodeId> targets;
  /// The RouteTable entries of router 0 and the first target. `high_bytes` may be null.
  std::uint8_t* low_bytes;
  std::uint8_t* high_bytes;
  /// May be null. Any relays in it give the same result.
  SearchLog* log;
};

/// Writes the next hops, leaves the distances in `workspace.labels`, and returns false if one
/// below `infinity` exceeds `max_distance`. A path that weighs `infinity` or more is not found.
template <typename Distance>
using PathSearchFunction = bool (*)(const PathSearch<Distance>& search,
                                    SearchWorkspace<Distance>& workspace);

using PathSearchFunctions =
    std::pair<PathSearchFunction<std::int32_t>, PathSearchFunction<std::int64_t>>;

extern const PathSearchFunctions kSse2PathSearch;
extern const PathSearchFunctions kAvx2PathSearch;
extern const PathSearchFunctions kAvx512PathSearch;

}  // namespace orbitwarp
