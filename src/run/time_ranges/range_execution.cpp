#include "run/time_ranges/range_execution.h"

#include <fmt/format.h>

#include "parallel/machine/checkpoint_schedule.h"

namespace orbitwarp {
namespace {

using FailureKind = MachineFailed::Kind;

constexpr Milliseconds kPollInterval = 100ms;
/// After a pause of this process, the reports that have queued up are read within this time.
constexpr Milliseconds kHaltConfirmationDelay = 500ms;
/// After this many failures of ranges without a commit, the generation fails, and RestartPolicy
/// counts that.
constexpr unsigned kMaxFailureCount = 4;

}  // namespace

RangeExecution::RangeExecution(MachineJob job, bool has_partial_epoch, const TimeRangePlan& plan,
                               std::unique_ptr<RangeHost> host)
    : job_(std::move(job)),
      tasks_(std::move(host)),
      graph_(job_.first_epoch, has_partial_epoch),
      scheduler_(graph_, plan, job_.machines, job_.end_epoch),
      assembler_(graph_, tasks_, job_, plan,
                 [this](RangeId range, const MachineFailed& failure) {
                   handle_failure(range, failure);
                   discard_range(range);
                 }),
      thread_([this](const std::stop_token& stop_token) {
        do {
          const std::scoped_lock lock(mutex_);
          try {
            if (!failure_) update_ranges();
          } catch (const std::exception& error) {
            failure_ = {FailureKind::kCrash, error.what()};
          }
          if (failure_ || !segments_.empty()) changed_.notify_all();
        } while (tasks_.get_wakeup()->wait_for(stop_token, kPollInterval));
      }) {}

void RangeExecution::update_ranges() {
  tasks_.run_completions();
  for (auto& [range, process] : processes_) poll_process(range, process);
  discard_halted_ranges();
  discard_lost_machines();
  if (failure_) return;
  start_comparisons();
  for (const RangeScheduler::RangeStart& start : scheduler_.update_ranges()) start_process(start);
  std::erase_if(processes_, [&](const auto& entry) { return !scheduler_.is_running(entry.first); });
  request_front_checkpoint(get_min_cut_interval_s(job_.options));
  assembler_.set_idle_machines(list_idle_machines());
  if (!awaits_acknowledgement_) release_commit();
  assembler_.prepare_output();
}

void RangeExecution::request_front_checkpoint(double min_age_s) {
  const auto front = processes_.find(graph_.find_front());
  if (front == processes_.end() || get_elapsed_s(front->second.checkpoint_time) < min_age_s) return;
  front->second.checkpoint_time = SteadyClock::now();
  *front->second.needs_checkpoint = true;
}

void RangeExecution::request_checkpoint() {
  const std::scoped_lock lock(mutex_);
  request_front_checkpoint(0);
}

std::set<std::string> RangeExecution::list_idle_machines() const {
  std::set<std::string> names;
  for (const MachineInfo& machine : job_.machines) {
    if (tasks_.get_host().is_machine_up(machine.name)) names.insert(machine.name);
  }
  for (const auto& [range, process] : processes_) names.erase(graph_[range].node_name);
  return names;
}

void RangeExecution::poll_process(RangeId range, RangeProcess& process) {
  if (!scheduler_.is_running(range) || graph_[range].is_lost) return;
  const std::vector<CompleteSegment> segments = process.monitor->take_segments(0ms);
  const Epoch previous_epoch = graph_[range].end_epoch;
  for (const CompleteSegment& segment : segments) graph_.add_segment(range, segment.shares.front());
  if (!segments.empty()) process.checkpoint_time = SteadyClock::now();
  if (graph_[range].end_epoch > previous_epoch) {
    if (const auto last_time = std::exchange(process.last_segment_time, SteadyClock::now()))
      scheduler_.record_segment_time(range, previous_epoch, get_elapsed_s(*last_time));
  }
  executed_event_counts_[range] = process.monitor->count_packet_events();
  measurements_[range] = process.monitor->list_measurements().front();
  if (const std::optional<MachineFailed> failure = process.monitor->get_failure())
    handle_failure(range, *failure);
}

void RangeExecution::discard_halted_ranges() {
  std::map<RangeId, std::string> halt_reasons;
  for (const auto& [range, process] : processes_) {
    RunStatus status;
    process.monitor->update_status(status);
    if (status.state == RunState::kHalted && scheduler_.is_running(range))
      halt_reasons[range] = status.reason;
  }
  // If most ranges seem halted, this process was probably paused or cut off itself.
  const bool is_minority = 2 * halt_reasons.size() <= scheduler_.count_executors();
  if (halt_reasons.empty() || !is_minority) return halt_time_.reset();
  if (!halt_time_) halt_time_ = SteadyClock::now();
  if (!has_elapsed(*halt_time_, kHaltConfirmationDelay)) return;
  halt_time_.reset();
  for (const auto& [range, reason] : halt_reasons)
    handle_failure(range, {FailureKind::kPeerLost, reason});
}

void RangeExecution::handle_failure(RangeId range, const MachineFailed& failure) {
  if (graph_[range].is_lost) return;
  if (failure.kind == FailureKind::kPeerLost) {
    scheduler_.remove_executor(range);
    discard_range(range);
    // Only a new generation gets the executors back.
    if (++lost_executor_count_ > scheduler_.count_executors()) failure_ = failure;
  } else if (failure.kind == FailureKind::kCrash && ++failure_count_ < kMaxFailureCount) {
    scheduler_.free_executor(range);
  } else if (failure.kind != FailureKind::kDiskFull &&
             graph_.find_head(range) != graph_.find_front()) {
    // Its state is not proved, so the true run may never meet this error.
    discard_range(range);
    scheduler_.abandon_later_ranges();
  } else {
    failure_ = failure;
  }
}

void RangeExecution::discard_range(RangeId range) {
  graph_.remove_range(range);
  scheduler_.free_executor(range);
  for (const auto& [successor, process] : processes_) {
    // It may still wait for the checkpoint.
    if (process.predecessor == range && graph_[successor].segments.empty())
      discard_range(successor);
  }
}

void RangeExecution::discard_lost_machines() {
  for (const MachineInfo& machine : job_.machines) {
    if (tasks_.get_host().is_machine_up(machine.name)) continue;
    scheduler_.remove_machine(machine.name);
    for (RangeId range = 0; range < graph_.size(); ++range) {
      if (graph_[range].node_name == machine.name) discard_range(range);
    }
    if (scheduler_.count_executors() == 0 && !failure_)
      failure_ = {FailureKind::kPeerLost, fmt::format("{} is down", machine.name)};
  }
}

void RangeExecution::start_comparisons() {
  for (const RangeGraph::Chain& chain : graph_.list_leading_chains()) {
    const RangeId range = chain.head;
    const std::optional<RangeJoin> candidate = graph_.take_join_candidate(range);
    if (!candidate) continue;
    const RangeJoin join = *candidate;
    const auto finish_comparison = [this, range](bool is_equal) {
      if (is_equal) scheduler_.record_join();
      graph_.end_comparison(range, is_equal);
    };
    tasks_.start_operation(
        [join, first = get_checkpoint(range, join.epoch),
         second = get_checkpoint(join.successor, join.epoch)](RangeHost& host) {
          return host.compare_checkpoints(join.epoch, first, second);
        },
        finish_comparison, [finish_comparison](const MachineFailed&) { finish_comparison(false); });
  }
}

void RangeExecution::start_process(const RangeScheduler::RangeStart& start) {
  const RangeId range = start.range;
  MachineJob job = job_;
  job.generation += fmt::format("-r{}", range);
  job.machines = {start.machine};
  job.first_epoch = graph_[range].first_epoch;
  job.range_boundaries = start.boundaries;
  job.statistics.clear();
  job.checkpoints.clear();
  job.start_ns = 0;
  if (start.predecessor == RangeGraph::kRoot) {
    job.start_ns = std::max(job_.start_ns, released_ns_);
    job.checkpoints = assembler_.get_checkpoints();
  } else if (start.predecessor) {
    job.checkpoints = {get_checkpoint(*start.predecessor, job.first_epoch).object};
  }
  RangeProcess& process = processes_[range];
  process.monitor =
      std::make_shared<GenerationMonitor>(job.machines, CommitPosition{job.first_epoch});
  process.predecessor = start.predecessor;
  const auto handle_reports = [monitor = process.monitor, wakeup = tasks_.get_wakeup()](
                                  const std::vector<MachineReport>& reports) {
    monitor->record_reports(0, reports);
    for (const MachineReport& report : reports) {
      if (!std::holds_alternative<Heartbeat>(report)) wakeup->notify();
    }
  };
  tasks_.start_operation(
      [job, handle_reports, needs_checkpoint = process.needs_checkpoint,
       stop_token = process.stop_source.get_token()](RangeHost& host) {
        host.execute_job(job, handle_reports, *needs_checkpoint, stop_token);
        return true;
      },
      [](bool) {},
      [this, range](const MachineFailed& failure) {
        if (scheduler_.is_running(range)) handle_failure(range, failure);
      });
}

HeldObject RangeExecution::get_checkpoint(RangeId range, Epoch epoch) const {
  return {graph_[range].segments.at(epoch).checkpoint.value(), graph_[range].node_name};
}

void RangeExecution::release_commit() {
  segments_ = assembler_.take_commit();
  if (segments_.empty()) return;
  awaits_acknowledgement_ = true;
  failure_count_ = 0;
  CompleteSegment& last = segments_.back();
  released_ns_ = last.shares.front().end_ns;
  if (last.get_end_epoch() < job_.end_epoch) return;
  for (const auto& [range, event_count] : executed_event_counts_)
    last.discarded_packet_events += event_count;
  last.discarded_packet_events -= assembler_.get_packet_event_count();
}

std::vector<CompleteSegment> RangeExecution::take_segments(Milliseconds timeout) {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout, [&] { return failure_ || !segments_.empty(); });
  return std::exchange(segments_, {});
}

void RangeExecution::acknowledge_commit(TimeNs /*end_ns*/) {
  const std::scoped_lock lock(mutex_);
  awaits_acknowledgement_ = false;
  tasks_.get_wakeup()->notify();
}

std::optional<MachineFailed> RangeExecution::get_failure() const {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

bool RangeExecution::uses_machine(const std::string& node_name) const {
  const std::scoped_lock lock(mutex_);
  return scheduler_.list_used_machines().contains(node_name);
}

std::vector<MachineMeasurement> RangeExecution::list_measurements() const {
  const std::scoped_lock lock(mutex_);
  std::vector<MachineMeasurement> machines;
  for (const MachineInfo& info : job_.machines) {
    MachineMeasurement machine{.name = info.name};
    MachineUsage& usage = machine.usage;
    for (const auto& [range, measured] : measurements_) {
      if (measured.name != info.name) continue;
      usage.add_usage(measured.usage);
      if (!machine.loaded_s) machine.loaded_s = measured.loaded_s;
      if (!machine.planned_s) machine.planned_s = measured.planned_s;
    }
    if (usage.wall_s == 0) continue;
    // A machine runs several ranges at once, so its busiest worker is their mean.
    const double wall_s = get_elapsed_s(start_time_);
    usage.busiest_worker.add_times(std::exchange(usage.busiest_worker, {}),
                                   std::min(wall_s / usage.wall_s, 1.0));
    usage.wall_s = wall_s;
    usage.core_s = wall_s * info.core_count;
    machines.push_back(std::move(machine));
  }
  return machines;
}

void RangeExecution::update_status(RunStatus& status) const {
  const std::scoped_lock lock(mutex_);
  status.mode = ExecutionMode::kTimeRanges;
  status.simulated_ns = std::max(status.simulated_ns, released_ns_);
  std::string halt_reason;
  for (const auto& [range, process] : processes_) {
    RunStatus range_status;
    process.monitor->update_status(range_status);
    std::ranges::copy(range_status.workers, std::back_inserter(status.workers));
    status.events_per_s += range_status.events_per_s;
    if (range != graph_.find_front()) continue;
    status.simulated_ns = std::max(status.simulated_ns, range_status.simulated_ns);
    halt_reason = range_status.reason;
  }
  if (status.workers.empty() && released_ns_ == 0) return;
  status.state = halt_reason.empty() ? RunState::kRunning : RunState::kHalted;
  status.reason = halt_reason;
}

}  // namespace orbitwarp
