// How one machine executes one epoch. A placement can never change a result.
#pragma once

#include <span>

#include "parallel/placement/lookahead.h"
#include "parallel/placement/node_map.h"

namespace orbitwarp {

/// The links from one partition into a worker.
struct Channel {
  PartitionIndex sender = 0;
  LookaheadTable lookahead;
};

struct WorkerPlacement {
  /// See PartitionEpoch.
  std::span<const NodeId> nodes;
  std::span<const Channel> inputs;
  /// The local workers that have an input from this one, and wait for each of its promises.
  std::span<const PartitionIndex> dependents;
  /// The partitions that may hold state of `nodes` at the end of the previous epoch.
  std::span<const PartitionIndex> snapshot_senders;
};

/// The links from this machine into another.
struct PeerChannel {
  /// The owners that send on them. Empty if the other machine does not depend on this one.
  std::span<const PartitionIndex> senders;
  /// Their least delay.
  TimeNs min_delay_ns = kInfiniteTime;
  /// The other machine's Halo::lookahead_ns or, if all workers stop at horizons, `min_delay_ns`.
  TimeNs lookahead_ns = kInfiniteTime;
  /// Packets can travel between the two machines, in either direction.
  bool is_adjacent = false;
  /// By unit: the worker of the other machine that runs it.
  std::span<const PartitionIndex> workers;
};

/// Trivially copyable. All spans point into the arena of the epoch.
struct Placement {
  NodeMap node_map;
  SliceGrid slices;
  std::span<const WorkerPlacement> workers;
  /// By machine.
  std::span<PeerChannel> peers;
  // The CutOrder of the local workers. Only null messages make progress over ordered edges.
  TimeNs worker_lookahead_ns = kInfiniteTime;
  std::uint32_t ordered_depth = 0;
  /// A lower bound of how far the owners of any machine may run ahead of another machine.
  TimeNs machine_lookahead_ns = kInfiniteTime;
  /// If machines depend on each other, the least `worker_lookahead_ns` of any of them.
  TimeNs global_worker_lookahead_ns = kInfiniteTime;
  /// The last owners, which have no units and leave their cores to the replicas and the network.
  std::uint32_t idle_owner_count = 0;
  /// Satellites that a local worker owns now, and another worker owned in the previous epoch.
  std::uint32_t migrated_satellites = 0;
};

}  // namespace orbitwarp
