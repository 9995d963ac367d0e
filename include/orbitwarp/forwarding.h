// The per-packet half of a routing scheme.
#pragma once

#include <cstddef>
#include <cstring>
#include <limits>
#include <span>
#include <stdexcept>

#include "orbitwarp/routing.h"

namespace orbitwarp {

/// Index into the links of one router to other routers, which are sorted by neighbor.
using PortIndex = std::uint32_t;
inline constexpr PortIndex kNoPort = std::numeric_limits<PortIndex>::max();

struct ForwardingPort {
  NodeId neighbor = 0;
  bool neighbor_can_relay = false;
  /// False if the router's routes avoid the link because of a detected failure, or because it is
  /// a gateway's backup for a failure that is not yet detected.
  bool is_up = true;
  /// The weight that the scheme gave the link in plan_shortest_paths.
  Weight weight = 0;
};

struct DownstreamPort {
  PortIndex port;
  /// The weight of the link plus that of the neighbor's shortest path.
  Weight path_weight;
};

/// The engine's source of the distances that it keeps in no table.
class DistanceSearch {
 public:
  virtual Weight find_distance(std::uint32_t revision, NodeId router, NodeId target) const = 0;

 protected:
  ~DistanceSearch() = default;
};

/// The weight of the shortest path from each router to one target.
class TargetDistances {
 public:
  /// Both arrays are indexed by router. `high_words` is null if every distance fits 32 bits.
  TargetDistances(const std::uint32_t* low_words, const std::uint32_t* high_words)
      : low_words_(low_words), high_words_(high_words) {}
  TargetDistances(const DistanceSearch& search, std::uint32_t revision, NodeId target)
      : search_(&search), revision_(revision), target_(target) {}

  /// True unless the scheme has called plan_shortest_paths.
  bool is_empty() const { return low_words_ == nullptr && search_ == nullptr; }

  /// A router without a path has a greater value than every router with one.
  Weight operator[](NodeId router) const {
    if (low_words_ == nullptr) {
      if (search_ != nullptr) return search_->find_distance(revision_, router, target_);
      throw std::logic_error("distances exist only if plan_routes calls plan_shortest_paths");
    }
    return low_words_[router] | (high_words_ == nullptr ? 0 : Weight{high_words_[router]} << 32);
  }

 private:
  const std::uint32_t* low_words_ = nullptr;
  const std::uint32_t* high_words_ = nullptr;
  const DistanceSearch* search_ = nullptr;
  std::uint32_t revision_ = 0;
  NodeId target_ = 0;
};

/// One packet at a router that has a planned next hop for it.
struct ForwardingContext {
  NodeId router;
  NodeId target;
  FlowId flow;
  PacketId packet;
  std::uint16_t size_bytes;
  TimeNs time_ns;
  /// The port of the packet's weighted path, or else of the planned next hop.
  PortIndex planned_port;
  std::span<const ForwardingPort> ports;
  /// By port: how long the packet would wait before its transmission starts.
  std::span<const TimeNs> queue_delays_ns;
  /// The usable ports whose neighbor is strictly closer to the target, in ascending order. A packet
  /// that takes only these cannot loop while the routes last. Empty without plan_shortest_paths.
  std::span<const DownstreamPort> downstream_ports;
  /// Slower to read than `downstream_ports`.
  TargetDistances distances;
  std::span<const std::byte> planned_bytes{};

  /// The values that plan_routes passed to set_planned_data in this epoch, or none. `Value` must be
  /// their type.
  template <typename Value>
  std::span<const Value> get_planned_data() const {
    return {reinterpret_cast<const Value*>(planned_bytes.data()),
            planned_bytes.size() / sizeof(Value)};
  }

  /// False if the link is down, or the neighbor is a gateway that neither relays nor is the target.
  bool is_usable(PortIndex port) const {
    return ports[port].is_up && (ports[port].neighbor_can_relay || ports[port].neighbor == target);
  }
};

/// A routing scheme that also decides for each packet.
class ForwardingScheme : public RoutingScheme {
 public:
  /// Returns a usable port, or kNoPort to drop the packet as `no_route`. Runs on a second instance
  /// of the scheme, whose members are as its constructor left them, so results of plan_routes
  /// arrive as planned data. `node_state` belongs to `context.router`: it is zero at time 0, and
  /// the engine migrates and checkpoints it.
  virtual PortIndex choose_port(const ForwardingContext& context,
                                std::span<std::byte> node_state) const = 0;

  /// The size of `node_state`.
  virtual std::size_t get_node_state_bytes() const { return 0; }

  /// True if choose_port reads neither `packet`, `size_bytes`, `time_ns`, `queue_delays_ns` nor
  /// `node_state`. The engine may then ask once per flow and epoch, which halves the time of a run.
  virtual bool is_constant_per_flow() const { return false; }

  /// True if choose_port returns `planned_port` and leaves `node_state` unchanged whenever the
  /// queue delay of that port is 0. The engine may then skip those calls, which are most of them.
  virtual bool keeps_idle_planned_port() const { return false; }
};

/// A ForwardingScheme whose state at each router is one `NodeState`, with all bytes zero at time 0.
template <typename NodeState>
class StatefulForwardingScheme : public ForwardingScheme {
  static_assert(std::is_trivial_v<NodeState>,
                "NodeState must be a number, or a struct of numbers without initializers");

 public:
  virtual PortIndex choose_port_with_state(const ForwardingContext& context,
                                           NodeState& state) const = 0;

  PortIndex choose_port(const ForwardingContext& context,
                        std::span<std::byte> node_state) const final {
    NodeState state;
    std::memcpy(&state, node_state.data(), sizeof state);
    const PortIndex port = choose_port_with_state(context, state);
    std::memcpy(node_state.data(), &state, sizeof state);
    return port;
  }

  std::size_t get_node_state_bytes() const final { return sizeof(NodeState); }
};

}  // namespace orbitwarp
