#include "model/plan/links/laser_planner.h"

#include "base/serialization.h"
#include "model/plan/links/epoch_topology_context.h"
#include "model/plan/links/sorted_links.h"

namespace orbitwarp {

LaserPlanner::LaserPlanner(const EpochGeometry& geometry, const SchemeRegistry& registry)
    : geometry_(geometry),
      conditions_(geometry),
      instance_(registry.create_scheme<TopologyScheme>(geometry.get_scenario().lasers.topology,
                                                       geometry.get_scenario().lasers.options)) {}

void LaserPlanner::choose_links(MeasuredLinks measured_links) {
  EpochTopologyContext context(geometry_, conditions_, chosen_links_,
                               needs_counters() ? measured_links : MeasuredLinks());
  instance_.call_with_error_context(geometry_.get_epoch(),
                                    [&] { instance_.scheme->choose_links(context); });

  std::vector<NodePair> links = context.list_links();
  const TimeNs start_ns = geometry_.get_start_ns();
  std::vector<TimeNs> acquired_ns(
      links.size(), start_ns == 0 ? 0 : start_ns + geometry_.get_scenario().lasers.acquisition_ns);
  const auto keep_acquisition = [&](LinkIndex index, LinkIndex previous_index) {
    if (previous_index != kNoLink) acquired_ns[index] = acquired_ns_[previous_index];
  };
  match_links(chosen_links_, links, keep_acquisition, [](NodePair) {});
  // Planners that started at different times must reach equal states.
  for (TimeNs& time_ns : acquired_ns) time_ns = time_ns <= start_ns ? 0 : time_ns;
  chosen_links_ = std::move(links);
  acquired_ns_ = std::move(acquired_ns);
}

Bytes LaserPlanner::save_state() const {
  return serialize_values(chosen_links_, acquired_ns_, instance_.save_state());
}

void LaserPlanner::restore_state(ByteView state) {
  Bytes scheme_state;
  deserialize_values(state, chosen_links_, acquired_ns_, scheme_state);
  instance_.restore_state(scheme_state);
}

}  // namespace orbitwarp
