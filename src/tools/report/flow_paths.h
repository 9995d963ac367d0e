// The nodes between the two sites of a flow in one epoch.
#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "model/orbit/ephemeris.h"
#include "results/summary/run_reader.h"

namespace orbitwarp {

/// The nodes of the first packet with hop records that left the flow's source and reached its
/// destination in `epoch`, or went the other way. Empty if there is none.
std::vector<NodeId> find_sampled_path(const RunReader& reader, Epoch epoch, FlowId flow_id,
                                      bool is_reverse = false);

/// The saved links of one epoch, with their delays at its midpoint.
class LinkGraph {
 public:
  /// `reader` and `ephemeris` must outlive the graph. The nodes below `relay_count` forward
  /// packets. Of the other sites, the graph has only those of `flows`.
  LinkGraph(const RunReader& reader, const Ephemeris& ephemeris, Epoch epoch, NodeId relay_count,
            std::span<const FlowId> flows);

  /// Empty if there is no path.
  std::vector<NodeId> find_shortest_path(NodeId source, NodeId destination) const;

 private:
  double compute_light_time_ns(NodeId node, NodeId other_node) const;
  double compute_delay_ns(NodeId node, NodeId neighbor) const;

  const Scenario& catalog_;
  const Ephemeris& ephemeris_;
  TimeNs midpoint_ns_;
  NodeId relay_count_;
  /// The least ratio of a link's delay to the light time between its ends.
  double min_stretch_ = 1;
  std::unordered_map<NodeId, std::vector<NodeId>> neighbors_;
};

}  // namespace orbitwarp
