#include "cluster/scheduler/fair_allocation.h"

#include <algorithm>
#include <cmath>
#include <deque>
#include <tuple>

namespace orbitwarp {
namespace {

/// The wall time from a suspension until the next generation executes events.
constexpr double kRestartCostS = 2;
/// The share of the ideal saving that additional cores achieve.
constexpr double kWideningEfficiency = 0.6;
/// A run changes its node only for this many times its expected cores.
constexpr double kMinMigrationRatio = 1.5;
/// Bounds the work per group: the runs behind this many blocked ones are not examined.
constexpr int kMaxBlockedRuns = 16;

struct Group;

struct PlannedRun {
  const QueueEntry* entry = nullptr;
  Group* group = nullptr;
  Allocation target;
  bool is_elastic = false;
};

struct Group {
  std::int32_t priority = 0;
  std::uint64_t user_rank = 0;
  std::size_t first_index = 0;
  std::int64_t core_count = 0;
  int blocked_count = 0;
  const PlannedRun* first_blocked_run = nullptr;
  std::deque<PlannedRun*> waiting_runs;
  /// The placed elastic runs that may still get a core.
  std::vector<PlannedRun*> growing_runs;

  auto get_sort_key() const {
    return std::tuple(-std::int64_t{priority}, core_count, user_rank, first_index);
  }

  /// The run that has been overdue for longest has the greatest pass count.
  auto get_step_key() const {
    const QueueEntry* next = waiting_runs.empty() ? nullptr : waiting_runs.front()->entry;
    const std::int64_t pass_count = next != nullptr && next->is_overdue() ? next->pass_count : 0;
    return std::tuple(-std::int64_t{priority}, -pass_count, get_sort_key());
  }
};

struct Reservation {
  const PlannedRun* run = nullptr;
  /// For the nodes that `run` will take: what other runs may add without delaying it.
  NodeResources unreserved;
};

/// The order of magnitude of the run's remaining time, coarse enough for a prediction's errors to
/// rarely change it. Without a prediction, a run is taken to be at half of its time, and to be
/// short only while it may still be starting.
int classify_remaining_time(const QueueEntry& entry) {
  constexpr double kShortRunS = 60;
  constexpr double kMaxStartupS = 10;
  double remaining_s = entry.remaining_s;
  if (std::isinf(remaining_s))
    remaining_s = entry.elapsed_s + (entry.elapsed_s > kMaxStartupS ? kShortRunS : 0);
  return static_cast<int>(std::ceil(std::log10(std::max(remaining_s / kShortRunS, 1.0))));
}

/// Whether the run gives cores back on request, if it runs on one machine.
bool is_resizable(const QueueEntry& entry) {
  return !entry.demand.process_count && !entry.demand.time_ranges && entry.is_suspendable;
}

class Allocator {
 public:
  Allocator(std::span<const QueueEntry> queue, const NodeResources& capacities)
      : capacities_(capacities), free_(capacities), runs_(queue.size()) {
    for (std::size_t index = 0; index < queue.size(); ++index) add_run(queue[index], index);
  }

  std::vector<Allocation> allocate_layouts(bool allows_migration) {
    for (PlannedRun& run : runs_) change_machine_count(run);
    if (allows_migration) migrate_run();
    while (Group* const group = find_next_group()) {
      if (group->waiting_runs.empty()) {
        widen_narrowest_run(*group);
      } else {
        place_run(*group->waiting_runs.front());
        group->waiting_runs.pop_front();
      }
    }
    count_passes();
    leave_spare_cores();
    std::vector<Allocation> targets;
    targets.reserve(runs_.size());
    for (const PlannedRun& run : runs_) targets.push_back(run.target);
    return targets;
  }

  /// The estimate of a migration ignores memory, so the run may gain no core. A run that it
  /// displaces would wait, start on the contended node again, and so never settle.
  bool has_migration_failed() const {
    if (migrated_run_ == nullptr) return false;
    return count_cores(migrated_run_->target.layout) <= count_cores(migrated_run_->entry->layout) ||
           std::ranges::any_of(runs_, [](const PlannedRun& run) {
             return run.entry->is_running() && run.target.layout.empty();
           });
  }

 private:
  void add_run(const QueueEntry& entry, std::size_t index) {
    const auto key = std::pair(entry.priority, entry.user);
    if (!groups_.contains(key)) groups_[key] = {entry.priority, entry.user_rank, index};
    PlannedRun& run = runs_[index] = {&entry, &groups_[key], {.pass_count = entry.pass_count}};
    if (!entry.is_running()) {
      std::deque<PlannedRun*>& waiting_runs = run.group->waiting_runs;
      return entry.is_overdue() ? waiting_runs.push_front(&run) : waiting_runs.push_back(&run);
    }
    const std::string& node = entry.layout.begin()->first;
    run.is_elastic = is_resizable(entry) && entry.layout.size() == 1 && capacities_.contains(node);
    set_layout(run, run.is_elastic ? get_elastic_layout(run, node, 1) : entry.layout);
    if (run.is_elastic) run.group->growing_runs.push_back(&run);
  }

  /// Returns the previous layout.
  NodeResources set_layout(PlannedRun& run, NodeResources layout) {
    release_layout(free_, run.target.layout);
    acquire_layout(free_, layout);
    run.group->core_count += count_cores(layout) - count_cores(run.target.layout);
    return std::exchange(run.target.layout, std::move(layout));
  }

  /// The layout has fewer than `core_count` cores if the run cannot use that many.
  NodeResources get_elastic_layout(const PlannedRun& run, const std::string& node,
                                   std::int64_t core_count) const {
    RunDemand demand = run.entry->demand;
    const std::int64_t max_count = get_machine_demand(demand, 1, 0, capacities_.at(node)).cores;
    // With time ranges, the useful count is that of each range, and each needs a core.
    demand.useful_process_count = 1;
    core_count = std::max(core_count, get_machine_demand(demand, 1, 0, capacities_.at(node)).cores);
    demand.useful_process_count = std::min(core_count, max_count);
    Resources resources = get_machine_demand(demand, 1, 0, capacities_.at(node));
    resources.cores = std::min(resources.cores, core_count);
    resources.slots = std::min(resources.slots, core_count);
    resources.requested_cores = max_count;
    return {{node, resources}};
  }

  Group* find_next_group() {
    Group* next = nullptr;
    for (auto& [key, group] : groups_) {
      if (group.waiting_runs.empty() && group.growing_runs.empty()) continue;
      if (next == nullptr || group.get_step_key() < next->get_step_key()) next = &group;
    }
    return next;
  }

  Admission choose_least_layout(const PlannedRun& run, const NodeResources& free) const {
    RunDemand demand = run.entry->demand;
    if (run.is_elastic) demand.useful_process_count = 1;
    Admission admission = choose_layout(demand, capacities_, free);
    if (run.is_elastic && !admission.layout.empty())
      admission.layout = get_elastic_layout(run, admission.layout.begin()->first, 1);
    return admission;
  }

  /// What is free and not reserved.
  NodeResources get_available_resources() const {
    NodeResources available = free_;
    for (const Reservation& reservation : reservations_) {
      for (const auto& [name, limit] : reservation.unreserved) {
        for (const auto member : kResourceAmounts)
          available[name].*member = std::min(available[name].*member, limit.*member);
        available[name].copy_bytes = std::max(available[name].copy_bytes, limit.copy_bytes);
      }
    }
    return available;
  }

  /// A layout for which no run of another group has to shrink.
  Admission choose_uncontended_layout(const PlannedRun& run) const {
    NodeResources available = get_available_resources();
    for (const PlannedRun& other : runs_) {
      if (other.group == run.group || !other.is_elastic || !keeps_running(other)) continue;
      const auto& [node, held] = *other.entry->layout.begin();
      available[node].cores -=
          std::max<std::int64_t>(held.cores - count_cores(other.target.layout), 0);
    }
    return choose_least_layout(run, available);
  }

  static bool keeps_running(const PlannedRun& run) {
    return run.entry->is_running() && !run.target.layout.empty();
  }

  void place_run(PlannedRun& run) {
    if (run.group->blocked_count >= kMaxBlockedRuns) {
      run.target.reason = "earlier runs of the same user are waiting";
      return;
    }
    const Admission idle = choose_layout(run.entry->demand, capacities_, capacities_);
    run.target.reason = idle.reason;
    if (idle.layout.empty()) return;
    run.is_elastic = !run.entry->demand.process_count && idle.layout.size() == 1;

    Admission admission = choose_uncontended_layout(run);
    if (admission.layout.empty()) {
      const auto choose = [&] { return choose_least_layout(run, get_available_resources()); };
      preempt_until(run, run.is_elastic ? 1 : count_cores(idle.layout),
                    [&] { return !choose().layout.empty(); });
      admission = choose();
    }
    if (admission.layout.empty()) return block_run(run);
    for (Reservation& reservation : reservations_)
      acquire_layout(reservation.unreserved, admission.layout);
    set_layout(run, std::move(admission.layout));
    if (run.is_elastic) run.group->growing_runs.push_back(&run);
  }

  void block_run(PlannedRun& run) {
    ++run.group->blocked_count;
    const Admission admission = choose_least_layout(run, free_);
    const Reservation* reservation = find_violated_reservation(admission.layout);
    run.target.reason =
        admission.layout.empty() ? admission.reason : "it would delay an earlier run";
    if (reservation != nullptr)
      run.target.reason = "it would delay the earlier run " + reservation->run->entry->id;
    if (run.group->first_blocked_run == nullptr) run.group->first_blocked_run = &run;
    if (run.group->first_blocked_run == &run || run.entry->is_overdue()) reserve_resources(run);
  }

  /// Returns null if a run can take `layout` without delaying a blocked one.
  const Reservation* find_violated_reservation(const NodeResources& layout) const {
    const auto violated = std::ranges::find_if(reservations_, [&](const Reservation& reservation) {
      return !has_room(reservation.unreserved, layout);
    });
    return violated == reservations_.end() ? nullptr : &*violated;
  }

  void count_passes() {
    for (PlannedRun& run : runs_) {
      if (!run.target.layout.empty() ||
          !(run.entry->is_overdue() || run.group->first_blocked_run == &run))
        continue;
      std::int64_t earlier_core_count = 0;
      std::uint64_t start_count = 0;
      for (const PlannedRun& other : runs_) {
        if (other.group == run.group && &other < &run) {
          earlier_core_count += count_cores(other.target.layout);
        } else if (other.group->priority <= run.group->priority) {
          start_count += !other.entry->is_running() && !other.target.layout.empty();
        }
      }
      const std::int64_t group_count = std::ranges::count(
          groups_, run.group->priority, [](const auto& entry) { return entry.second.priority; });
      if (run.entry->is_overdue() ||
          2 * group_count * earlier_core_count <= count_cores(capacities_))
        run.target.pass_count += start_count;
    }
  }

  /// A run that passes `blocked` is younger than those for which it waits, so that set only
  /// shrinks, or is replaced by one that ends much sooner.
  void reserve_resources(const PlannedRun& blocked) {
    NodeResources& unreserved = reservations_.emplace_back(Reservation{&blocked}).unreserved;
    std::vector<const PlannedRun*> holders;
    for (const PlannedRun& run : runs_) {
      if (!run.target.layout.empty()) holders.push_back(&run);
    }
    std::ranges::sort(holders, {}, [](const PlannedRun* run) {
      return std::tuple(classify_remaining_time(*run->entry), !run->entry->is_running(),
                        run->entry->start_index, run);
    });
    NodeResources future_free = free_;
    for (const PlannedRun* holder : holders) {
      release_layout(future_free, holder->target.layout);
      const NodeResources layout = choose_least_layout(blocked, future_free).layout;
      acquire_layout(future_free, layout);
      for (const auto& [name, resources] : layout) unreserved[name] = future_free[name];
      if (!layout.empty()) return;
    }
  }

  static bool can_preempt(const Group& group, std::int64_t added_core_count,
                          const PlannedRun& victim) {
    if (!keeps_running(victim)) return false;
    if (victim.entry->is_recomputation) return victim.group->priority < group.priority;
    if (!victim.entry->is_suspendable) return false;
    if (victim.group->priority != group.priority) return victim.group->priority < group.priority;
    if (victim.entry->is_overdue() || victim.entry->get_provisional_s() > kRestartCostS)
      return false;
    return victim.group->core_count - count_cores(victim.target.layout) >=
           group.core_count + added_core_count;
  }

  /// The best victim comes first. Those of one node are adjacent, since a run needs its cores on
  /// few nodes.
  std::vector<PlannedRun*> list_victims(const PlannedRun& run, std::int64_t added_core_count) {
    const NodeResources& own_layout = run.target.layout;
    std::vector<PlannedRun*> victims;
    for (PlannedRun& other : runs_) {
      if (can_preempt(*run.group, added_core_count, other) &&
          (own_layout.empty() || other.target.layout.contains(own_layout.begin()->first)))
        victims.push_back(&other);
    }
    std::ranges::sort(victims, std::greater(), [](const PlannedRun* victim) {
      const double lost_core_s =
          victim->entry->get_provisional_s() * count_cores(victim->target.layout);
      return std::tuple(-std::int64_t{victim->group->priority}, -lost_core_s,
                        victim->group->get_sort_key(),
                        std::string_view(victim->target.layout.begin()->first), victim);
    });
    return victims;
  }

  /// Preempts the runs that are necessary for `fits` to hold, so that `run` can get
  /// `added_core_count` more cores. Returns false, and preempts none, if that is impossible.
  bool preempt_until(const PlannedRun& run, std::int64_t added_core_count,
                     const std::function<bool()>& fits) {
    if (fits()) return true;
    std::deque<std::pair<PlannedRun*, NodeResources>> preempted;
    bool has_succeeded = false;
    for (PlannedRun* victim : list_victims(run, added_core_count)) {
      if (has_succeeded || !can_preempt(*run.group, added_core_count, *victim)) continue;
      preempted.emplace_front(victim, set_layout(*victim, {}));
      has_succeeded = fits();
    }
    for (const auto& [victim, layout] : preempted) {
      set_layout(*victim, layout);
      if (!has_succeeded || fits()) continue;
      set_layout(*victim, {});
      victim->target.reason = fmt::format("preempted by {}", run.entry->id);
      std::erase(victim->group->growing_runs, victim);
    }
    return has_succeeded;
  }

  void widen_narrowest_run(Group& group) {
    // A tie goes to the run that has the core already.
    PlannedRun& run = *std::ranges::min(group.growing_runs, {}, [](const PlannedRun* candidate) {
      const QueueEntry& entry = *candidate->entry;
      return std::pair(count_cores(candidate->target.layout),
                       entry.is_running() ? -count_cores(entry.layout) : 0);
    });
    const std::string node = run.target.layout.begin()->first;
    const std::int64_t core_count = count_cores(run.target.layout) + 1;
    const NodeResources layout = get_elastic_layout(run, node, core_count);
    const auto fits = [&] {
      NodeResources node_free = {{node, free_.at(node)}};
      release_layout(node_free, run.target.layout);
      return has_room(node_free, layout);
    };
    // A resizable run may borrow reserved cores, since it shrinks once the blocked run fits.
    NodeResources retained = is_resizable(*run.entry) ? NodeResources() : layout;
    acquire_layout(retained, run.target.layout);
    if (count_cores(layout) == core_count && find_violated_reservation(retained) == nullptr &&
        (fits() || (is_worth_preempting(run, layout) && preempt_until(run, 1, fits)))) {
      for (Reservation& reservation : reservations_)
        acquire_layout(reservation.unreserved, retained);
      set_layout(run, layout);
    } else {
      std::erase(group.growing_runs, &run);
    }
  }

  /// Runs that fill a node together start as few workers as one run on all of it would. A run
  /// that keeps its cores also keeps its workers.
  void leave_spare_cores() {
    std::map<std::string, std::int64_t> worker_counts;
    std::map<std::string, std::vector<Resources*>> new_layouts;
    for (PlannedRun& run : runs_) {
      for (auto& [node, resources] : run.target.layout) {
        const NodeResources& held = run.entry->layout;
        if (keeps_running(run) && held.contains(node) && held.at(node).cores == resources.cores) {
          resources.slots = held.at(node).slots;
        } else if (run.is_elastic && is_resizable(*run.entry)) {
          new_layouts[node].push_back(&resources);
        }
        worker_counts[node] += std::min(resources.slots, resources.cores);
      }
    }
    for (const auto& [node, layouts] : new_layouts) {
      const Resources& capacity = capacities_.at(node);
      for (std::int64_t count = worker_counts[node];
           count > capacity.cores - count_spare_cores(capacity); --count) {
        Resources& widest = *std::ranges::max(layouts, {}, &Resources::slots);
        if (widest.slots > 1) --widest.slots;
      }
    }
  }

  /// False if `run` is so near its end that it would not restart for `layout`.
  static bool is_worth_preempting(const PlannedRun& run, const NodeResources& layout) {
    return !run.entry->is_running() || count_cores(layout) <= count_cores(run.entry->layout) ||
           is_widening_profitable(*run.entry, static_cast<double>(count_cores(layout)) /
                                                  count_cores(run.entry->layout));
  }

  /// The cores of the elastic `run` if its node is divided in proportion to the requests.
  double estimate_core_count(const PlannedRun& run) const {
    const auto& [node, resources] = *run.target.layout.begin();
    const double core_count = capacities_.at(node).cores;
    return resources.requested_cores * std::min(1.0, core_count / free_.at(node).requested_cores);
  }

  /// A run that leaves the machine count open takes further machines only while no other run of at
  /// least its priority needs them.
  void change_machine_count(PlannedRun& run) {
    const QueueEntry& entry = *run.entry;
    if (!entry.is_running() || !entry.is_suspendable || entry.demand.machine_count ||
        entry.demand.time_ranges)
      return;
    const auto [machine_count, speedup] = entry.fastest_layout;
    if (machine_count > entry.layout.size() && is_widening_profitable(entry, speedup)) {
      RunDemand demand = entry.demand;
      demand.machine_count = machine_count;
      replace_layout(run, demand);
    } else if (entry.layout.size() > 1 && entry.remaining_s > kRestartCostS) {
      const std::size_t fitting_count = count_fitting_runs(entry.priority);
      replace_layout(run, entry.demand);
      if (run.target.layout.size() >= entry.layout.size() ||
          count_fitting_runs(entry.priority) <= fitting_count)
        set_layout(run, entry.layout);
    }
  }

  /// Keeps the target of `run` if `demand` does not fit.
  void replace_layout(PlannedRun& run, const RunDemand& demand) {
    const NodeResources old_layout = set_layout(run, {});
    const NodeResources layout = choose_layout(demand, capacities_, free_).layout;
    set_layout(run, layout.empty() ? old_layout : layout);
    if (layout.empty()) return;
    run.is_elastic = false;
    std::erase(run.group->growing_runs, &run);
  }

  /// The waiting runs of at least `min_priority` that would each fit the free resources.
  std::size_t count_fitting_runs(std::int32_t min_priority) const {
    return std::ranges::count_if(runs_, [&](const PlannedRun& run) {
      return !run.entry->is_running() && run.entry->priority >= min_priority &&
             !choose_layout(run.entry->demand, capacities_, free_).layout.empty();
    });
  }

  /// Moves at most one elastic run to a less contended node, unless a waiting run could go there.
  /// That includes a run that is being resized.
  void migrate_run() {
    const auto can_start = [&](const PlannedRun& run) {
      return (!run.entry->is_running() || !run.entry->next_layout.empty()) &&
             !choose_layout(run.entry->demand, capacities_, capacities_).layout.empty();
    };
    if (std::ranges::any_of(runs_, can_start)) return;
    for (PlannedRun& run : runs_) {
      if (!run.is_elastic || run.entry->elapsed_s < kMinResizeAgeS) continue;
      const double old_count =
          std::max<double>(estimate_core_count(run), count_cores(run.entry->layout));
      const NodeResources old_layout = set_layout(run, {});
      set_layout(run, choose_uncontended_layout(run).layout);
      const double ratio = run.target.layout.empty() ? 0 : estimate_core_count(run) / old_count;
      if (ratio >= kMinMigrationRatio && is_widening_profitable(*run.entry, ratio)) {
        migrated_run_ = &run;
        return;
      }
      set_layout(run, old_layout);
    }
  }

  const NodeResources& capacities_;
  /// What the targets leave of `capacities_`.
  NodeResources free_;
  std::vector<PlannedRun> runs_;
  std::map<std::pair<std::int32_t, std::string>, Group> groups_;
  std::vector<Reservation> reservations_;
  const PlannedRun* migrated_run_ = nullptr;
};

}  // namespace

std::vector<Allocation> allocate_layouts(std::span<const QueueEntry> queue,
                                         const NodeResources& capacities) {
  Allocator allocator(queue, capacities);
  std::vector<Allocation> targets = allocator.allocate_layouts(/*allows_migration=*/true);
  if (!allocator.has_migration_failed()) return targets;
  return Allocator(queue, capacities).allocate_layouts(/*allows_migration=*/false);
}

bool is_widening_profitable(const QueueEntry& run, double core_ratio) {
  return core_ratio > 1 &&
         kWideningEfficiency * run.remaining_s * (1 - 1 / core_ratio) > kRestartCostS;
}

}  // namespace orbitwarp
