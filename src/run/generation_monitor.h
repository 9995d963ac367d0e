// A *generation* is one start of a run's processes, from a checkpoint until the end or a failure.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "run/complete_segment.h"
#include "run/profile/machine_recorder.h"
#include "run/run_status.h"
#include "run/timing.h"

namespace orbitwarp {

/// Returns MachineJob::generation: `counter` and a nonce, which keeps it unique even if a restored
/// disk repeats the counter.
std::string create_generation_name(std::uint32_t counter);

/// The counter of the generation name within `text`, such as the name of an object.
std::optional<std::uint32_t> find_generation_counter(std::string_view text);

/// The end of a segment.
struct CommitPosition {
  /// The first epoch that is not complete.
  Epoch epoch = 0;
  TimeNs time_ns = 0;

  auto operator<=>(const CommitPosition&) const = default;
};

inline CommitPosition get_committed_position(const Manifest& manifest) {
  return {manifest.get_end_epoch(), manifest.committed_ns};
}

/// Derives complete segments, progress and failure from the reports of a generation's machine
/// processes. Thread-safe.
class GenerationMonitor {
 public:
  /// Ignores the segments that end by `start`.
  GenerationMonitor(const std::vector<MachineInfo>& machines, CommitPosition start);

  /// Call several times a second for each machine, even without reports.
  void record_reports(std::size_t machine_index, const std::vector<MachineReport>& reports);

  /// Returns the segments completed since the last call. Waits for one, at most for `timeout` or
  /// until a failure. Withholds them while a machine is cut off from a peer, since the run is then
  /// reported as halted, although machines with a complete halo continue.
  std::vector<CompleteSegment> take_segments(Milliseconds timeout);

  /// The reason why the generation must end. A broken connection is withheld for a moment, because
  /// the report of its cause usually follows from another machine, unless `is_cause_known`.
  std::optional<MachineFailed> get_failure(bool is_cause_known = false) const;

  /// Sets the workers and the progress of `status`. Sets its state and reason unless the workers
  /// are still starting.
  void update_status(RunStatus& status) const;

  /// By machine index.
  std::vector<MachineMeasurement> list_measurements() const;

  /// Executed so far, as far as the machines have reported them.
  std::uint64_t count_packet_events() const;

 private:
  struct Machine {
    std::string name;
    std::vector<int> worker_pids;
    SteadyClock::time_point worker_start_time;
    Heartbeat heartbeat;
    MachineRecorder recorder;
    /// Its workers have passed this time. A heartbeat can lag behind a segment.
    TimeNs simulated_ns = 0;
    /// The greatest of its heartbeats and segments.
    ExecutionMode mode = ExecutionMode::kPartitioned;
    /// In its segments.
    std::uint64_t segment_packet_events = 0;
    std::deque<SegmentWritten> shares;
    SteadyClock::time_point last_report_time = SteadyClock::now();
    SteadyClock::time_point last_poll_time = SteadyClock::now();
    SteadyClock::duration halted_duration{};
  };
  struct ProgressSample {
    SteadyClock::time_point time;
    TimeNs simulated_ns = 0;
    std::uint64_t packet_events = 0;
  };

  void record_report(Machine& machine, const WorkersStarted& report);
  void record_report(Machine& machine, const Heartbeat& report);
  void record_report(Machine& machine, const SegmentWritten& report);
  void record_report(Machine& machine, const MachineFailed& report);
  std::optional<std::string> describe_timeout(const Machine& machine) const;
  /// Null if there is none. A peer that is still loading the scenario cannot answer yet.
  const Machine* find_silent_peer(const Machine& machine) const;
  void set_bottleneck(RunStatus& status) const;
  bool has_available_segments() const;
  ProgressSample sample_progress() const;

  mutable std::mutex mutex_;
  ConditionVariable condition_;
  std::vector<Machine> machines_;
  const CommitPosition start_;
  Epoch next_epoch_ = start_.epoch;
  std::vector<CompleteSegment> segments_;
  std::deque<ProgressSample> samples_;
  std::optional<MachineFailed> failure_;
  SteadyClock::time_point failure_time_;
};

/// The first epochs of a generation are always segments of their own, so even a generation that
/// crashes before its first regular checkpoint commits those. A cut is a regular checkpoint.
inline bool has_regular_checkpoint(CommitPosition start, CommitPosition committed) {
  return committed.epoch == start.epoch ? committed.time_ns > start.time_ns
                                        : committed.epoch > start.epoch + kInitialSegmentCount;
}

/// Decides whether a run replays after the failure of a generation.
class RestartPolicy {
 public:
  /// A run fails after this many crashes without progress between them.
  static constexpr unsigned kMaxCrashCount = 5;

  /// `progress` is the end of the last segment that was processed. Returns the reason for
  /// which the run fails, or nothing if it replays.
  std::optional<std::string> record_failure(const MachineFailed& failure, CommitPosition progress);

 private:
  CommitPosition crash_position_;
  unsigned crash_count_ = 0;
};

}  // namespace orbitwarp
