#include "cluster/leader/execution/coordinator.h"

#include <fmt/format.h>
#include <unistd.h>

#include <ranges>

#include "base/version.h"
#include "cluster/leader/execution/cluster_range_host.h"
#include "cluster/leader/execution/machine_jobs.h"
#include "cluster/leader/execution/remote_generation.h"
#include "cluster/scheduler/mirror_allocation.h"
#include "run/pace_meter.h"
#include "run/time_ranges/range_execution.h"

namespace orbitwarp {
namespace {

using FailureKind = MachineFailed::Kind;

/// Segments and failures end the wait at once; only a fence is noticed this late.
constexpr Milliseconds kFencePollInterval = 200ms;
/// A preempted generation that has not committed after this long loses its uncommitted work.
constexpr Milliseconds kPreemptionTimeout = 10s;

std::string describe_nodes(const MachineInfo& machine) {
  return machine.mirror ? fmt::format("{} (mirror {})", machine.name, machine.mirror->name)
                        : machine.name;
}

}  // namespace

Coordinator::Coordinator(const LeaderContext& leader, std::string run_id, NodeResources layout,
                         std::shared_ptr<RunProfiler> profiler, std::function<void()> on_end,
                         std::optional<MachineJob> adopted_job,
                         std::shared_ptr<StandbyGeneration> standby)
    : leader_(leader),
      run_id_(std::move(run_id)),
      layout_(std::move(layout)),
      profiler_(std::move(profiler)),
      adopted_job_(std::move(adopted_job)),
      standby_(std::move(standby)),
      thread_([this, on_end = std::move(on_end)](const std::stop_token& stop_token) {
        run_generation(stop_token);
        has_ended_ = true;
        on_end();
      }) {}

void Coordinator::run_generation(const std::stop_token& stop_token) {
  try {
    start_generation(stop_token);
    commit_until_end(stop_token);
  } catch (const FencedError&) {
    // The scheduler decides from the record whether another generation follows.
  } catch (const std::exception& error) {
    failure_ = classify_leader_exception(error);
    is_blocked_ = dynamic_cast<const MissingObjectError*>(&error) != nullptr;
  }
  standby_.reset();
  if (execution_) {
    profiler_->record_progress(*execution_);
    log_dropped_copies();
    // A copy may have reported different output during the last commit.
    if (auto failure = execution_->get_failure(); failure && failure->forbids_replay) {
      // The scheduler does not log the failure of a run that has ended.
      if (!failure_) leader_.append_log(run_id_, failure->message);
      failure_ = std::move(failure);
    }
  }
  profiler_->end_generation(failure_);
  if (failure_) reclassify_failure();
  std::unique_lock lock(status_mutex_);
  const std::unique_ptr<Execution> execution = std::move(execution_);
  commit_error_ = failure_ ? failure_->message : "";
  lock.unlock();
}

void Coordinator::reclassify_failure() {
  FailureKind& kind = failure_->kind;
  is_blocked_ |= kind == FailureKind::kDiskFull;
  const bool has_node_changed = leader_.nodes.get_change_count() != initial_change_count_;
  const bool has_failed_to_start = !execution_ && !failure_->node_name.empty();
  if (kind == FailureKind::kPeerLost &&
      (has_node_changed || (execution_ ? leader_.links.describe_cut_link(job_.machines).has_value()
                                       : !has_failed_to_start))) {
    failure_origin_ = FailureOrigin::kReported;
  } else if (kind == FailureKind::kDiskFull ||
             (has_failed_to_start && kind != FailureKind::kFatal)) {
    failure_origin_ = FailureOrigin::kNode;
  } else if (kind == FailureKind::kPeerLost) {
    // A loss that no fault of a node or a link explains may repeat forever, so it counts as a
    // crash.
    failure_origin_ = FailureOrigin::kConnection;
    kind = FailureKind::kCrash;
  } else if (RunStatus status; kind == FailureKind::kFatal && execution_ && !adopted_job_) {
    execution_->update_status(status);
    if (status.workers.empty()) failure_origin_ = FailureOrigin::kLoading;
  }
  // If etcd has lost writes, the segments of an adopted generation may not fit the record.
  if (kind == FailureKind::kFatal && adopted_job_ && !failure_->forbids_replay)
    kind = FailureKind::kCrash;
}

bool Coordinator::is_recomputation_impossible() const {
  return record_.needs_recomputation && record_.model_version != kModelVersion && failure_ &&
         failure_->kind == FailureKind::kFatal;
}

void Coordinator::start_generation(const std::stop_token& stop_token) {
  if (standby_ && !standby_->wait_until_ready(stop_token)) standby_.reset();
  // An attempt that finds no copy of what the machines need is no restart.
  const RunRecord previous = leader_.runs.find_record(run_id_).value();
  ObjectLocations locations(leader_.nodes, run_id_);
  auto [manifest, stored_profile] = locations.download_manifest_and_profile(
      previous.needs_recomputation ? previous.initial_manifest : previous.manifest);
  std::vector<ObjectInfo> objects = manifest.list_state_objects();
  objects.push_back(previous.input_bundle);
  locations.require_objects(objects);

  const auto advance_generation = [&](RunRecord& record) {
    if (!record.needs_execution() || record.sequence != previous.sequence)
      throw FencedError("the record of run {} has changed", run_id_);
    if (!record.is_queued()) ++record.restarts;
    ++record.generation;
    record.is_suspended = false;
  };
  record_ = adopted_job_ ? previous : leader_.runs.update_record(run_id_, advance_generation);
  const MachineJob& job = job_ =
      adopted_job_ ? *adopted_job_ : create_machine_job(leader_.nodes, record_, manifest, layout_);
  // Each time range has a job of its own.
  if (!adopted_job_ && !record_.demand.time_ranges) assign_checkpoint_readers(job_, locations);
  if (standby_ && !standby_->try_assign_job(job_)) standby_.reset();
  profiler_->start_generation(job, stored_profile);
  // A generation that was fenced during its adoption must stay fenced.
  record_.generation = find_generation_counter(job.generation).value();
  manifest.execution.restarts = record_.restarts;
  manifest.execution.machines = job.machines.size();
  manifest.execution.mirrors = list_copies(job.machines).size() - job.machines.size();
  manifest.execution.processes = 0;
  for (const MachineInfo& machine : job.machines)
    manifest.execution.processes += machine.process_count;
  leader_.append_log(
      run_id_,
      fmt::format("generation {} {} at epoch {}{} with {} processes on {} machines: {}",
                  record_.generation,
                  adopted_job_ ? "is adopted" : (standby_ ? "takes over" : "starts"),
                  manifest.get_end_epoch(),
                  manifest.has_partial_epoch ? fmt::format(" ({} ns)", manifest.committed_ns) : "",
                  manifest.execution.processes, job.machines.size(),
                  fmt::join(std::views::transform(job.machines, describe_nodes), ", ")));

  const bool is_complete = locations.has_objects(manifest.list_objects());
  committer_.emplace(leader_, record_, std::move(manifest), *profiler_,
                     is_complete ? std::optional(initial_change_count_) : std::nullopt);
  std::unique_ptr<Execution> execution = start_execution(job, locations.locate_objects(objects));
  standby_.reset();
  const std::scoped_lock lock(status_mutex_);
  execution_ = std::move(execution);
}

std::unique_ptr<Execution> Coordinator::start_execution(
    const MachineJob& job, const std::vector<LocatedObject>& objects) const {
  const std::uint32_t range_count =
      count_time_ranges(record_.demand, layout_.size(), layout_.begin()->second);
  // The recomputation of an unfinished run may end within an epoch, which time ranges cannot.
  if (range_count > 1 && !adopted_job_ && job.stop_ns == record_.duration_ns &&
      divide_machines(job.machines, range_count).size() > 1) {
    TimeRangePlan plan = record_.demand.time_ranges.value();
    plan.range_count = range_count;
    // The first range also carries the commits, so it gets a node without etcd if there is one.
    MachineJob range_job = job;
    std::ranges::stable_partition(range_job.machines, [&](const MachineInfo& machine) {
      return leader_.nodes.get_node(machine.name).report.value().etcd_pid == 0;
    });
    return std::make_unique<RangeExecution>(
        range_job, committer_->has_partial_epoch(), plan,
        std::make_unique<ClusterRangeHost>(leader_.nodes, run_id_, objects.back()));
  }
  auto generation = std::make_unique<RemoteGeneration>(leader_.nodes, leader_.links, run_id_, job);
  // Two rounds, because a prepared machine does not wait long for the others.
  if (!adopted_job_) generation->copy_objects(objects);
  if (!adopted_job_ && !standby_) generation->prepare_machines(record_.input_bundle);
  if (standby_) standby_->release_machines();
  generation->start_machines(committer_->get_position());
  return generation;
}

NodeResources Coordinator::get_layout() const {
  const std::scoped_lock lock(status_mutex_);
  const NodeResources layout = remove_unused_nodes(layout_, [&](const std::string& name) {
    return !execution_ || execution_->uses_machine(name);
  });
  // An empty layout would mean that the run waits.
  return layout.empty() ? layout_ : layout;
}

void Coordinator::release_mirror(const std::string& node_name) {
  const std::scoped_lock lock(status_mutex_);
  if (execution_) execution_->release_copy(node_name, "its node has no room left for it");
}

std::vector<DroppedCopy> Coordinator::list_dropped_copies() const {
  const std::scoped_lock lock(status_mutex_);
  return execution_ ? execution_->list_dropped_copies() : std::vector<DroppedCopy>();
}

void Coordinator::log_dropped_copies() {
  const std::vector<DroppedCopy> copies = execution_->list_dropped_copies();
  for (const DroppedCopy& copy :
       copies | std::views::drop(std::exchange(logged_drop_count_, copies.size()))) {
    leader_.append_log(run_id_, fmt::format("generation {} drops its copy on {}: {}",
                                            record_.generation, copy.machine, copy.reason));
  }
}

bool Coordinator::is_fenced() const {
  return !leader_.runs.is_current_generation(run_id_, record_.generation);
}

void Coordinator::record_suspension() {
  leader_.runs.update_record(run_id_, [&](RunRecord& record) {
    if (record.generation != record_.generation) return;
    record.is_suspended = true;
    ++record.suspensions;
  });
}

void Coordinator::commit_until_end(const std::stop_token& stop_token) {
  std::vector<CompleteSegment> segments;
  PaceMeter pace_meter(job_);
  constexpr auto kNever = SteadyClock::time_point::max();
  SteadyClock::time_point first_error_time = kNever;
  SteadyClock::time_point suspension_time = kNever;
  while (!failure_ && !stop_token.stop_requested() && !is_fenced()) {
    if (is_suspending_) {
      if (suspension_time == kNever) execution_->request_checkpoint();
      suspension_time = std::min(suspension_time, SteadyClock::now());
      if (is_preempted_ && has_elapsed(suspension_time, kPreemptionTimeout))
        return record_suspension();
    }
    const bool has_backlog = !segments.empty() && first_error_time == kNever;
    for (CompleteSegment& segment :
         execution_->take_segments(has_backlog ? 0ms : kFencePollInterval))
      pace_meter.record_segment(segments.emplace_back(std::move(segment)));
    committer_->set_pace_factor(pace_meter.get_pace_factor());
    profiler_->record_progress(*execution_);
    log_dropped_copies();
    std::string commit_error;
    try {
      if (!segments.empty()) {
        execution_->replace_lost_shares(segments);
        // Copying all that accumulated during a change of the leader would prolong the stall.
        const bool ends_stall =
            adopted_job_ && committer_->get_position().time_ns == record_.committed_ns;
        const std::size_t count = ends_stall ? 1 : committer_->choose_segment_count(segments);
        committer_->commit_segments(std::span(segments).first(count));
        segments.erase(segments.begin(), segments.begin() + count);
        const CommitPosition position = committer_->get_position();
        const bool is_complete = position.time_ns == job_.stop_ns;
        has_progressed_ = has_progressed_ || is_complete ||
                          has_regular_checkpoint({job_.first_epoch, job_.start_ns}, position);
        if (is_complete) return;
        if (is_suspending_) return record_suspension();
        // A recomputation commits only at its end, so it would lose all its work.
        if (pace_meter.needs_new_generation() && segments.empty() && !record_.needs_recomputation) {
          leader_.append_log(run_id_,
                             fmt::format("generation {} ends to plan more checkpoints: it takes "
                                         "{:.1f} times the predicted wall time",
                                         record_.generation, pace_meter.get_pace_factor()));
          return record_suspension();
        }
        execution_->acknowledge_commit(position.time_ns);
      }
      first_error_time = kNever;
    } catch (const UnavailableError& error) {
      // The only copy may be corrupt or gone, and then only a replay helps.
      first_error_time = std::min(first_error_time, SteadyClock::now());
      if (has_elapsed(first_error_time, kLossTimeout)) throw;
      commit_error = error.what();
    }
    // A replay need not repeat a backlog that can still be committed.
    if (segments.empty() || !commit_error.empty()) failure_ = execution_->get_failure();
    const std::scoped_lock lock(status_mutex_);
    commit_error_ = commit_error;
  }
}

std::vector<MachineMeasurement> Coordinator::list_measurements() const {
  const std::scoped_lock lock(status_mutex_);
  return execution_ ? execution_->list_measurements() : std::vector<MachineMeasurement>();
}

void Coordinator::update_status(RunStatus& status) const {
  const std::string marker_error = leader_.runs.get_marker_error(run_id_);
  const std::scoped_lock lock(status_mutex_);
  const std::string& commit_error = marker_error.empty() ? commit_error_ : marker_error;
  status.coordinator = {leader_.node_name, getpid()};
  if (execution_) execution_->update_status(status);
  if (status.state != RunState::kHalted && !commit_error.empty()) {
    status.state = RunState::kHalted;
    status.reason = commit_error;
  }
}

}  // namespace orbitwarp
