// The router agents and control packets of the reference simulator. It ignores bypass limits, so a
// comparison with the engine also checks that a scheme keeps the promise that they make.
#pragma once

#include <functional>

#include "model/plan/routes/revised_routes.h"
#include "reference_network.h"

namespace orbitwarp::reference {

/// Orders the events of one nanosecond. That of a flow's packet is its FlowId.
using EventRank = std::int64_t;
inline constexpr EventRank kStatusRank = -3;
inline constexpr EventRank kHeldPacketRank = -2;
inline constexpr EventRank kDequeueRank = -1;

struct ControlTotals {
  std::uint64_t packets = 0;
  std::uint64_t bytes = 0;
  std::uint64_t received_packets = 0;
  std::uint64_t digest = 0;
};

class Agents final : private RouterContext {
 public:
  /// Events with equal arguments run in the order of the calls.
  using ScheduleEvent = std::function<void(TimeNs, EventRank, PacketId, std::function<void()>)>;

  /// Schedules the changes of status of all failures.
  Agents(const Scenario& scenario, Network& network, ScheduleEvent schedule_event);

  void start_epoch();
  /// Returns the choice of the agent at `packet.last_node`, or kNoNode.
  NodeId choose_next_hop(Packet& packet, NodeId target, TimeNs now_ns);
  const ControlTotals& get_totals() const { return totals_; }

 private:
  struct Router {
    std::unique_ptr<RouterAgent> agent;
    std::vector<RouterPort> ports;
    std::map<TimerId, TimeNs> timers;
  };
  struct Message {
    NodeId from;
    NodeId to;
    std::string content;
  };

  Router& select_router(NodeId router, TimeNs now_ns);
  void update_router(NodeId node, TimeNs now_ns, bool starts_epoch);
  void offer_message(const Message& message, TimeNs now_ns);
  void transmit_message(const Message& message, TimeNs enqueue_ns, TimeNs send_ns,
                        std::uint64_t rounding_step_count);
  /// The selected router has the routes that were planned by this time.
  TimeNs get_route_time_ns() const {
    return time_ns_ - network_.get_update_lag_ns(router_, network_.get_epoch());
  }

  TimeNs get_queue_delay_ns(PortIndex port) const override {
    return network_.get_queue_delay_ns(router_, ports_[port].neighbor, time_ns_);
  }
  Vector3 get_position(NodeId node, TimeNs time_ns) const override {
    return ephemeris_.get_position(node, time_ns);
  }
  NodeId get_planned_next_hop(NodeId router, NodeId target) const override {
    return network_.get_epochs().back().routes.get_next_hop(router, target, get_route_time_ns());
  }
  TargetDistances get_planned_distances(NodeId target) const override {
    const EpochPlan& plan = network_.get_epochs().back().plan;
    revised_routes_.select_plan(plan);
    return revised_routes_.get_distances(plan.revisions.find_revision(get_route_time_ns()), target);
  }
  RandomStream create_random_stream(std::uint32_t subject) const override;
  void send_message(PortIndex port, std::string_view content) override;
  void set_timer(TimerId timer, TimeNs delay_ns) override;
  void cancel_timer(TimerId timer) override { routers_[router_].timers.erase(timer); }
  void set_bypass_limit(PortIndex, TimeNs) override {}

  const Scenario& scenario_;
  Ephemeris ephemeris_{scenario_};
  Network& network_;
  ScheduleEvent schedule_event_;
  /// Empty unless the routing scheme is distributed.
  std::vector<Router> routers_;
  std::vector<Vector3> positions_;
  ControlTotals totals_;
  mutable RevisedRoutes revised_routes_;
};

}  // namespace orbitwarp::reference
