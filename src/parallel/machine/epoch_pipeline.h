#pragma once

#include <map>
#include <optional>

#include "base/stopwatch.h"
#include "parallel/machine/collector.h"
#include "parallel/machine/plan_sequence.h"
#include "parallel/machine/relay.h"
#include "parallel/machine/run_placer.h"
#include "parallel/policy/policy_session.h"

namespace orbitwarp {

/// The planner thread of a machine process. While the workers execute epoch `k`, it plans and
/// places epoch `k + 1`, and another thread encodes the links and counters of epoch `k - 1`.
class EpochPipeline {
 public:
  /// `relay` is null in a run on one machine.
  EpochPipeline(MachineContext& machine, PlanSequence& plans, Collector& collector, Relay* relay);

  void run_epochs();

 private:
  bool is_first_machine() const { return job_.machine_index == 0; }
  void prepare_first_epoch();
  void prepare_epoch(Epoch epoch);
  bool decide_segment_end(Epoch epoch);
  void report_to_policy(Epoch epoch);
  void retire_epoch(Epoch epoch);
  /// Reads nothing of the slot of `context`, which the next plan overwrites meanwhile.
  void send_output(const EpochContext& context, MachineEpochOutput output,
                   const Bytes& planner_state) const;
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
  RunPlacer placer_;
  Stopwatch time_since_segment_end_;
  /// Of the epochs that are prepared and not yet retired.
  std::map<Epoch, MachineEpochOutput> outputs_;
  /// send_output for the last retired epoch.
  std::future<void> output_task_;
  TaskThread output_thread_;
};

}  // namespace orbitwarp
