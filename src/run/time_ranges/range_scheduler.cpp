// journal/time-ranges.md has the measurements behind the constants.
#include "run/time_ranges/range_scheduler.h"

#include <algorithm>
#include <cmath>

namespace orbitwarp {
namespace {

/// The start of a machine process takes as long as this many segments.
constexpr double kStartSegments = 1.5;
/// A split repeats the overlap, so it must save at least this much.
constexpr double kMinSplitSegments = 2;
/// Without any join, later ranges are abandoned after this overlap with the front.
constexpr double kMaxOverlapSegments = 24;
/// The same limit after a join. A scenario may stop converging, as when its queues fill.
constexpr double kMaxJoinGapSegments = 2 * kMaxOverlapSegments;
/// The trial slows the front, so it ends sooner.
constexpr double kMaxTrialSegments = 10;
constexpr double kMaxTrialShare = 0.12;

}  // namespace

RangeScheduler::RangeScheduler(RangeGraph& graph, const TimeRangePlan& plan,
                               std::vector<MachineInfo> machines, Epoch end_epoch)
    : graph_(graph), plan_(plan), machines_(std::move(machines)), end_epoch_(end_epoch) {
  const bool needs_trial =
      plan.range_count > machines_.size() &&
      to_segments(end_epoch - graph[RangeGraph::kRoot].end_epoch) > kMaxTrialSegments;
  enter_stage(needs_trial ? Stage::kTrial : Stage::kParallel, needs_trial ? 2 : plan.range_count);
}

void RangeScheduler::enter_stage(Stage stage, std::uint32_t range_count) {
  stage_ = stage;
  is_stage_new_ = true;
  const RangeId front = graph_.find_front();
  std::ranges::stable_partition(machines_, [&](const MachineInfo& machine) {
    return machine.name == graph_[front].node_name;
  });
  const std::vector<Executor> previous = std::exchange(executors_, {});
  for (const MachineInfo& machine : divide_machines(machines_, range_count))
    executors_.push_back({machine});
  // The front keeps running if its executor is unchanged.
  const auto old_executor = std::ranges::find(previous, front, &Executor::range);
  if (old_executor != previous.end() &&
      old_executor->machine.name == executors_.front().machine.name &&
      old_executor->machine.process_count == executors_.front().machine.process_count)
    executors_.front() = *old_executor;
}

void RangeScheduler::abandon_later_ranges() {
  if (stage_ == Stage::kFrontOnly) return;
  for (Executor& executor : executors_) {
    if (executor.range != graph_.find_front()) executor.range.reset();
  }
  const Executor* const fastest = find_idle_executor();
  const auto owner = std::ranges::find(executors_, graph_.find_front(), &Executor::range);
  const double remaining = to_segments(end_epoch_ - graph_[graph_.find_front()].end_epoch);
  if (fastest != nullptr && owner != executors_.end() &&
      is_worth_moving(*owner, *fastest, remaining))
    std::erase_if(machines_, [&](const MachineInfo& machine) {
      return machine.name != fastest->machine.name;
    });
  enter_stage(Stage::kFrontOnly, 1);
  machines_.resize(executors_.size());
}

void RangeScheduler::update_stage() {
  if (stage_ == Stage::kTrial && has_joined_)
    return enter_stage(Stage::kParallel, plan_.range_count);
  if (is_stage_new_) return;
  const std::vector<RangeGraph::Chain> chains = graph_.list_leading_chains();
  const double front_segment = to_segments(graph_[chains.front().head].end_epoch);
  if (has_joined_) {
    if (!last_join_segment_) last_join_segment_ = front_segment;
    if (chains.size() > 1 &&
        front_segment >=
            std::max(*last_join_segment_, to_segments(chains[1].first_epoch)) + kMaxJoinGapSegments)
      abandon_later_ranges();
  } else if (stage_ == Stage::kTrial) {
    const double limit = std::clamp(kMaxTrialShare * to_segments(end_epoch_), kMaxTrialSegments,
                                    kMaxOverlapSegments);
    if (front_segment >= to_segments(graph_[RangeGraph::kRoot].first_epoch) + limit)
      return abandon_later_ranges();
    // The second range was overtaken or lost.
    is_stage_new_ = chains.size() == 1;
  } else if (chains.size() == 1 ||
             front_segment >= to_segments(chains[1].first_epoch) + kMaxOverlapSegments) {
    abandon_later_ranges();
  }
}

std::vector<RangeScheduler::RangeStart> RangeScheduler::update_ranges() {
  update_stage();
  continue_chains();
  if (std::exchange(is_stage_new_, false)) spread_ranges();
  if (has_joined_) {
    for (Executor* executor = find_idle_executor();
         executor != nullptr && split_longest_chain(*executor);)
      executor = find_idle_executor();
    move_slow_chains();
    release_idle_executors();
  }
  return std::exchange(starts_, {});
}

void RangeScheduler::continue_chains() {
  // A commit has removed the checkpoints before it.
  for (RangeId front = graph_.find_front();
       !is_running(front) && graph_[front].end_epoch < graph_[RangeGraph::kRoot].end_epoch;
       front = graph_.find_front())
    graph_.remove_range(front);
  std::vector<RangeId> heads;
  for (const RangeGraph::Chain& chain : graph_.list_leading_chains()) {
    if (graph_[chain.head].end_epoch < end_epoch_ && heads.size() < executors_.size())
      heads.push_back(chain.head);
  }
  for (Executor& executor : executors_) {
    if (std::ranges::count(heads, executor.range) == 0) executor.range.reset();
  }
  for (const RangeId head : heads) {
    if (is_running(head)) continue;
    if (head != RangeGraph::kRoot && graph_[head].segments.empty()) {
      graph_.remove_range(head);
      return continue_chains();
    }
    start_range(*find_idle_executor(graph_[head].node_name), graph_[head].end_epoch, head);
  }
}

void RangeScheduler::spread_ranges() {
  const double first_segment = std::floor(to_segments(graph_[graph_.find_front()].end_epoch));
  const double segment_count = to_segments(end_epoch_) - first_segment;
  // All ranges but the last run on until they join, so the last one gets a longer share.
  const double spacing =
      std::max((segment_count - kExpectedOverlapSegments) / executors_.size(), 1.0);
  double segment = first_segment;
  for (Executor& executor : executors_) {
    if (executor.range) continue;
    segment += stage_ == Stage::kTrial ? 2 : spacing;
    const Epoch first_epoch = std::lround(segment) * plan_.segment_epochs;
    if (first_epoch < end_epoch_) start_range(executor, first_epoch, std::nullopt);
  }
}

bool RangeScheduler::split_longest_chain(Executor& executor) {
  const auto get_segment_wall_s = [&](const Executor& other) {
    if (other.segment_wall_s > 0) return other.segment_wall_s;
    return std::max(
        std::ranges::max_element(executors_, {}, &Executor::segment_wall_s)->segment_wall_s, 1e-3);
  };
  const std::vector<RangeGraph::Chain> chains = graph_.list_leading_chains();
  double longest_s = 0;
  std::optional<Epoch> first_epoch;
  for (const RangeGraph::Chain& chain : chains) {
    const auto owner = std::ranges::find(executors_, chain.head, &Executor::range);
    if (owner == executors_.end()) continue;
    const double target = predict_end_segment(chains, chain);
    const TimeRange& head = graph_[chain.head];
    const double position = to_segments(head.end_epoch);
    const double owner_s = get_segment_wall_s(*owner);
    const double helper_s = get_segment_wall_s(executor);
    // Both ranges end together if the new one starts here.
    const double balanced =
        (helper_s * (kStartSegments + target) + owner_s * (position - kExpectedOverlapSegments)) /
        (owner_s + helper_s);
    const double segment = std::ceil(std::max(balanced, position + kStartSegments + 1));
    const double remaining_s = owner_s * (target - position);
    if (segment + kExpectedOverlapSegments + kMinSplitSegments > target || remaining_s <= longest_s)
      continue;
    longest_s = remaining_s;
    first_epoch = static_cast<Epoch>(segment) * plan_.segment_epochs;
  }
  if (first_epoch) start_range(executor, *first_epoch, std::nullopt);
  return first_epoch.has_value();
}

double RangeScheduler::predict_end_segment(std::span<const RangeGraph::Chain> chains,
                                           const RangeGraph::Chain& chain) const {
  if (&chain == &chains.back()) return to_segments(end_epoch_);
  return std::min(to_segments((&chain + 1)->first_epoch) + kExpectedOverlapSegments,
                  to_segments(end_epoch_));
}

bool RangeScheduler::is_worth_moving(const Executor& from, const Executor& to,
                                     double segment_count) {
  return to.segment_wall_s > 0 &&
         to.segment_wall_s * (segment_count + kStartSegments + kMinSplitSegments) <
             from.segment_wall_s * segment_count;
}

void RangeScheduler::move_slow_chains() {
  const std::vector<RangeGraph::Chain> chains = graph_.list_leading_chains();
  for (const RangeGraph::Chain& chain : chains) {
    Executor* const helper = find_idle_executor();
    const auto owner = std::ranges::find(executors_, chain.head, &Executor::range);
    const TimeRange& head = graph_[chain.head];
    if (helper == nullptr) return;
    if (owner == executors_.end() || head.segments.empty()) continue;
    const double remaining = predict_end_segment(chains, chain) - to_segments(head.end_epoch);
    if (!is_worth_moving(*owner, *helper, remaining)) continue;
    owner->range.reset();
    start_range(*helper, head.end_epoch, chain.head);
  }
}

void RangeScheduler::release_idle_executors() {
  // One idle machine stays, to replace a machine that fails.
  const Executor* const spare = find_idle_executor();
  std::set<std::string> kept_machines;
  for (const Executor& executor : executors_) {
    if (executor.range || &executor == spare) kept_machines.insert(executor.machine.name);
  }
  for (const std::string& node_name : list_used_machines()) {
    if (!kept_machines.contains(node_name)) remove_machine(node_name);
  }
}

void RangeScheduler::start_range(Executor& executor, Epoch first_epoch,
                                 std::optional<RangeId> predecessor) {
  const RangeId range = graph_.add_range(first_epoch, executor.machine.name);
  if (predecessor) graph_.add_join(*predecessor, {range, first_epoch});
  executor.range = range;
  starts_.push_back({range, executor.machine, predecessor});
}

RangeScheduler::Executor* RangeScheduler::find_idle_executor(const std::string& node_name) {
  const auto executor = std::ranges::min_element(executors_, {}, [&](const Executor& candidate) {
    return std::tuple(candidate.range.has_value(), candidate.machine.name != node_name,
                      candidate.segment_wall_s);
  });
  return executor == executors_.end() || executor->range ? nullptr : &*executor;
}

bool RangeScheduler::is_running(RangeId range) const {
  return std::ranges::count(executors_, range, &Executor::range) > 0;
}

std::set<std::string> RangeScheduler::list_used_machines() const {
  std::set<std::string> names;
  for (const MachineInfo& machine : machines_) names.insert(machine.name);
  return names;
}

void RangeScheduler::record_segment_time(RangeId range, double wall_s) {
  const auto executor = std::ranges::find(executors_, range, &Executor::range);
  if (executor != executors_.end())
    executor->segment_wall_s =
        executor->segment_wall_s == 0 ? wall_s : std::lerp(executor->segment_wall_s, wall_s, 0.4);
}

void RangeScheduler::free_executor(RangeId range) {
  for (Executor& executor : executors_) {
    if (executor.range == range) executor.range.reset();
  }
}

void RangeScheduler::remove_executor(RangeId range) {
  std::erase_if(executors_, [&](const Executor& executor) { return executor.range == range; });
}

void RangeScheduler::remove_machine(const std::string& node_name) {
  std::erase_if(machines_, [&](const MachineInfo& machine) { return machine.name == node_name; });
  std::erase_if(executors_,
                [&](const Executor& executor) { return executor.machine.name == node_name; });
}

}  // namespace orbitwarp
