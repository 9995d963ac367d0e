#pragma once

#include "engine/partition/network_model.h"
#include "model/plan/planner.h"
#include "parallel/sync/machine_bus.h"
#include "parallel/worker/epoch_slots.h"
#include "parallel/worker/run_settings.h"

namespace orbitwarp {

/// All that a machine process builds before it forks its workers, which inherit it.
struct MachineContext {
  explicit MachineContext(const MachineJob& job);

  const Scenario scenario;
  RunSettings settings;
  const Ephemeris ephemeris;
  Planner planner;
  const NetworkModel model;
  const MachineBus bus;
  EpochSlots slots;
  /// MachineJob::cuts_epochs, unless the routers' agents cannot be saved within an epoch.
  const bool cuts_epochs;
};

}  // namespace orbitwarp
