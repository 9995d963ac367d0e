// The planning half of a routing scheme: the next hops and weighted paths of one epoch.
//
// A router is a satellite, gateway or server; terminals never relay. A target is a router at which
// routes end: a gateway or server that receives packets, or the satellite of a terminal that does.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "orbitwarp/scheme.h"
#include "orbitwarp/vector3.h"

namespace orbitwarp {

/// The weight of a link or a path, in a unit of the scheme's choice.
using Weight = std::int64_t;
/// The greatest weight of a link, and of a shortest path.
inline constexpr Weight kMaxWeight = Weight{1} << 60;

/// One direction of a link between two routers.
struct DirectedLink {
  NodeId from = 0;
  NodeId to = 0;
  /// The propagation delay at the midpoint of the epoch.
  TimeNs delay_ns = 0;
  std::int64_t rate_bps = 0;
  /// True if the link did not exist in the previous epoch.
  bool is_new = false;
  /// The load in epoch `k - 2`. Zero unless the link has existed since then and the scheme sets
  /// `needs_link_counters`.
  LinkCounters counters;
  /// The rate in the epoch of `counters`, or `rate_bps` if they hold no bytes. The two can differ
  /// under `rate_by_elevation`, `rate_quantiles` and `[[fades]]`. Each is a mean over its epoch.
  std::int64_t counted_rate_bps = 0;
};

/// The measured traffic of the flows that enter the network at `ingress` and leave it at `target`.
/// Each of the two is a gateway, a server or the satellite of terminals.
struct Demand {
  NodeId ingress = 0;
  NodeId target = 0;
  /// The size of the packets that were created in the measured epoch, whether they arrived or not.
  std::uint64_t bytes = 0;
  /// The flows that created those packets. The two directions of a flow count separately.
  std::uint32_t flow_count = 0;
};

// The limits of add_path and set_planned_data.
inline constexpr double kMaxPathWeight = 1e18;
inline constexpr std::size_t kMaxPathRouters = 256;
/// The most routers of all paths of an epoch together.
inline constexpr std::size_t kMaxTotalPathRouters = std::size_t{1} << 25;
inline constexpr std::size_t kMaxPlannedDataBytes = std::size_t{1} << 28;

/// The network in epoch `k`, and the routes under construction. At first no router has a next hop.
class RoutingContext {
 public:
  virtual Epoch get_epoch() const = 0;
  virtual TimeNs get_start_ns() const = 0;
  /// The nominal length of every epoch.
  virtual TimeNs get_epoch_ns() const = 0;

  /// Satellites have the ids below get_satellite_count(), and gateways and servers the remaining
  /// ids below get_router_count().
  virtual NodeId get_satellite_count() const = 0;
  virtual NodeId get_router_count() const = 0;
  /// False for a gateway or a server if its table's `relay` is false.
  virtual bool can_relay(NodeId router) const = 0;
  /// In ascending order.
  virtual std::span<const NodeId> get_targets() const = 0;
  /// The links from `router`, in ascending order of `to`.
  virtual std::vector<DirectedLink> get_links(NodeId router) const = 0;
  /// Earth-centred inertial position, in kilometres.
  virtual Vector3 get_position(NodeId router, TimeNs time_ns) const = 0;
  virtual RandomStream create_random_stream(std::uint32_t subject) const = 0;
  /// Calls `task(index)` for every index in [0, task_count), in any order and on the planner's
  /// threads. Tasks may call the const functions of the context, and should each take 0.1 ms or
  /// more.
  virtual void run_in_parallel(std::size_t task_count,
                               const std::function<void(std::size_t)>& task) const = 0;

  /// By terminal, whose node id is get_router_count() plus the index: its primary satellite in this
  /// epoch, or kNoNode.
  virtual std::span<const NodeId> get_terminal_satellites() const = 0;
  /// The traffic of epoch `k - routing.demand_age`, in ascending order of (ingress, target). The
  /// traffic of a terminal counts at its satellite of epoch `k`, and not at all if it has none.
  /// Empty if there is no such epoch, and unless the scheme sets `needs_demand`.
  virtual std::span<const Demand> get_demands() const = 0;

  /// Sets the next hop from every router to every target along the path of least total weight, ties
  /// to the lowest next-hop id. Calls `get_weight` once for each directed link, in ascending order
  /// of (from, to). A weight is in [1, kMaxWeight]. Call it at most once in an epoch, before any
  /// set_next_hop.
  virtual void plan_shortest_paths(
      const std::function<Weight(const DirectedLink&)>& get_weight) = 0;

  /// Returns kNoNode if `router` has no next hop.
  virtual NodeId get_next_hop(NodeId router, NodeId target) const = 0;
  /// `next_hop` is a neighbor of `router` that can relay or is `target`. With kNoNode, packets are
  /// dropped as `no_route`. Any other value fails the run.
  virtual void set_next_hop(NodeId router, NodeId target, NodeId next_hop) = 0;

  /// Adds a path from the ingress `routers.front()` to the target `routers.back()`. A hash of the
  /// flow chooses among the paths with the same two ends, in proportion to `weight`, which is in
  /// [0, kMaxPathWeight]. Consecutive routers are neighbors, and those between the ends can relay
  /// and are not the target.
  ///
  /// The scheme must also plan next hops. They carry the flows without a path, and the packets that
  /// are off their path after a boundary or a failure. A DistributedScheme cannot add paths.
  virtual void add_path(std::span<const NodeId> routers, double weight) = 0;

  /// Copies `values` into the plan, from which a ForwardingScheme reads them in this epoch with
  /// ForwardingContext::get_planned_data. Call it at most once in an epoch.
  template <typename Value>
  void set_planned_data(const std::vector<Value>& values) {
    static_assert(std::is_trivially_copyable_v<Value> && alignof(Value) <= 64,
                  "planned data must be numbers, or structs of numbers");
    set_planned_bytes(std::as_bytes(std::span(values)));
  }
  virtual void set_planned_bytes(std::span<const std::byte> bytes) = 0;

 protected:
  ~RoutingContext() = default;
};

class RoutingScheme : public Scheme {
 public:
  static constexpr SchemeKind kKind = SchemeKind::kRouting;

  /// Called once for each epoch, in order.
  virtual void plan_routes(RoutingContext& context) = 0;
};

}  // namespace orbitwarp
