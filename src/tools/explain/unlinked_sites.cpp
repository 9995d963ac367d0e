#include "tools/explain/unlinked_sites.h"

#include "model/plan/links/ground_conditions.h"

namespace orbitwarp {
namespace {

std::optional<DowntimeId> find_site_exclusion(const DowntimeIndex& downtimes,
                                              const EpochGeometry& geometry,
                                              const GroundConditions& conditions, NodeId site) {
  const Scenario& scenario = downtimes.get_scenario();
  const SiteTrack& track = geometry.get_ephemeris().get_site_track(site);
  const auto is_link_feasible = [&](NodeId router) {
    if (router >= scenario.get_satellite_count())
      return scenario.find_terrestrial_link(router, site) != nullptr;
    return scenario.get_node_kind(site) != NodeKind::kServer &&
           conditions.is_visible_throughout_epoch(track, router);
  };
  std::optional<DowntimeId> first_id;
  for (NodeId router = 0; router < scenario.get_router_count(); ++router) {
    if (!is_link_feasible(router)) continue;
    const std::optional id = downtimes.find_link_exclusion(router, site, geometry.get_epoch());
    if (!id) return std::nullopt;
    first_id = std::min(*id, first_id.value_or(*id));
  }
  return first_id;
}

}  // namespace

std::map<NodeId, DowntimeId> find_site_exclusions(const DowntimeIndex& downtimes,
                                                  const Ephemeris& ephemeris, Epoch epoch,
                                                  const std::set<NodeId>& sites) {
  const Scenario& scenario = downtimes.get_scenario();
  EpochGeometry geometry(scenario, ephemeris, ThreadBudget(1));
  geometry.set_epoch(epoch);
  const NodeId router_count = scenario.get_router_count();
  const GroundConditions gateways(geometry, scenario.gateways,
                                  {scenario.get_satellite_count(), scenario.get_first_server()});
  const GroundConditions terminals(geometry, scenario.terminals,
                                   {router_count, scenario.get_node_count()});
  std::map<NodeId, DowntimeId> exclusions;
  for (const NodeId site : sites) {
    const GroundConditions& conditions = site < router_count ? gateways : terminals;
    if (const std::optional id = find_site_exclusion(downtimes, geometry, conditions, site))
      exclusions[site] = *id;
  }
  return exclusions;
}

}  // namespace orbitwarp
