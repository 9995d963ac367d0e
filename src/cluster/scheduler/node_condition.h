#pragma once

#include <string>

#include "parallel/placement/execution_model.h"

namespace orbitwarp {

/// How well a node executes a run. The defaults describe a node that has not been measured.
struct NodeCondition {
  /// The share of the time in which a core cannot run its worker.
  double stall_share = kTypicalStallShare;
  /// The time for the same work over that of the median node, without stalls.
  double slowdown = 1;
  /// By how much its round trip exceeds that of the median node, by its least value or else its
  /// tail. 0 unless that is significant.
  double excess_round_trip_s = 0;
  /// If the tail decides: the excess of the 90th percentile.
  double excess_round_trip_tail_s = 0;
  /// The part of `stall_share` in which another process of the same system had the core.
  double preempted_share = 0;
  /// Whether `stall_share` and `slowdown` were measured.
  bool is_measured = false;
  /// It did not answer its last probe in time, so `stall_share` is the worst case.
  bool is_unresponsive = false;

  /// The wall time that the node adds to each second of a run.
  double get_delay() const;
  /// Runs prefer the nodes with a lesser class. Nodes that differ little have the same.
  int get_delay_class() const;
  /// Why the node is slow. Empty if it is not.
  std::string describe_slowness() const;
  /// What is left of it if other nodes share the host: only long pauses, which they cannot cause.
  NodeCondition exclude_contention() const;
};

}  // namespace orbitwarp
