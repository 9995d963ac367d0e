#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/protocol/run_filter.h"
#include "cluster/protocol/run_record.h"
#include "model/scenario/loader.h"
#include "run/branching/parent_run.h"
#include "run/profile/run_profile.h"
#include "run/run_options.h"
#include "run/run_status.h"

namespace orbitwarp {

class LeaderConnection;

struct SubmittedRun {
  std::string id;
  RunDemand demand;
};

/// Which saved output a fetch may replace.
enum class FetchMode : std::uint8_t {
  /// Only that of an earlier fetch of the same run.
  kKeepOtherRuns,
  /// That of any run with the same inputs that has not saved more. For a sweep's own directories.
  kReplaceEqualInputs,
};

/// Submits and manages the runs of a cluster. Each call retries through a change of the leader, and
/// throws Error if the cluster stays unavailable. An unknown run id is an InputError. Thread-safe.
class ClusterClient {
 public:
  /// Another thread polls `is_interrupted`, and ignores its exceptions. Once it returns true,
  /// current and later calls throw InterruptedError.
  explicit ClusterClient(const std::filesystem::path& cluster_file,
                         std::function<bool()> is_interrupted = {});
  ~ClusterClient();

  /// Returns once the run is durable. While a run with the same non-empty
  /// `idempotency_key` exists, returns its id instead. Throws InputError if the run can never fit.
  /// The seed of `tags` is taken from the scenario. The run inherits output only from a parent that
  /// is on the cluster.
  SubmittedRun submit_run(const LoadedScenario& loaded, const RunOptions& options, RunTags tags,
                          const std::string& idempotency_key = "", const RunStart& start = {});

  /// A note, if the layout of `demand` is predicted to be slower than one machine.
  std::optional<std::string> check_layout(const RunDemand& demand);
  /// Throws InputError if the run can never fit the cluster.
  void check_run_fits(const Scenario& scenario, const RunOptions& options);

  RunStatus get_run_status(const std::string& run_id);
  /// Absent if the run has not started, or was executed by a release before 0.5.0.
  std::optional<RunProfile> find_run_profile(const std::string& run_id);

  // These three return the runs in the order of submission.

  /// All runs that match `filter`, which may take many requests.
  std::vector<RunStatus> list_runs(const RunFilter& filter);
  /// The last kRecentRunCount runs that match `filter`, and the earlier ones that have not ended.
  std::vector<RunStatus> list_recent_runs(const RunFilter& filter);
  /// Those of `run_ids` that exist.
  std::vector<RunStatus> find_runs(const std::vector<std::string>& run_ids);

  /// Returns when the run has ended or `observer` returns false. Outlasts outages of the cluster.
  /// Throws Error if the run is deleted meanwhile.
  RunStatus wait_for_run(const std::string& run_id, const StatusObserver& observer);

  /// Writes all that is saved so far to `output_directory`, and returns its simulated time. A
  /// repeated fetch into one directory transfers only what is missing. The kept checkpoints are
  /// transferred only with `includes_checkpoints`, or if the directory already has some.
  TimeNs fetch_run(const std::string& run_id, const std::filesystem::path& output_directory,
                   FetchMode mode = FetchMode::kKeepOtherRuns, bool includes_checkpoints = false);

  // These two return false, and change nothing, if the run does not match `filter`.

  /// Stops the run, unless it has ended, and keeps its saved output.
  bool cancel_run(const std::string& run_id, const RunFilter& filter = {});
  /// Stops the run and removes all of its data.
  bool delete_run(const std::string& run_id, const RunFilter& filter = {});

  /// The run's log from every node, each line prefixed with the node's name.
  std::string collect_logs(const std::string& run_id);

 private:
  std::unique_ptr<LeaderConnection> leader_;
};

}  // namespace orbitwarp
