// Routing protocols that run in the routers. docs/distributed-routing.md is the guide.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <span>
#include <string_view>

#include "orbitwarp/forwarding.h"

namespace orbitwarp {

/// The size of a control packet on a link is that of its content plus kControlHeaderBytes.
inline constexpr std::size_t kControlHeaderBytes = 40;
inline constexpr std::size_t kMaxControlContentBytes = 9000 - kControlHeaderBytes;
/// The bypass limit with which choose_port sees every packet.
inline constexpr TimeNs kNoBypass = -1;

using TimerId = std::uint32_t;
using PacketHeader = std::array<std::uint32_t, 6>;

/// A link to another router. The index of a link's port may change at an epoch boundary.
struct RouterPort {
  NodeId neighbor = 0;
  /// False while the router knows that the link or the neighbor has failed. A gateway's backup
  /// is also down until the failure that it answers is detected.
  bool is_up = true;
  /// The propagation delay at the midpoint of the epoch.
  TimeNs delay_ns = 0;
  std::int64_t rate_bps = 0;
  /// A packet that would wait longer is dropped.
  TimeNs max_queue_delay_ns = 0;
};

enum class LinkChange : std::uint8_t {
  /// The link is new in this epoch, or the agent is.
  kAppeared,
  /// The link is not part of this epoch, and has no port any more.
  kEnded,
  /// The link or the neighbor failed `detection_s` ago.
  kFailed,
  /// That failure has ended.
  kRecovered,
};

/// A packet of a flow, at a router other than its target.
struct RoutedPacket {
  NodeId destination;
  /// The destination if that is a router, and otherwise its satellite.
  NodeId target;
  FlowId flow;
  /// The port of the planned next hop, or kNoPort.
  PortIndex planned_port;
  PacketId id;
  std::uint16_t size_bytes;
  std::uint8_t hop_count;
  /// Zero when the packet is created. The next router sees what choose_port leaves here. The header
  /// does not add to `size_bytes`.
  PacketHeader header;
};

/// What one router knows and can do. It is valid during one callback.
class RouterContext {
 public:
  NodeId get_router() const { return router_; }
  TimeNs get_time_ns() const { return time_ns_; }
  /// Sorted by neighbor.
  std::span<const RouterPort> get_ports() const { return ports_; }
  /// Returns kNoPort if there is no link to `neighbor` in this epoch.
  PortIndex find_port(NodeId neighbor) const {
    const auto port = std::ranges::find(ports_, neighbor, &RouterPort::neighbor);
    return port == ports_.end() ? kNoPort : static_cast<PortIndex>(port - ports_.begin());
  }

  NodeId get_router_count() const { return static_cast<NodeId>(midpoint_positions_.size()); }
  bool can_relay(NodeId router) const { return router < relay_count_; }
  /// True if `port` is up, and its neighbor relays or is `target`.
  bool is_usable(PortIndex port, NodeId target) const {
    return port < ports_.size() && ports_[port].is_up &&
           (can_relay(ports_[port].neighbor) || ports_[port].neighbor == target);
  }
  /// How long a packet offered to `port` now would wait before its transmission starts.
  virtual TimeNs get_queue_delay_ns(PortIndex port) const = 0;

  /// The Earth-centred inertial position of any node, in kilometres.
  virtual Vector3 get_position(NodeId node, TimeNs time_ns) const = 0;
  /// get_position at the midpoint of the epoch, from a table.
  const Vector3& get_midpoint_position(NodeId router) const { return midpoint_positions_[router]; }

  /// The next hop of any router in the result of plan_routes, or kNoNode. `target` is that of a
  /// packet.
  virtual NodeId get_planned_next_hop(NodeId router, NodeId target) const = 0;
  /// Empty unless the scheme declares PlanUse::kDistances or PlanUse::kRevisedDistances.
  virtual TargetDistances get_planned_distances(NodeId target) const = 0;
  /// True if the planned next hops lead from `router` to `target`, and no router before `target` is
  /// among `avoided_routers`.
  bool has_planned_path(NodeId router, NodeId target,
                        std::span<const NodeId> avoided_routers) const {
    for (NodeId hop_count = 0; router != target; ++hop_count) {
      if (router == kNoNode || hop_count == get_router_count()) return false;
      if (std::ranges::count(avoided_routers, router) > 0) return false;
      router = get_planned_next_hop(router, target);
    }
    return true;
  }

  /// A stream that depends only on the seed, the router, the time and `subject`.
  virtual RandomStream create_random_stream(std::uint32_t subject) const = 0;

  /// Sends at most kMaxControlContentBytes to the neighbor at `port`, as a control packet. It
  /// shares the queue with all other packets and can be lost like them, without notice.
  virtual void send_message(PortIndex port, std::string_view content) = 0;

  /// Makes `timer` expire once, after `delay_ns` of at least 1. This replaces its earlier setting.
  virtual void set_timer(TimerId timer, TimeNs delay_ns) = 0;
  virtual void cancel_timer(TimerId timer) = 0;

  /// An optimization. The agent promises that choose_port would only return `port` for each packet
  /// whose planned port it is, whose header is zero, and whose queue delay there is at most
  /// `limit_ns`. The engine may then omit the call. begin_epoch finds every limit at kNoBypass.
  virtual void set_bypass_limit(PortIndex port, TimeNs limit_ns) = 0;

 protected:
  ~RouterContext() = default;

  NodeId router_ = 0;
  NodeId relay_count_ = 0;
  TimeNs time_ns_ = 0;
  std::span<const RouterPort> ports_;
  std::span<const Vector3> midpoint_positions_;
};

/// The instance of a protocol in one router. A router that fails loses its agent and its timers,
/// and gets a new agent when the failure ends.
class RouterAgent {
 public:
  virtual ~RouterAgent() = default;

  /// Lists the members that outlast an epoch, as in `archive(table_, count_)`. At every boundary
  /// the engine saves them, and restores them into a newly created agent.
  virtual void declare_state(StateArchive& /*archive*/) {}
  /// Lists the members that last for one epoch. A checkpoint within an epoch saves and restores
  /// them too, and calls no begin_epoch. See DistributedScheme::declares_all_agent_state.
  virtual void declare_epoch_state(StateArchive& /*archive*/) {}

  /// The first callback of an agent that has no saved state.
  virtual void start_router(RouterContext& /*context*/) {}
  /// Follows start_router, and is the first callback in each later epoch.
  virtual void begin_epoch(RouterContext& /*context*/) {}
  /// The ports already show all changes of this nanosecond.
  virtual void handle_link_change(RouterContext& /*context*/, NodeId /*neighbor*/,
                                  LinkChange /*change*/) {}
  /// The link to `sender` may have ended since the message left.
  virtual void handle_message(RouterContext& /*context*/, NodeId /*sender*/,
                              std::string_view /*content*/) {}
  virtual void handle_timer(RouterContext& /*context*/, TimerId /*timer*/) {}

  /// Returns a port whose neighbor relays or is the target, or kNoPort to drop the packet as
  /// `no_route`. Of the members of `packet`, only a change of `header` has an effect.
  virtual PortIndex choose_port(RouterContext& context, RoutedPacket& packet) = 0;
};

/// What the agents of a scheme read of the result of plan_routes.
enum class PlanUse : std::uint8_t {
  /// Nothing, so no router waits for `routing.update_delay_ms` or `boundary_delay_ms`.
  kNone,
  kNextHops,
  /// The next hops and the distances.
  kDistances,
  /// The same, and like those of a central scheme they are revised when a failure is detected.
  kRevisedDistances,
};

/// A routing scheme with an agent in every router.
class DistributedScheme : public RoutingScheme {
 public:
  /// Even with PlanUse::kNone, the engine predicts the load from these routes, and a terminal sends
  /// only to a target that they reach.
  void plan_routes(RoutingContext& context) override {
    context.plan_shortest_paths(&DirectedLink::delay_ns);
  }

  /// Runs on a second instance of the scheme, whose members are as its constructor left them, and
  /// which outlives its agents.
  virtual std::unique_ptr<RouterAgent> create_agent() const = 0;

  virtual PlanUse get_plan_use() const { return PlanUse::kDistances; }

  /// True if declare_state and declare_epoch_state list every member that affects a later callback.
  /// Otherwise the run has checkpoints only at epoch boundaries.
  virtual bool declares_all_agent_state() const { return false; }

  /// The approximate size of one agent's declared state, from which the engine predicts memory and
  /// load.
  virtual std::size_t estimate_state_bytes(NodeId /*router_count*/) const { return 0; }
};

/// The content of a message with `values`, which may have any types that StateArchive accepts.
template <typename... Values>
std::string encode_message(Values... values) {
  StateArchive archive;
  archive(values...);
  return archive.get_saved_bytes();
}

/// Reads the leading `values` of a result of encode_message.
template <typename... Values>
void decode_message(std::string_view content, Values&... values) {
  StateArchive archive(content);
  archive(values...);
}

}  // namespace orbitwarp
