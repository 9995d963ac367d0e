#include "base/storage/manifest.h"

#include <algorithm>
#include <array>
#include <climits>

#include "base/errors.h"
#include "base/storage/json_fields.h"
#include "base/storage/json_file.h"

namespace orbitwarp {
namespace {

constexpr int kManifestFormatVersion = 1;
constexpr const char* kSourceRunKey = "source_run";
constexpr std::array<std::string_view, 3> kModeNames = {"partitioned", "replicated", "time_ranges"};

}  // namespace

std::vector<ObjectInfo> Manifest::list_state_objects() const {
  std::vector<ObjectInfo> objects = statistics;
  objects.insert(objects.end(), checkpoints.begin(), checkpoints.end());
  return objects;
}

std::vector<ObjectInfo> Manifest::list_objects() const {
  std::vector<ObjectInfo> objects = list_state_objects();
  for (const Segment& segment : segments) {
    objects.insert(objects.end(), segment.traces.begin(), segment.traces.end());
  }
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
                                                mode, discarded_packet_events)
ORBITWARP_DEFINE_JSON_FIELDS(Segment, first_epoch, end_epoch, digest, traces)
ORBITWARP_DEFINE_JSON_FIELDS(Manifest, model_version, committed_ns, duration_ns, inputs, segments,
                             statistics, checkpoints, execution)

Manifest read_manifest(const std::filesystem::path& run_directory) {
  const std::filesystem::path path = run_directory / kManifestFileName;
  if (!std::filesystem::exists(path)) {
    throw InputError("{} is not a run directory: it has no {}", run_directory.string(),
                     kManifestFileName);
  }
  try {
    return read_json_file(path, kManifestFormatVersion);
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
  return read_json_file(run_directory / kManifestFileName, kManifestFormatVersion)
      .value(kSourceRunKey, "");
}

}  // namespace orbitwarp
