// The links, transmitters and next hops of the reference simulator, as docs/packet-rules.md defines
// them. It shares the planner with the product, and nothing of the engine.
#pragma once

#include <functional>
#include <map>
#include <variant>

#include "model/orbit/cell_grid.h"
#include "model/plan/planner.h"
#include "orbitwarp/distributed.h"
#include "reference_routes.h"
#include "results/trace/records.h"

namespace orbitwarp::reference {

struct Packet : PacketRecord {
  /// The epoch in which the packet was last marked as forwarded.
  std::optional<Epoch> forwarded_epoch;
  PacketHeader header{};
};

struct LinkState {
  LinkIndex index = 0;
  /// The link has existed without a break since this epoch.
  Epoch first_epoch = 0;
};

struct LinkSettings {
  /// Before any reduction by elevation.
  std::int64_t rate_bps = 0;
  std::optional<std::int64_t> queue_bytes;
  double loss_probability = 0;
  QueueSettings queue;
};

/// The downlink from one satellite to one cell.
struct CellState {
  std::int64_t rate_bps = 0;
  /// The satellite has served the cell without a break since this epoch.
  Epoch first_epoch = 0;
};

struct EpochState {
  EpochPlan plan;
  EpochRoutes routes;
  /// By (node_a, node_b).
  std::map<std::pair<NodeId, NodeId>, LinkState> links;
  std::multimap<NodeId, NodeId> satellites_by_site;
  std::vector<LinkCounters> counters;
  /// See CreatedBytes.
  std::vector<std::uint64_t> created_bytes;
  /// By satellite and cell. Empty without `[beams]`.
  std::map<std::pair<NodeId, CellId>, CellState> cells;
};

/// Every function refers to the last epoch that was started.
class Network {
 public:
  explicit Network(const Scenario& scenario);

  void start_next_epoch();
  Epoch get_epoch() const { return epochs_.size() - 1; }
  const std::vector<EpochState>& get_epochs() const { return epochs_; }

  /// Null if there is no such link.
  const LinkState* find_link(NodeId from, NodeId to) const;
  LinkCounters& get_counters(NodeId from, NodeId to);
  void add_created_bytes(FlowId flow, PacketId packet, std::uint64_t size_bytes) {
    epochs_.back().created_bytes[2 * flow + packet % 2] += size_bytes;
  }
  LinkSettings get_link_settings(NodeId from, NodeId to) const;
  TimeNs get_delay_ns(NodeId from, NodeId to, TimeNs send_ns) const;
  /// 0 for a link without a set-up.
  TimeNs get_setup_end_ns(NodeId from, NodeId to) const;
  /// A gateway itself, a terminal's primary satellite, or kNoNode.
  NodeId get_target(NodeId site, Epoch epoch) const;

  bool has_failed(NodeId node, TimeNs time_ns) const;
  /// The first start of a failure of `node` after `time_ns`, or kInfiniteTime.
  TimeNs get_next_failure_ns(NodeId node, TimeNs time_ns) const;

  /// True if the link has existed without a break since `time_ns`.
  bool has_link_since(NodeId from, NodeId to, TimeNs time_ns) const;
  /// True if the link is failed at some time in [from_ns, to_ns].
  bool has_link_failed(NodeId from, NodeId to, TimeNs from_ns, TimeNs to_ns) const;
  std::vector<RouterPort> list_router_ports(NodeId router, TimeNs now_ns) const;
  /// What a routing scheme sees: the wait at the transmitter, and that for the stored packets.
  TimeNs get_queue_delay_ns(NodeId from, NodeId to, TimeNs now_ns);

  /// What the transmitters need of the queue disciplines before them.
  struct DisciplineHooks {
    std::function<std::int64_t(NodeId from, NodeId to)> count_stored_bytes;
    /// Precedes a control packet, which skips the discipline.
    std::function<void(NodeId from, NodeId to)> prepare_offer;
  };
  DisciplineHooks disciplines;

  // For the links with a discipline.
  /// The sender, and either the receiver or, for a shared downlink, kNoNode and the cell.
  using QueueId = std::tuple<NodeId, NodeId, CellId>;
  std::optional<QueueId> find_disciplined_queue(NodeId from, NodeId to) const;
  std::int64_t get_stored_limit_bytes(NodeId from, NodeId to, TimeNs now_ns) const;
  /// `now_ns` if the link takes a packet now. Otherwise a later time, before which it takes none.
  TimeNs get_ready_ns(NodeId from, NodeId to, TimeNs now_ns);
  /// Returns `send_ns` of a packet that leaves the discipline, or skips it, when the link is ready.
  TimeNs transmit_packet(NodeId from, NodeId to, int size_bytes, TimeNs enqueue_ns, TimeNs now_ns);

  /// Returns `send_ns`, or nothing if the transmitter is full.
  std::optional<TimeNs> enqueue_packet(NodeId from, NodeId to, int size_bytes, TimeNs now_ns);
  /// By how many 32nds of a nanosecond `send_ns` of the last accepted packet was rounded up.
  std::uint64_t count_rounding_steps(NodeId from, NodeId to);
  void add_held_packet(const Packet& packet, NodeId to);
  /// Counts a packet that found the transmitter full, and returns the reason of its drop.
  Outcome count_overflow(const Packet& packet, NodeId to, TimeNs now_ns);

  const DistributedScheme* get_distributed_scheme() const {
    return planner_.get_distributed_scheme(epochs_.empty() ? 0 : get_epoch());
  }
  /// The time that a revision of the routes of `epoch` takes to reach `router`.
  TimeNs get_update_lag_ns(NodeId router, Epoch epoch) const;
  /// The next hop from `packet.last_node`, or why there is none.
  std::variant<NodeId, Outcome> choose_next_hop(
      Packet& packet, TimeNs now_ns, const std::function<NodeId(NodeId target)>& ask_agent);

  struct LinkRate {
    std::int64_t rate_bps;
    std::int64_t queue_bytes;

    TimeNs get_serialization_ns(__int128_t bytes) const {
      return std::min<__int128_t>((8 * bytes * kSecond + rate_bps - 1) / rate_bps, kInfiniteTime);
    }
  };

  /// Without `time_ns`, the mean of the epoch.
  LinkRate get_link_rate(NodeId from, NodeId to, std::optional<TimeNs> time_ns = {}) const;
  double get_loss_probability(NodeId from, NodeId to, TimeNs send_ns) const;
  const DirectionSettings& get_direction_settings(NodeId from, NodeId to) const;
  std::optional<FrameSchedule> find_schedule(NodeId from, NodeId to) const;
  /// True if each boundary takes back the link's packets.
  bool restarts_link(NodeId from, NodeId to) const;
  /// From this time on, earlier grants do not delay a new request.
  TimeNs get_next_turn_ns(NodeId from, NodeId to);
  /// Returns `send_ns`, or nothing if the packet must wait for a later frame.
  std::optional<TimeNs> request_grant(NodeId from, NodeId to, int size_bytes, TimeNs enqueue_ns,
                                      TimeNs now_ns);

 private:
  /// A time in units of 2^-32 ns.
  using FineTime = __int128_t;
  static constexpr FineTime kFineUnitsPerNs = FineTime{1} << 32;

  struct SetupBacklog {
    Epoch epoch = 0;
    TimeNs start_ns = 0;
    TimeNs end_ns = 0;
    std::int64_t size_bytes = 0;
  };

  struct Transmitter {
    TimeNs last_enqueue_ns = 0;
    FineTime busy_until = 0;
    SetupBacklog backlog;

    TimeNs get_busy_until_ns() const { return round_up(busy_until); }
  };

  /// The state of a direction with frames or a rate trace.
  struct AccessLink {
    TimeNs grant_ns = 0;
    TimeNs last_send_ns = 0;
    /// When the shared capacity or the peak rate has served the last packet.
    FineTime limit_busy_until = 0;
    __int128_t busy_work = 0;
  };

  static TimeNs round_up(FineTime time) { return (time + kFineUnitsPerNs - 1) / kFineUnitsPerNs; }
  /// Returns when the packet is served, rounded up.
  static TimeNs serve_packet(FineTime& busy_until, TimeNs start_ns, int size_bytes,
                             std::int64_t rate_bps);
  void record_wait(NodeId from, NodeId to, TimeNs wait_ns);
  bool is_ground_link(NodeId from, NodeId to) const {
    return (from < scenario_.get_satellite_count()) != (to < scenario_.get_satellite_count());
  }
  const RateTrace* find_rate_trace(NodeId from, NodeId to) const;
  std::uint32_t get_condition_ppm(NodeId from, NodeId to, std::optional<TimeNs> time_ns) const;
  void restart_access_links();
  FineTime& get_shared_uplink(NodeId terminal, NodeId satellite);
  std::optional<TimeNs> replay_trace(NodeId from, NodeId to, int size_bytes, TimeNs enqueue_ns,
                                     TimeNs now_ns);
  bool accepts_request(NodeId from, NodeId to, TimeNs now_ns);
  TimeNs get_wait_ns(NodeId from, NodeId to, TimeNs now_ns);
  bool is_terminal(NodeId node) const { return node >= scenario_.get_router_count(); }
  std::int64_t scale_by_elevation(__int128_t value, NodeId from, NodeId to) const;
  CellId get_cell(NodeId terminal) const;
  using CellStates = decltype(EpochState::cells);
  void divide_beams();
  CellStates divide_beams_among_links(bool includes_backups) const;
  /// The satellite to which a terminal has moved by `time_ns` after a failure, or kNoNode.
  NodeId find_backup(NodeId site, TimeNs time_ns) const;
  Transmitter& get_transmitter(NodeId from, NodeId to);
  SetupBacklog& get_backlog(NodeId from, NodeId to);
  SetupBacklog& open_backlog(NodeId from, NodeId to, TimeNs start_ns, TimeNs setup_ns);
  bool is_site_in_setup(NodeId site, TimeNs time_ns) const;
  std::optional<TimeNs> find_earlier_setup_ns(const Packet& packet, TimeNs now_ns) const;
  TimeNs draw_route_lag_ns(NodeId router, Epoch epoch, TimeNs delay_ns, TimeNs jitter_ns) const;
  bool includes_link(const Downtime& failure, NodeId from, NodeId to) const;
  /// The other satellite of a terminal with a handover if that link is from an earlier epoch, or
  /// kNoNode.
  NodeId get_standby_satellite(NodeId site) const;
  NodeId get_serving_target(NodeId site, TimeNs now_ns) const;
  /// Ignores the failures that end by `ended_ns`.
  bool is_known_down(NodeId router, NodeId neighbor, TimeNs now_ns, TimeNs ended_ns = 0) const;
  EpochRoutes revise_routes(const EpochPlan& plan) const;
  /// By the routes of `epoch` that were planned at or before `time_ns`. kNoNode if there is none.
  NodeId get_planned_next_hop(const Packet& packet, NodeId target, Epoch epoch,
                              TimeNs time_ns) const;
  NodeId call_forwarder(const Packet& packet, NodeId target, TimeNs now_ns);

  const Scenario& scenario_;
  Ephemeris ephemeris_;
  Planner planner_;
  std::optional<CellGrid> cell_grid_;
  Arena arena_{std::size_t{8} << 30};
  std::vector<EpochState> epochs_;
  /// By sender, receiver and first epoch of the link.
  std::map<std::tuple<NodeId, NodeId, Epoch>, Transmitter> transmitters_;
  /// By satellite, cell and first epoch of the downlink.
  std::map<std::tuple<NodeId, CellId, Epoch>, Transmitter> cell_transmitters_;
  /// By sender and receiver.
  std::map<std::pair<NodeId, NodeId>, AccessLink> access_links_;
  /// By satellite and cell: until when the capacity is granted.
  std::map<std::pair<NodeId, CellId>, FineTime> shared_uplinks_;
  std::map<NodeId, std::vector<std::byte>> node_states_;
};

}  // namespace orbitwarp::reference
