#include "run/branching/parent_run.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/files.h"
#include "base/parallel.h"
#include "base/storage/object_file.h"
#include "base/version.h"
#include "model/scenario/model_changes.h"
#include "results/summary/run_snapshot.h"
#include "run/branching/inheritance.h"

namespace orbitwarp {

ParentRun::ParentRun(const std::filesystem::path& directory)
    : ParentRun(directory, "", directory, read_manifest(directory)) {}

ParentRun::ParentRun(std::string name, std::string run_id, std::filesystem::path directory,
                     Manifest manifest)
    : name_(std::move(name)),
      run_id_(std::move(run_id)),
      directory_(std::move(directory)),
      manifest_(std::move(manifest)) {}

std::vector<std::string> ParentRun::list_model_overrides() const {
  if (manifest_.origin.replay)
    throw InputError("{} is a replay; name the run that it was made from", name_);
  if (manifest_.model_version == kModelVersion) return {};
  const std::filesystem::path input_directory = directory_ / kInputDirectoryName;
  const LoadedScenario stored = load_stored_inputs(input_directory, manifest_.model_version);
  if (const std::string changes = describe_model_changes(stored.scenario, manifest_.model_version);
      !changes.empty())
    throw InputError("cannot simulate {} again: it has {}", name_, changes);
  std::map<std::string, std::string> current_settings =
      load_input_directory(input_directory).settings;
  std::vector<std::string> overrides;
  for (const auto& [key, value] : stored.settings) {
    if (current_settings[key] != value) overrides.push_back(fmt::format("{}={}", key, value));
  }
  return overrides;
}

void ParentRun::copy_objects(const std::vector<ObjectInfo>& objects,
                             const std::filesystem::path& directory) const {
  run_in_parallel(objects.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    const ObjectInfo& object = objects[index];
    share_object_file(directory_ / kObjectDirectoryName / object.name, directory / object.name);
    check_object(directory, object);
  });
  sync_path(directory);
}

std::vector<std::uint64_t> ParentRun::read_epoch_digests() const {
  const std::shared_ptr<const RunSnapshot> run = read_run_snapshot(directory_);
  return list_epoch_digests(run->statistics, run->reader.get_complete_epoch_count());
}

std::vector<std::uint64_t> list_epoch_digests(const Statistics& statistics, Epoch end_epoch) {
  std::vector<std::uint64_t> digests(end_epoch);
  for (Epoch epoch = 0; epoch < end_epoch; ++epoch)
    digests[epoch] = statistics.epochs[epoch].get_digest();
  return digests;
}

std::string describe_start(const DerivedRun& run) {
  const ParentRun& parent = *run.start.parent;
  const Manifest& manifest = parent.get_manifest();
  if (const KeptCheckpoint* kept = find_start_checkpoint(manifest, run.start.inheritance)) {
    return fmt::format("starting from the checkpoint of {} at {} s{}{}", parent.get_name(),
                       run.loaded.scenario.get_boundary_ns(kept->epoch) / 1e9,
                       run.restriction.empty() ? "" : ", since ", run.restriction);
  }
  std::string reason = fmt::format("{} has kept no earlier checkpoint", parent.get_name());
  if (manifest.model_version != kModelVersion) {
    reason =
        fmt::format("{} is from an earlier release, which kept no checkpoints", parent.get_name());
  } else if (!run.restriction.empty()) {
    reason = run.restriction;
  } else if (parent.get_run_id().empty() && manifest.kept_checkpoints.empty() &&
             !read_source_run(parent.get_directory()).empty()) {
    reason = fmt::format("{} was fetched without --checkpoints, and no --cluster has it",
                         parent.get_name());
  }
  return "starting from time 0, since " + reason;
}

}  // namespace orbitwarp
