// The committed content of a run. A run directory holds:
//
//   input/          the files of the InputBundle
//   objects/        immutable files, named in the manifest
//   manifest.json   a Manifest
//   stats/, run.json   derived from the statistics objects
#pragma once

#include <cstdint>
#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/storage/run_origin.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

inline constexpr const char* kInputDirectoryName = "input";
inline constexpr const char* kObjectDirectoryName = "objects";
inline constexpr const char* kManifestFileName = "manifest.json";

/// An immutable file.
struct ObjectInfo {
  /// A plain file name, unique within the run across generations and machines.
  std::string name;
  std::uint64_t size_bytes = 0;
  /// XXH3-128 of the content, in hexadecimal.
  std::string checksum;

  bool operator==(const ObjectInfo&) const = default;
};

/// The output of the epochs [first_epoch, end_epoch), which lie between two checkpoints at epoch
/// boundaries. A checkpoint within an epoch leaves the last segment open, and later commits extend
/// it.
struct Segment {
  Epoch first_epoch = 0;
  Epoch end_epoch = 0;
  /// The sum of the digests of its epochs, modulo 2^64.
  std::uint64_t digest = 0;
  /// Together they hold each record of the segment once, in any distribution.
  std::vector<ObjectInfo> traces;

  bool operator==(const Segment&) const = default;
};

/// A checkpoint at an epoch boundary that later commits do not remove.
struct KeptCheckpoint {
  /// The epoch that starts from it. A segment ends there.
  Epoch epoch = 0;
  /// As in the Manifest of that time. Those of time ranges are shared with later checkpoints.
  std::vector<ObjectInfo> statistics;
  std::vector<ObjectInfo> checkpoints;
  /// Present if a branch has inherited it from its parent.
  std::optional<FlowConversion> conversion{};

  bool operator==(const KeptCheckpoint&) const = default;
};

/// How a run uses its processes. A run that changes its mode counts as the greatest one.
enum class ExecutionMode : std::uint8_t { kPartitioned, kReplicated, kTimeRanges };

std::string_view get_mode_name(ExecutionMode mode);

/// What the control plane knows about the execution of a run.
struct RunInfo {
  std::uint32_t processes = 0;
  std::uint32_t machines = 0;
  double wall_s = 0;
  std::uint32_t restarts = 0;
  ExecutionMode mode = ExecutionMode::kPartitioned;
  /// Executed by time ranges outside the segments that were kept.
  std::uint64_t discarded_packet_events = 0;
  /// The machines of the last generation that started with a mirror.
  std::uint32_t mirrors = 0;
  /// MachineJob::pace_factor for the next generation.
  double pace_factor = 1;

  bool operator==(const RunInfo&) const = default;
};

struct Manifest {
  int model_version = 0;
  TimeNs committed_ns = 0;
  TimeNs duration_ns = 0;
  /// The files in input/.
  std::vector<ObjectInfo> inputs;
  /// Consecutive, from epoch 0 to committed_ns. Those of a replay start at `origin.first_epoch`.
  std::vector<Segment> segments;
  /// Their merge is the statistics from time 0 to committed_ns.
  std::vector<ObjectInfo> statistics;
  /// The simulation state at committed_ns. Empty once the run is finished, and after a fetch.
  std::vector<ObjectInfo> checkpoints;
  RunInfo execution;
  /// True if committed_ns is within the last epoch of the last segment. That epoch then has the
  /// output of its events before committed_ns, and no link counters.
  bool has_partial_epoch = false;
  /// The intended number of epochs between two kept checkpoints. 0 keeps none.
  Epoch keep_epochs = 0;
  /// In the order of time.
  std::vector<KeptCheckpoint> kept_checkpoints{};
  RunOrigin origin{};
  /// Only within a cluster's leader: the objects that store the first `listed_segment_count` of
  /// `segments`. to_json omits both.
  std::vector<ObjectInfo> segment_lists{};
  std::size_t listed_segment_count = 0;

  bool operator==(const Manifest&) const = default;

  /// The first epoch that is not completely committed.
  Epoch get_end_epoch() const {
    if (segments.empty()) return origin.first_epoch;
    return segments.back().end_epoch - (has_partial_epoch ? 1 : 0);
  }
  /// The digest from time 0 to committed_ns.
  std::uint64_t sum_digests() const;
  bool is_finished() const { return committed_ns == duration_ns; }
  /// The objects that the next commit supersedes.
  std::vector<ObjectInfo> list_state_objects() const;
  /// The objects of `kept_checkpoints`, each once.
  std::vector<ObjectInfo> list_kept_objects() const;
  /// Every file of objects/, each once. The state objects are the first.
  std::vector<ObjectInfo> list_objects() const;
};

std::uint64_t sum_sizes(const std::vector<ObjectInfo>& objects);

/// True if `directory / name` is a direct child of `directory`, for any directory.
bool is_plain_file_name(std::string_view name);

void to_json(nlohmann::json& json, const ObjectInfo& object);
/// Throws Error unless the name is a plain file name.
void from_json(const nlohmann::json& json, ObjectInfo& object);
void to_json(nlohmann::json& json, const ExecutionMode& mode);
void from_json(const nlohmann::json& json, ExecutionMode& mode);
void to_json(nlohmann::json& json, const Segment& segment);
void from_json(const nlohmann::json& json, Segment& segment);
/// Without the segments before `first_segment_index`.
nlohmann::json encode_manifest(const Manifest& manifest, std::size_t first_segment_index);
void to_json(nlohmann::json& json, const Manifest& manifest);
void from_json(const nlohmann::json& json, Manifest& manifest);

/// Throws InputError without a manifest, and Error if it is corrupt or has a later format version.
Manifest read_manifest(const std::filesystem::path& run_directory);
/// `source_run` identifies the run on a cluster that the directory was fetched from, if any.
void write_manifest(const std::filesystem::path& run_directory, const Manifest& manifest,
                    const std::string& source_run = "");
/// The `source_run` of the directory's manifest.
std::string read_source_run(const std::filesystem::path& run_directory);

}  // namespace orbitwarp
