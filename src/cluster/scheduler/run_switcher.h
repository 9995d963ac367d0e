// A *switch* moves a run to other machines through a StandbyGeneration. See docs/replacement.md.
#pragma once

#include "cluster/leader/execution/coordinator.h"
#include "cluster/scheduler/node_speeds.h"
#include "cluster/scheduler/queue_policy.h"
#include "cluster/scheduler/replacement_plan.h"
#include "cluster/scheduler/switch_budget.h"

namespace orbitwarp {

/// The state of the cluster in one round of the scheduler.
struct SwitchContext {
  const LeaderContext& leader;
  NodeSpeeds& node_speeds;
  /// Standbys end on its threads.
  TaskGroup& cleanup_tasks;
  std::function<void()> notify_change;
  const NodeResources& capacities;
  NodeNames colocated_names;
  /// What the runs and their standbys neither hold nor are about to take.
  NodeResources free;
  bool has_waiting_runs = false;
};

/// The machines and the mirrors of `layout`.
NodeResources list_all_nodes(NodeResources layout);

/// Decides the switches of one run, and takes each through its steps. Not thread-safe.
class RunSwitcher {
 public:
  /// Called in each round. It may start a switch, and replaces a resize in `decision` by one. Once
  /// the standby is ready, `decision` suspends the run. `coordinator` is null while the run waits.
  /// `mirrored_layout` is MirrorDecision::extended_layout.
  void revise_decision(const SwitchContext& context, const QueueEntry& run,
                       const Coordinator* coordinator, const NodeResources& mirrored_layout,
                       QueueDecision& decision);

  /// Empty unless a switch is in progress.
  NodeResources get_next_layout() const { return switch_ ? switch_->layout : NodeResources(); }
  /// Called when a generation starts with `layout`. Returns the standby that has it, if any.
  std::shared_ptr<StandbyGeneration> start_generation(const NodeResources& layout);

 private:
  struct Switch {
    NodeResources layout;
    std::string reason;
    /// Null if a node lacks the memory for both generations.
    std::shared_ptr<StandbyGeneration> standby;
    SteadyClock::time_point start_time = SteadyClock::now();
    std::optional<SteadyClock::time_point> suspension_time;
    /// It suspends nothing, and ends if the silent machines answer again.
    bool awaits_failure = false;
  };
  /// From a replacement until its result is known.
  struct Trial {
    /// By name: the removed machines, as they were.
    std::map<std::string, NodeCondition> removed_machines;
    double predicted_speedup = 1;
    NodeNames earlier_names;
    double earlier_event_rate = 0;
    /// True if a removed machine was very slow.
    bool is_severe = false;
    /// True if one had several slow phases, so that a quiet probe proves nothing.
    bool is_recurring = false;
  };

  void record_measurements(const SwitchContext& context, const Coordinator& coordinator);
  /// Starts a standby in which spares replace the silent machines, which will probably be lost.
  void prepare_recovery(const SwitchContext& context, const QueueEntry& run);
  RunForecast forecast_machines() const;
  /// Whether a machine has been very slow for long enough, and was not at the last attempt.
  bool has_new_severe_machine() const;
  void consider_replacement(const SwitchContext& context, const QueueEntry& run);
  ReplacementOptions list_options(const SwitchContext& context, const QueueEntry& run,
                                  const NodeResources& free) const;
  void evaluate_trial(const SwitchContext& context, const QueueEntry& run);
  void start_switch(const SwitchContext& context, const QueueEntry& run, NodeResources layout,
                    std::string reason);
  void continue_switch(const SwitchContext& context, const QueueEntry& run,
                       QueueDecision& decision);
  /// Empty if the switch can continue.
  std::string describe_obstacle(const SwitchContext& context, const QueueEntry& run,
                                const QueueDecision& decision);
  void postpone_next_attempt();

  MachineHistory history_;
  SwitchBudget budget_;
  std::optional<Switch> switch_;
  /// The switch that started the current generation, until that executes events.
  std::optional<Switch> completed_switch_;
  std::optional<Trial> trial_;
  /// As in ReplacementOptions.
  double refuted_speedup_ = 0;
  bool has_generation_started_ = false;
  NodeNames silent_names_;
  /// The start-up time of the last generation that had no standby.
  double startup_s_ = 0;
  std::optional<SteadyClock::time_point> first_start_time_;
  /// Follows attempts that found no better layout, or whose standby failed.
  SteadyClock::time_point next_attempt_time_;
  int attempt_count_ = 0;
  /// The machines that were very slow at the last attempt.
  NodeNames severe_names_;
  /// By node name: when it failed to prepare a standby.
  std::map<std::string, SteadyClock::time_point> failure_times_;
};

}  // namespace orbitwarp
