// Finds the sites of a scenario by name, region and distance.
#pragma once

#include <map>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "model/scenario/scenario.h"
#include "model/scenario/sphere.h"

namespace orbitwarp {

/// Builds each of its tables on first use.
class SiteIndex {
 public:
  /// The sites of `scenario` must stay unchanged.
  explicit SiteIndex(const Scenario& scenario) : scenario_(scenario) {}

  /// kNoNode unless exactly one site has the name. Of several sites with one name, "NAME#2" is the
  /// second by node id.
  NodeId find_by_name(std::string_view name);
  /// The reason why find_by_name() returned kNoNode.
  std::string explain_missing_name(std::string_view name) const;

  /// By terminal index: the nearest site of `kind`, of which the scenario must have one.
  std::span<const NodeId> find_nearest_sites(NodeKind kind);

  /// The position at time 0.
  const Vector3& get_unit_vector(NodeId site);

 private:
  void index_names();

  const Scenario& scenario_;
  std::unordered_map<std::string_view, NodeId> node_by_name_;
  std::unordered_map<std::string_view, std::vector<NodeId>> nodes_by_repeated_name_;
  std::vector<Vector3> unit_vectors_;
  std::map<NodeKind, std::vector<NodeId>> nearest_sites_;
};

}  // namespace orbitwarp
