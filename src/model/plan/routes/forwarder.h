#pragma once

#include <cstddef>
#include <span>

#include "model/plan/epoch_plan.h"

namespace orbitwarp {

/// One packet at a router other than its target.
struct ForwardingRequest {
  NodeId router = 0;
  NodeId target = 0;
  FlowId flow = 0;
  PacketId packet = 0;
  std::uint16_t size_bytes = 0;
  TimeNs time_ns = 0;
  /// By port of `router`: how long a packet offered now would wait before its transmission starts.
  std::span<const TimeNs> queue_delays_ns;
  /// The scheme's state at `router`: zero at time 0, migrated and checkpointed by the engine.
  std::span<std::byte> node_state;
  /// The revision of the routes that `router` has.
  std::uint32_t revision = 0;
  std::uint32_t hop_count = 0;
};

/// The engine's view of the per-packet half of a routing scheme. Runs in worker processes.
class Forwarder {
 public:
  virtual ~Forwarder() = default;

  virtual std::size_t get_node_state_bytes() const = 0;
  /// True if choose_port depends only on the plan, `router`, `target`, `flow` and the planned
  /// port.
  virtual bool is_constant_per_flow() const = 0;
  /// True if choose_port need not be called while the queue delay of the planned port is 0.
  virtual bool keeps_idle_planned_port() const = 0;

  /// Returns a validated port, or kNoPort to drop the packet as `no_route`.
  virtual PortIndex choose_port(const EpochPlan& plan, const ForwardingRequest& request) const = 0;

  /// Starts loading what choose_port will read for `router` and the target in `column`.
  virtual void prefetch_route(const EpochPlan& plan, NodeId router, std::uint32_t column) const = 0;
};

}  // namespace orbitwarp
