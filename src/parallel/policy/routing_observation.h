#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "orbitwarp/routing.h"
#include "parallel/policy/policy_session.h"

namespace orbitwarp {

/// The arrays that a routing policy observes, as docs/policies.md defines them.
class RoutingObservation {
 public:
  RoutingObservation(std::span<const DirectedLink> links, const PolicySession& session);

  /// The result refers to this object.
  PolicyMessage create_message() const;

 private:
  void add_row(const DirectedLink& link, const LinkLoads& loads);

  std::vector<std::uint8_t> mask_;
  std::vector<NodeId> from_nodes_;
  std::vector<NodeId> to_nodes_;
  std::vector<double> delays_ms_;
  std::vector<float> rates_mbps_;
  std::vector<std::uint8_t> is_new_;
  std::vector<float> utilizations_;
  std::vector<float> drops_;
  std::vector<float> max_queues_ms_;
};

/// A bound of the directed links between routers in any epoch.
std::size_t count_max_directed_links(const Scenario& scenario);

}  // namespace orbitwarp
