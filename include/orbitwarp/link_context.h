// What handover schemes and laser topologies know about the epoch that they plan.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <span>

#include "orbitwarp/scheme.h"
#include "orbitwarp/shell.h"
#include "orbitwarp/vector3.h"

namespace orbitwarp {

/// The ends of a link. node_a < node_b, so node_a is a satellite unless the link is terrestrial.
struct NodePair {
  NodeId node_a = 0;
  NodeId node_b = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): a false positive on defaulted comparisons
  auto operator<=>(const NodePair&) const = default;
};

/// The links of epoch `k - 2`, in ascending order, with their load.
struct MeasuredLinks {
  std::span<const NodePair> links;
  /// Two per link: from node_a, then from node_b.
  std::span<const LinkCounters> counters;
};

/// The constellation in epoch `k`. Neither it nor a span that it returns outlives the epoch.
class LinkContext {
 public:
  virtual Epoch get_epoch() const = 0;
  virtual TimeNs get_start_ns() const = 0;
  /// The nominal length of every epoch.
  virtual TimeNs get_epoch_ns() const = 0;

  virtual NodeId get_satellite_count() const = 0;
  virtual std::span<const Shell> get_shells() const = 0;
  /// False if an outage or a detected failure leaves `node` without links in this epoch.
  virtual bool is_available(NodeId node) const = 0;
  /// Earth-centred inertial position at any time, in kilometres.
  virtual Vector3 get_position(NodeId node, TimeNs time_ns) const = 0;

  /// Empty in epochs 0 and 1, and unless the scheme sets `needs_link_counters`.
  virtual MeasuredLinks get_measured_links() const = 0;
  /// A stream that depends only on the seed, the epoch and `subject`, such as a node id.
  virtual RandomStream create_random_stream(std::uint32_t subject) const = 0;

  /// Calls `task(index)` for every index in [0, task_count), in any order and on the planner's
  /// threads. Tasks may call the context, and should each take 0.1 ms or more.
  virtual void run_in_parallel(std::size_t task_count,
                               const std::function<void(std::size_t)>& task) const = 0;

 protected:
  ~LinkContext() = default;
};

}  // namespace orbitwarp
