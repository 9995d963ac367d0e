#pragma once

#include <memory>
#include <vector>

#include "engine/forwarding/control_packets.h"
#include "engine/forwarding/next_hop_selector.h"
#include "engine/forwarding/timer_set.h"

namespace orbitwarp {

/// A router of this partition under a distributed scheme, during one epoch.
struct alignas(kCacheLineBytes) AgentHost {
  /// Null while the router is failed.
  std::unique_ptr<RouterAgent> agent;
  std::span<RouterPort> ports;
  /// By port.
  Transmitter* transmitters = nullptr;
  NodeId router = 0;
  /// `timers` may need an earlier event than that at `wakeup_ns`.
  bool is_wakeup_stale = false;
  /// The time of the earliest event in the queue for `timers`.
  TimeNs wakeup_ns = kInfiniteTime;
  TimerSet timers;
  /// By neighbor: RouterPort::is_up, as the agent last saw it.
  std::map<NodeId, bool> known_links;
  /// The snapshot, until the epoch starts.
  Bytes saved_state;
};

/// The engine's RouterContext. It validates the arguments that an agent passes.
class AgentContext final : public RouterContext {
 public:
  AgentContext(const NetworkModel& model, TransmitterTable& transmitters,
               const NextHopSelector& next_hops, ControlPackets& control_packets)
      : model_(model),
        transmitters_(transmitters),
        next_hops_(next_hops),
        control_packets_(control_packets) {}

  void begin_epoch(const EpochPlan& plan);

  void select_router(AgentHost& host, TimeNs time_ns) {
    host_ = &host;
    router_ = host.router;
    ports_ = host.ports;
    time_ns_ = time_ns;
  }

  /// Throws Error unless choose_port may return `port`, which is not kNoPort.
  void validate_next_hop(PortIndex port, NodeId target) const {
    if (!is_usable(port, target)) [[unlikely]] {
      validate_unusable_port(port, target);
    }
  }

  TimeNs get_queue_delay_ns(PortIndex port) const override;
  Vector3 get_position(NodeId node, TimeNs time_ns) const override;
  NodeId get_planned_next_hop(NodeId router, NodeId target) const override;
  TargetDistances get_planned_distances(NodeId target) const override;
  RandomStream create_random_stream(std::uint32_t subject) const override;
  void send_message(PortIndex port, std::string_view content) override;
  void set_timer(TimerId timer, TimeNs delay_ns) override;
  void cancel_timer(TimerId timer) override { host_->timers.cancel_timer(timer); }
  void set_bypass_limit(PortIndex port, TimeNs limit_ns) override;

 private:
  void validate_unusable_port(PortIndex port, NodeId target) const;
  Transmitter& get_transmitter(PortIndex port) const;
  NodeId validate_target(NodeId target) const;
  std::uint32_t get_revision() const { return next_hops_.get_router_revision(router_, time_ns_); }

  const NetworkModel& model_;
  TransmitterTable& transmitters_;
  const NextHopSelector& next_hops_;
  ControlPackets& control_packets_;
  const EpochPlan* plan_ = nullptr;
  AgentHost* host_ = nullptr;
  std::vector<Vector3> positions_;
};

}  // namespace orbitwarp
