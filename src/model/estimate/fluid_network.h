#pragma once

#include <span>
#include <vector>

#include "model/plan/epoch_plan.h"

namespace orbitwarp {

struct FluidFlow {
  FlowId id = 0;
  std::uint16_t hop_count = 0;
  std::uint16_t packet_bytes = 0;
  bool is_routed = false;
  bool is_tcp = false;
  CongestionAlgorithm algorithm{};
  /// The ACKs or echoes per delivered packet.
  float reply_share = 0;
  double demand_pps = 0;
  /// What a TCP flow keeps in a queue that never drops a packet.
  double max_backlog_packets = 0;
  /// The greatest window of a TCP flow, and its rate during a transfer over its mean demand. The
  /// factor is 1 if the flow repeats transfers, since those of many flows do not coincide.
  float max_window_packets = 0;
  float burst_factor = 1;
  TimeNs start_ns = 0;
  TimeNs stop_ns = 0;
};

/// The flows toward one batch of route columns, whose next hops fit the cache.
struct FlowBatch {
  std::vector<FluidFlow> flows;
  /// The transmitters of one flow after another.
  std::vector<std::uint32_t> paths;
};

/// The paths of all flows. The transmitters are the ports, then the uplink of each terminal, then
/// the shared downlinks.
class FluidNetwork {
 public:
  FluidNetwork(const Scenario& scenario, const EpochPlan& plan);

  const Scenario& get_scenario() const { return scenario_; }
  std::span<const FlowBatch> get_batches() const { return batches_; }
  std::size_t get_transmitter_count() const { return classes_.size(); }
  LinkParameters get_parameters(std::size_t transmitter) const {
    const LinkParameters& parameters = plan_.link_classes[classes_[transmitter]];
    if (plan_.cell_downlinks.empty() || transmitter < first_downlink_) return parameters;
    return apply_cell_rate(parameters, plan_.cell_downlinks[transmitter - first_downlink_].rate_bps,
                           plan_.cell_queue_bytes);
  }
  float get_delay_s(std::size_t transmitter) const { return delays_s_[transmitter]; }

 private:
  std::uint32_t get_uplink(NodeId terminal) const {
    return plan_.ports.size() + terminal - plan_.routes.router_count;
  }
  std::uint32_t get_downlink(LinkIndex link) const {
    return first_downlink_ + plan_.get_downlink_index(link);
  }

  void find_link_properties();
  FlowBatch trace_flows(std::span<const FlowId> ids) const;
  FluidFlow trace_flow(FlowId id, std::vector<std::uint32_t>& paths) const;

  const Scenario& scenario_;
  const EpochPlan& plan_;
  std::uint32_t first_downlink_;
  /// By transmitter.
  std::vector<LinkClassIndex> classes_;
  std::vector<float> delays_s_;
  std::vector<FlowBatch> batches_;
};

}  // namespace orbitwarp
