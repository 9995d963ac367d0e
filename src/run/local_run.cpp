#include "run/local_run.h"

#include <algorithm>

#include "base/errors.h"
#include "base/failpoint.h"
#include "base/parallel.h"
#include "base/storage/object_file.h"
#include "model/scenario/model_changes.h"
#include "run/branching/inheritance.h"
#include "run/disk_check.h"
#include "run/local_generation.h"
#include "run/local_layout.h"
#include "run/profile/run_profiler.h"
#include "run/run_directory.h"
#include "run/time_ranges/local_range_host.h"
#include "run/time_ranges/range_execution.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kPollInterval = 100ms;
constexpr Milliseconds kProfileInterval = 1s;

LocalLayout choose_valid_layout(const Scenario& scenario, const RunOptions& options) {
  validate_run(scenario, options);
  return choose_local_layout(scenario, options, estimate_run(scenario));
}

void check_resumable(const RunDirectory& directory, const Manifest& saved,
                     const Manifest& requested, const Scenario& scenario) {
  const std::string path = directory.get_path();
  if (saved.origin.replay != requested.origin.replay)
    throw InputError("{} holds another run or replay; choose another --output", path);
  if (saved.inputs != requested.inputs) {
    const auto [saved_input, requested_input] =
        std::ranges::mismatch(saved.inputs, requested.inputs);
    // Both lists are sorted by name, so the lesser name is changed or absent in the other.
    const bool is_new =
        saved_input == saved.inputs.end() ||
        (requested_input != requested.inputs.end() && requested_input->name < saved_input->name);
    throw InputError(
        "cannot resume {}: it was started with another scenario, --set or input file ({} differs)",
        path, is_new ? requested_input->name : saved_input->name);
  }
  // The machine process does the same, but only after the directory has changed.
  if (!saved.is_finished() && saved.model_version != requested.model_version)
    prepare_continuation(scenario, saved.model_version, path);
  if (saved.committed_ns > 0 && !saved.is_finished() && saved.checkpoints.empty()) {
    throw InputError("cannot resume {}: it was fetched from a cluster and has no checkpoint", path);
  }
  const std::vector<ObjectInfo> objects = saved.list_objects();
  run_in_parallel(objects.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    check_object(directory.get_object_directory(), objects[index]);
  });
}

/// A power loss can damage the file, since a running run does not sync it. No result depends on it.
std::optional<RunProfile> read_profile_if_intact(const RunDirectory& directory) {
  try {
    return read_run_profile(directory.get_path());
  } catch (const Error&) {
    return std::nullopt;
  }
}

class LocalRun {
 public:
  LocalRun(const LoadedScenario& loaded, const LocalRunRequest& request,
           const StatusObserver& observer)
      : scenario_(loaded.scenario),
        options_(request.options.execution),
        action_file_(request.action_file),
        retains_agents_(request.retains_agents),
        cut_seed_(request.cut_seed),
        observer_(observer),
        end_epoch_(request.end_epoch.value_or(scenario_.get_epoch_count())),
        layout_(choose_valid_layout(loaded.scenario, request.options)),
        directory_(request.output_directory),
        manifest_(create_initial_manifest(loaded)) {
    manifest_.origin = request.start.origin;
    if (const std::optional<Manifest> saved = directory_.find_manifest()) {
      if (!request.resume) {
        throw InputError(
            "{} already holds a run; pass --resume to continue it, or choose another --output",
            request.output_directory.string());
      }
      check_resumable(directory_, *saved, manifest_, scenario_);
      manifest_ = *saved;
      if (!manifest_.is_finished()) ++manifest_.execution.restarts;
    } else {
      directory_.check_unused();
      // The links of an episode depend on actions that are not yet known.
      if (action_file_.empty()) check_output_fits(scenario_, directory_.get_path());
      manifest_.execution = {.processes = layout_.machine.process_count, .machines = 1};
      directory_.commit_manifest(manifest_);
      crash_at_failpoint("run_after_first_manifest");
    }
    // The statistics of an earlier model version cannot start a branch.
    if (!manifest_.is_finished() && action_file_.empty() &&
        manifest_.model_version == kModelVersion)
      manifest_.keep_epochs = choose_keep_epochs(scenario_, request.options);
    previous_wall_s_ = manifest_.execution.wall_s;
    directory_.write_inputs(loaded.bundle);
    directory_.remove_unreferenced_files(manifest_);
    if (request.start.parent && manifest_.committed_ns == 0) inherit_output(request.start);
  }

  RunStatus execute_run() {
    RestartPolicy restart_policy;
    while (manifest_.get_end_epoch() < end_epoch_ && !is_stopped_) {
      const std::optional<MachineFailed> failure = execute_generation();
      profiler_.end_generation(failure);
      directory_.remove_unreferenced_files(manifest_);
      if (!failure) continue;
      if (failure->kind == MachineFailed::Kind::kDiskFull) {
        throw Error("{}; free disk space, then continue with --resume", failure->message);
      }
      if (const auto reason =
              restart_policy.record_failure(*failure, get_committed_position(manifest_))) {
        write_summary();
        throw Error("the run failed: {}", *reason);
      }
      ++manifest_.execution.restarts;
      is_stopped_ = !observer_(get_status(RunState::kRecovering, failure->message));
    }
    crash_at_failpoint("run_before_summary");
    write_summary();
    return get_status(manifest_.is_finished() ? RunState::kFinished : RunState::kCancelled);
  }

 private:
  void inherit_output(const RunStart& start) {
    std::optional<Manifest> manifest = inherit_state(manifest_, start.parent->get_manifest(),
                                                     start.inheritance, scenario_.epoch_ns);
    if (!manifest) return;
    pause_at_failpoint("before_inheritance");
    try {
      start.parent->copy_objects(manifest->list_objects(), directory_.get_object_directory());
    } catch (const std::runtime_error& error) {
      fmt::print(stderr, "note: starting from time 0 instead, since {} cannot be read: {}\n",
                 start.parent->get_name(), error.what());
      return directory_.remove_unreferenced_files(manifest_);
    }
    crash_at_failpoint("run_before_inherited_manifest");
    manifest_ = std::move(*manifest);
    directory_.commit_manifest(manifest_);
  }

  /// Returns nothing if the generation finished or was stopped.
  std::optional<MachineFailed> execute_generation() {
    const MachineJob job{.generation = create_generation_name(manifest_.execution.restarts),
                         .machines = {layout_.machine},
                         .options = options_,
                         .model_version = manifest_.model_version,
                         .input_directory = directory_.get_input_directory(),
                         .object_directory = directory_.get_object_directory(),
                         .action_file = action_file_,
                         .retains_agents = retains_agents_,
                         .first_epoch = manifest_.get_end_epoch(),
                         .end_epoch = end_epoch_,
                         .start_ns = manifest_.committed_ns,
                         .stop_ns = scenario_.get_boundary_ns(end_epoch_),
                         .cuts_epochs = action_file_.empty() && !retains_agents_,
                         .cut_seed = cut_seed_,
                         .checkpoints = manifest_.checkpoints,
                         .statistics = manifest_.statistics,
                         .keep_epochs = manifest_.keep_epochs,
                         .origin = manifest_.origin};
    profiler_.start_generation(job, read_profile_if_intact(directory_));
    TaskGroup tasks;
    std::unique_ptr<Execution> execution = start_execution(job, tasks);
    while (true) {
      if (const auto segments = execution->take_segments(kPollInterval); !segments.empty()) {
        // The test of a crash after the first checkpoint needs a commit of that alone.
        const bool is_divided = !layout_.time_ranges && segments.size() > 1 &&
                                is_failpoint_active("commit_one_segment");
        if (is_divided) commit_segments(std::span(segments).first(1));
        commit_segments(std::span(segments).subspan(is_divided ? 1 : 0));
        execution->acknowledge_commit(manifest_.committed_ns);
      }

      profiler_.record_progress(*execution);
      if (has_elapsed(profile_time_, kProfileInterval)) write_interim_profile();
      RunStatus status = get_status(RunState::kRunning);
      execution->update_status(status);
      is_stopped_ = !observer_(status);
      if (manifest_.get_end_epoch() == end_epoch_) {
        // Unlike time ranges, a single generation writes no file after its last commit.
        if (!layout_.time_ranges) exiting_execution_ = std::move(execution);
        return std::nullopt;
      }
      if (is_stopped_) return std::nullopt;
      if (auto failure = execution->get_failure()) return failure;
    }
  }

  std::unique_ptr<Execution> start_execution(const MachineJob& job, TaskGroup& tasks) const {
    if (!layout_.time_ranges) return std::make_unique<LocalGeneration>(job);
    return std::make_unique<RangeExecution>(
        job, manifest_.has_partial_epoch, *layout_.time_ranges,
        std::make_unique<LocalRangeHost>(job.object_directory, tasks));
  }

  void commit_segments(std::span<const CompleteSegment> segments) {
    const std::vector<ObjectInfo> superseded_objects = advance_manifest(manifest_, segments);
    manifest_.execution.processes = layout_.machine.process_count;
    manifest_.execution.wall_s = previous_wall_s_ + get_elapsed_s(start_time_);
    crash_at_failpoint("run_before_commit");
    directory_.commit_manifest(manifest_);
    crash_at_failpoint("run_after_commit");
    profiler_.record_commit(segments, {{layout_.machine.name, SteadyClock::now()}});
    for (const ObjectInfo& object : superseded_objects) {
      std::filesystem::remove(directory_.get_object_directory() / object.name);
    }
  }

  void write_interim_profile() {
    profile_time_ = SteadyClock::now();
    const SyncSuspension suspension;
    try {
      directory_.write_profile(profiler_.get_profile().value());
    } catch (const std::system_error&) {
      // A full disk is reported by the next write that the run depends on.
    }
  }

  void write_summary() const {
    directory_.write_summary(manifest_.execution);
    if (const std::optional<RunProfile> profile = profiler_.get_profile())
      directory_.write_profile(*profile);
  }

  RunStatus get_status(RunState state, const std::string& reason = "") const {
    return {.name = scenario_.name,
            .state = state,
            .reason = reason,
            .committed_ns = manifest_.committed_ns,
            .simulated_ns = manifest_.committed_ns,
            .duration_ns = manifest_.duration_ns,
            .restarts = manifest_.execution.restarts};
  }

  const SteadyClock::time_point start_time_ = SteadyClock::now();
  RunProfiler profiler_;
  SteadyClock::time_point profile_time_ = start_time_;
  const Scenario& scenario_;
  const ExecutionOptions options_;
  const std::filesystem::path action_file_;
  const bool retains_agents_;
  const std::optional<std::uint64_t> cut_seed_;
  const StatusObserver& observer_;
  const Epoch end_epoch_;
  const LocalLayout layout_;
  const RunDirectory directory_;
  Manifest manifest_;
  double previous_wall_s_ = 0;
  bool is_stopped_ = false;
  /// Its processes release their memory while the summary is written.
  std::unique_ptr<Execution> exiting_execution_;
};

}  // namespace

RunStatus run_locally(const LoadedScenario& loaded, const LocalRunRequest& request,
                      const StatusObserver& observer) {
  return LocalRun(loaded, request, observer).execute_run();
}

}  // namespace orbitwarp
