#pragma once

#include "engine/forwarding/router_agents.h"

namespace orbitwarp {

/// Finds the planned transmitter of each event of a calendar bucket before the first one executes,
/// and starts loading what their execution will read. It changes no state of the network.
class BucketRouter {
 public:
  explicit BucketRouter(PartitionState& state) : state_(state) {}

  /// Called when a distributed routing scheme starts.
  void set_agents(const RouterAgents& agents) { agents_ = &agents; }

  void begin_epoch() {
    route_lookup_count_ = 0;
    std::ranges::fill(sorted_transmitters_, &unplanned_);
  }

  /// Opens the selected bucket of the calendar.
  void open_bucket();

  /// Parallel to SortedEvents::events, and followed by valid pointers for two more HopBatches.
  Transmitter* const* get_transmitters() const { return sorted_transmitters_.data(); }
  /// The same for an event that is not among them.
  Transmitter& find_transmitter(Event& event);

  /// The ids of the TCP endpoints that a packet may reach over a short link within this bucket.
  std::span<const std::uint32_t> get_likely_late_calls() const { return likely_late_calls_; }

  /// False for the result of an event that needs all the rules: one that is no packet, ends at its
  /// node, or has a next hop that the plan does not give.
  bool is_planned(const Transmitter& transmitter) const {
    return &transmitter != &unplanned_ && &transmitter != &undecided_;
  }

  /// Starts loading what the routing scheme will probably read for the next few sorted events.
  void prefetch_decisions();

 private:
  void follow_steps(const UnsortedEvents& bucket);
  void look_up_routes(std::span<Event* const> events, std::span<const std::uint32_t> indices);
  Transmitter& look_up_route(const Event& event);
  void find_tcp_endpoints(const UnsortedEvents& bucket);
  void list_likely_late_calls();
  void list_likely_decisions();

  Transmitter unplanned_{.link = {.flags = LinkEnd::kNeedsChecks}};
  /// For a packet that needs a decision of the routing scheme, whatever the queues.
  Transmitter undecided_{.bypass_kind = BypassKind::kNone, .link = unplanned_.link};
  PartitionState& state_;
  const RouterAgents* agents_ = nullptr;
  bool has_tcp_ = state_.model.scenario.has_tcp();
  /// By the index of an event.
  std::vector<Transmitter*> transmitters_;
  std::vector<Transmitter*> sorted_transmitters_;
  /// Each element is its index.
  std::vector<std::uint32_t> all_indices_;
  std::vector<std::uint32_t> selected_indices_;
  std::vector<std::uint32_t> likely_late_calls_;
  /// Positions among the sorted events.
  std::span<const std::uint32_t> likely_decisions_;
  std::size_t prefetched_count_ = 0;
  std::uint64_t route_lookup_count_ = 0;
};

}  // namespace orbitwarp
