#include "machine/plan_sequence.h"

#include <cereal/types/map.hpp>

#include "base/serialization.h"

namespace orbitwarp {

template <typename Archive>
static void serialize(Archive& archive, LinkCounters& counters) {
  archive(counters.bytes, counters.drops, counters.max_queue_ns);
}

void PlanSequence::add_counters(Epoch epoch, std::vector<LinkCounters> counters) {
  counters_[epoch] = std::move(counters);
  if (epoch >= 3) counters_.erase(epoch - 3);
}

EpochPlan PlanSequence::plan_epoch(Epoch epoch, Arena& arena, bool keep_state) {
  if (keep_state) kept_states_[epoch] = planner_.save_state();
  std::span<const LinkCounters> counters;
  if (needs_counters() && epoch >= 2) counters = counters_.at(epoch - 2);
  arena.reset();
  return planner_.plan_next_epoch(arena, counters);
}

Bytes PlanSequence::take_checkpoint(Epoch epoch) {
  return serialize_values(kept_states_.extract(epoch).mapped(), counters_);
}

void PlanSequence::restore_checkpoint(ByteView checkpoint) {
  Bytes planner_state;
  deserialize_values(checkpoint, planner_state, counters_);
  planner_.restore_state(planner_state);
}

}  // namespace orbitwarp
