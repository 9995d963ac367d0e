#include <set>
#include <thread>

#include "base/errors.h"
#include "cluster/client/cluster_client.h"
#include "cluster/client/interrupted_error.h"
#include "cluster/rpc/queue_full_error.h"
#include "cluster/rpc/tls_connection.h"
#include "tools/sweep/executors.h"
#include "tools/sweep/expansion.h"
#include "tools/sweep/sweep_branches.h"

namespace orbitwarp {
namespace {

/// Fills a large cluster, and leaves room in its queue for other users.
constexpr std::uint32_t kDefaultJobCount = 500;
constexpr Milliseconds kPollInterval = 250ms;
/// Each attempt uploads the run's inputs.
constexpr Milliseconds kSubmissionRetryInterval = 2s;

bool has_failed(const RunStatus& status) {
  return status.has_ended() && status.state != RunState::kFinished;
}

class ClusterExecutor {
 public:
  ClusterExecutor(const SweepRequest& request, const RunDirectory& directory, SweepPlan plan,
                  SweepProgress& progress)
      : request_(request),
        directory_(directory),
        plan_(std::move(plan)),
        progress_(progress),
        client_(request.cluster_file, request.is_interrupted) {}

  void execute_runs(std::span<const SweepRun> runs) {
    try {
      for (const RunStatus& status :
           client_.list_runs({.states = {RunState::kFailed, RunState::kCancelled}}))
        previously_failed_ids_.insert(status.id);
      submit_and_collect_runs(runs);
    } catch (const InterruptedError&) {
      // run_sweep reports the interruption.
    }
    save_run_ids();
  }

 private:
  void submit_and_collect_runs(std::span<const SweepRun> runs) {
    while (!request_.is_interrupted() && !(runs.empty() && active_runs_.empty())) {
      if (!runs.empty() && active_runs_.size() < request_.job_count.value_or(kDefaultJobCount) &&
          SteadyClock::now() >= next_submission_time_ && try_submit_run(runs.front())) {
        runs = runs.subspan(1);
      } else {
        save_run_ids();
        std::this_thread::sleep_for(kPollInterval);
        collect_ended_runs();
      }
    }
  }

  void save_run_ids() {
    if (std::exchange(has_unsaved_ids_, false)) write_sweep_plan(directory_, plan_);
  }

  /// Returns false if the submission must be repeated later.
  bool try_submit_run(const SweepRun& run) {
    try {
      const std::string id = find_or_submit_run(run);
      active_runs_[id] = &run;
      plan_.run_ids[run.name] = id;
      has_unsaved_ids_ = true;
      return true;
    } catch (const QueueFullError& error) {
      postpone_submissions(error);
    } catch (const UnavailableError& error) {
      postpone_submissions(error);
    } catch (const Error& error) {
      progress_.record_failure(run, error.what());
      return true;
    }
    return false;
  }

  /// The key of an attempt contains the id of the previous one, so a repeated sweep also finds a
  /// submission whose id it did not save, whichever earlier attempts were deleted.
  std::string find_or_submit_run(const SweepRun& run) {
    const auto saved = plan_.run_ids.find(run.name);
    std::string id = saved == plan_.run_ids.end() ? "" : saved->second;
    if (!id.empty() && !previously_failed_ids_.contains(id) && !client_.find_runs({id}).empty())
      return id;
    const LoadedScenario loaded = load_sweep_run(request_, run);
    do {
      id = submit_attempt(run, loaded, id);
    } while (previously_failed_ids_.contains(id));
    return id;
  }

  /// `previous_id` is empty for the first attempt.
  std::string submit_attempt(const SweepRun& run, const LoadedScenario& loaded,
                             const std::string& previous_id) {
    RunTags tags = request_.tags;
    tags.settings = run.settings;
    const RunStart start = find_sweep_start(request_, run, loaded);
    const auto submit_with_key = [&](const std::string& idempotency_key) {
      return client_.submit_run(loaded, request_.run_options, tags, idempotency_key, start).id;
    };
    const std::string key = fmt::format("{}-{}-{}", plan_.id, run.fingerprint, previous_id);
    if (!previous_id.empty()) return submit_with_key(key);
    try {
      // Every release uses this key for the first attempt.
      return submit_with_key(fmt::format("{}-{}-0", plan_.id, run.name));
    } catch (const InputError&) {
      // A copy of the sweep may have submitted other inputs under that name.
      return submit_with_key(key);
    }
  }

  void postpone_submissions(const Error& error) {
    next_submission_time_ = SteadyClock::now() + kSubmissionRetryInterval;
    if (std::exchange(last_wait_reason_, error.what()) != error.what())
      fmt::print(stderr, "waiting for the cluster: {}\n", error.what());
  }

  void collect_ended_runs() {
    std::vector<RunStatus> statuses;
    std::vector<std::string> run_ids;
    run_ids.reserve(active_runs_.size());
    for (const auto& [id, run] : active_runs_) run_ids.push_back(id);
    try {
      statuses = client_.find_runs(run_ids);
    } catch (const Error& error) {
      fmt::print(stderr, "waiting for the cluster: {}\n", error.what());
      return;
    }
    std::map<std::string, const SweepRun*> unlisted_runs = std::exchange(active_runs_, {});
    for (const RunStatus& status : statuses) {
      auto entry = unlisted_runs.extract(status.id);
      if (entry.empty()) continue;
      progress_.record_status(*entry.mapped(), status);
      if (status.has_ended() && !request_.is_interrupted()) {
        collect_run(*entry.mapped(), status);
      } else {
        active_runs_.insert(std::move(entry));
      }
    }
    for (const auto& [id, run] : unlisted_runs) {
      progress_.record_failure(*run, fmt::format("run {} was deleted from the cluster", id));
    }
  }

  void collect_run(const SweepRun& run, const RunStatus& status) {
    if (has_failed(status)) {
      progress_.record_failure(run, fmt::format("run {} is in the state {}: {}", status.id,
                                                get_state_name(status.state), status.reason));
      return;
    }
    try {
      client_.fetch_run(status.id, request_.output_directory / run.name,
                        FetchMode::kReplaceEqualInputs);
      progress_.record_success(run);
    } catch (const InterruptedError&) {
      throw;
    } catch (const std::exception& error) {
      progress_.record_failure(run,
                               fmt::format("cannot fetch run {}: {}", status.id, error.what()));
    }
  }

  const SweepRequest& request_;
  const RunDirectory& directory_;
  SweepPlan plan_;
  bool has_unsaved_ids_ = false;
  SweepProgress& progress_;
  ClusterClient client_;
  SteadyClock::time_point next_submission_time_;
  std::string last_wait_reason_;
  std::set<std::string> previously_failed_ids_;
  /// The submitted runs that are not yet collected, by run id.
  std::map<std::string, const SweepRun*> active_runs_;
};

}  // namespace

void check_runs_fit_cluster(const SweepRequest& request, const SweepPlan& saved_plan,
                            std::span<const SweepRun> runs) {
  if (runs.empty()) return;
  ClusterClient client(request.cluster_file, request.is_interrupted);
  const auto is_submitted = [&](const SweepRun& run) {
    const auto saved = saved_plan.run_ids.find(run.name);
    return saved != saved_plan.run_ids.end() &&
           !std::ranges::all_of(client.find_runs({saved->second}), has_failed);
  };
  std::set<Settings> checked_variants;
  for (const SweepRun& run : runs) {
    if (request.is_interrupted()) return;
    try {
      if (checked_variants.contains(run.settings) || is_submitted(run)) continue;
      checked_variants.insert(run.settings);
      client.check_run_fits(load_sweep_run(request, run).scenario, request.run_options);
    } catch (const InterruptedError&) {
      return;
    } catch (const InputError& error) {
      throw InputError("{}: {}", run.name, error.what());
    }
  }
}

void execute_runs_on_cluster(const SweepRequest& request, const RunDirectory& directory,
                             const SweepPlan& plan, std::span<const SweepRun> runs,
                             SweepProgress& progress) {
  ClusterExecutor(request, directory, plan, progress).execute_runs(runs);
}

}  // namespace orbitwarp
