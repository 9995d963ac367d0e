#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/storage/manifest.h"
#include "model/scenario/scenario.h"
#include "results/statistics/statistics.h"

namespace orbitwarp {

struct TopologyCounts {
  std::uint32_t links = 0;
  std::uint32_t links_added = 0;
  std::uint32_t links_removed = 0;
  std::uint32_t nodes_changed = 0;
  std::uint32_t handovers = 0;
};

/// How one process executed one epoch. It goes to run.json, never to stats/.
struct ExecutionProfile {
  enum class Role : std::uint8_t { kOwnerWorker, kReplicaWorker, kIdleWorker, kMachineProcess };
  Role role = Role::kOwnerWorker;

  /// The events in which a worker sent or ended a packet: the measure of its load.
  std::uint64_t executed_events = 0;
  /// The events of the machine's busiest satellite with its terminals, or of its busiest gateway.
  std::uint64_t busiest_router_events = 0;
  /// The routers whose base this worker owns at the start of the epoch, and of which another worker
  /// owns some unit.
  std::uint64_t split_routers = 0;
  /// How often the worker advanced its clock.
  std::uint64_t rounds = 0;
  /// Promises without events: to a neighboring worker, or from the machine process to a peer.
  std::uint64_t null_messages = 0;
  /// Frames that the machine process sent to the peer that received the most.
  std::uint64_t machine_rounds = 0;
  /// Satellites that this machine's workers took over from other workers at the start of the epoch.
  std::uint64_t migrated_satellites = 0;
  /// The least lookahead between two workers, and between two machines.
  TimeNs worker_lookahead_ns = kInfiniteTime;
  TimeNs machine_lookahead_ns = kInfiniteTime;

  double events_s = 0;
  double waiting_s = 0;
  double planning_s = 0;
  double handoff_s = 0;
  double output_s = 0;
  double checkpoint_s = 0;

  /// Adds a worker's counts and computing time in a further part of the epoch.
  void add_execution(const ExecutionProfile& part) {
    role = part.role;
    executed_events += part.executed_events;
    busiest_router_events += part.busiest_router_events;
    if (rounds == 0) split_routers = part.split_routers;
    rounds += part.rounds;
    null_messages += part.null_messages;
    events_s += part.events_s;
  }
};

/// The result of EpochRecorder::finish_epoch.
struct WorkerEpoch {
  explicit WorkerEpoch(ByteView bytes);

  /// For merge_encoded_statistics.
  ByteView statistics;
  std::uint64_t digest = 0;
};

/// The statistics that a machine adds to those of its workers. Only one machine has a `topology`.
/// `profiles` is empty for a part of the epoch that is not its last.
Bytes encode_machine_epoch(Epoch epoch, std::span<const ExecutionProfile> profiles,
                           const TopologyCounts& topology);

/// The content of a statistics object.
Bytes encode_statistics(const Statistics& statistics, unsigned thread_count = 1);

/// The merge of `objects`, which are in `directory` and in the order of time.
Statistics read_statistics_objects(const std::filesystem::path& directory,
                                   const StatisticsShape& shape,
                                   std::span<const ObjectInfo> objects);

/// Writes that merge as one more object.
ObjectInfo merge_statistics_objects(const std::filesystem::path& directory,
                                    const StatisticsMerge& merge);

}  // namespace orbitwarp
