#include "model/estimate/connectivity.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <functional>

#include "base/grouped_values.h"

namespace orbitwarp {
namespace {

/// By node below `node_count`: the representative of its component in the graph of those nodes.
std::vector<NodeId> find_components(std::span<const Link> links, NodeId node_count) {
  boost::disjoint_sets_with_storage<> sets(node_count);
  for (const Link& link : links) {
    if (link.node_b < node_count) sets.union_set(link.node_a, link.node_b);
  }
  std::vector<NodeId> components(node_count);
  for (NodeId node = 0; node < node_count; ++node) components[node] = sets.find_set(node);
  return components;
}

std::vector<NodeId> count_component_satellites(std::span<const NodeId> components,
                                               NodeId satellite_count) {
  std::vector<NodeId> sizes(components.size());
  for (const NodeId component : components.first(satellite_count)) ++sizes[component];
  std::erase(sizes, NodeId{0});
  std::ranges::sort(sizes, std::greater());
  return sizes;
}

std::vector<NodeId> list_uncovered_sites(const Scenario& scenario, std::span<const Link> links) {
  std::vector<bool> is_covered(scenario.get_node_count());
  for (const Link& link : links) {
    for (const NodeId node : {link.node_a, link.node_b}) {
      if (link.node_a < scenario.get_satellite_count() ||
          scenario.get_node_kind(node) == NodeKind::kServer) {
        is_covered[node] = true;
      }
    }
  }
  std::vector<NodeId> sites;
  for (NodeId site = scenario.get_satellite_count(); site < is_covered.size(); ++site) {
    if (!is_covered[site]) sites.push_back(site);
  }
  return sites;
}

/// `components` are those of the nodes that relay.
std::vector<FlowId> list_flows_without_route(const Scenario& scenario, std::span<const Link> links,
                                             std::span<const NodeId> components) {
  // A node that does not relay has only relays as neighbors, possibly in several components.
  const auto reachable = group_values<NodeId>(scenario.get_node_count(), [&](auto emit) {
    for (NodeId relay = 0; relay < components.size(); ++relay) emit(relay, components[relay]);
    for (const Link& link : links) {
      if (link.node_b >= components.size() && !link.is_secondary)
        emit(link.node_b, components[link.node_a]);
    }
  });
  std::vector<FlowId> flows;
  for (FlowId id = 0; id < scenario.flows.size(); ++id) {
    const Flow& flow = scenario.flows[id];
    const auto sources = reachable[flow.source];
    if (std::ranges::find_first_of(sources, reachable[flow.destination]) == sources.end()) {
      flows.push_back(id);
    }
  }
  return flows;
}

}  // namespace

Connectivity measure_connectivity(const Scenario& scenario, std::span<const Link> links) {
  const NodeId satellite_count = scenario.get_satellite_count();
  const std::vector<NodeId> components = find_components(links, scenario.get_relay_count());
  const auto is_laser = [&](const Link& link) { return link.node_b < satellite_count; };
  return {.laser_link_count = static_cast<std::size_t>(std::ranges::count_if(links, is_laser)),
          .laser_component_sizes =
              count_component_satellites(find_components(links, satellite_count), satellite_count),
          .component_sizes = count_component_satellites(components, satellite_count),
          .uncovered_sites = list_uncovered_sites(scenario, links),
          .flows_without_route = list_flows_without_route(scenario, links, components)};
}

}  // namespace orbitwarp
