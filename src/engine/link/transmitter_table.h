#pragma once

#include <array>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/large_vector.h"
#include "base/prefetch.h"
#include "engine/core/event.h"
#include "engine/core/snapshot.h"
#include "engine/core/transmitter.h"
#include "engine/partition/network_model.h"
#include "engine/units/unit_table.h"
#include "model/plan/epoch_plan.h"
#include "orbitwarp/distributed.h"

namespace orbitwarp {

/// The transmitters of one worker's nodes during one epoch.
///
/// A router has one per port, preceded by the queue of its shared downlink, or by those of its
/// cells in descending order. A terminal has its uplink, followed by the downlink from its
/// satellite. The ends of a secondary link may run in different workers, so each direction follows
/// those of its sender. The transmitters of units that run elsewhere get no packets.
class TransmitterTable {
 public:
  TransmitterTable(const NetworkModel& model, UnitTable& units);

  /// Builds idle transmitters for `nodes`. `bucket_ns` is that of their
  /// CalendarQueue. The arguments must outlive the epoch.
  void begin_epoch(const EpochPlan& plan, std::span<const NodeId> nodes, TimeNs bucket_ns);

  const EpochPlan& get_plan() const { return *plan_; }

  /// The first transmitter of `node`, which must run in this worker.
  Transmitter* get_first(NodeId node) { return transmitters_.data() + first_indices_[node]; }

  /// The transmitter from the primary satellite of `terminal`.
  Transmitter* get_downlink(NodeId terminal) {
    return get_first(terminal) + Transmitter::kDownlinkOffset;
  }

  /// The array that Transmitter::queue_index and get_first_indices refer to.
  Transmitter* get_array() { return transmitters_.data(); }
  std::span<Transmitter> get_transmitters() { return transmitters_; }
  std::size_t get_index(const Transmitter& transmitter) const {
    return &transmitter - transmitters_.data();
  }
  NodeId get_sender(const Transmitter& transmitter) const {
    return details_[&transmitter - transmitters_.data()].sender;
  }
  /// kNoLink for the queue of a shared downlink.
  LinkIndex get_link_index(const Transmitter& transmitter) const {
    const std::uint32_t index = details_[&transmitter - transmitters_.data()].counter_index;
    return index == kNoCounter ? kNoLink : index / 2;
  }
  /// By node.
  const std::uint32_t* get_first_indices() const { return first_indices_.data(); }

  /// A packet whose planned hop would wait longer needs a decision of the routing scheme.
  TimeNs get_bypass_limit_ns(const Transmitter& planned) const {
    const auto kind = static_cast<std::uint32_t>(planned.bypass_kind);
    return bypass_limits_ns_[kind + (kind + 1) / 4 * planned.link.queue_index];
  }
  /// `port` is that of a router.
  void set_bypass_limit(Transmitter& port, TimeNs limit_ns);

  bool needs_decision(const Transmitter& planned, TimeNs now_ns) const {
    return get_queue_delay_ns(planned, now_ns) > get_bypass_limit_ns(planned);
  }

  /// What a routing scheme sees of a port: its wait, and the time to send its stored packets.
  TimeNs get_queue_delay_ns(const Transmitter& port, TimeNs now_ns) const {
    if (port.has_flag(LinkEnd::kHasAccessRules)) [[unlikely]] {
      if (const std::size_t index = get_index(port); index < stored_delays_ns_.size())
        return port.get_wait_ns(now_ns) + stored_delays_ns_[index];
    }
    return port.get_wait_ns(now_ns);
  }
  void set_stored_bytes(const Transmitter& port, std::int64_t size_bytes);

  /// True if a packet may reach a site within the calendar bucket in which it is sent.
  bool has_short_links() const { return has_short_links_; }

  /// Null if there is no such link.
  Transmitter* find_transmitter(NodeId sender, NodeId receiver);

  /// For a transmitter without LinkEnd::kIsLocal.
  const ReceiverRow& get_receiver_row(const Transmitter& transmitter) const {
    return receiver_rows_[&transmitter - transmitters_.data()];
  }

  Transmitter& get_queue(const Transmitter& transmitter) {
    return transmitters_[transmitter.link.queue_index];
  }

  /// The serialization time of a full queue.
  TimeNs get_max_wait_ns(const Transmitter& transmitter) const {
    return transmitter.has_flag(LinkEnd::kHasCellRate)
               ? cell_max_waits_ns_[&transmitter - transmitters_.data()]
               : model_.link_classes[transmitter.link.link_class].max_wait_ns;
  }
  /// For a transmitter whose rate AccessLinks does not have.
  QueueParameters get_queue_parameters(const Transmitter& transmitter,
                                       std::int32_t size_bytes) const {
    return transmitter.has_flag(LinkEnd::kHasCellRate)
               ? transmitter.compute_cell_parameters(size_bytes)
               : model_.queue_table[get_queue_table_index(transmitter, size_bytes)];
  }
  LinkParameters get_parameters(const Transmitter& transmitter) const {
    return plan_->get_parameters(get_link_index(transmitter), get_sender(transmitter));
  }

  void count_drop(const Transmitter& transmitter) { ++get_details(transmitter).drops; }

  void add_sent_bytes(Transmitter& transmitter, std::uint32_t size_bytes) {
    if (__builtin_add_overflow(transmitter.bytes_sent, size_bytes, &transmitter.bytes_sent))
        [[unlikely]] {
      ++get_details(transmitter).bytes_sent_high;
    }
  }
  void subtract_sent_bytes(Transmitter& transmitter, std::uint32_t size_bytes) {
    if (__builtin_sub_overflow(transmitter.bytes_sent, size_bytes, &transmitter.bytes_sent))
      --get_details(transmitter).bytes_sent_high;
  }

  TimeNs get_delay_ns(const Transmitter& transmitter, TimeNs send_ns) const;

  /// Makes all transmitters of `node` idle.
  void clear_queues(NodeId node);

  /// Adds the counters of this worker's link directions to `counters`.
  void write_counters(std::span<LinkCounters> counters) const;

  /// Saves the transmitters that are busy beyond `time_ns`.
  void save_snapshots(SnapshotWriter& writer, TimeNs time_ns) const;
  void save_transmitter(SnapshotWriter& writer, std::size_t index) const;
  void restore_snapshot(NodeId node, ByteReader& payload);

  /// Writes a record that names the queue at `index`, and holds `time_ns` and then `suffix`.
  void write_queue_record(SnapshotWriter& writer, SnapshotKind kind, std::size_t index,
                          TimeNs time_ns, ByteView suffix) const;
  /// Reads such a record up to its suffix. The queue is null if it no longer exists, or is not
  /// local.
  std::pair<Transmitter*, TimeNs> read_queue_record(NodeId node, ByteReader& payload);

 private:
  static constexpr std::uint32_t kNoCounter = std::numeric_limits<std::uint32_t>::max();

  /// The fields of a transmitter that a successful hop does not need.
  struct Details {
    NodeId sender = 0;
    /// kNoCounter for the queue of a shared downlink.
    std::uint32_t counter_index = kNoCounter;
    std::uint64_t drops = 0;
    /// The bits above Transmitter::bytes_sent.
    std::uint32_t bytes_sent_high = 0;
  };

  Details& get_details(const Transmitter& transmitter) {
    return details_[&transmitter - transmitters_.data()];
  }

  // `returns_packets` is false if no arrival over the link is scheduled in this worker.
  bool is_long_link(const Link& link, bool returns_packets) const;
  Transmitter& add_transmitter(NodeId sender, LinkIndex link_index, ReceiverRow receivers);
  bool may_fail(NodeId sender, const Link& link) const;
  /// `unit` has the transmitter.
  void add_secondary_transmitter(NodeId sender, LinkIndex link_index, UnitId unit);
  void add_router(NodeId router);
  void add_terminal(NodeId terminal);
  /// Gives the last transmitter, which sends over `link` to a terminal, its queue and its rate.
  void attach_downlink(LinkIndex link);
  /// `cell_index` refers to LinkPlan::get_cell_downlinks, and is 0 without `[beams]`.
  std::uint32_t get_shared_downlink_index(NodeId router, std::size_t cell_index) const {
    return first_indices_[router] - 1 - cell_index;
  }
  std::size_t count_shared_downlinks(NodeId router) const {
    return std::max<std::size_t>(1, plan_->get_cell_downlinks(router).size());
  }
  /// Null if `satellite` does not serve `cell` in this epoch.
  const CellDownlink* find_cell_downlink(NodeId satellite, CellId cell) const;
  Transmitter& get_cell_queue(const CellDownlink& downlink);

  const NetworkModel& model_;
  UnitTable& units_;
  const EpochPlan* plan_ = nullptr;
  TimeNs bucket_ns_ = 0;
  bool has_short_links_ = false;
  Arena index_arena_;
  /// By node, initially 0. Only the entries of this worker's nodes are written, so most pages stay
  /// untouched.
  std::span<std::uint32_t> first_indices_;
  LargeVector<Transmitter> transmitters_;
  std::vector<Details> details_;
  /// By BypassKind, which spares most hops a cache miss, and from kOwnLimit on by transmitter.
  LargeVector<TimeNs> bypass_limits_ns_ = {kInfiniteTime, 0, kNoBypass};
  /// By the index of a transmitter with LinkEnd::kHasCellRate.
  std::vector<TimeNs> cell_max_waits_ns_;
  /// By the index of a port, up to the last one that has stored a packet.
  std::vector<TimeNs> stored_delays_ns_;
  /// By the index of a transmitter without LinkEnd::kIsLocal.
  PooledVector<ReceiverRow> receiver_rows_;
  /// By secondary link: the indices of its local transmitters from node_a and from node_b.
  std::unordered_map<LinkIndex, std::array<std::uint32_t, 2>> secondary_indices_;
};

}  // namespace orbitwarp
