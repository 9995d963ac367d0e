#include "model/plan/mesh_changes.h"

#include "model/plan/links/laser_planner.h"
#include "model/schemes/topology/mesh/join_counter.h"

namespace orbitwarp {

bool has_changed_mesh_links(const Scenario& scenario) try {
  constexpr std::uint64_t kMaxSatelliteEpochs = 10'000'000;
  if (std::uint64_t{scenario.get_satellite_count()} * scenario.get_epoch_count() >
      kMaxSatelliteEpochs)
    return true;
  const Ephemeris ephemeris(scenario);
  EpochGeometry geometry(scenario, ephemeris, ThreadBudget(1));
  LaserPlanner planner(geometry, SchemeRegistry());
  const auto& counter = dynamic_cast<const mesh::JoinCounter&>(planner.get_scheme());
  for (Epoch epoch = 0; epoch < scenario.get_epoch_count(); ++epoch) {
    geometry.set_epoch(epoch);
    planner.choose_links({});
    if (counter.forest_join_count > 0) return true;
  }
  return false;
} catch (const Error&) {
  return true;
}

}  // namespace orbitwarp
