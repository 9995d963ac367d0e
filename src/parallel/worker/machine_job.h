// What a machine process and its workers are asked to execute.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/storage/manifest.h"
#include "base/version.h"
#include "parallel/placement/halo_depth.h"
#include "parallel/placement/partition_mode.h"

namespace orbitwarp {

enum class SyncMode : std::uint8_t { kAuto, kWindow, kNullMessage };

/// `--halo-ms all`.
inline constexpr double kCompleteHaloMs = 1e9;

/// The user's choices of how to execute a run. None can change its result.
struct ExecutionOptions {
  SyncMode sync = SyncMode::kAuto;
  PartitionMode partition = PartitionMode::kDynamic;
  /// The depth of the halos, or kCompleteHaloMs. Negative selects the fastest in each epoch.
  double halo_ms = -1;
  /// Least wall time between checkpoints. 0 checkpoints at every epoch boundary. See
  /// CheckpointSchedule.
  double checkpoint_interval_s = 1;
  /// False if an automatic depth must not be the complete one, for which memory is not reserved.
  bool may_replicate = true;
  /// False if the user gave the number of processes, each of which must then own satellites.
  bool may_idle_owners = false;

  std::optional<TimeNs> get_forced_depth_ns() const {
    if (halo_ms >= kCompleteHaloMs) return kCompleteHaloNs;
    if (halo_ms >= 0) return static_cast<TimeNs>(halo_ms * kMillisecond);
    // A window waits for every worker in every round, so a halo would gain nothing.
    return sync == SyncMode::kWindow ? std::optional<TimeNs>(0) : std::nullopt;
  }
  std::optional<bool> get_forced_replication() const {
    if (const auto depth_ns = get_forced_depth_ns()) return *depth_ns == kCompleteHaloNs;
    return may_replicate ? std::nullopt : std::optional(false);
  }
};

/// Where one machine process runs and listens.
struct CopyAddress {
  std::string name;
  std::string host;
  std::uint16_t port = 0;
};

/// One partition of a job, and the address of its copy 0.
struct MachineInfo {
  std::string name;
  std::string host;
  std::uint16_t port = 0;
  /// Worker processes that own satellites; at least 1. The sum is at most the satellite count.
  std::uint32_t process_count = 1;
  /// The cores that this run may expect on the machine; at least 1.
  std::uint32_t core_count = 1;
  /// Its copy 1, which executes the same events with the same process and core counts.
  std::optional<CopyAddress> mirror{};

  std::uint32_t get_copy_count() const { return mirror ? 2 : 1; }
  CopyAddress get_address(std::uint32_t copy_index) const {
    return copy_index == 0 ? CopyAddress{name, host, port} : mirror.value();
  }
};

/// One machine process of a generation.
struct CopyId {
  std::uint32_t machine_index = 0;
  std::uint32_t copy_index = 0;

  auto operator<=>(const CopyId&) const = default;
};

/// In ascending order.
inline std::vector<CopyId> list_copies(const std::vector<MachineInfo>& machines) {
  std::vector<CopyId> copies;
  for (std::uint32_t machine_index = 0; machine_index < machines.size(); ++machine_index) {
    for (std::uint32_t index = 0; index < machines[machine_index].get_copy_count(); ++index)
      copies.push_back({machine_index, index});
  }
  return copies;
}

inline CopyAddress get_copy_address(const std::vector<MachineInfo>& machines, CopyId copy) {
  return machines.at(copy.machine_index).get_address(copy.copy_index);
}

/// Where the segments of a time range end.
struct RangeBoundaries {
  /// Each boundary is a multiple of this epoch. 0 if the job is no time range.
  Epoch segment_epochs = 0;
  /// Between these epochs, every multiple is a boundary. Elsewhere every fourth is, and any other
  /// at which a checkpoint is due.
  Epoch dense_first_epoch = 0;
  Epoch dense_last_epoch = UINT32_MAX;

  /// `epoch` is a multiple of `segment_epochs`.
  bool is_required(Epoch epoch) const {
    return (epoch >= dense_first_epoch && epoch <= dense_last_epoch) ||
           epoch / segment_epochs % 4 == 0;
  }
};

/// Each of this many first epochs of a job ends a segment, however short it is.
inline constexpr Epoch kInitialSegmentCount = 2;

/// Equal on all machines of a generation, apart from the two indices and the directories.
struct MachineJob {
  /// Unique per start of the run, and usable in a file name. Peers of another generation are
  /// refused.
  std::string generation;
  std::vector<MachineInfo> machines;
  std::uint32_t machine_index = 0;
  /// 1 on the machine's mirror.
  std::uint32_t copy_index = 0;
  ExecutionOptions options;

  /// The least round trip between two of its machines. A job without mirrors measures it instead.
  double round_trip_s = 1e-3;
  /// With mirrors: multiplies the predicted wall times from which checkpoints are planned.
  double pace_factor = 1;

  /// Both copies of a machine must make the same decisions, so none then depends on a measured
  /// time.
  bool has_mirrors() const {
    return std::ranges::any_of(machines, [](const auto& info) { return info.mirror.has_value(); });
  }

  /// That of the program that started the run.
  int model_version = kModelVersion;
  std::string input_directory;
  /// Holds `checkpoints` and `statistics`, and receives the new objects.
  std::string object_directory;
  /// With more than one machine: the argument of configure_tls_context.
  std::string credentials_directory;
  /// Only for an episode of orbitwarp.Environment: receives the policy's actions.
  std::string action_file;
  RangeBoundaries range_boundaries;
  /// See PartitionOptions.
  bool retains_agents = false;

  /// A time range runs on one machine, and waits for no commit. The statistics of each of its
  /// segments cover that segment alone, and its checkpoints can be compared.
  bool is_time_range() const { return range_boundaries.segment_epochs > 0; }

  /// The job executes the epochs [first_epoch, end_epoch), and ends with a segment.
  Epoch first_epoch = 0;
  Epoch end_epoch = 0;
  /// If one of these times is within those epochs, the job starts or ends there instead.
  TimeNs start_ns = 0;
  TimeNs stop_ns = kInfiniteTime;
  /// False if segments may end only at epoch boundaries.
  bool cuts_epochs = false;
  /// For tests: cuts the epochs at times that are drawn from this seed.
  std::optional<std::uint64_t> cut_seed;
  /// Unless the job starts at time 0: all objects of these kinds in the manifest at its start. A
  /// time range gets no statistics, and starts from an empty network if it gets no checkpoints.
  std::vector<ObjectInfo> checkpoints;
  std::vector<ObjectInfo> statistics;
  /// By checkpoint object: the one machine that reads it, and passes its snapshots to the others.
  /// The first machine reads the first. Empty if each machine reads all.
  std::vector<std::uint32_t> checkpoint_readers{};
  /// A *standby* plans and places its first epoch from the first checkpoint object alone, and
  /// executes nothing. It then *takes over* with a second job, which differs only in its start and
  /// the objects there. See docs/replacement.md.
  bool is_standby = false;
  // As in the manifest.
  Epoch keep_epochs = 0;
  RunOrigin origin{};

  bool reads_checkpoint(std::size_t object_index, std::uint32_t machine) const {
    return checkpoint_readers.empty() || checkpoint_readers.at(object_index) == machine;
  }

  /// An episode plans each epoch from the results of the one before, and has no checkpoints.
  bool is_episode() const { return !action_file.empty(); }
};

}  // namespace orbitwarp
