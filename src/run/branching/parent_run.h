#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/storage/manifest.h"
#include "model/scenario/loader.h"

namespace orbitwarp {

struct Statistics;

/// The run that a branch or a replay starts from. Nothing here changes it. This class reads a run
/// directory, and a subclass reads a cluster.
class ParentRun {
 public:
  /// Throws InputError unless `directory` holds a run.
  explicit ParentRun(const std::filesystem::path& directory);
  virtual ~ParentRun() = default;

  /// As the user has given it.
  const std::string& get_name() const { return name_; }
  /// Empty unless a cluster has the run.
  const std::string& get_run_id() const { return run_id_; }
  /// It has the run's input/, and so stands for its scenario.
  const std::filesystem::path& get_directory() const { return directory_; }
  const Manifest& get_manifest() const { return manifest_; }

  /// The overrides with which this program gives the run's results, which is none unless an earlier
  /// release stored it. Throws InputError if the run is a replay, or if no overrides do.
  std::vector<std::string> list_model_overrides() const;

  /// Leaves a durable and intact copy of each of `objects`, which the manifest lists, in
  /// `directory`.
  virtual void copy_objects(const std::vector<ObjectInfo>& objects,
                            const std::filesystem::path& directory) const;
  /// By epoch, for those that are completely committed.
  virtual std::vector<std::uint64_t> read_epoch_digests() const;

 protected:
  ParentRun(std::string name, std::string run_id, std::filesystem::path directory,
            Manifest manifest);

 private:
  const std::string name_;
  const std::string run_id_;
  const std::filesystem::path directory_;
  const Manifest manifest_;
};

/// Those of the epochs before `end_epoch`.
std::vector<std::uint64_t> list_epoch_digests(const Statistics& statistics, Epoch end_epoch);

/// Where a new run starts. The default is time 0.
struct RunStart {
  /// For the manifest at time 0.
  RunOrigin origin{};
  /// If its objects cannot be had, the run starts from time 0 instead, with the same result.
  std::shared_ptr<const ParentRun> parent{};
  Inheritance inheritance{};
};

/// A branch or a replay.
struct DerivedRun {
  LoadedScenario loaded;
  RunStart start;
  /// Why it starts earlier than its parent's checkpoints would allow. May be empty.
  std::string restriction{};
};

/// Says from which time `run` is simulated, and for time 0 why.
std::string describe_start(const DerivedRun& run);

}  // namespace orbitwarp
