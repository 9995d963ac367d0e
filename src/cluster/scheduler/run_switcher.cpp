#include "cluster/scheduler/run_switcher.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/failpoint.h"
#include "cluster/scheduler/mirror_allocation.h"
#include "parallel/placement/node_map.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kSpareProbeDuration = 2s;
constexpr Milliseconds kTrialProbeDuration = 1s;
constexpr Milliseconds kRecoveryProbeDuration = 1s;
/// The new generation executes this long before its rate is compared with that of the old one.
constexpr double kTrialS = 16;
constexpr double kMaxUndoneSpeedup = 0.9;
/// It doubles with each further attempt.
constexpr Milliseconds kMinAttemptInterval = 15s;
constexpr int kMaxAttemptDoublings = 4;
constexpr Milliseconds kFailedNodeAvoidance = 5min;
/// A machine that is slow for this long invalidates the rate of a trial.
constexpr double kMinDisturbanceS = 4;
/// A machine reports four times a second, and is lost after kUnreachableTimeout or kLossTimeout.
constexpr double kMinSilenceS = 1.2;
/// A run that starts sooner gains nothing from a standby after a failure.
constexpr double kMinRecoveryStartupS = 1;

bool has_same_machines(const NodeResources& first, const NodeResources& second) {
  return std::ranges::equal(first, second, [](const auto& left, const auto& right) {
    return left.first == right.first && left.second.slots == right.second.slots &&
           left.second.cores == right.second.cores;
  });
}

/// What the other runs leave.
NodeResources get_available_resources(const SwitchContext& context, const QueueEntry& run) {
  NodeResources available = context.free;
  release_layout(available, list_all_nodes(run.layout));
  return available;
}

/// A standby holds the scenario and the plans, but no flows and packets.
bool has_memory_for_standby(const SwitchContext& context, const QueueEntry& run,
                            const NodeResources& layout) {
  return std::ranges::all_of(list_all_nodes(layout), [&](const auto& node) {
    const auto& [name, resources] = node;
    return context.free.at(name).memory_bytes >=
           get_machine_resources(run.demand, kMaxMachinesPerRun, resources.slots, resources.cores)
               .memory_bytes;
  });
}

bool is_idle(const SwitchContext& context, const std::string& name) {
  return context.free.at(name).cores == context.capacities.at(name).cores;
}

/// Returns whether the caller must wait for the results.
bool request_probe(const SwitchContext& context, const auto& names, Milliseconds duration) {
  NodeResources nodes;
  for (const std::string& name : names) {
    if (context.capacities.contains(name) && is_idle(context, name) &&
        !context.colocated_names.contains(name))
      nodes[name] = context.capacities.at(name);
  }
  return !nodes.empty() && context.node_speeds.request_probe(nodes, duration);
}

std::string describe_node(const SwitchContext& context, const std::string& name,
                          const NodeCondition& condition) {
  const NodeState node = context.leader.nodes.get_node(name);
  return fmt::format(
      "{}: stall_share={:.3f} preempted_share={:.3f} slowdown={:.2f} round_trip_ms={:.1f} "
      "tail_ms={:.1f}",
      name, condition.stall_share, condition.preempted_share, condition.slowdown,
      1e3 * node.round_trip_s, 1e3 * node.round_trip_tail_s);
}

/// One line for each machine and spare.
std::string describe_inputs(const SwitchContext& context, const RunForecast& forecast,
                            const ReplacementOptions& options) {
  std::string text = fmt::format("\n  typical: stall_share={:.3f} work_share={:.2f}",
                                 forecast.typical_machine.condition.stall_share,
                                 forecast.typical_machine.work_share);
  for (const auto& [name, machine] : forecast.machines) {
    text += fmt::format("\n  machine {} work_share={:.2f} slow_s={:.0f} required_s={:.0f}",
                        describe_node(context, name, machine.condition), machine.work_share,
                        machine.slow_duration_s, machine.required_duration_s);
  }
  for (const auto& [name, condition] : options.spares)
    text += "\n  spare " + describe_node(context, name, condition);
  return text;
}

/// The machines that have been very slow for long enough.
NodeNames list_severe_names(const RunForecast& forecast) {
  NodeNames names;
  for (const auto& [name, machine] : forecast.machines) {
    if (machine.is_severe && machine.is_slow()) names.insert(name);
  }
  return names;
}

/// For tests: the run moves to the nodes whose indices are the bits of the failpoint's value.
NodeResources find_forced_layout(const SwitchContext& context, const QueueEntry& run) {
  const std::optional<std::uint64_t> bits = read_failpoint_value("switch_to_nodes");
  if (!bits) return {};
  NodeNames names;
  for (const auto& [name, capacity] : context.capacities) {
    if (capacity.node_index < 64 && (*bits >> capacity.node_index & 1) != 0) names.insert(name);
  }
  if (names.empty() || std::ranges::equal(names, std::views::keys(run.layout))) return {};
  return choose_layout_on(run.demand, names, context.capacities,
                          get_available_resources(context, run));
}

}  // namespace

NodeResources list_all_nodes(NodeResources layout) {
  layout.merge(list_mirrors(layout));
  return layout;
}

void RunSwitcher::revise_decision(const SwitchContext& context, const QueueEntry& run,
                                  const Coordinator* coordinator,
                                  const NodeResources& mirrored_layout, QueueDecision& decision) {
  if (coordinator != nullptr) record_measurements(context, *coordinator);
  if (first_start_time_) budget_.advance_time(get_elapsed_s(*first_start_time_));
  const bool can_switch = coordinator != nullptr && run.is_running() && run.is_suspendable &&
                          !run.demand.time_ranges && run.has_checkpoint;
  if (can_switch && !switch_) {
    const bool is_due = SteadyClock::now() >= next_attempt_time_;
    if (decision.suspends) {
      // No other run waits for a suspension that adds machines.
      if (is_due && !context.has_waiting_runs && decision.next_layout.size() > run.layout.size())
        start_switch(context, run, decision.next_layout, decision.reason);
    } else if (!silent_names_.empty()) {
      if (is_due) prepare_recovery(context, run);
    } else if (NodeResources layout = find_forced_layout(context, run); !layout.empty()) {
      start_switch(context, run, std::move(layout), "forced by a failpoint");
    } else if (!mirrored_layout.empty()) {
      if (is_failpoint_active("add_mirrors_at_once") ||
          (is_due && budget_.is_negligible(run.remaining_s)))
        start_switch(context, run, mirrored_layout, "adding mirrors");
    } else if (trial_) {
      evaluate_trial(context, run);
    } else if ((is_due || has_new_severe_machine()) && !is_failpoint_active("keep_machines")) {
      consider_replacement(context, run);
    }
  }
  if (switch_) continue_switch(context, run, decision);
}

void RunSwitcher::record_measurements(const SwitchContext& context,
                                      const Coordinator& coordinator) {
  const std::vector<MachineMeasurement> machines = coordinator.list_measurements();
  history_.record_usage(machines, context.capacities, context.colocated_names);
  silent_names_.clear();
  for (const MachineMeasurement& machine : machines) {
    if (machine.silence_s >= kMinSilenceS && machine.other_copy.empty())
      silent_names_.insert(machine.name);
  }
  const auto has_events = [](const MachineMeasurement& machine) {
    return machine.usage.packet_events > 0;
  };
  if (machines.empty() || !std::ranges::all_of(machines, has_events) ||
      std::exchange(has_generation_started_, true))
    return;
  first_start_time_ = first_start_time_.value_or(SteadyClock::now());
  if (const std::optional<Switch> completed = std::exchange(completed_switch_, std::nullopt)) {
    const double pause_s = get_elapsed_s(*completed->suspension_time);
    const double preparation_s = get_elapsed_s(completed->start_time) - pause_s;
    spdlog::info("run {} has switched: preparation_s={:.2f} pause_s={:.2f}",
                 coordinator.get_run_id(), preparation_s, pause_s);
    if (trial_) budget_.record_switch(preparation_s, pause_s);
  } else {
    startup_s_ = std::ranges::max(machines, {}, &MachineMeasurement::startup_s).startup_s;
    budget_.record_startup(startup_s_);
  }
}

ReplacementOptions RunSwitcher::list_options(const SwitchContext& context, const QueueEntry& run,
                                             const NodeResources& free) const {
  ReplacementOptions options{.capacities = context.capacities,
                             .free = free,
                             .round_trip_s = context.leader.nodes.get_round_trip_s(),
                             .may_grow = !context.has_waiting_runs,
                             .refuted_speedup = refuted_speedup_};
  for (const auto& [name, capacity] : context.capacities) {
    const bool has_failed = failure_times_.contains(name) &&
                            !has_elapsed(failure_times_.at(name), kFailedNodeAvoidance);
    if (is_idle(context, name) && !capacity.is_suspect && !has_failed &&
        capacity.cores >= run.layout.begin()->second.cores)
      options.spares[name] = capacity.condition;
  }
  return options;
}

void RunSwitcher::prepare_recovery(const SwitchContext& context, const QueueEntry& run) {
  // If most machines are silent, the leader was probably paused or cut off itself.
  if (startup_s_ < kMinRecoveryStartupS || 2 * silent_names_.size() > run.layout.size()) return;
  const NodeResources free = get_available_resources(context, run);
  const ReplacementOptions options = list_options(context, run, free);
  if (budget_.is_negligible(run.remaining_s) &&
      request_probe(context, std::views::keys(options.spares), kRecoveryProbeDuration))
    return;
  NodeNames names;
  for (const auto& [name, resources] : run.layout) {
    if (!silent_names_.contains(name)) names.insert(name);
  }
  for (const auto& [name, resources] : rank_nodes(context.capacities, free)) {
    if (names.size() < run.layout.size() && options.spares.contains(name)) names.insert(name);
  }
  NodeResources layout = choose_layout_on(run.demand, names, context.capacities, free);
  if (layout.size() < run.layout.size() || !has_memory_for_standby(context, run, layout)) return;
  trial_.reset();
  start_switch(context, run, std::move(layout),
               fmt::format("{} may be lost", fmt::join(silent_names_, ", ")));
  switch_->awaits_failure = true;
}

RunForecast RunSwitcher::forecast_machines() const {
  return history_.forecast_machines(budget_.get_hold_s(), budget_.get_severe_hold_s());
}

bool RunSwitcher::has_new_severe_machine() const {
  return !std::ranges::includes(severe_names_, list_severe_names(forecast_machines()));
}

void RunSwitcher::consider_replacement(const SwitchContext& context, const QueueEntry& run) {
  const RunForecast forecast = forecast_machines();
  if (std::ranges::none_of(std::views::values(forecast.machines), &MachineForecast::is_slow) &&
      !(run.layout.size() < run.demand.machine_count &&
        history_.get_generation_s() >= budget_.get_hold_s())) {
    if (history_.get_generation_s() >= budget_.get_hold_s()) attempt_count_ = 0;
    severe_names_.clear();
    return;
  }
  const NodeResources free = get_available_resources(context, run);
  const ReplacementOptions options = list_options(context, run, free);
  const auto is_affordable = [&](const std::optional<ReplacementPlan>& plan) {
    return plan &&
           budget_.is_affordable(plan->speedup, get_elapsed_s(*first_start_time_), run.remaining_s);
  };
  // The spares are probed only if quiet ones would lead to a switch.
  ReplacementOptions best_options = options;
  for (auto& [name, condition] : best_options.spares) condition = {.stall_share = 0};
  const std::optional<ReplacementPlan> best_plan = plan_replacement(run, forecast, best_options);
  if (!is_affordable(best_plan)) return;
  if (!best_plan->added_names.empty() &&
      request_probe(context, std::views::keys(options.spares), kSpareProbeDuration))
    return;

  const std::optional<ReplacementPlan> plan = plan_replacement(run, forecast, options);
  spdlog::info(
      "run {} {}: speedup={:.2f} best_speedup={:.2f} cost_s={:.1f} wasted_s={:.1f} "
      "remaining_s={:.0f}{}",
      run.id, is_affordable(plan) ? "is " + plan->describe_change() : "keeps its machines",
      plan ? plan->speedup : 1, best_plan->speedup, budget_.get_cost_s(), budget_.get_wasted_s(),
      run.remaining_s, describe_inputs(context, forecast, options));
  severe_names_ = list_severe_names(forecast);
  if (!is_affordable(plan)) return postpone_next_attempt();
  const auto names = std::views::keys(run.layout);
  trial_ = {.predicted_speedup = plan->speedup, .earlier_names = {names.begin(), names.end()}};
  double slow_duration_s = kMinDisturbanceS;
  for (const std::string& name : plan->removed_names) {
    const MachineForecast& machine = forecast.machines.at(name);
    trial_->removed_machines[name] = machine.condition;
    trial_->is_severe |= severe_names_.contains(name);
    trial_->is_recurring |= machine.is_recurring;
    slow_duration_s = std::max(slow_duration_s, machine.slow_duration_s);
  }
  trial_->earlier_event_rate = history_.compute_event_rate(slow_duration_s);
  start_switch(context, run, plan->layout,
               fmt::format("{}, which is predicted to be {:.2f} times as fast",
                           plan->describe_change(), plan->speedup));
}

void RunSwitcher::evaluate_trial(const SwitchContext& context, const QueueEntry& run) {
  const std::map<std::string, NodeCondition>& removed = trial_->removed_machines;
  // A very slow machine must not wait for the trial.
  const bool is_interrupted = has_new_severe_machine();
  if ((history_.get_generation_s() < kTrialS && !is_interrupted) ||
      (!trial_->is_recurring &&
       request_probe(context, std::views::keys(removed), kTrialProbeDuration)))
    return;
  // If their slowness has ended, the run would have recovered without the switch.
  const auto has_recovered = [&](const auto& machine) {
    const auto& [name, earlier] = machine;
    if (!context.capacities.contains(name)) return false;
    const NodeCondition& condition = context.capacities.at(name).condition;
    return 3 * condition.get_delay() < earlier.get_delay() && condition.describe_slowness().empty();
  };
  const bool was_needless =
      !removed.empty() && !trial_->is_recurring && std::ranges::all_of(removed, has_recovered);
  const bool is_disturbed = std::ranges::any_of(
      forecast_machines().machines,
      [](const auto& machine) { return machine.second.slow_duration_s >= kMinDisturbanceS; });
  const double speedup = history_.compute_event_rate(kTrialS) / trial_->earlier_event_rate;
  // Another slow machine hides a gain.
  if (was_needless || !is_disturbed || SwitchBudget::is_proven(speedup))
    budget_.record_result(was_needless ? 1 : speedup, kTrialS, trial_->is_severe);
  spdlog::info(
      "run {} has evaluated its switch: speedup={:.2f} was_needless={} is_disturbed={} "
      "wasted_s={:.1f} hold_s={:.0f}",
      run.id, speedup, was_needless, is_disturbed, budget_.get_wasted_s(), budget_.get_hold_s());
  const Trial trial = *std::exchange(trial_, std::nullopt);
  // The model would keep a number of machines that has proved to be slower.
  if (is_interrupted || trial.earlier_names.size() == run.layout.size() ||
      speedup > kMaxUndoneSpeedup || context.has_waiting_runs ||
      run.remaining_s * (1 - speedup) < 2 * budget_.get_cost_s())
    return;
  NodeResources layout = choose_layout_on(run.demand, trial.earlier_names, context.capacities,
                                          get_available_resources(context, run));
  if (layout.empty()) return;
  budget_.record_undo();
  refuted_speedup_ = trial.predicted_speedup;
  start_switch(context, run, std::move(layout),
               "returning to the earlier machines, which were faster");
}

void RunSwitcher::start_switch(const SwitchContext& context, const QueueEntry& run,
                               NodeResources layout, std::string reason) {
  switch_ = {std::move(layout), std::move(reason)};
  if (!has_memory_for_standby(context, run, switch_->layout)) return;
  context.leader.append_log(run.id, "preparing a switch: " + switch_->reason);
  switch_->standby.reset(
      new StandbyGeneration(context.leader, run.id, switch_->layout, context.notify_change),
      [&tasks = context.cleanup_tasks](StandbyGeneration* standby) {
        tasks.start_task([standby] { delete standby; });
      });
}

std::string RunSwitcher::describe_obstacle(const SwitchContext& context, const QueueEntry& run,
                                           const QueueDecision& decision) {
  if (const auto failure = switch_->standby ? switch_->standby->get_failure() : std::nullopt) {
    if (failure->kind != MachineFailed::Kind::kPeerLost)
      failure_times_[failure->node_name] = SteadyClock::now();
    return failure->message;
  }
  if (switch_->awaits_failure && run.is_running() && silent_names_.empty())
    return "all machines answer again";
  const NodeResources& target = decision.layout.empty() ? decision.next_layout : decision.layout;
  if (!run.is_running() && !has_same_machines(target, switch_->layout))
    return "the run gets other machines";
  if (decision.suspends && target.size() <= run.layout.size()) return decision.reason;
  const NodeResources layout = list_all_nodes(switch_->layout);
  for (const auto& [name, resources] : layout) {
    if (!context.capacities.contains(name)) return name + " accepts no work";
  }
  // Once the run is being suspended, the queue policy keeps room for all but its mirrors.
  const bool fits =
      run.is_running()
          ? has_room(get_available_resources(context, run), layout) &&
                (!switch_->standby || has_memory_for_standby(context, run, switch_->layout))
          : has_room(get_available_resources(context, run), list_mirrors(switch_->layout));
  return fits ? "" : "another run takes its machines";
}

void RunSwitcher::continue_switch(const SwitchContext& context, const QueueEntry& run,
                                  QueueDecision& decision) {
  if (const std::string obstacle = describe_obstacle(context, run, decision); !obstacle.empty()) {
    context.leader.append_log(run.id, "abandoning the switch: " + obstacle);
    spdlog::info("run {} abandons its switch: {}", run.id, obstacle);
    budget_.record_abandonment(get_elapsed_s(switch_->start_time));
    switch_.reset();
    trial_.reset();
    return postpone_next_attempt();
  }
  // The mirrors may have been allocated otherwise this time.
  if (!decision.layout.empty()) decision.layout = switch_->layout;
  if (!run.is_running()) return;
  decision = {.pass_count = decision.pass_count};
  if (switch_->awaits_failure || (switch_->standby && !switch_->standby->is_ready())) return;
  switch_->suspension_time = SteadyClock::now();
  decision.suspends = true;
  decision.next_layout = switch_->layout;
  decision.reason = switch_->reason;
}

void RunSwitcher::postpone_next_attempt() {
  next_attempt_time_ =
      SteadyClock::now() +
      kMinAttemptInterval * (1 << std::min(attempt_count_++, kMaxAttemptDoublings));
}

std::shared_ptr<StandbyGeneration> RunSwitcher::start_generation(const NodeResources& layout) {
  history_.start_generation();
  has_generation_started_ = false;
  completed_switch_ = std::exchange(switch_, std::nullopt);
  if (!completed_switch_ || !has_same_machines(completed_switch_->layout, layout)) {
    completed_switch_.reset();
    trial_.reset();
    return nullptr;
  }
  completed_switch_->suspension_time =
      completed_switch_->suspension_time.value_or(SteadyClock::now());
  return std::move(completed_switch_->standby);
}

}  // namespace orbitwarp
