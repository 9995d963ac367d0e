#pragma once

#include "orbitwarp/distributed.h"

namespace orbitwarp {

/// True if `routing.replan` applies to the routes of `scheme`, which is a routing scheme.
inline bool uses_route_revisions(const Scheme& scheme) {
  const auto* distributed = dynamic_cast<const DistributedScheme*>(&scheme);
  return distributed == nullptr || distributed->get_plan_use() == PlanUse::kRevisedDistances;
}

}  // namespace orbitwarp
