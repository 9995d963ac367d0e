// journal/time-ranges.md has the measurements behind the constants.
#include "run/time_ranges/range_scheduler.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace orbitwarp {
namespace {

/// The start of a machine process takes as long as this many segments.
constexpr double kStartSegments = 1.5;
/// A split repeats the overlap, so it must save at least this much.
constexpr double kMinSplitSegments = 2;
/// Without any join, later ranges are abandoned after this overlap with the front.
constexpr double kMaxOverlapSegments = 24;
/// The same limit after a join. A scenario may stop converging, as when its queues fill.
constexpr double kMaxJoinGapSegments = 1.5 * kMaxOverlapSegments;
/// The trial slows the front, so it ends sooner.
constexpr double kMaxTrialSegments = 10;
constexpr double kMaxTrialShare = 0.12;
/// A short run may lose this much instead of kMaxLossShare.
constexpr double kNegligibleLossS = 1;
/// A sparse front has every boundary for this long after the start of the next range.
constexpr Epoch kDenseSegmentCount = 3 * kExpectedOverlapSegments;
/// With this much work left, a sparse front saves more than its start costs.
constexpr double kMinSparseRestartWork = 30;

}  // namespace

RangeScheduler::RangeScheduler(RangeGraph& graph, const TimeRangePlan& plan,
                               std::vector<MachineInfo> machines, Epoch end_epoch)
    : graph_(graph), plan_(plan), machines_(std::move(machines)), end_epoch_(end_epoch) {
  last_front_segment_ = get_front_segment();
  // Giving the front its machine back takes one more start.
  slack_ = get_max_loss() - kStartSegments;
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
  const double remaining = forecast_.predict_work(get_front_segment(), to_segments(end_epoch_));
  if (fastest != nullptr && owner != executors_.end() &&
      is_worth_moving(*owner, *fastest, remaining))
    std::erase_if(machines_, [&](const MachineInfo& machine) {
      return machine.name != fastest->machine.name;
    });
  enter_stage(Stage::kFrontOnly, 1);
  machines_.resize(executors_.size());
  if (const RangeId front = graph_.find_front();
      !graph_[front].is_sparse && remaining >= kMinSparseRestartWork)
    free_executor(front);
}

double RangeScheduler::predict_slowdown(const MachineInfo& share) const {
  const MachineInfo& machine = *std::ranges::find(machines_, share.name, &MachineInfo::name);
  return predict_segment_time(1.0 * machine.core_count * share.process_count /
                              machine.process_count) /
         predict_segment_time(machine.core_count);
}

double RangeScheduler::predict_front_slowdown() const {
  const auto executor = std::ranges::find(executors_, graph_.find_front(), &Executor::range);
  return executor == executors_.end() ? 1 : predict_slowdown(executor->machine);
}

double RangeScheduler::get_max_loss() const {
  return kMaxLossShare * forecast_.predict_work(to_segments(graph_[RangeGraph::kRoot].first_epoch),
                                                to_segments(end_epoch_));
}

void RangeScheduler::update_slack() {
  // A join advances the front at no cost.
  const double executed_segment =
      std::max(last_front_segment_, to_segments(graph_[last_front_].end_epoch));
  slack_ += forecast_.predict_work(last_front_segment_, get_front_segment()) -
            forecast_.predict_work(last_front_segment_, executed_segment) * last_front_slowdown_;
}

void RangeScheduler::choose_parallel_stage() {
  const double front_segment = get_front_segment();
  const double end_segment = to_segments(end_epoch_);
  const double remaining_work = forecast_.predict_work(front_segment, end_segment);
  // The front restarts, and loses the segment in progress.
  slack_ -= kStartSegments + last_front_slowdown_;
  std::uint32_t best_count = machines_.size();
  Stage best_stage = Stage::kParallel;
  double best_speed = 0;
  for (std::uint32_t count = plan_.range_count; count > 0;
       count = (count - 1) / machines_.size() * machines_.size()) {
    const std::vector<MachineInfo> shares = divide_machines(machines_, count);
    double slowdown = 1;
    for (const MachineInfo& share : shares) slowdown = std::max(slowdown, predict_slowdown(share));
    const double affordable_work = slowdown > 1 ? (slack_ - slowdown) / (slowdown - 1) : INFINITY;
    const double full_work = forecast_.find_range_work(front_segment, shares.size(), end_segment);
    // A join may take twice the expected overlap.
    const double work = affordable_work >= remaining_work
                            ? full_work
                            : std::min(full_work, affordable_work - kExpectedOverlapSegments);
    if (work == full_work && count == plan_.range_count)
      return enter_stage(Stage::kParallel, count);
    if (work < std::min(full_work, kExpectedOverlapSegments + 1)) continue;
    const double speed =
        forecast_.predict_work(
            front_segment,
            forecast_.spread_ranges(front_segment, shares.size(), work).end_segment) /
        (kStartSegments + slowdown * std::max(work, kExpectedOverlapSegments + 1));
    if (speed <= best_speed) continue;
    best_speed = speed;
    best_count = count;
    best_stage = work < full_work ? Stage::kWave : Stage::kParallel;
    wave_work_ = work;
  }
  enter_stage(best_stage, best_count);
}

void RangeScheduler::update_stage() {
  if (stage_ == Stage::kTrial && has_joined_) {
    if (const double wall_s = executors_.front().segment_wall_s; wall_s > 0)
      slack_ += std::max(kNegligibleLossS * last_front_slowdown_ / wall_s - get_max_loss(), 0.0);
    return choose_parallel_stage();
  }
  if (is_stage_new_) return;
  const std::vector<RangeGraph::Chain> chains = graph_.list_leading_chains();
  if (stage_ == Stage::kWave && chains.size() == 1) return choose_parallel_stage();
  if (const double slowdown = predict_front_slowdown();
      has_joined_ && slowdown > 1 && slack_ < slowdown)
    return enter_stage(Stage::kParallel, machines_.size());
  const double front_segment = get_front_segment();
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
  update_slack();
  update_stage();
  continue_chains();
  if (std::exchange(is_stage_new_, false)) spread_ranges();
  if (has_joined_ && stage_ != Stage::kWave) {
    for (Executor* executor = find_idle_executor();
         executor != nullptr && split_longest_chain(*executor);)
      executor = find_idle_executor();
    move_slow_chains();
    release_idle_executors();
  }
  reduce_front_boundaries();
  last_front_ = graph_.find_front();
  last_front_segment_ = get_front_segment();
  last_front_slowdown_ = predict_front_slowdown();
  return std::exchange(starts_, {});
}

void RangeScheduler::continue_chains() {
  // A commit has removed the checkpoints before it.
  const auto is_outdated = [&](RangeId range) {
    const Epoch epoch = graph_[range].end_epoch;
    return epoch < graph_[RangeGraph::kRoot].end_epoch ||
           graph_.precedes_committed_cut(range, epoch);
  };
  for (RangeId front = graph_.find_front(); !is_running(front) && is_outdated(front);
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
  const double first_segment = std::floor(get_front_segment());
  const double work =
      stage_ == Stage::kWave
          ? wave_work_
          : forecast_.find_range_work(first_segment, executors_.size(), to_segments(end_epoch_));
  // The front has no executor once it has reached the end.
  const std::vector<double> segments =
      forecast_.spread_ranges(first_segment, executors_.size() + 1, work).first_segments;
  std::size_t index = 0;
  for (Executor& executor : executors_) {
    if (executor.range) continue;
    const double segment = stage_ == Stage::kTrial ? first_segment + 2 : segments[++index];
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
    const double remaining_s = owner_s * forecast_.predict_work(position, target);
    const auto first_candidate = static_cast<int>(std::ceil(position + kStartSegments + 1));
    if (remaining_s <= longest_s || first_candidate >= target) continue;
    // The first start with which the new range ends no later than the old one.
    const auto candidates = std::views::iota(first_candidate, static_cast<int>(target));
    const double segment =
        first_candidate +
        (std::ranges::partition_point(
             candidates,
             [&](double candidate) {
               return helper_s * (kStartSegments + forecast_.predict_work(candidate, target)) >
                      owner_s * forecast_.predict_work(position,
                                                       forecast_.predict_join_segment(candidate));
             }) -
         candidates.begin());
    if (forecast_.predict_work(forecast_.predict_join_segment(segment), target) < kMinSplitSegments)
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
  return std::min(forecast_.predict_join_segment(to_segments((&chain + 1)->first_epoch)),
                  to_segments(end_epoch_));
}

bool RangeScheduler::is_worth_moving(const Executor& from, const Executor& to, double work) {
  return to.segment_wall_s > 0 && to.segment_wall_s * (work + kStartSegments + kMinSplitSegments) <
                                      from.segment_wall_s * work;
}

void RangeScheduler::move_slow_chains() {
  const std::vector<RangeGraph::Chain> chains = graph_.list_leading_chains();
  for (const RangeGraph::Chain& chain : chains) {
    Executor* const helper = find_idle_executor();
    const auto owner = std::ranges::find(executors_, chain.head, &Executor::range);
    const TimeRange& head = graph_[chain.head];
    if (helper == nullptr) return;
    if (owner == executors_.end() || head.segments.empty() ||
        graph_.precedes_committed_cut(chain.head, head.end_epoch))
      continue;
    const double remaining =
        forecast_.predict_work(to_segments(head.end_epoch), predict_end_segment(chains, chain));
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

void RangeScheduler::reduce_front_boundaries() {
  const auto start = std::ranges::find(starts_, graph_.find_front(), &RangeStart::range);
  // On a shared machine, the slack is checked after every segment.
  if (start == starts_.end() || predict_slowdown(start->machine) > 1 ||
      graph_[start->range].first_epoch != graph_.find_proved_epoch())
    return;
  graph_.mark_sparse(start->range);
  const std::vector<RangeGraph::Chain> chains = graph_.list_leading_chains();
  // An abandoned chain is listed until the front has passed its end.
  const bool awaits_join = stage_ != Stage::kFrontOnly && chains.size() > 1;
  const Epoch next_epoch = awaits_join ? chains[1].first_epoch : end_epoch_;
  start->boundaries.dense_first_epoch = next_epoch + 1;
  start->boundaries.dense_last_epoch = next_epoch + kDenseSegmentCount * plan_.segment_epochs;
}

void RangeScheduler::start_range(Executor& executor, Epoch first_epoch,
                                 std::optional<RangeId> predecessor) {
  const RangeId range = graph_.add_range(first_epoch, executor.machine.name);
  if (predecessor) graph_.add_join(*predecessor, {range, first_epoch});
  executor.range = range;
  starts_.push_back({range, executor.machine, predecessor, {plan_.segment_epochs}});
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

void RangeScheduler::record_segment_time(RangeId range, Epoch first_epoch, double wall_s) {
  const auto executor = std::ranges::find(executors_, range, &Executor::range);
  if (executor == executors_.end()) return;
  wall_s /= forecast_.predict_work(to_segments(first_epoch), to_segments(graph_[range].end_epoch));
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
