#include "cluster/scheduler/scheduler.h"

#include <spdlog/spdlog.h>

#include "base/storage/disk_reserve.h"
#include "cluster/leader/copy_writer.h"
#include "cluster/leader/execution/generation_adoption.h"
#include "cluster/scheduler/layout_choice.h"
#include "cluster/scheduler/probe_plan.h"

namespace orbitwarp {
namespace {

constexpr const char* kTooFewNodesReason =
    "fewer than two nodes are up, and output is saved on two";

/// Long enough for the node directory to notice a node that has just died.
constexpr Milliseconds kRestartDelay = 500ms;
constexpr Milliseconds kBlockedRestartDelay = 3s;
constexpr Milliseconds kNetworkRepairDelay = 60s;

Resources get_capacity(const NodeReport& report, std::uint64_t disk_bytes, std::size_t node_index) {
  return {.slots = report.slots,
          .cores = report.cores,
          .memory_bytes = static_cast<std::int64_t>(report.memory_bytes),
          .disk_bytes = static_cast<std::int64_t>(disk_bytes) - kDiskReserveBytes,
          .runs_etcd = report.etcd_pid != 0,
          .node_index = node_index};
}

/// Of the run's estimated output. Early traffic writes it faster than the simulated time passes.
double get_remaining_share(const RunRecord& record) {
  const double checkpoint_bytes = record.demand.checkpoint_bytes;
  const double output_bytes =
      std::max(record.demand.disk_bytes - kCheckpointsPerCopy * checkpoint_bytes, 1.0);
  if (record.needs_recomputation) return record.size_bytes ? *record.size_bytes / output_bytes : 1;
  const double written_share = (record.size_bytes.value_or(0) - checkpoint_bytes) / output_bytes;
  return 1 - std::clamp(written_share,
                        static_cast<double>(record.committed_ns) / record.duration_ns, 1.0);
}

/// The nodes that share their host with another. The runs on each stall the others, and so would a
/// probe, so only their pauses count.
NodeNames list_colocated_nodes(const std::vector<NodeState>& nodes) {
  std::map<std::string_view, std::size_t> node_counts;
  for (const NodeState& node : nodes) ++node_counts[node.endpoint.host];
  NodeNames names;
  for (const NodeState& node : nodes) {
    if (node_counts[node.endpoint.host] > 1) names.insert(node.name);
  }
  return names;
}

Milliseconds get_restart_delay(const Coordinator& failed, const NodeDirectory& nodes) {
  if (failed.is_blocked()) return kBlockedRestartDelay;
  const auto is_up = [&](const auto& node) { return nodes.is_node_up(node.first); };
  return std::ranges::all_of(failed.get_layout(), is_up) ? kRestartDelay : 0ms;
}

/// Whether a queued run has got nodes that other runs still hold.
bool is_any_run_awaiting_suspension(std::span<const QueueEntry> queue,
                                    std::span<const QueueDecision> decisions) {
  for (std::size_t index = 0; index < queue.size(); ++index) {
    if (queue[index].layout.empty() && decisions[index].layout.empty() &&
        !decisions[index].next_layout.empty())
      return true;
  }
  return false;
}

}  // namespace

Scheduler::Scheduler(const LeaderContext& leader)
    : leader_(leader),
      runs_(adopt_generations()),
      thread_([this](const std::stop_token& stop_token) {
        do {
          try {
            handle_ended_generations();
            record_node_usage();
            apply_queue_policy();
            fence_blocked_run();
          } catch (const std::exception& error) {
            spdlog::warn("scheduler: {}", error.what());
          }
        } while (wakeup_.wait_for(stop_token, 250ms));
      }) {}

std::map<std::string, Scheduler::ActiveRun> Scheduler::adopt_generations() {
  std::map<std::string, MachineJob> jobs = claim_generations(leader_);
  std::map<std::string, ActiveRun> runs;
  for (const RunRecord& record : leader_.runs.list_resident_records()) {
    if (!jobs.contains(record.id)) continue;
    const MachineJob& job = jobs.at(record.id);
    NodeResources layout;
    for (const MachineInfo& machine : job.machines) {
      layout[machine.name] = get_machine_resources(record.demand, job.machines.size(),
                                                   machine.process_count, machine.core_count);
      if (machine.mirror) layout[machine.name].mirror_node = machine.mirror->name;
    }
    start_coordinator(runs[record.id], record.id, layout, job);
  }
  return runs;
}

void Scheduler::start_coordinator(ActiveRun& run, const std::string& run_id,
                                  const NodeResources& layout,
                                  std::optional<MachineJob> adopted_job) {
  run.start_time = SteadyClock::now();
  run.is_progress_recorded = false;
  run.is_preempted = false;
  run.is_fenced = false;
  run.is_adopted = adopted_job.has_value();
  run.coordinator = std::make_unique<Coordinator>(
      leader_, run_id, layout, run.profiler, [this] { notify_change(); }, std::move(adopted_job),
      run.switcher.start_generation(layout));
}

void Scheduler::check_demand(const RunDemand& demand) const {
  const std::vector<NodeState> nodes = leader_.nodes.list_nodes();
  const auto known_node =
      std::ranges::find_if(nodes, [](const NodeState& node) { return node.report.has_value(); });
  if (known_node == nodes.end()) throw UnavailableError("no node has reported its capacity");
  NodeResources capacities;
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeState& node = nodes[index];
    // A node that has not been up is taken to be like the others.
    const NodeReport report = node.report.value_or(*known_node->report);
    if (node.membership == Membership::kActive)
      capacities[node.name] = get_capacity(report, report.disk_total_bytes, index);
  }
  if (capacities.size() < kCopyCount) {
    throw InputError(
        "output is saved on two nodes, but the cluster has {}; add one with `orbitwarp cluster "
        "add`, or use `orbitwarp run`",
        capacities.size());
  }
  const Admission admission = choose_layout(demand, capacities, capacities);
  if (admission.layout.empty())
    throw InputError("the run can never fit this cluster: {}", admission.reason);
}

void Scheduler::remove_archived_runs(const std::vector<RunRecord>& resident_records) {
  std::set<std::string_view> resident_ids;
  for (const RunRecord& record : resident_records) resident_ids.insert(record.id);
  const std::scoped_lock lock(mutex_);
  std::erase_if(runs_, [&](const auto& entry) {
    const auto& [id, run] = entry;
    return !resident_ids.contains(id) && (!run.coordinator || run.coordinator->has_ended());
  });
}

std::optional<std::string> Scheduler::handle_failure(const RunRecord& record, ActiveRun& run,
                                                     const Coordinator& failed) {
  const MachineFailed& failure = run.last_failure.emplace(failed.get_failure().value());
  leader_.append_log(record.id,
                     fmt::format("generation {} failed: {}", record.generation, failure.message));
  run.is_blocked = failed.is_blocked();
  run.next_start_time = SteadyClock::now() + get_restart_delay(failed, leader_.nodes);
  if (fault_avoidance_.record_failure(run.failures, failure, failed.get_failure_origin(),
                                      failed.get_layout()))
    return run.restart_policy.record_failure(failure,
                                             {record.committed_epoch, record.committed_ns});
  if (run.failures.awaits_network_repair()) {
    run.is_blocked = true;
    run.next_start_time = SteadyClock::now() + kNetworkRepairDelay;
  }
  return std::nullopt;
}

void Scheduler::handle_ended_generations() {
  const std::vector<RunRecord> records = leader_.runs.list_resident_records();
  remove_archived_runs(records);
  std::map<std::string, std::string> failure_reasons;
  std::set<std::string> unrecomputable_ids;
  for (const RunRecord& record : records) {
    const std::scoped_lock lock(mutex_);
    const auto entry = runs_.find(record.id);
    if (entry == runs_.end()) continue;
    ActiveRun& run = entry->second;
    const bool is_executing = run.coordinator && !run.coordinator->has_ended();
    if (run.coordinator && run.coordinator->has_progressed() &&
        !std::exchange(run.is_progress_recorded, true))
      fault_avoidance_.record_progress(run.failures, run.coordinator->get_layout());
    if (is_executing) continue;
    const std::unique_ptr<Coordinator> ended = std::move(run.coordinator);
    if (!record.needs_execution()) {
      if (ended) user_ranks_[record.tags.user] = ++last_user_rank_;
      runs_.erase(entry);
    } else if (ended && !ended->get_failure()) {
      run.last_failure.reset();
    } else if (ended) {
      if (const auto reason = handle_failure(record, run, *ended)) {
        failure_reasons[record.id] = *reason;
        if (ended->is_recomputation_impossible()) unrecomputable_ids.insert(record.id);
      }
    }
  }
  for (const auto& failed : failure_reasons) {
    leader_.runs.update_record(failed.first, [&](RunRecord& record) {
      if (!record.needs_execution()) return;
      if (unrecomputable_ids.contains(record.id)) record.recomputation_error = failed.second;
      record.end_run(RunState::kFailed, failed.second);
    });
  }
}

std::optional<std::string> Scheduler::check_layout(const RunDemand& demand) const {
  const NodeResources capacities = get_capacities();
  const double round_trip_s = leader_.nodes.get_round_trip_s();
  const auto note = describe_missing_mirrors(
      choose_machine_count(demand, capacities, round_trip_s, 1), capacities);
  return note ? note : describe_slow_layout(demand, capacities, round_trip_s);
}

NodeResources Scheduler::get_capacities() const {
  NodeResources capacities;
  const std::vector<NodeState> nodes = leader_.nodes.list_nodes();
  std::map<std::string, NodeCondition> conditions = node_speeds_.get_conditions();
  const NodeNames colocated_names = list_colocated_nodes(nodes);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeState& node = nodes[index];
    if (!node.accepts_work()) continue;
    const NodeReport& report = *node.report;
    Resources& capacity = capacities[node.name] =
        get_capacity(report, report.disk_error.empty() ? report.disk_free_bytes : 0, index);
    capacity.is_suspect = !describe_node_fault(node).empty();
    capacity.condition = colocated_names.contains(node.name)
                             ? conditions[node.name].exclude_contention()
                             : conditions[node.name];
  }
  for (const std::string& name : leader_.links.select_excluded_nodes()) {
    if (capacities.contains(name)) capacities[name].has_cut_link = true;
  }
  return capacities;
}

std::string Scheduler::describe_node_fault(const NodeState& node) const {
  if (node.report && !node.report->disk_error.empty()) return node.report->disk_error;
  const std::scoped_lock lock(mutex_);
  return fault_avoidance_.get_cause(node.name);
}

QueueEntry Scheduler::create_queue_entry(const RunRecord& record, const NodeResources& capacities) {
  const bool is_recomputation = record.needs_execution() && record.needs_recomputation;
  // Its saved output must come back, but any other run gets its cores.
  const bool is_cancelled = is_recomputation && record.end_state == RunState::kCancelled;
  QueueEntry entry{.id = record.id,
                   .demand = record.demand,
                   .user = record.tags.user,
                   .priority = is_cancelled ? INT32_MIN : record.tags.priority,
                   .is_suspendable = !record.end_state && !record.needs_recomputation,
                   .is_recomputation = is_recomputation,
                   .is_displaced = !record.is_queued() && !record.end_state};
  entry.has_checkpoint = record.committed_ns > 0;
  entry.remaining_simulated_s =
      static_cast<double>(record.needs_recomputation ? record.committed_ns
                                                     : record.duration_ns - record.committed_ns) /
      kSecond;
  // What a run has already written is no longer in the free space of its nodes.
  const std::uint64_t checkpoint_bytes =
      std::min(entry.demand.disk_bytes, kCheckpointsPerCopy * entry.demand.checkpoint_bytes);
  entry.demand.disk_bytes =
      checkpoint_bytes + (entry.demand.disk_bytes - checkpoint_bytes) * get_remaining_share(record);
  if (record.committed_ns > 0 && !record.needs_recomputation) {
    // The committed checkpoint and its predecessor.
    entry.demand.disk_bytes -= std::min(checkpoint_bytes, 2 * entry.demand.checkpoint_bytes);
  }

  const std::scoped_lock lock(mutex_);
  entry.user_rank = user_ranks_[entry.user];
  ActiveRun& run = runs_[record.id];
  run.is_fenced |= record.generation == 0 && !run.coordinator;
  entry.demand = fault_avoidance_.restrict_demand(entry.demand, run.failures, record.generation > 0,
                                                  capacities);
  entry.is_displaced &= !run.is_preempted;
  entry.is_retrying = run.last_failure && !run.is_progress_recorded;
  // A standby also succeeds a generation that has failed.
  entry.next_layout = run.coordinator || !run.next_layout.empty() ? run.next_layout
                                                                  : run.switcher.get_next_layout();
  entry.start_index = run.start_index;
  entry.pass_count = run.pass_count;
  const double remaining_share = get_remaining_share(record);
  if (!run.coordinator) {
    run.layout_share = remaining_share;
    run.queued_committed_ns =
        record.is_queued() ? std::optional(record.committed_ns) : std::nullopt;
    return entry;
  }
  entry.layout = run.coordinator->get_layout();
  if (remaining_share < run.layout_share) {
    for (auto& [name, resources] : entry.layout) {
      resources.disk_bytes *= remaining_share / run.layout_share;
      resources.copy_bytes *= remaining_share / run.layout_share;
    }
  }
  entry.is_suspending = run.coordinator->is_suspending();
  entry.generation_times = summarize_generation(run.coordinator->list_measurements());
  entry.elapsed_s = get_elapsed_s(run.start_time);
  run.mirror_backoff.record_drops(run.coordinator->list_dropped_copies());
  run.mirror_backoff.restrict_mirrors(entry);
  RunStatus status = record.get_status();
  run.coordinator->update_status(status);
  entry.remaining_s = status.remaining_wall_s.value_or(entry.remaining_s);
  return entry;
}

void Scheduler::record_node_usage() {
  std::vector<std::vector<MachineMeasurement>> measurements;
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, run] : runs_) {
    if (run.coordinator) measurements.push_back(run.coordinator->list_measurements());
  }
  node_speeds_.record_usage(measurements);
}

std::set<std::string> Scheduler::probe_idle_nodes(std::span<const QueueEntry> queue,
                                                  std::span<const QueueDecision> decisions,
                                                  const NodeResources& capacities) {
  NodeResources candidates = capacities;
  for (const std::string& name : list_colocated_nodes(leader_.nodes.list_nodes()))
    candidates.erase(name);
  const ProbePlan plan = plan_probe(queue, decisions, candidates, leader_.nodes.get_round_trip_s());
  std::set<std::string> delayed_ids;
  for (const auto& [max_duration, id] : plan.runs) {
    if (node_speeds_.request_probe(plan.nodes, max_duration)) delayed_ids.insert(id);
  }
  return delayed_ids;
}

void Scheduler::decide_switches(std::span<const QueueEntry> queue,
                                std::span<QueueDecision> decisions,
                                std::span<const MirrorDecision> mirrors,
                                const NodeResources& capacities) {
  SwitchContext context{.leader = leader_,
                        .node_speeds = node_speeds_,
                        .cleanup_tasks = cleanup_tasks_,
                        .notify_change = [this] { notify_change(); },
                        .capacities = capacities,
                        .colocated_names = list_colocated_nodes(leader_.nodes.list_nodes()),
                        .free = capacities,
                        .has_waiting_runs = !std::ranges::all_of(queue, &QueueEntry::is_running)};
  const std::scoped_lock lock(mutex_);
  // The nodes that a run is about to take in addition to its own.
  const auto get_claim = [&](std::size_t index) {
    const QueueDecision& decision = decisions[index];
    NodeResources claim =
        list_all_nodes(decision.layout.empty() ? decision.next_layout : decision.layout);
    claim.merge(list_all_nodes(runs_[queue[index].id].switcher.get_next_layout()));
    for (const auto& [name, held] : list_all_nodes(queue[index].layout)) claim.erase(name);
    return claim;
  };
  for (std::size_t index = 0; index < queue.size(); ++index) {
    acquire_layout(context.free, list_all_nodes(queue[index].layout));
    acquire_layout(context.free, get_claim(index));
  }
  for (std::size_t index = 0; index < queue.size(); ++index) {
    ActiveRun& run = runs_[queue[index].id];
    release_layout(context.free, get_claim(index));
    run.switcher.revise_decision(context, queue[index], run.coordinator.get(),
                                 mirrors[index].extended_layout, decisions[index]);
    acquire_layout(context.free, get_claim(index));
  }
}

void Scheduler::apply_queue_policy() {
  NodeResources capacities = get_capacities();
  std::vector<QueueEntry> queue;
  std::size_t active_count = 0;
  for (const RunRecord& record : leader_.runs.list_resident_records()) {
    active_count += record.needs_execution() ? 1 : 0;
    // An ended run holds its cores until its processes have stopped.
    if (record.needs_execution() || has_coordinator(record.id))
      queue.push_back(create_queue_entry(record, capacities));
  }

  mark_mirror_nodes(queue, capacities);
  choose_machine_counts(queue, capacities, leader_.nodes.get_round_trip_s(), active_count);
  std::vector<QueueDecision> decisions = schedule_runs(queue, capacities);
  const std::set<std::string> delayed_ids = probe_idle_nodes(queue, decisions, capacities);
  const std::vector<MirrorDecision> mirrors = allocate_mirrors(queue, decisions, capacities);
  for (std::size_t index = 0; index < queue.size(); ++index) {
    QueueDecision& decision = decisions[index];
    if (delayed_ids.contains(queue[index].id)) decision = {.pass_count = decision.pass_count};
    if (capacities.size() < kCopyCount) decision = {.reason = kTooFewNodesReason};
  }
  decide_switches(queue, decisions, mirrors, capacities);
  const bool is_suspension_awaited = is_any_run_awaiting_suspension(queue, decisions);
  for (std::size_t index = 0; index < queue.size(); ++index) {
    const std::string& id = queue[index].id;
    const QueueDecision& decision = decisions[index];
    if (decision.suspends) leader_.append_log(id, "suspending: " + decision.reason);
    const std::scoped_lock lock(mutex_);
    ActiveRun& run = runs_[id];
    for (const std::string& name : mirrors[index].released_nodes)
      run.coordinator->release_mirror(name);
    if (decision.suspends) {
      run.is_preempted = decision.next_layout.empty();
      run.coordinator->request_suspension(run.is_preempted);
    }
    // A switch or a resize gets the timeout once the run has lost its next layout, or if it has
    // mirrors, with which it cannot take a checkpoint on request.
    if (is_suspension_awaited && queue[index].is_suspending &&
        (decision.next_layout.empty() || queue[index].demand.uses_mirrors == true))
      run.coordinator->request_suspension(/*is_preemption=*/true);
    if (!run.coordinator && run.next_layout.empty()) run.start_index = ++start_count_;
    run.next_layout = decision.next_layout;
    run.pass_count = decision.pass_count;
    if (run.coordinator) continue;
    run.is_preempted |= decision.is_preempted;
    run.awaits_probe = delayed_ids.contains(id);
    run.waiting_reason = decision.reason;
    run.queue_position = decision.queue_position;
    if (decision.layout.empty() || SteadyClock::now() < run.next_start_time) continue;
    start_coordinator(run, id, decision.layout);
  }
}

void Scheduler::fence_blocked_run() {
  if (!leader_.runs.can_store_copies()) return;
  std::unique_lock lock(mutex_);
  const auto blocked = std::ranges::find_if(runs_, [](const auto& entry) {
    const ActiveRun& run = entry.second;
    return !run.is_fenced && run.awaits_resources();
  });
  if (blocked == runs_.end()) return;
  const bool is_preempted = blocked->second.is_preempted;
  const std::string id = blocked->first;
  lock.unlock();
  leader_.runs.update_record(id, [&](RunRecord& record) {
    if (!record.needs_execution() || record.generation == 0) return;
    ++record.generation;
    // A later leader must not let it share cores. Its failure still counts as a restart.
    if (is_preempted && !std::exchange(record.is_suspended, true)) ++record.restarts;
  });
  lock.lock();
  runs_.at(id).is_fenced = true;
}

bool Scheduler::has_coordinator(const std::string& run_id) const {
  const std::scoped_lock lock(mutex_);
  return runs_.contains(run_id) && runs_.at(run_id).coordinator;
}

bool Scheduler::is_in_transition(const RunStatus& status) const {
  const bool is_resuming = status.state == RunState::kQueued && status.committed_ns > 0;
  const std::scoped_lock lock(mutex_);
  if (!runs_.contains(status.id)) return is_resuming;
  const ActiveRun& run = runs_.at(status.id);
  return (is_resuming && !run.awaits_resources()) ||
         (run.coordinator && run.is_adopted && !has_elapsed(run.start_time, kLossTimeout));
}

RunStatus Scheduler::get_status(const RunRecord& record) const {
  RunStatus recorded = record.get_status();
  if (!record.needs_execution()) return recorded;
  RunStatus status = get_generation_status(record);
  if (!record.needs_recomputation) return status;
  if (status.state == RunState::kQueued || status.state == RunState::kRunning)
    status.state = recorded.state;
  if (status.reason != recorded.reason)
    status.reason = recorded.reason + (status.reason.empty() ? "" : "; ") + status.reason;
  return status;
}

RunStatus Scheduler::get_generation_status(const RunRecord& record) const {
  RunStatus status = record.get_status();
  status.state = record.is_queued() ? RunState::kQueued : RunState::kRecovering;
  status.reason = "starting";

  const std::scoped_lock lock(mutex_);
  if (!runs_.contains(record.id)) return status;
  const ActiveRun& run = runs_.at(record.id);
  if (run.queued_committed_ns == record.committed_ns) status.state = RunState::kQueued;
  if (run.awaits_probe) status.reason = "measuring the idle nodes";
  if (run.last_failure) {
    status.state = run.is_blocked ? RunState::kHalted : RunState::kRecovering;
    status.reason = run.last_failure->message;
  }
  if (!run.waiting_reason.empty()) {
    status.state = record.is_queued() ? RunState::kQueued : RunState::kHalted;
    status.reason = (run.last_failure ? status.reason + "; " : "") + run.waiting_reason;
  }
  status.queue_position = run.queue_position;
  if (run.coordinator) {
    const NodeResources layout = run.coordinator->get_layout();
    status.cores = count_cores(layout) + count_cores(list_mirrors(layout));
    run.coordinator->update_status(status);
  }
  if (run.coordinator && !leader_.runs.can_store_copies()) {
    status.reason =
        (status.state == RunState::kHalted ? status.reason + "; " : "") + kTooFewNodesReason;
    status.state = RunState::kHalted;
  }
  return status;
}

std::optional<RunProfile> Scheduler::find_profile(const std::string& run_id) const {
  const std::scoped_lock lock(mutex_);
  return runs_.contains(run_id) ? runs_.at(run_id).profiler->get_profile() : std::nullopt;
}

std::int64_t Scheduler::count_used_slots(const std::string& node_name) const {
  const std::scoped_lock lock(mutex_);
  std::int64_t slot_count = 0;
  for (const auto& [id, run] : runs_) {
    if (!run.coordinator) continue;
    for (const auto& [name, resources] : run.coordinator->get_layout()) {
      if (name == node_name || resources.mirror_node == node_name) slot_count += resources.slots;
    }
  }
  return slot_count;
}

}  // namespace orbitwarp
