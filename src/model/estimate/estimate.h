// Predicts the size of a run without planning it.
#pragma once

#include <cstdint>
#include <vector>

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// A machine holds up to eight uncommitted checkpoints, the committed one and its predecessor, and
/// its partner the last two. This is the mean of both.
inline constexpr std::uint32_t kCheckpointsPerCopy = 6;

/// The simulated time between two kept checkpoints. Every commit rewrites their list, so a long run
/// keeps at most about 100.
inline TimeNs get_default_keep_interval_ns(const Scenario& scenario) {
  return std::max(60 * kSecond, scenario.duration_ns / 100);
}

/// The limit on the kept checkpoints of a run whose traces have `trace_bytes`.
constexpr double get_max_kept_bytes(double trace_bytes) { return std::max(2 * trace_bytes, 16e6); }

struct RunEstimate {
  /// What a worker needs if it owns any of `node_count` random nodes.
  struct OwnerMemory {
    double size_bytes = 0;
    double node_count = 0;
  };

  double packets = 0;
  double packet_events = 0;
  /// The peak size of the directory of a local run, with its checkpoints.
  std::uint64_t disk_bytes = 0;
  /// The same for one of the two copies on a cluster, where more checkpoints may await a commit.
  std::uint64_t cluster_disk_bytes = 0;
  /// What the packets in flight, TCP flows and the agents take in one checkpoint.
  std::uint64_t checkpoint_bytes = 0;
  std::uint64_t machine_memory_bytes = 0;
  /// The part of it that the machines of a partitioned run divide among them.
  std::uint64_t divisible_memory_bytes = 0;
  /// What each worker needs, apart from `owner_memories`.
  double process_memory_bytes = 0;
  std::vector<OwnerMemory> owner_memories;
  /// The rows of one epoch, if the workers could buffer them all.
  std::uint64_t row_memory_bytes = 0;

  /// The mean of `process_count` workers.
  std::uint64_t get_process_memory_bytes(std::uint32_t process_count) const;
  /// What a machine with `process_count` workers needs.
  std::uint64_t get_memory_bytes(std::uint32_t process_count) const;
};

/// The properties of the routes that the size of a run depends on.
struct RouteProfile {
  /// By flow: the packets of the whole run, in both directions.
  std::vector<double> packet_counts;
  double packet_events = 0;
  /// The most packets that wait in transmitters at one time.
  double queued_packet_count = 0;
  /// The most packets that are on links at one time.
  double propagating_packet_count = 0;
  /// The sum of the lengths of the flows' routes.
  std::size_t path_hop_count = 0;
  /// The routing scheme reads distances per packet.
  bool has_distances = false;
  /// The state of one router's agent, if routers have four ports.
  std::size_t agent_state_bytes = 0;
  /// Of all routers with an agent.
  std::size_t port_count = 0;
  /// The routers at which routes end.
  std::size_t target_count = 0;
};

/// The coefficients are fitted to measurements: journal/run-estimates.md.
RunEstimate estimate_run(const Scenario& scenario, const RouteProfile& routes);
/// Assumes typical routes and no congestion, so `packet_events` can be wrong by a factor of 50.
RunEstimate estimate_run(const Scenario& scenario);
/// Only the `packet_events` of that estimate, in a fraction of its time.
double estimate_packet_events(const Scenario& scenario);

/// The packets that a flow creates in the whole run, in both directions, without congestion.
double estimate_packet_count(const Scenario& scenario, FlowId id);

/// Mean packets per second from the source of a flow while it is active, for any protocol.
double estimate_packet_rate(const Scenario& scenario, FlowId id);
/// The same for a TCP flow that can send at `bottleneck_bps`.
double estimate_tcp_rate(const Scenario& scenario, FlowId id, double bottleneck_bps);

}  // namespace orbitwarp
