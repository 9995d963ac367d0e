#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "base/storage/object_file.h"
#include "parallel/machine/control_channel.h"
#include "parallel/machine/usage_meter.h"
#include "parallel/worker/worker.h"

namespace orbitwarp {

/// The machine process's own output for one epoch.
struct MachineEpochOutput {
  /// Only on the first machine.
  TopologyCounts topology;
  ExecutionProfile profile{.role = ExecutionProfile::Role::kMachineProcess};
  Bytes trace_blocks;
  Bytes checkpoint_chunks;
  std::uint64_t state_digest = 0;
};

/// Writes the output of one machine into the objects of each segment, and reports them once
/// durable. Thread-safe.
class Collector {
 public:
  Collector(const MachineContext& machine, ControlChannel& control, UsageMeter& usage_meter);

  /// Must precede the publication of the epoch. Blocks while too many epochs are unmerged, or
  /// too many segments uncommitted.
  void open_epoch(Epoch epoch, bool ends_segment, ExecutionMode mode);
  /// Of the last opened epoch.
  ExecutionMode get_mode() const { return mode_; }
  /// When the job's first epoch was opened.
  std::optional<double> get_planned_s() const;
  void add_machine_output(Epoch epoch, MachineEpochOutput output);
  /// The statistics of `epoch` alone, once all workers have reported it. Must precede its
  /// add_machine_output.
  Statistics wait_for_statistics(Epoch epoch);
  void acknowledge_commit(Epoch end_epoch);

  /// The body of the thread that empties the collector's inbox.
  [[noreturn]] void receive_frames();
  /// The body of the thread that merges the statistics. Returns after the job's last epoch.
  void merge_epochs();
  /// The body of the thread that waits for the disk. Returns after the job's last segment.
  void finish_segments();

 private:
  struct SegmentFiles {
    SegmentWritten report;
    /// The names of its objects without their extensions.
    std::string name;
    /// Guards the two writers while an epoch of the segment is open.
    std::mutex mutex;
    std::optional<ObjectWriter> trace;
    std::optional<ObjectWriter> checkpoint;
    Bytes statistics;
  };

  /// An epoch is merged only when complete, so that a segment's statistics end at its boundary.
  struct OpenEpoch {
    std::shared_ptr<SegmentFiles> segment;
    bool ends_segment = false;
    double planned_s = 0;
    std::vector<Bytes> worker_reports;
    std::optional<MachineEpochOutput> machine_output;
  };

  std::shared_ptr<SegmentFiles> get_segment(Epoch epoch);
  void append_trace_blocks(Epoch epoch, ByteView blocks);
  void append_checkpoint_chunks(Epoch epoch, ByteView chunks);
  void load_statistics();
  /// Blocks while too many epochs are unmerged, or too many segments uncommitted.
  void wait_for_backlog(std::unique_lock<std::mutex>& lock);
  bool is_timed(Epoch epoch) const;
  bool is_complete(const OpenEpoch& state) const;
  void merge_epoch(Epoch epoch, const OpenEpoch& state);

  const MachineContext& machine_;
  const MachineJob& job_;
  ControlChannel& control_;
  UsageMeter& usage_meter_;
  std::atomic<ExecutionMode> mode_ = ExecutionMode::kPartitioned;

  /// From time 0. Absent in a time range. Only merge_epochs uses it.
  std::optional<Statistics> statistics_;
  /// The segment of the next epoch to open; null if that epoch starts one. Only open_epoch uses it.
  std::shared_ptr<SegmentFiles> growing_segment_;

  /// Guards the members below. It is never held during I/O.
  mutable std::mutex mutex_;
  std::optional<double> planned_s_;
  std::condition_variable report_added_;
  std::condition_variable epoch_completed_;
  std::condition_variable segment_completed_;
  std::condition_variable backlog_reduced_;
  /// Until they are merged.
  std::map<Epoch, OpenEpoch> open_epochs_;
  std::deque<std::shared_ptr<SegmentFiles>> complete_segments_;
  std::deque<Epoch> uncommitted_end_epochs_;
};

}  // namespace orbitwarp
