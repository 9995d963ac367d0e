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

GenerationMonitor::GenerationMonitor(const std::vector<MachineInfo>& machines, CommitPosition start)
    : start_(start) {
  for (const MachineInfo& machine : machines) machines_.push_back({.name = machine.name});
}

void GenerationMonitor::record_reports(std::size_t machine_index,
                                       const std::vector<MachineReport>& reports) {
  const std::lock_guard lock(mutex_);
  Machine& machine = machines_.at(machine_index);
  const SteadyClock::time_point now = SteadyClock::now();
  for (const MachineReport& report : reports) {
    machine.last_report_time = now;
    std::visit([&](const auto& value) { record_report(machine, value); }, report);
  }

  const auto poll_interval = now - std::exchange(machine.last_poll_time, now);
  const std::optional<std::string> timeout_reason = describe_timeout(machine);
  if (!timeout_reason) {
    machine.halted_duration = {};
    return;
  }
  machine.halted_duration += std::min(poll_interval, kMaxPollInterval);
  if (machine.halted_duration >= kLossTimeout - kHeartbeatTimeout) {
    record_report(machine, MachineFailed{FailureKind::kPeerLost, *timeout_reason});
  }
}

void GenerationMonitor::record_report(Machine& machine, const WorkersStarted& report) {
  machine.worker_pids = report.worker_pids;
  machine.worker_start_time = SteadyClock::now();
  machine.heartbeat.is_connected = machines_.size() == 1;
}

void GenerationMonitor::record_report(Machine& machine, const Heartbeat& report) {
  machine.heartbeat = report;
  machine.recorder.record_heartbeat(report);
  machine.mode = std::max(machine.mode, report.mode);
  machine.simulated_ns = std::max(machine.simulated_ns, report.simulated_ns);
  if (report.packet_events == 0) samples_.clear();
  if (&machine == &machines_.front()) samples_.push_back(sample_progress());
  while (samples_.size() > 1 && has_elapsed(samples_.front().time, kRateWindow))
    samples_.pop_front();
}

void GenerationMonitor::record_report(Machine& machine, const SegmentWritten& report) {
  machine.simulated_ns = std::max(machine.simulated_ns, report.end_ns);
  machine.mode = std::max(machine.mode, report.mode);
  machine.segment_packet_events += report.packet_events;
  SegmentWritten share = report;
  machine.recorder.record_segment(share);
  if (CommitPosition{report.end_epoch, report.end_ns} <= start_) return;
  machine.shares.push_back(std::move(share));
  if (std::ranges::any_of(machines_, [](const Machine& other) { return other.shares.empty(); })) {
    return;
  }
  CompleteSegment segment;
  for (Machine& other : machines_) {
    segment.shares.push_back({std::move(other.shares.front()), other.name});
    other.shares.pop_front();
  }
  try {
    segment.check_consistency(next_epoch_);
    next_epoch_ = segment.get_end_epoch();
    segments_.push_back(std::move(segment));
    condition_.notify_all();
  } catch (const Error& error) {
    record_report(machine, MachineFailed{FailureKind::kFatal, error.what()});
  }
}

void GenerationMonitor::record_report(Machine& machine, const MachineFailed& report) {
  if (failure_ &&
      (failure_->kind != FailureKind::kPeerLost || report.kind == FailureKind::kPeerLost)) {
    return;
  }
  failure_ = {report.kind, fmt::format("{}: {}", machine.name, report.message),
              report.is_repeatable, machine.name};
  failure_time_ = SteadyClock::now();
  condition_.notify_all();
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
  return !segments_.empty() && std::ranges::all_of(machines_, [](const Machine& machine) {
    return machine.heartbeat.unresponsive_machines.empty();
  });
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
  std::vector<MachineMeasurement> measurements;
  measurements.reserve(machines_.size());
  for (const Machine& machine : machines_)
    measurements.push_back(machine.recorder.get_measurement(machine.name));
  return measurements;
}

void GenerationMonitor::set_bottleneck(RunStatus& status) const {
  MachineUsages usages;
  for (const Machine& machine : machines_)
    usages[machine.name] = machine.recorder.get_measurement(machine.name).recent_usage;
  if (const std::optional<Bottleneck> bottleneck = find_bottleneck(usages)) {
    status.limiting_machine = bottleneck->machine;
    status.limiting_cause = bottleneck->cause;
  }
}

void GenerationMonitor::update_status(RunStatus& status) const {
  const std::lock_guard lock(mutex_);
  const auto is_starting = [](const Machine& machine) { return machine.worker_pids.empty(); };
  const auto is_silent = [&](const Machine& machine) {
    return describe_timeout(machine).has_value();
  };
  if (std::ranges::any_of(machines_, is_starting) && std::ranges::none_of(machines_, is_silent))
    return;
  status.mode = std::max(status.mode, machines_.front().mode);
  std::vector<std::string> halt_reasons;
  if (failure_) halt_reasons.push_back(failure_->message);
  for (const Machine& machine : machines_) {
    for (const int pid : machine.worker_pids) status.workers.push_back({machine.name, pid});
    if (const auto timeout_reason = describe_timeout(machine); timeout_reason && !failure_) {
      halt_reasons.push_back(fmt::format("{}: {}", machine.name, *timeout_reason));
    }
  }
  const auto is_connected = [](const Machine& machine) { return machine.heartbeat.is_connected; };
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

std::optional<std::string> GenerationMonitor::describe_timeout(const Machine& machine) const {
  const Heartbeat& heartbeat = machine.heartbeat;
  if (has_elapsed(machine.last_report_time, kHeartbeatTimeout)) {
    return "the machine or its machine process is silent";
  }
  if (!heartbeat.unresponsive_pids.empty()) {
    return fmt::format("worker process {} is silent", fmt::join(heartbeat.unresponsive_pids, ", "));
  }
  if (const Machine* peer = find_silent_peer(machine))
    return fmt::format("its peer {} is silent", peer->name);
  return std::nullopt;
}

const GenerationMonitor::Machine* GenerationMonitor::find_silent_peer(
    const Machine& machine) const {
  for (const std::uint32_t index : machine.heartbeat.unresponsive_machines) {
    const Machine& peer = machines_.at(index);
    const bool is_starting =
        peer.worker_pids.empty() || !has_elapsed(peer.worker_start_time, kHeartbeatTimeout);
    if (machine.heartbeat.is_connected || !is_starting) return &peer;
  }
  return nullptr;
}

GenerationMonitor::ProgressSample GenerationMonitor::sample_progress() const {
  ProgressSample sample{.time = SteadyClock::now(), .simulated_ns = kInfiniteTime};
  for (const Machine& machine : machines_) {
    sample.simulated_ns = std::min(sample.simulated_ns, machine.simulated_ns);
    sample.packet_events +=
        std::max(machine.heartbeat.packet_events, machine.segment_packet_events);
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
