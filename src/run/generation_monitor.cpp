#include "run/generation_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/errors.h"
#include "base/nonce.h"
#include "run/profile/bottleneck.h"

namespace orbitwarp {
namespace {

using FailureKind = MachineFailed::Kind;

constexpr Milliseconds kRootCauseTimeout = 700ms;
constexpr Milliseconds kRateWindow = 5s;
/// A shorter window may hold only the start of the first epoch.
constexpr Milliseconds kMinForecastWindow = 700ms;
constexpr std::size_t kMaxHaltReasons = 3;
/// Polling an unresponsive node takes kHeartbeatTimeout. A longer gap between polls than this means
/// that the monitoring process itself was suspended.
constexpr SteadyClock::duration kMaxPollInterval = kHeartbeatTimeout + 500ms;
/// A commit waits this long for the second copy of a share, which is compared later otherwise.
constexpr Milliseconds kComparisonTimeout = 500ms;
/// The same for the last commit, after which a difference could no longer fail the run.
constexpr Milliseconds kLastComparisonTimeout = 2s;
/// A copy is dropped if it has not written a segment this long after the other.
constexpr Milliseconds kMaxLag = 30s;

}  // namespace

std::string create_generation_name(std::uint32_t counter) {
  return fmt::format("g{}-{:016x}", counter, generate_nonce());
}

std::optional<std::uint32_t> find_generation_counter(std::string_view text) {
  const std::size_t position = text.find('g');
  std::uint32_t counter = 0;
  if (position == std::string_view::npos ||
      std::from_chars(text.begin() + position + 1, text.end(), counter).ec != std::errc())
    return std::nullopt;
  return counter;
}

GenerationMonitor::GenerationMonitor(const std::vector<MachineInfo>& machines, CommitPosition start,
                                     TimeNs stop_ns)
    : stop_ns_(stop_ns), position_(start) {
  for (const MachineInfo& machine : machines)
    machines_.emplace_back(machine, machines_.size(), start);
}

void GenerationMonitor::record_reports(std::uint32_t machine_index,
                                       const std::vector<MachineReport>& reports,
                                       std::uint32_t copy_index) {
  const std::lock_guard lock(mutex_);
  Copy& copy = machines_.at(machine_index).get_copy(copy_index);
  for (const MachineReport& report : reports) {
    copy.last_report_time = SteadyClock::now();
    std::visit([&](const auto& value) { record_report(copy, value); }, report);
  }
  check_timeout(copy);
  check_lag(copy);
  assemble_segments();
}

void GenerationMonitor::check_timeout(Copy& copy) {
  const SteadyClock::time_point now = SteadyClock::now();
  const auto poll_interval = now - std::exchange(copy.last_poll_time, now);
  const std::optional<std::string> timeout_reason = describe_timeout(copy);
  if (!timeout_reason) {
    copy.halted_duration = {};
    return;
  }
  copy.halted_duration += std::min(poll_interval, kMaxPollInterval);
  if (copy.halted_duration >= kLossTimeout - kHeartbeatTimeout)
    record_report(copy, MachineFailed{FailureKind::kPeerLost, *timeout_reason});
}

void GenerationMonitor::check_lag(Copy& copy) {
  const MonitoredMachine& machine = machines_[copy.id.machine_index];
  const Copy* other = machine.find_other_copy(copy);
  if (other == nullptr || describe_timeout(*other)) return;
  const ShareComparison& comparison = machine.get_comparison();
  const std::size_t missing_count =
      comparison.count_missing_shares(copy.id.copy_index, committed_ns_);
  const auto due_time = comparison.find_due_time(copy.id.copy_index);
  if (missing_count > kMaxLagSegments || (due_time && has_elapsed(*due_time, kMaxLag))) {
    record_drop(copy, fmt::format("it lags behind {} by {} committed segments and {:.1f} s",
                                  other->name, missing_count, get_elapsed_s(due_time.value())));
  }
}

void GenerationMonitor::record_report(Copy& copy, const WorkersStarted& report) {
  copy.worker_pids = report.worker_pids;
  copy.worker_start_time = SteadyClock::now();
  copy.heartbeat.is_connected = machines_.size() == 1;
}

void GenerationMonitor::record_report(Copy& copy, const Heartbeat& report) {
  copy.heartbeat = report;
  copy.recorder.record_heartbeat(report);
  copy.simulated_ns = std::max(copy.simulated_ns, report.simulated_ns);
  const auto has_events = [](const Copy* other) { return other->heartbeat.packet_events > 0; };
  if (std::ranges::none_of(machines_[copy.id.machine_index].list_live_copies(), has_events))
    samples_.clear();
  if (copy.id.machine_index == 0) {
    mode_ = std::max(mode_, report.mode);
    samples_.push_back(sample_progress());
  }
  while (samples_.size() > 1 && has_elapsed(samples_.front().time, kRateWindow))
    samples_.pop_front();
}

void GenerationMonitor::record_report(Copy& copy, const SegmentWritten& report) {
  copy.simulated_ns = std::max(copy.simulated_ns, report.end_ns);
  copy.written_ns = report.end_ns;
  if (copy.id.machine_index == 0) mode_ = std::max(mode_, report.mode);
  copy.segment_packet_events += report.packet_events;
  SegmentShare share{report, copy.name};
  copy.recorder.record_segment(share);
  try {
    machines_[copy.id.machine_index].add_share(copy, share);
  } catch (const Error& error) {
    record_failure({.kind = FailureKind::kFatal, .message = error.what(), .forbids_replay = true});
  }
  assemble_segments();
}

bool GenerationMonitor::awaits_comparison(const MonitoredMachine& machine,
                                          const SegmentShare& share) const {
  return std::ranges::any_of(machine.list_live_copies(), [&](const Copy* copy) {
    const auto due_time = machine.get_comparison().find_due_time(copy->id.copy_index, share.end_ns);
    return due_time && !describe_timeout(*copy) &&
           !has_elapsed(*due_time,
                        share.end_ns == stop_ns_ ? kLastComparisonTimeout : kComparisonTimeout);
  });
}

void GenerationMonitor::assemble_segments() {
  const auto has_share = [&](const MonitoredMachine& machine) {
    const SegmentShare* share = machine.find_next_share(position_);
    return share != nullptr && !awaits_comparison(machine, *share);
  };
  while (!(failure_ && failure_->kind == FailureKind::kFatal) &&
         std::ranges::all_of(machines_, has_share)) {
    CompleteSegment segment;
    for (MonitoredMachine& machine : machines_) {
      segment.shares.push_back(*machine.find_next_share(position_));
      if (!machine.has_mirror()) machine.forget_first_share();
      std::ranges::move(machine.take_unused_objects(), std::back_inserter(segment.unused_objects));
    }
    try {
      segment.check_consistency(position_.epoch);
    } catch (const Error& error) {
      return record_failure({FailureKind::kFatal, error.what()});
    }
    position_ = {segment.get_end_epoch(), segment.get_end_ns()};
    segments_.push_back(std::move(segment));
    condition_.notify_all();
  }
}

void GenerationMonitor::record_report(Copy& copy, const MachineFailed& report) {
  // Until the workers start, such an error may be one of the node, like a missing library.
  const bool is_error_of_run = report.kind == FailureKind::kFatal && !copy.worker_pids.empty();
  if (!is_error_of_run) {
    if (machines_[copy.id.machine_index].find_other_copy(copy) != nullptr)
      record_drop(copy, report.message);
    if (copy.is_dropped) return;
  }
  // A peer reports the copies that sent it different frames.
  const bool has_mirrors = std::ranges::any_of(machines_, &MonitoredMachine::has_mirror);
  record_failure({.kind = report.kind,
                  .message = fmt::format("{}: {}", copy.name, report.message),
                  .is_repeatable = report.is_repeatable,
                  .node_name = copy.name,
                  .forbids_replay = is_error_of_run && has_mirrors});
}

void GenerationMonitor::record_failure(MachineFailed failure) {
  const auto get_rank = [](const MachineFailed& candidate) {
    return std::pair(candidate.forbids_replay, candidate.kind != FailureKind::kPeerLost);
  };
  if (failure_ && get_rank(*failure_) >= get_rank(failure)) return;
  // One of them may hold the output that differs.
  if (failure.forbids_replay) segments_.clear();
  failure_ = std::move(failure);
  failure_time_ = SteadyClock::now();
  condition_.notify_all();
}

void GenerationMonitor::record_drop(Copy& copy, const std::string& reason) {
  copy.is_dropped = true;
  dropped_copies_.push_back({copy.name, reason, convert_to_clock_s(SteadyClock::now())});
}

bool GenerationMonitor::drop_copy(CopyId id, const std::string& reason) {
  const std::lock_guard lock(mutex_);
  MonitoredMachine& machine = machines_.at(id.machine_index);
  Copy& copy = machine.get_copy(id.copy_index);
  const Copy* other = machine.find_other_copy(copy);
  if (other != nullptr && !describe_timeout(*other)) record_drop(copy, reason);
  return copy.is_dropped;
}

bool GenerationMonitor::is_dropped(CopyId copy) const {
  const std::lock_guard lock(mutex_);
  return machines_.at(copy.machine_index).get_copy(copy.copy_index).is_dropped;
}

std::vector<DroppedCopy> GenerationMonitor::list_dropped_copies() const {
  const std::lock_guard lock(mutex_);
  return dropped_copies_;
}

void GenerationMonitor::replace_lost_shares(std::span<CompleteSegment> segments) {
  const std::lock_guard lock(mutex_);
  for (CompleteSegment& segment : segments) {
    for (std::size_t index = 0; index < machines_.size(); ++index)
      machines_[index].replace_lost_share(segment.shares[index]);
  }
  committing_segments_.assign(segments.begin(), segments.end());
}

void GenerationMonitor::record_commit(TimeNs end_ns) {
  const std::lock_guard lock(mutex_);
  committed_ns_ = end_ns;
  for (const CompleteSegment& segment : std::exchange(committing_segments_, {})) {
    if (segment.get_end_ns() > end_ns) break;
    for (std::size_t index = 0; index < machines_.size(); ++index)
      machines_[index].record_commit(segment.shares[index]);
  }
}

TimeNs GenerationMonitor::get_acknowledged_ns(CopyId copy) const {
  const std::lock_guard lock(mutex_);
  const MonitoredMachine& machine = machines_.at(copy.machine_index);
  return machine.has_mirror()
             ? std::min(committed_ns_, machine.get_copy(copy.copy_index).written_ns)
             : committed_ns_;
}

std::vector<CompleteSegment> GenerationMonitor::take_segments(Milliseconds timeout) {
  std::unique_lock lock(mutex_);
  condition_.wait_for(lock, timeout, [&] {
    return has_available_segments() || (failure_ && failure_->kind != FailureKind::kPeerLost);
  });
  if (!has_available_segments()) return {};
  return std::exchange(segments_, {});
}

bool GenerationMonitor::has_available_segments() const {
  const auto is_cut_off = [&](const MonitoredMachine& machine) {
    const std::vector<const Copy*> copies = machine.list_live_copies();
    const auto misses_peer = [](const Copy* copy) {
      return !copy->heartbeat.unresponsive_machines.empty();
    };
    return std::ranges::any_of(copies, misses_peer) &&
           std::ranges::all_of(copies, [&](const Copy* copy) {
             return misses_peer(copy) || describe_timeout(*copy);
           });
  };
  return !segments_.empty() && std::ranges::none_of(machines_, is_cut_off);
}

std::optional<MachineFailed> GenerationMonitor::get_failure(bool is_cause_known) const {
  const std::lock_guard lock(mutex_);
  const bool awaits_cause = !is_cause_known && failure_ &&
                            failure_->kind == FailureKind::kPeerLost &&
                            !has_elapsed(failure_time_, kRootCauseTimeout);
  return awaits_cause ? std::nullopt : failure_;
}

std::uint64_t GenerationMonitor::count_packet_events() const {
  const std::lock_guard lock(mutex_);
  return sample_progress().packet_events;
}

std::vector<MachineMeasurement> GenerationMonitor::list_measurements() const {
  const std::lock_guard lock(mutex_);
  return measure_copies();
}

std::vector<MachineMeasurement> GenerationMonitor::measure_copies() const {
  std::vector<MachineMeasurement> measurements;
  for (const MonitoredMachine& machine : machines_) {
    for (const Copy* copy : machine.list_live_copies()) {
      measurements.push_back(copy->recorder.get_measurement(copy->name));
      if (const Copy* other = machine.find_other_copy(*copy))
        measurements.back().other_copy = other->name;
    }
  }
  return measurements;
}

void GenerationMonitor::set_bottleneck(RunStatus& status) const {
  MachineUsages usages;
  std::map<std::string, std::string> mirrors;
  for (const MachineMeasurement& copy : measure_copies()) {
    usages[copy.name] = copy.recent_usage;
    if (!copy.other_copy.empty()) mirrors[copy.name] = copy.other_copy;
  }
  remove_busier_copies(usages, mirrors);
  if (const std::optional<Bottleneck> bottleneck = find_bottleneck(usages)) {
    status.limiting_machine = bottleneck->machine;
    status.limiting_cause = bottleneck->cause;
  }
}

std::vector<std::string> GenerationMonitor::list_halt_reasons() const {
  if (failure_) return {failure_->message};
  std::vector<std::string> reasons;
  for (const MonitoredMachine& machine : machines_) {
    if (!is_halted(machine)) continue;
    for (const Copy* copy : machine.list_live_copies())
      reasons.push_back(fmt::format("{}: {}", copy->name, describe_timeout(*copy).value()));
  }
  return reasons;
}

void GenerationMonitor::set_processes(RunStatus& status) const {
  for (const MonitoredMachine& machine : machines_) {
    const std::vector<const Copy*> copies = machine.list_live_copies();
    for (const Copy* copy : copies) {
      for (const int pid : copy->worker_pids) status.workers.push_back({copy->name, pid});
    }
    if (copies.size() > 1) {
      status.mirrors.push_back(
          {copies[0]->name, copies[1]->name, copies[0]->simulated_ns - copies[1]->simulated_ns});
    }
  }
}

void GenerationMonitor::update_status(RunStatus& status) const {
  const std::lock_guard lock(mutex_);
  const auto has_started = [](const MonitoredMachine& machine) {
    return std::ranges::any_of(machine.list_live_copies(),
                               [](const Copy* copy) { return !copy->worker_pids.empty(); });
  };
  if (!std::ranges::all_of(machines_, has_started) &&
      std::ranges::none_of(machines_, [&](const auto& machine) { return is_halted(machine); }))
    return;
  status.mode = std::max(status.mode, mode_);
  set_processes(status);
  std::vector<std::string> halt_reasons = list_halt_reasons();
  const auto is_connected = [](const MonitoredMachine& machine) {
    return std::ranges::any_of(machine.list_live_copies(),
                               [](const Copy* copy) { return copy->heartbeat.is_connected; });
  };
  const ProgressSample latest = sample_progress();
  status.simulated_ns = std::max(status.committed_ns, latest.simulated_ns);
  if (halt_reasons.empty() && !std::ranges::all_of(machines_, is_connected)) return;
  status.state = halt_reasons.empty() ? RunState::kRunning : RunState::kHalted;
  halt_reasons.resize(std::min(halt_reasons.size(), kMaxHaltReasons));
  status.reason = fmt::to_string(fmt::join(halt_reasons, "; "));
  if (!halt_reasons.empty() || samples_.empty()) return;
  set_bottleneck(status);
  const ProgressSample& oldest = samples_.front();
  const double elapsed_s = get_elapsed_s(oldest.time);
  status.events_per_s =
      static_cast<double>(latest.packet_events - oldest.packet_events) / elapsed_s;
  if (latest.simulated_ns > oldest.simulated_ns && has_elapsed(oldest.time, kMinForecastWindow)) {
    status.simulated_s_per_s =
        static_cast<double>(latest.simulated_ns - oldest.simulated_ns) / kSecond / elapsed_s;
    status.remaining_wall_s = elapsed_s *
                              static_cast<double>(status.duration_ns - latest.simulated_ns) /
                              static_cast<double>(latest.simulated_ns - oldest.simulated_ns);
  }
}

std::optional<std::string> GenerationMonitor::describe_timeout(const Copy& copy) const {
  const Heartbeat& heartbeat = copy.heartbeat;
  if (has_elapsed(copy.last_report_time, kHeartbeatTimeout)) {
    return "the machine or its machine process is silent";
  }
  if (!heartbeat.unresponsive_pids.empty()) {
    return fmt::format("worker process {} is silent", fmt::join(heartbeat.unresponsive_pids, ", "));
  }
  if (const MonitoredMachine* peer = find_silent_peer(copy))
    return fmt::format("its peer {} is silent", peer->list_live_copies().front()->name);
  return std::nullopt;
}

bool GenerationMonitor::is_halted(const MonitoredMachine& machine) const {
  return std::ranges::all_of(machine.list_live_copies(),
                             [&](const Copy* copy) { return describe_timeout(*copy).has_value(); });
}

const MonitoredMachine* GenerationMonitor::find_silent_peer(const Copy& copy) const {
  const auto is_starting = [](const Copy* peer) {
    return peer->worker_pids.empty() || !has_elapsed(peer->worker_start_time, kHeartbeatTimeout);
  };
  for (const std::uint32_t index : copy.heartbeat.unresponsive_machines) {
    const MonitoredMachine& peer = machines_.at(index);
    if (copy.heartbeat.is_connected || std::ranges::none_of(peer.list_live_copies(), is_starting))
      return &peer;
  }
  return nullptr;
}

GenerationMonitor::ProgressSample GenerationMonitor::sample_progress() const {
  ProgressSample sample{.time = SteadyClock::now(), .simulated_ns = kInfiniteTime};
  for (const MonitoredMachine& machine : machines_) {
    sample.simulated_ns = std::min(sample.simulated_ns, machine.get_simulated_ns());
    sample.packet_events += machine.count_packet_events();
  }
  return sample;
}

std::optional<std::string> RestartPolicy::record_failure(const MachineFailed& failure,
                                                         CommitPosition progress) {
  if (failure.kind == FailureKind::kFatal) return failure.message;
  if (failure.kind != FailureKind::kCrash) return std::nullopt;
  const CommitPosition previous = std::exchange(crash_position_, progress);
  if (failure.is_repeatable ? has_regular_checkpoint(previous, progress) : progress != previous)
    crash_count_ = 0;
  if (++crash_count_ < kMaxCrashCount) return std::nullopt;
  return fmt::format(
      "crashed {} times without passing the checkpoint after epoch {}; last cause: {}",
      crash_count_, progress.epoch, failure.message);
}

}  // namespace orbitwarp
