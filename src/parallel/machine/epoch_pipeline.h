#pragma once

#include <deque>
#include <optional>

#include "parallel/machine/checkpoint_reader.h"
#include "parallel/machine/checkpoint_schedule.h"
#include "parallel/machine/collector.h"
#include "parallel/machine/plan_sequence.h"
#include "parallel/machine/relay.h"
#include "parallel/machine/run_placer.h"
#include "parallel/machine/stage_arenas.h"
#include "parallel/policy/policy_session.h"

namespace orbitwarp {

/// The planner thread of a machine process. While the workers execute epoch `k`, it plans and
/// places epoch `k + 1`, and then cuts epoch `k` whenever that is due. Another thread encodes the
/// links and counters of the previous stage.
class EpochPipeline {
 public:
  /// `relay` is null in a run on one machine.
  EpochPipeline(MachineContext& machine, PlanSequence& plans, StageArenas& arenas,
                Collector& collector, Relay* relay);

  /// Plans and places the job's first epoch, unless that has been done. It publishes nothing.
  void plan_first_epoch();
  /// Whether that plan still holds after RunSettings::take_over.
  bool is_first_plan_current();
  void run_epochs();

 private:
  struct PlannedStage {
    EpochContext context;
    /// Whether a segment ends with the epoch.
    bool ends_segment = false;
    /// See CheckpointSchedule::plan_cut_ns. The time of its cut, or kInfiniteTime.
    TimeNs planned_cut_ns = kInfiniteTime;
    /// The pace from which that was planned. 0 without mirrors.
    double pace = 0;
    /// The state of the placer after this stage. Null without cuts.
    std::shared_ptr<const RunPlacer::History> history;
    /// These hold what the link arena of the epoch does not.
    std::shared_ptr<Arena> placement_arena;
    std::shared_ptr<Arena> measurement_arena;
    /// The machine process's own, for the epoch so far.
    ExecutionProfile profile{.role = ExecutionProfile::Role::kMachineProcess};
  };

  enum class CutDecision : std::uint8_t { kNone, kSamePlacement, kNewPlacement };

  bool is_first_machine() const { return job_.machine_index == 0; }
  /// Replaces `value` by that of the first machine.
  void broadcast_value(FrameKind kind, Stage stage, auto& value) {
    if (exchange_) exchange_->broadcast_value(kind, stage, value);
  }
  TimeNs get_planned_end_ns(const EpochContext& context) const {
    return std::min(context.plan.end_ns, machine_.settings.end_ns);
  }
  ExecutionMode get_mode(const EpochContext& context) const;

  void start_first_epoch();
  /// Plans and places `epoch`, and appends it to `stages_`.
  PlannedStage& plan_stage(Epoch epoch);
  /// Sets the start of a result of plan_stage, and adds it to its segment.
  PlannedStage& open_stage(PlannedStage& stage);
  void place_stage(PlannedStage& stage, Arena& arena);
  void plan_cut(PlannedStage& stage);
  void publish_stage(const PlannedStage& stage);
  /// Publishes the first stage of the last epoch in `stages_`.
  void publish_next_epoch();
  void report_to_policy(Epoch epoch);

  /// Retires all stages of the first epoch in `stages_`.
  void finish_epoch();
  /// The first local worker that has not executed `stage`.
  std::optional<PartitionIndex> find_busy_worker(Stage stage) const;
  /// On the first machine: returns when a cut of the current stage is due, or it has been executed.
  CutDecision wait_for_cut();
  /// Inserts the rest of the epoch after the current stage, unless some worker has reached its end.
  bool try_cut_stage(CutDecision decision);
  /// Stops the workers of all machines short of the returned time, which none of them has reached.
  TimeNs agree_on_cut(const PlannedStage& stage);
  /// Makes each worker of a stage that follows a cut wait for the snapshots of all partitions.
  void wait_for_all_senders(Placement& placement, Arena& arena) const;

  /// Waits until the workers have executed the current stage, and removes it from `stages_`.
  void retire_stage();
  /// Reads nothing of the slot of `context`, which the next plan overwrites meanwhile.
  void send_output(const EpochContext& context, TimeNs end_ns, MachineStageOutput output,
                   const PlanningState& state, const Bytes& totals) const;
  template <typename Counter>
  std::vector<Counter> gather_counters(FrameKind kind, Epoch epoch,
                                       std::span<Counter> local_counters);

  MachineContext& machine_;
  const MachineJob& job_;
  const Scenario& scenario_;
  Collector& collector_;
  Relay* relay_;
  /// Null in a run on one machine.
  std::unique_ptr<MachineExchange> exchange_;
  std::optional<PolicySession> policy_;
  PlanSequence& plans_;
  StageArenas& arenas_;
  RunPlacer placer_;
  CheckpointSchedule schedule_{job_};
  /// The hash of the planner's state from which the first epoch was planned.
  std::uint64_t restored_state_hash_ = 0;
  std::optional<EpochPlan> last_plan_;
  /// The current stage, which the workers are executing, and the prepared ones after it.
  std::deque<PlannedStage> stages_;
  /// Its hand-off may still be in progress.
  std::optional<PlannedStage> retired_stage_;
  /// send_output for that stage.
  std::future<void> output_task_;
  TaskThread output_thread_;
};

}  // namespace orbitwarp
