// The nodes between the two sites of a flow in one epoch.
#pragma once

#include <vector>

#include "orbit/ephemeris.h"
#include "results/run_reader.h"

namespace orbitwarp {

/// The nodes of the first packet with hop records that left the flow's source and reached its
/// destination in `epoch`. Empty if there is none.
std::vector<NodeId> find_sampled_path(const RunReader& reader, Epoch epoch, FlowId flow_id);

/// The saved links of one epoch, with their lengths at its midpoint.
class LinkGraph {
 public:
  /// `reader` and `ephemeris` must outlive the graph.
  LinkGraph(const RunReader& reader, const Ephemeris& ephemeris, Epoch epoch, bool gateways_relay);

  /// Empty if there is no path.
  std::vector<NodeId> find_shortest_path(NodeId source, NodeId destination) const;

 private:
  bool can_relay(NodeId node) const;

  const Scenario& catalog_;
  const Ephemeris& ephemeris_;
  TimeNs midpoint_ns_;
  bool gateways_relay_;
  std::vector<std::vector<NodeId>> neighbors_;
};

}  // namespace orbitwarp
