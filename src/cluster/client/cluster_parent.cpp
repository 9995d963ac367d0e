#include "cluster/client/cluster_parent.h"

#include "base/parallel.h"
#include "base/storage/object_file.h"
#include "base/temporary_directory.h"
#include "base/tls/credentials.h"
#include "cluster/client/leader_connection.h"
#include "cluster/client/source_selector.h"
#include "cluster/protocol/input_bundle_codec.h"
#include "cluster/protocol/object_download.h"
#include "results/statistics/run_statistics.h"
#include "run/run_directory.h"

namespace orbitwarp {
namespace {

constexpr unsigned kParallelDownloads = 8;

SavedOutput locate_output(LeaderConnection& leader, const std::string& run_id) {
  return leader.call_leader(LocateOutputRequest{
      .run_id = run_id, .includes_kept_checkpoints = true, .allows_missing_checkpoints = true});
}

/// Downloads its objects on demand.
class ClusterParent final : public ParentRun {
 public:
  /// `fetched_directory` may be empty. `scratch` has the run's input/.
  ClusterParent(std::unique_ptr<LeaderConnection> leader, const std::string& run_id,
                Manifest manifest, std::unique_ptr<TemporaryDirectory> scratch,
                std::filesystem::path fetched_directory)
      : ParentRun(fetched_directory.empty() ? run_id : fetched_directory.native(), run_id,
                  scratch->get_path(), std::move(manifest)),
        leader_(std::move(leader)),
        scratch_(std::move(scratch)),
        fetched_directory_(std::move(fetched_directory)) {}

  void copy_objects(const std::vector<ObjectInfo>& objects,
                    const std::filesystem::path& directory) const override {
    for (const ObjectInfo& object : objects) {
      const std::filesystem::path path = fetched_directory_ / kObjectDirectoryName / object.name;
      if (!fetched_directory_.empty() && exists(path))
        share_object_file(path, directory / object.name);
    }
    retry_while_unavailable(
        [&] { download_objects(locate_output(*leader_, get_run_id()), objects, directory); });
  }

  std::vector<std::uint64_t> read_epoch_digests() const override {
    const TemporaryDirectory directory;
    Manifest manifest;
    retry_while_unavailable([&] {
      const SavedOutput output = locate_output(*leader_, get_run_id());
      manifest = output.manifest;
      download_objects(output, manifest.statistics, directory.get_path());
    });
    const Scenario scenario = load_input_directory(get_directory() / kInputDirectoryName).scenario;
    return list_epoch_digests(
        read_statistics_objects(directory.get_path(), get_statistics_shape(scenario),
                                manifest.statistics),
        manifest.get_end_epoch());
  }

 private:
  void download_objects(const SavedOutput& output, const std::vector<ObjectInfo>& objects,
                        const std::filesystem::path& directory) const {
    std::map<std::string, const LocatedObject*> located_by_name;
    for (const LocatedObject& located : output.objects)
      located_by_name[located.object.name] = &located;
    run_in_parallel(objects.size(), kParallelDownloads, [&](std::size_t index, unsigned) {
      const auto entry = located_by_name.find(objects[index].name);
      // A recomputation renames the objects.
      if (entry == located_by_name.end())
        throw Error("run {} no longer has the object {}", get_run_id(), objects[index].name);
      sources_.try_sources(*entry->second, [&](const LocatedObject& located) {
        download_file(leader_->get_clients(), get_run_id(), located, directory);
      });
    });
  }

  const std::unique_ptr<LeaderConnection> leader_;
  const std::unique_ptr<TemporaryDirectory> scratch_;
  const std::filesystem::path fetched_directory_;
  mutable SourceSelector sources_;
};

std::shared_ptr<const ParentRun> open_cluster_parent(
    std::unique_ptr<LeaderConnection> leader, const std::string& run_id,
    const std::filesystem::path& fetched_directory) {
  auto scratch = std::make_unique<TemporaryDirectory>();
  const std::filesystem::path input_directory = scratch->get_path() / kInputDirectoryName;
  create_directory(input_directory);
  SavedOutput output;
  retry_while_unavailable([&] {
    output = locate_output(*leader, run_id);
    const SyncSuspension suspension;
    write_input_files(input_directory, decode_input_bundle(download_bytes(
                                           leader->get_clients(), run_id, output.input_bundle)));
  });
  return std::make_shared<ClusterParent>(std::move(leader), run_id, std::move(output.manifest),
                                         std::move(scratch), fetched_directory);
}

}  // namespace

std::shared_ptr<const ParentRun> open_parent_run(const std::string& name,
                                                 const std::filesystem::path& cluster_file,
                                                 bool prefers_cluster) {
  if (std::error_code error; !std::filesystem::exists(name, error)) {
    if (cluster_file.empty())
      throw InputError("{} does not exist; for the id of a run on a cluster, add --cluster", name);
    return open_cluster_parent(std::make_unique<LeaderConnection>(cluster_file), name, {});
  }
  auto directory = std::make_shared<ParentRun>(name);
  const std::string source_run = read_source_run(name);
  if (cluster_file.empty() || source_run.empty() ||
      (!prefers_cluster && !directory->get_manifest().kept_checkpoints.empty()))
    return directory;
  auto leader = std::make_unique<LeaderConnection>(cluster_file);
  const std::string prefix =
      read_cluster_id(leader->get_cluster().get_credentials_directory()) + '/';
  if (!source_run.starts_with(prefix)) return directory;
  try {
    return open_cluster_parent(std::move(leader), source_run.substr(prefix.size()), name);
  } catch (const Error& error) {
    fmt::print(stderr, "note: cannot read {} from the cluster: {}\n", name, error.what());
    return directory;
  }
}

}  // namespace orbitwarp
