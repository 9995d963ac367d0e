#include "parallel/machine/plan_sequence.h"

#include <cereal/types/map.hpp>

#include "base/bulk_serialization.h"
#include "model/scenario/limits.h"

namespace orbitwarp {

template <typename Archive>
static void save(Archive& archive, const std::vector<LinkCounters>& counters) {
  save_in_bulk(archive, counters);
}

template <typename Archive>
static void load(Archive& archive, std::vector<LinkCounters>& counters) {
  load_in_bulk(archive, counters);
}

/// A branch lacks the measurements that its parent did not need. A scheme that starts later than
/// the branch does not read them.
static bool is_measured(const auto& measurements, Epoch epoch) {
  return !measurements.empty() && measurements.begin()->first <= epoch;
}

PlanSequence::PlanSequence(MachineContext& machine)
    : machine_(machine),
      planner_(&machine.planner),
      slots_(machine.slots),
      end_epoch_(machine.settings.job.end_epoch),
      // The schemes of a plugin may share data without a lock.
      plans_links_ahead_(!needs_counters() && !machine.settings.job.is_episode() &&
                         !has_planning_plugin(machine.scenario)),
      plans_routes_ahead_(plans_links_ahead_ && !needs_demand() &&
                          machine.scenario.epoch_ns <= kMaxShortEpochNs) {
  if (plans_routes_ahead_) slots_.add_arena(machine.scenario);
  while (link_arenas_.size() < (plans_routes_ahead_ ? 5 : 4)) {
    link_arenas_.emplace_back(get_link_capacity_bytes(machine.scenario),
                              Arena::Sharing::kSharedOnHugePages);
  }
}

void PlanSequence::replace_planner() {
  // The first task starts the second.
  if (next_epoch_.valid()) next_epoch_.get();
  if (next_links_.valid()) next_links_.get();
  counters_.clear();
  created_bytes_.clear();
  kept_states_.clear();
  planner_ =
      &own_planner_.emplace(machine_.scenario, machine_.ephemeris, machine_.settings.core_count);
}

void PlanSequence::add_counters(Epoch epoch, std::vector<LinkCounters> counters) {
  counters_[epoch] = std::move(counters);
  if (epoch >= 3) counters_.erase(epoch - 3);
}

std::span<const LinkCounters> PlanSequence::get_counters(Epoch epoch) const {
  if (!needs_counters() || epoch < 2 || !is_measured(counters_, epoch - 2)) return {};
  return counters_.at(epoch - 2);
}

void PlanSequence::add_created_bytes(Epoch epoch, std::vector<std::uint64_t> created_bytes) {
  created_bytes_[epoch] = std::move(created_bytes);
  if (epoch >= 3) created_bytes_.erase(epoch - 3);
}

CreatedBytes PlanSequence::get_created_bytes(Epoch epoch) const {
  if (!needs_demand() || epoch < 2 || !is_measured(created_bytes_, epoch - 2)) return {};
  return created_bytes_.at(epoch - 2);
}

PlanSequence::PlannedLinks PlanSequence::plan_links(Epoch epoch, bool keep_state) {
  Arena& arena = get_link_arena(epoch);
  arena.reset();
  PlannedLinks links{keep_state ? planner_->save_link_state() : Bytes(),
                     planner_->plan_next_links(arena, get_counters(epoch))};
  if (keep_state && epoch == 0)
    links.previous_state = planner_->add_steady_start(links.previous_state);
  return links;
}

PlanSequence::PlannedEpoch PlanSequence::plan_routes(Epoch epoch, bool keep_state) {
  const PlannedLinks links =
      next_links_.valid() ? next_links_.get() : plan_links(epoch, keep_state);
  if (plans_links_ahead_ && epoch + 1 < end_epoch_)
    next_links_ = link_thread_.submit_task([this, epoch] { return plan_links(epoch + 1, true); });
  Arena& arena = slots_.get_arena(epoch);
  arena.reset();
  return {keep_state ? planner_->save_state(links.previous_state) : Bytes(),
          planner_->plan_routes(links.plan, arena, get_counters(epoch), get_created_bytes(epoch))};
}

EpochPlan PlanSequence::plan_epoch(Epoch epoch, bool keep_state) {
  PlannedEpoch planned = next_epoch_.valid() ? next_epoch_.get() : plan_routes(epoch, keep_state);
  if (plans_routes_ahead_ && epoch + 1 < end_epoch_)
    next_epoch_ = route_thread_.submit_task([this, epoch] { return plan_routes(epoch + 1, true); });
  if (keep_state) kept_states_[epoch] = std::move(planned.previous_state);
  if (epoch >= 3) kept_states_.erase(epoch - 3);
  return planned.plan;
}

Bytes PlanSequence::encode_checkpoint(Epoch epoch) const {
  return serialize_values(kept_states_.at(epoch), counters_) +
         (needs_demand() ? serialize_values(created_bytes_) : Bytes());
}

void PlanSequence::restore_checkpoint(Epoch epoch, ByteView checkpoint) {
  Bytes& planner_state = kept_states_[epoch];
  std::istringstream stream{Bytes(checkpoint)};
  cereal::BinaryInputArchive archive(stream);
  archive(planner_state, counters_);
  if (needs_demand() && stream.peek() != EOF) archive(created_bytes_);
  if (!needs_counters()) counters_.clear();
  planner_->restore_state(planner_state);
}

}  // namespace orbitwarp
