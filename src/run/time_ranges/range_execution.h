#pragma once

#include "run/execution.h"
#include "run/generation_monitor.h"
#include "run/time_ranges/commit_assembler.h"
#include "run/time_ranges/range_scheduler.h"

namespace orbitwarp {

/// A generation that executes several time ranges at once, each in a machine process of its own.
///
/// It releases only the segments that an unbroken chain of joins connects to the committed state,
/// and reports the progress of that chain alone. See docs/time-ranges.md.
class RangeExecution final : public Execution {
 public:
  /// `job` lists all machines and the committed state, and ends at an epoch boundary. `plan` has a
  /// resolved range count. `has_partial_epoch` is that of the manifest.
  RangeExecution(MachineJob job, bool has_partial_epoch, const TimeRangePlan& plan,
                 std::unique_ptr<RangeHost> host);

  std::vector<CompleteSegment> take_segments(Milliseconds timeout) override;
  void acknowledge_commit(TimeNs end_ns) override;
  void request_checkpoint() override;
  std::optional<MachineFailed> get_failure() const override;
  void update_status(RunStatus& status) const override;
  std::vector<MachineMeasurement> list_measurements() const override;
  bool uses_machine(const std::string& node_name) const override;

 private:
  /// Destruction stops the process.
  struct RangeProcess {
    ~RangeProcess() { stop_source.request_stop(); }

    std::stop_source stop_source;
    std::shared_ptr<GenerationMonitor> monitor;
    std::optional<RangeId> predecessor;
    /// The time of its last segment that ends at a boundary.
    std::optional<SteadyClock::time_point> last_segment_time;
    /// See RangeHost::execute_job.
    std::shared_ptr<std::atomic<bool>> needs_checkpoint = std::make_shared<std::atomic<bool>>();
    /// The time of its start, its last segment or the last request for one.
    SteadyClock::time_point checkpoint_time = SteadyClock::now();
  };

  void update_ranges();
  std::set<std::string> list_idle_machines() const;
  void poll_process(RangeId range, RangeProcess& process);
  void handle_failure(RangeId range, const MachineFailed& failure);
  void discard_range(RangeId range);
  void discard_halted_ranges();
  void discard_lost_machines();
  /// Asks the front for a checkpoint if its last one is at least `min_age_s` old.
  void request_front_checkpoint(double min_age_s);
  void start_comparisons();
  void start_process(const RangeScheduler::RangeStart& start);
  HeldObject get_checkpoint(RangeId range, Epoch epoch) const;
  void release_commit();

  const MachineJob job_;

  mutable std::mutex mutex_;
  ConditionVariable changed_;
  RangeTasks tasks_;
  RangeGraph graph_;
  RangeScheduler scheduler_;
  CommitAssembler assembler_;
  std::map<RangeId, RangeProcess> processes_;

  /// The released commit, until it is taken.
  std::vector<CompleteSegment> segments_;
  bool awaits_acknowledgement_ = false;
  std::optional<MachineFailed> failure_;
  unsigned failure_count_ = 0;
  std::size_t lost_executor_count_ = 0;
  /// Since when a minority of the ranges has been halted.
  std::optional<SteadyClock::time_point> halt_time_;
  /// The end of the released segments.
  TimeNs released_ns_ = 0;
  /// By range.
  std::map<RangeId, std::uint64_t> executed_event_counts_;
  std::map<RangeId, MachineMeasurement> measurements_;
  const SteadyClock::time_point start_time_ = SteadyClock::now();

  Thread thread_;
};

}  // namespace orbitwarp
