#pragma once

#include "model/plan/registry/scheme_registry.h"

namespace orbitwarp {

/// The phases of one scheme, of which a planner executes one at a time.
class SchemePhases {
 public:
  /// The first of `phases` is that of epoch 0.
  SchemePhases(std::vector<SchemePhase> phases, SchemeKind kind, const SchemeRegistry& registry)
      : phases_(std::move(phases)) {
    for (const SchemePhase& phase : phases_) {
      const SchemeDescription& description = registry.find_scheme(kind, phase.name).description;
      needs_counters_ |= description.needs_link_counters;
      needs_demand_ |= description.needs_demand;
    }
  }

  const std::vector<SchemePhase>& get_phases() const { return phases_; }
  std::size_t find_index(Epoch epoch) const { return count_started_phases(phases_, epoch) - 1; }
  const SchemePhase& get_current() const { return phases_[index_]; }
  /// Returns true if the phase of `epoch` was not the current one.
  bool select_epoch(Epoch epoch) {
    return std::exchange(index_, find_index(epoch)) != find_index(epoch);
  }

  // Whether the scheme of any phase does.
  bool needs_counters() const { return needs_counters_; }
  bool needs_demand() const { return needs_demand_; }

 private:
  std::vector<SchemePhase> phases_;
  std::size_t index_ = 0;
  bool needs_counters_ = false;
  bool needs_demand_ = false;
};

}  // namespace orbitwarp
