#include "base/storage/manifest.h"

#include <algorithm>
#include <array>
#include <climits>
#include <set>
#include <span>

#include "base/errors.h"
#include "base/storage/json_fields.h"
#include "base/storage/json_file.h"

namespace orbitwarp {
namespace {

constexpr int kManifestFormatVersion = 2;
// Version 1 does not have these four.
constexpr const char* kPartialEpochKey = "has_partial_epoch";
constexpr const char* kKeepEpochsKey = "keep_epochs";
constexpr const char* kKeptCheckpointsKey = "kept_checkpoints";
constexpr const char* kOriginKey = "origin";
constexpr const char* kSourceRunKey = "source_run";
constexpr std::array<std::string_view, 3> kModeNames = {"partitioned", "replicated", "time_ranges"};

nlohmann::json read_manifest_json(const std::filesystem::path& path) {
  return read_json_file(path, kManifestFormatVersion, kManifestFormatVersion - 1);
}

/// Appends the objects of `checkpoints` that `objects` does not have.
void append_kept_objects(const std::vector<KeptCheckpoint>& checkpoints,
                         std::vector<ObjectInfo>& objects) {
  std::set<std::string> names;
  for (const ObjectInfo& object : objects) names.insert(object.name);
  for (const KeptCheckpoint& kept : checkpoints) {
    for (const auto* list : {&kept.statistics, &kept.checkpoints}) {
      std::ranges::copy_if(*list, std::back_inserter(objects), [&](const ObjectInfo& object) {
        return names.insert(object.name).second;
      });
    }
  }
}

}  // namespace

std::uint64_t sum_sizes(const std::vector<ObjectInfo>& objects) {
  std::uint64_t size_bytes = 0;
  for (const ObjectInfo& object : objects) size_bytes += object.size_bytes;
  return size_bytes;
}

std::uint64_t Manifest::sum_digests() const {
  std::uint64_t digest = origin.omitted_digest;
  for (const Segment& segment : segments) digest += segment.digest;
  return digest;
}

std::vector<ObjectInfo> Manifest::list_kept_objects() const {
  std::vector<ObjectInfo> objects;
  append_kept_objects(kept_checkpoints, objects);
  return objects;
}

std::vector<ObjectInfo> Manifest::list_state_objects() const {
  std::vector<ObjectInfo> objects = statistics;
  objects.insert(objects.end(), checkpoints.begin(), checkpoints.end());
  return objects;
}

std::vector<ObjectInfo> Manifest::list_objects() const {
  std::vector<ObjectInfo> objects = list_state_objects();
  append_kept_objects(kept_checkpoints, objects);
  for (const Segment& segment : segments) {
    objects.insert(objects.end(), segment.traces.begin(), segment.traces.end());
  }
  objects.insert(objects.end(), segment_lists.begin(), segment_lists.end());
  return objects;
}

bool is_plain_file_name(std::string_view name) {
  using namespace std::string_view_literals;
  return !name.empty() && name.size() <= NAME_MAX && name != "." && name != ".." &&
         name.find_first_of("/\0"sv) == std::string_view::npos;
}

void to_json(nlohmann::json& json, const ObjectInfo& object) {
  json = {{"name", object.name}, {"size_bytes", object.size_bytes}, {"checksum", object.checksum}};
}

void from_json(const nlohmann::json& json, ObjectInfo& object) {
  json.at("name").get_to(object.name);
  json.at("size_bytes").get_to(object.size_bytes);
  json.at("checksum").get_to(object.checksum);
  if (!is_plain_file_name(object.name)) {
    throw Error("object name \"{}\" is not a plain file name", object.name);
  }
}

std::string_view get_mode_name(ExecutionMode mode) {
  return kModeNames.at(static_cast<std::size_t>(mode));
}

void to_json(nlohmann::json& json, const ExecutionMode& mode) { json = get_mode_name(mode); }

void from_json(const nlohmann::json& json, ExecutionMode& mode) {
  const auto* const name = std::ranges::find(kModeNames, json.get<std::string>());
  if (name == kModeNames.end()) throw Error("unknown execution mode {}", json.dump());
  mode = static_cast<ExecutionMode>(name - kModeNames.begin());
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(RunInfo, processes, machines, wall_s, restarts,
                                                mode, discarded_packet_events, mirrors, pace_factor)
ORBITWARP_DEFINE_JSON_FIELDS(Segment, first_epoch, end_epoch, digest, traces)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FlowConversion, stored_flow_count, changed_tables)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplayFilter, from_ns, to_ns, flow_ranges, nodes)
ORBITWARP_DEFINE_JSON_FIELDS(Inheritance, last_epoch, conversion)
ORBITWARP_DEFINE_JSON_FIELDS(RunOrigin, first_epoch, conversion, replay, omitted_digest, fork_epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeptCheckpoint, epoch, statistics, checkpoints, conversion)

nlohmann::json encode_manifest(const Manifest& manifest, std::size_t first_segment_index) {
  const std::span segments = std::span(manifest.segments).subspan(first_segment_index);
  nlohmann::json json = {{"model_version", manifest.model_version},
                         {"committed_ns", manifest.committed_ns},
                         {"duration_ns", manifest.duration_ns},
                         {"inputs", manifest.inputs},
                         {"segments", segments},
                         {"statistics", manifest.statistics},
                         {"checkpoints", manifest.checkpoints},
                         {"execution", manifest.execution}};
  if (manifest.has_partial_epoch) json[kPartialEpochKey] = true;
  if (manifest.keep_epochs > 0) json[kKeepEpochsKey] = manifest.keep_epochs;
  if (!manifest.kept_checkpoints.empty()) json[kKeptCheckpointsKey] = manifest.kept_checkpoints;
  if (manifest.origin != RunOrigin()) json[kOriginKey] = manifest.origin;
  return json;
}

void to_json(nlohmann::json& json, const Manifest& manifest) {
  json = encode_manifest(manifest, 0);
}

void from_json(const nlohmann::json& json, Manifest& manifest) {
  json.at("model_version").get_to(manifest.model_version);
  json.at("committed_ns").get_to(manifest.committed_ns);
  json.at("duration_ns").get_to(manifest.duration_ns);
  json.at("inputs").get_to(manifest.inputs);
  json.at("segments").get_to(manifest.segments);
  json.at("statistics").get_to(manifest.statistics);
  json.at("checkpoints").get_to(manifest.checkpoints);
  json.at("execution").get_to(manifest.execution);
  manifest.has_partial_epoch = json.value(kPartialEpochKey, false);
  manifest.keep_epochs = json.value(kKeepEpochsKey, Epoch{0});
  manifest.kept_checkpoints = json.value(kKeptCheckpointsKey, std::vector<KeptCheckpoint>());
  manifest.origin = json.value(kOriginKey, RunOrigin());
}

Manifest read_manifest(const std::filesystem::path& run_directory) {
  const std::filesystem::path path = run_directory / kManifestFileName;
  if (!std::filesystem::exists(path)) {
    throw InputError("{} is not a run directory: it has no {}", run_directory.string(),
                     kManifestFileName);
  }
  try {
    return read_manifest_json(path);
  } catch (const nlohmann::json::exception& error) {
    throw Error("{} is corrupt: {}", path.string(), error.what());
  }
}

void write_manifest(const std::filesystem::path& run_directory, const Manifest& manifest,
                    const std::string& source_run) {
  nlohmann::json json = manifest;
  if (!source_run.empty()) json[kSourceRunKey] = source_run;
  write_json_file(run_directory / kManifestFileName, kManifestFormatVersion, std::move(json));
}

std::string read_source_run(const std::filesystem::path& run_directory) {
  return read_manifest_json(run_directory / kManifestFileName).value(kSourceRunKey, "");
}

}  // namespace orbitwarp
