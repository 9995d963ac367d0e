#pragma once

#include <vector>

#include "model/plan/links/laser_conditions.h"
#include "model/plan/registry/scheme_registry.h"
#include "orbitwarp/topology.h"

namespace orbitwarp {

/// Runs the laser topology, and delays new links by `lasers.acquisition_s`.
class LaserPlanner {
 public:
  LaserPlanner(const EpochGeometry& geometry, const SchemeRegistry& registry);

  bool has_scheme_state() const { return !instance_.save_state().empty(); }
  bool needs_counters() const { return instance_.description.needs_link_counters; }

  /// Chooses links for the current epoch of the geometry, which follows that of the last call.
  void choose_links(MeasuredLinks measured_links);

  /// Calls `visit_link(node_a, node_b)` for the acquired links, in ascending order.
  template <typename Visitor>
  void visit_links(const Visitor& visit_link) const {
    const TimeNs start_ns = geometry_.get_start_ns();
    for (std::size_t index = 0; index < chosen_links_.size(); ++index) {
      if (acquired_ns_[index] <= start_ns)
        visit_link(chosen_links_[index].node_a, chosen_links_[index].node_b);
    }
  }

  Bytes save_state() const;
  void restore_state(ByteView state);

 private:
  const EpochGeometry& geometry_;
  LaserConditions conditions_;
  SchemeInstance<TopologyScheme> instance_;
  /// In ascending order, including the links in acquisition.
  std::vector<NodePair> chosen_links_;
  /// By chosen link: the time at which its acquisition ends.
  std::vector<TimeNs> acquired_ns_;
};

}  // namespace orbitwarp
