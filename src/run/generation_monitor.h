// A *generation* is one start of a run's processes, from a checkpoint until the end or a failure.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "run/monitored_machine.h"
#include "run/run_status.h"
#include "run/timing.h"

namespace orbitwarp {

/// Returns MachineJob::generation: `counter` and a nonce, which keeps it unique even if a restored
/// disk repeats the counter.
std::string create_generation_name(std::uint32_t counter);

/// The counter of the generation name within `text`, such as the name of an object.
std::optional<std::uint32_t> find_generation_counter(std::string_view text);

inline CommitPosition get_committed_position(const Manifest& manifest) {
  return {manifest.get_end_epoch(), manifest.committed_ns};
}

/// Derives complete segments, progress and failure from the reports of a generation's machine
/// processes. Of a machine with a mirror, it *drops* a copy that fails or lags, and continues with
/// the other. Thread-safe.
class GenerationMonitor {
 public:
  /// Commits none of the segments that end by `start`. The last one ends at `stop_ns`.
  GenerationMonitor(const std::vector<MachineInfo>& machines, CommitPosition start,
                    TimeNs stop_ns = kInfiniteTime);

  /// Call several times a second for each copy, even without reports.
  void record_reports(std::uint32_t machine_index, const std::vector<MachineReport>& reports,
                      std::uint32_t copy_index = 0);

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

  /// The measurement of each copy that is not dropped, by machine index.
  std::vector<MachineMeasurement> list_measurements() const;

  /// Executed so far, as far as the machines have reported them.
  std::uint64_t count_packet_events() const;

  // The remaining methods are for generations with mirrors.
  /// See Execution. `segments` begins with the first uncommitted one.
  void replace_lost_shares(std::span<CompleteSegment> segments);
  /// The segments up to `end_ns` are committed as replace_lost_shares left them.
  void record_commit(TimeNs end_ns);
  /// The last commit of which the process may learn. That of a mirrored machine must first have
  /// reported the segment, since a process ignores the commit of a later one.
  TimeNs get_acknowledged_ns(CopyId copy) const;
  /// Returns false, and keeps the copy, unless the machine's other copy is working.
  bool drop_copy(CopyId copy, const std::string& reason);
  bool is_dropped(CopyId copy) const;
  /// In the order of the drops.
  std::vector<DroppedCopy> list_dropped_copies() const;

 private:
  using Copy = MonitoredCopy;
  struct ProgressSample {
    SteadyClock::time_point time;
    TimeNs simulated_ns = 0;
    std::uint64_t packet_events = 0;
  };

  void record_report(Copy& copy, const WorkersStarted& report);
  void record_report(Copy& copy, const Heartbeat& report);
  void record_report(Copy& copy, const SegmentWritten& report);
  void record_report(Copy& copy, const MachineFailed& report);
  void record_failure(MachineFailed failure);
  void record_drop(Copy& copy, const std::string& reason);
  void check_timeout(Copy& copy);
  void check_lag(Copy& copy);
  /// Appends to `segments_` those of which each machine has a share.
  void assemble_segments();
  /// Whether the commit of `share` should wait for the other copy, to compare them first.
  bool awaits_comparison(const MonitoredMachine& machine, const SegmentShare& share) const;
  std::optional<std::string> describe_timeout(const Copy& copy) const;
  /// True if all its copies have a timeout.
  bool is_halted(const MonitoredMachine& machine) const;
  /// Null if there is none. A peer that is still loading the scenario cannot answer yet.
  const MonitoredMachine* find_silent_peer(const Copy& copy) const;
  std::vector<std::string> list_halt_reasons() const;
  std::vector<MachineMeasurement> measure_copies() const;
  void set_processes(RunStatus& status) const;
  void set_bottleneck(RunStatus& status) const;
  bool has_available_segments() const;
  ProgressSample sample_progress() const;

  mutable std::mutex mutex_;
  ConditionVariable condition_;
  std::vector<MonitoredMachine> machines_;
  const TimeNs stop_ns_;
  /// The end of the last complete segment, and of the last committed one.
  CommitPosition position_;
  TimeNs committed_ns_ = position_.time_ns;
  std::vector<CompleteSegment> segments_;
  /// The argument of the last replace_lost_shares.
  std::vector<CompleteSegment> committing_segments_;
  std::vector<DroppedCopy> dropped_copies_;
  /// The greatest of the first machine's heartbeats and segments.
  ExecutionMode mode_ = ExecutionMode::kPartitioned;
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
