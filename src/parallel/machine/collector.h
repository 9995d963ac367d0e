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
#include "parallel/worker/checkpoint_format.h"
#include "parallel/worker/worker.h"

namespace orbitwarp {

/// The machine process's own output for one stage.
struct MachineStageOutput {
  /// Only on the first machine.
  TopologyCounts topology;
  ExecutionProfile profile{.role = ExecutionProfile::Role::kMachineProcess};
  Bytes trace_blocks;
  Bytes checkpoint_chunks;
  std::uint64_t state_digest = 0;
  /// See SegmentWritten.
  double predicted_s = 0;
};

/// Writes the output of one machine into the objects of each segment, and reports them once
/// durable. Thread-safe.
class Collector {
 public:
  Collector(const MachineContext& machine, ControlChannel& control, UsageMeter& usage_meter);

  /// Adds the first stage of an epoch, which lasts until `end_ns` unless it is cut. Must precede
  /// its publication. Calls wait_for_backlog.
  void open_stage(const EpochContext& context, TimeNs end_ns, bool ends_segment);
  /// Ends the segment of `stage` at `cut_ns`, and inserts the rest of its epoch after it.
  void cut_stage(Stage stage, TimeNs cut_ns);
  /// Blocks while too many stages are unmerged, or too many segments uncommitted.
  void wait_for_backlog();
  /// True if a further segment would have to wait for several commits.
  bool has_commit_backlog() const;
  void record_mode(Stage stage, ExecutionMode mode);
  /// The mode of the last call to record_mode.
  ExecutionMode get_mode() const { return mode_; }
  /// When the job's first epoch was opened.
  std::optional<double> get_planned_s() const;
  void add_machine_output(Stage stage, MachineStageOutput output);
  /// The statistics of `stage` alone, once all workers have reported it. Must precede its
  /// add_machine_output.
  Statistics wait_for_statistics(Stage stage);
  void acknowledge_commit(TimeNs end_ns);

  // See kCheckpointRequestLine.
  void request_checkpoint();
  bool is_checkpoint_requested() const { return is_checkpoint_requested_; }
  void clear_checkpoint_request() { is_checkpoint_requested_ = false; }

  /// The body of the thread that empties the collector's inbox.
  [[noreturn]] void receive_frames();
  /// The body of the thread that merges the statistics. Returns after the job's last stage.
  void merge_stages();
  /// The body of the thread that waits for the disk. Returns after the job's last segment.
  void finish_segments();

 private:
  struct SegmentFiles {
    SegmentWritten report;
    /// The names of its objects without their extensions.
    std::string name;
    /// Guards the two writers while a stage of the segment is open.
    std::mutex mutex;
    std::optional<ObjectWriter> trace;
    std::optional<ObjectWriter> checkpoint;
    Bytes statistics;
  };

  /// A stage is merged only when complete, so that a segment's statistics end where it does.
  struct OpenStage {
    std::shared_ptr<SegmentFiles> segment;
    Epoch epoch = 0;
    TimeNs end_ns = 0;
    bool ends_segment = false;
    ExecutionMode mode = ExecutionMode::kPartitioned;
    double planned_s = 0;
    std::vector<Bytes> worker_reports;
    std::optional<MachineStageOutput> machine_output;
  };

  std::shared_ptr<SegmentFiles> get_segment(Stage stage);
  void append_trace_blocks(Stage stage, ByteView blocks);
  void append_checkpoint_chunks(Stage stage, ByteView chunks);
  void load_statistics();
  /// The segment starts in `epoch`.
  std::shared_ptr<SegmentFiles> create_segment(Epoch epoch,
                                               std::optional<Stage> stage_after_cut) const;
  CheckpointPosition get_end_position(const OpenStage& state) const;
  bool is_timed(Epoch epoch) const;
  bool is_complete(const OpenStage& state) const;
  void merge_stage(const OpenStage& state);

  const MachineContext& machine_;
  const MachineJob& job_;
  ControlChannel& control_;
  UsageMeter& usage_meter_;
  std::atomic<ExecutionMode> mode_ = ExecutionMode::kPartitioned;
  std::atomic<bool> is_checkpoint_requested_ = false;

  /// From time 0. Absent in a time range. Only merge_stages uses it.
  std::optional<Statistics> statistics_;
  /// The segment of the next epoch to open; null if that epoch starts one. Only the planner thread
  /// uses it.
  std::shared_ptr<SegmentFiles> growing_segment_;

  /// Guards the members below. It is never held during I/O.
  mutable std::mutex mutex_;
  std::optional<double> planned_s_;
  std::condition_variable report_added_;
  std::condition_variable stage_completed_;
  std::condition_variable segment_completed_;
  std::condition_variable backlog_reduced_;
  /// Until they are merged.
  std::map<Stage, OpenStage> open_stages_;
  std::deque<std::shared_ptr<SegmentFiles>> complete_segments_;
  std::deque<TimeNs> uncommitted_ends_ns_;
};

}  // namespace orbitwarp
