#include "run/run_directory.h"

#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "base/errors.h"
#include "base/storage/disk_reserve.h"
#include "base/storage/json_file.h"
#include "base/storage/object_file.h"
#include "base/version.h"
#include "results/summary/application_metrics.h"
#include "results/summary/derived_files.h"
#include "results/summary/summary_files.h"

namespace orbitwarp {
namespace {

constexpr const char* kRunJsonFileName = "run.json";

using FileNames = std::set<std::string>;

std::filesystem::path create_output_directory(const std::filesystem::path& path) {
  try {
    std::filesystem::path absolute_path = std::filesystem::absolute(path);
    create_directories_durably(absolute_path);
    return absolute_path;
  } catch (const std::system_error& error) {
    throw InputError("cannot create the output directory {}: {}", path.string(),
                     error.code().message());
  }
}

FileNames list_names(const std::vector<ObjectInfo>& objects) {
  FileNames names;
  for (const ObjectInfo& object : objects) names.insert(object.name);
  return names;
}

/// NAME if `file_name` is NAME.THREAD_ID.tmp, and otherwise empty.
std::string get_final_name(const std::string& file_name) {
  static const std::regex pattern(R"((.+)\.\d+\.tmp)");
  std::smatch match;
  return std::regex_match(file_name, match, pattern) ? match.str(1) : "";
}

/// EPOCH-GENERATION, then the numbers of the range, machine (with "m" for its mirror) and stage,
/// then the kind.
bool is_object_name(const std::string& file_name) {
  static const std::regex pattern(
      R"(\d{8,}-g\d+-[0-9a-f]{16}(-r?\d+m?)+\.(trace|statistics|checkpoint))");
  return std::regex_match(file_name, pattern);
}

/// Appends the regular files of `directory` whose names satisfy `predicate` to `paths`.
void collect_files(const std::filesystem::path& directory,
                   const std::function<bool(const std::string&)>& predicate,
                   std::vector<std::filesystem::path>& paths) {
  if (!is_directory(directory)) return;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (predicate(entry.path().filename()) && is_regular_file(entry.symlink_status()))
      paths.push_back(entry);
  }
}

}  // namespace

void write_input_files(const std::filesystem::path& directory, const InputBundle& bundle) {
  for (const auto& [name, content] : bundle) {
    const std::filesystem::path path = directory / name;
    if (!exists(path) || read_file(path) != content) write_file_above_reserve(path, content);
  }
}

Manifest create_initial_manifest(const LoadedScenario& loaded) {
  Manifest manifest{.model_version = kModelVersion, .duration_ns = loaded.scenario.duration_ns};
  for (const auto& [name, content] : loaded.bundle) {
    manifest.inputs.push_back({name, content.size(), compute_checksum(content)});
  }
  return manifest;
}

RunDirectory::RunDirectory(const std::filesystem::path& path)
    : path_(create_output_directory(path)), lock_(path_) {}

void RunDirectory::check_unused() const {
  if (exists(path_ / kManifestFileName)) return;
  if (exists(path_ / kSweepPlanFileName))
    throw InputError("{} holds a sweep; choose another --output", path_.string());
  for (const char* name : {kInputDirectoryName, kObjectDirectoryName, kStatisticsDirectoryName,
                           kRunJsonFileName, kProfileFileName, kManifestFileName}) {
    if (exists(symlink_status(path_ / name))) {
      throw InputError("{} already exists and would be overwritten; choose another --output",
                       (path_ / name).string());
    }
  }
}

std::optional<Manifest> RunDirectory::find_manifest() const {
  if (!exists(path_ / kManifestFileName)) return std::nullopt;
  return read_manifest(path_);
}

void RunDirectory::commit_manifest(const Manifest& manifest, const std::string& source_run) const {
  lock_.replace_file(kManifestFileName, [&](const std::filesystem::path& directory) {
    write_manifest(directory, manifest, source_run);
  });
}

void RunDirectory::write_file(const std::string& name, ByteView content, mode_t mode) const {
  lock_.replace_file(name, [&](const std::filesystem::path& directory) {
    write_file_durably(directory / name, content, mode);
  });
}

void RunDirectory::write_summary(const RunInfo& info) const {
  lock_.check_ownership();
  const RunSnapshot run(path_);
  if (!run.reader.get_replay_filter()) create_directories_durably(path_ / kStatisticsDirectoryName);
  const bool keeps_statistics = has_earlier_statistics_files(
      path_ / kStatisticsDirectoryName, run.reader.get_manifest().committed_ns);
  const auto replace_file = [&](const std::filesystem::path& path,
                                const ContentWriter& write_content) {
    if (keeps_statistics && path.parent_path() == kStatisticsDirectoryName) return;
    lock_.replace_file(path, [&](const std::filesystem::path& directory) {
      stream_file_durably(directory / path.filename(), write_content);
    });
  };
  visit_derived_files(run, info, replace_file);
}

void RunDirectory::write_profile(const RunProfile& profile) const {
  write_file(kProfileFileName, encode_json_file(kProfileFormatVersion, profile));
}

void RunDirectory::write_inputs(const InputBundle& bundle) const {
  lock_.check_ownership();
  create_directories_durably(get_input_directory());
  create_directories_durably(get_object_directory());
  write_input_files(get_input_directory(), bundle);
}

void RunDirectory::remove_unreferenced_files(const Manifest& manifest) const {
  std::vector<std::filesystem::path> paths;
  const auto collect_temporary_files = [&](const std::filesystem::path& directory,
                                           const FileNames& names) {
    collect_files(
        directory, [&](const std::string& name) { return names.contains(get_final_name(name)); },
        paths);
  };
  collect_temporary_files(path_, {kManifestFileName, kRunJsonFileName, kProfileFileName});
  collect_temporary_files(get_input_directory(), list_names(manifest.inputs));
  collect_temporary_files(path_ / kStatisticsDirectoryName,
                          FileNames(kStatisticsFileNames.begin(), kStatisticsFileNames.end()));
  collect_temporary_files(path_ / kStatisticsDirectoryName, {kFlowMetricsFileName});
  const FileNames object_names = list_names(manifest.list_objects());
  collect_files(
      get_object_directory(),
      [&](const std::string& name) {
        return !object_names.contains(name) &&
               (is_object_name(name) || is_object_name(get_final_name(name)));
      },
      paths);
  // After the listing, so that `paths` has no file of a later writer.
  lock_.check_ownership();
  for (const std::filesystem::path& path : paths) std::filesystem::remove(path);
}

}  // namespace orbitwarp
