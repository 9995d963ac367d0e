#include "parallel/policy/routing_observation.h"

#include <algorithm>

#include "base/errors.h"
#include "orbitwarp/topology.h"
#include "results/summary/link_utilization.h"

namespace orbitwarp {

RoutingObservation::RoutingObservation(std::span<const DirectedLink> links,
                                       const PolicySession& session) {
  const std::size_t row_count = session.get_padded_length();
  if (links.size() > row_count)
    throw Error("{} links exceed the {} rows of the observation", links.size(), row_count);
  for (const DirectedLink& link : links) add_row(link, session.get_link_loads());
  while (mask_.size() < row_count) add_row({.from = kNoNode, .to = kNoNode}, {});
}

void RoutingObservation::add_row(const DirectedLink& link, const LinkLoads& loads) {
  LinkCounters counters;
  double utilization = 0;
  // As for DirectedLink::counters, the link must have existed since the measured epoch.
  if (const LinkRecord* record = find_link_record(loads.links, link.from, link.to);
      record != nullptr && !link.is_new) {
    const std::size_t direction = link.from == record->node_a ? 0 : 1;
    counters = record->counters[direction];
    utilization = loads.utilizations[2 * (record - loads.links.data()) + direction];
  }
  mask_.push_back(link.from == kNoNode ? 0 : 1);
  from_nodes_.push_back(link.from);
  to_nodes_.push_back(link.to);
  delays_ms_.push_back(1.0 * link.delay_ns / kMillisecond);
  rates_mbps_.push_back(link.rate_bps / 1e6);
  is_new_.push_back(link.is_new ? 1 : 0);
  utilizations_.push_back(utilization);
  drops_.push_back(counters.drops);
  max_queues_ms_.push_back(1.0 * counters.max_queue_ns / kMillisecond);
}

PolicyMessage RoutingObservation::create_message() const {
  PolicyMessage message;
  message.add_array("mask", mask_);
  message.add_array("from_node", from_nodes_);
  message.add_array("to_node", to_nodes_);
  message.add_array("delay_ms", delays_ms_);
  message.add_array("rate_mbps", rates_mbps_);
  message.add_array("is_new", is_new_);
  message.add_array("utilization", utilizations_);
  message.add_array("drops", drops_);
  message.add_array("max_queue_ms", max_queues_ms_);
  return message;
}

std::size_t count_max_directed_links(const Scenario& scenario) {
  const std::size_t satellite_count = scenario.get_satellite_count();
  return kMaxLasersPerSatellite * satellite_count + 2 * scenario.terrestrial_links.size() +
         2 * scenario.gateways.sites.size() *
             std::min<std::size_t>(scenario.gateways.antennas, satellite_count);
}

}  // namespace orbitwarp
