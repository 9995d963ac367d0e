#pragma once

#include <cstdint>
#include <vector>

#include "model/scenario/scenario.h"
#include "orbitwarp/routing.h"
#include "parallel/policy/policy_socket.h"

namespace orbitwarp {

/// The arrays that a policy with weighted paths observes besides the RoutingObservation, as
/// docs/policies.md defines them.
class DemandObservation {
 public:
  /// `row_count` is count_max_demands.
  DemandObservation(const RoutingContext& context, std::size_t row_count);

  /// `message` then refers to this object.
  void add_arrays(PolicyMessage& message) const;

 private:
  std::vector<std::uint8_t> mask_;
  std::vector<NodeId> ingresses_;
  std::vector<NodeId> targets_;
  std::vector<double> rates_mbps_;
  std::vector<std::uint32_t> flow_counts_;
  std::vector<NodeId> terminal_satellites_;
  std::vector<std::uint8_t> relay_flags_;
};

/// A bound of the size of RoutingContext::get_demands in any epoch.
std::size_t count_max_demands(const Scenario& scenario);

}  // namespace orbitwarp
