#pragma once

#include "base/arena.h"
#include "model/plan/links/handover_planner.h"

namespace orbitwarp {

/// Finds the handovers of the next boundary, by running copies of the handover schemes one epoch
/// ahead. It keeps no state from one forecast to the next, so checkpoints do not contain it. The
/// forecast is exact, unless a scheme reads link counters: those of the next plan are not measured
/// yet, so the copy gets those of the current one. Nor does it foresee a scheduled change of
/// scheme.
class HandoverForecaster {
 public:
  HandoverForecaster(const EpochGeometry& geometry, const SchemeRegistry& registry)
      : geometry_(geometry),
        gateways_(geometry_, registry, NodeKind::kGateway),
        terminals_(geometry_, registry, NodeKind::kTerminal) {}
  HandoverForecaster(const HandoverForecaster&) = delete;
  HandoverForecaster& operator=(const HandoverForecaster&) = delete;

  /// Returns LinkPlan::next_handovers of `epoch`, for which `gateways` and `terminals` have just
  /// assigned satellites.
  std::span<const std::uint8_t> forecast_handovers(Epoch epoch, const HandoverPlanner& gateways,
                                                   const HandoverPlanner& terminals,
                                                   MeasuredLinks measured_links, Arena& arena);

 private:
  EpochGeometry geometry_;
  HandoverPlanner gateways_;
  HandoverPlanner terminals_;
};

}  // namespace orbitwarp
