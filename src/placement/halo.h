// The halo: replicas of other machines' routers, from which a machine computes the packets that it
// would otherwise have to wait for. See docs/synchronization.md.
#pragma once

#include <span>
#include <vector>

#include "placement/router_graph.h"

namespace orbitwarp {

/// The simulated time by which each layer may lag the one inside it.
inline constexpr TimeNs kHaloLayerNs = kMillisecond;
/// The depth at which every machine runs every router, and so waits for no other within an epoch.
inline constexpr std::uint32_t kCompleteHaloDepth = std::numeric_limits<std::uint32_t>::max();

/// Below this many events per second, a second halo worker costs more in waiting than it gains.
inline constexpr double kMinHaloSplitLoad = 200'000;

/// The replicas of one machine.
struct Halo {
  /// A packet at a router of `layers[i]` needs at least `i * kHaloLayerNs` to reach an owned
  /// router. Each layer is sorted, and may be empty.
  std::vector<std::vector<NodeId>> layers;
  /// The least time from an event that the machine does not run to its effect on an owned router.
  TimeNs lookahead_ns = kInfiniteTime;
};

/// The halo of each machine, with the layers below `depth`. `owners` is indexed by router. Uses
/// only integers, so all machines agree.
std::vector<Halo> compute_halos(const RouterGraph& graph, std::span<const std::uint32_t> owners,
                                std::size_t machine_count, std::uint32_t depth,
                                unsigned thread_count);

struct HaloCosts {
  double round_trip_s = 0;
  /// By machine.
  std::vector<std::uint32_t> core_counts;
};

/// Whichever of 0 and kCompleteHaloDepth has the least predicted wall time.
///
/// Layers need --halo-ms. They save rounds, but lost to one of these in every measurement
/// (journal/halo.md). They may pay on machines with a spare core for each layer.
std::uint32_t choose_halo_depth(const RouterGraph& graph, std::span<const std::uint32_t> owners,
                                const HaloCosts& costs);

}  // namespace orbitwarp
