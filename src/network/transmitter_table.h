#pragma once

#include <array>
#include <functional>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/grouped_values.h"
#include "base/large_vector.h"
#include "base/prefetch.h"
#include "base/select.h"
#include "engine/event.h"
#include "engine/outbox.h"
#include "engine/snapshot.h"
#include "network/network_model.h"
#include "plan/epoch_plan.h"

namespace orbitwarp {

/// One direction of a link. A hop reads and writes only this cache line.
struct alignas(kCacheLineBytes) Transmitter {
  DelayCurve curve;
  TimeNs busy_until_ns = 0;
  std::uint64_t bytes_sent = 0;
  TimeNs max_queue_ns = 0;
  /// The index of the transmitter whose `busy_until_ns` applies: this one, or the shared downlink.
  std::uint32_t queue_index : 28 = 0;
  /// The agent of the sender has the bypass limit kNoBypass here.
  bool needs_agent : 1 = false;
  /// The link did not exist in the previous epoch.
  bool is_new : 1 = false;
  /// The receiver runs in this worker, and no other partition needs the packets.
  bool is_local : 1 = false;
  /// The sender or the link may fail, the link has no fitted curve, or a packet
  /// may arrive within the calendar bucket in which it is sent.
  bool needs_checks : 1 = false;
  NodeId receiver : 24 = 0;
  LinkClassIndex link_class = 0;

  /// How long a packet offered at `now_ns` waits. Not for a downlink to a terminal.
  TimeNs get_wait_ns(TimeNs now_ns) const { return std::max(busy_until_ns, now_ns) - now_ns; }
};
static_assert(sizeof(Transmitter) == kCacheLineBytes);

/// Appends the partitions that need the packets on the link from router `sender` to router
/// `receiver`. kOwnPartition, if it is among them, comes last.
using ListLinkReceivers =
    std::function<void(NodeId sender, NodeId receiver, std::vector<ReceiverIndex>& partitions)>;
inline constexpr ReceiverIndex kOwnPartition = std::numeric_limits<ReceiverIndex>::max();

/// The transmitters of one worker's nodes during one epoch.
///
/// A router has one per port, preceded by the queue of its shared downlink. A terminal has its
/// uplink, followed by the downlink from its satellite, which runs in the same worker. The ends of
/// a secondary link may run in different workers, so each direction follows those of its sender.
class TransmitterTable {
 public:
  static constexpr std::uint32_t kDownlinkOffset = 1;

  explicit TransmitterTable(const NetworkModel& model);

  /// Builds idle transmitters for `nodes`. `bucket_ns` is that of their
  /// CalendarQueue. The arguments must outlive the epoch.
  void begin_epoch(const EpochPlan& plan, std::span<const NodeId> nodes,
                   const ListLinkReceivers& list_receivers, TimeNs bucket_ns);

  /// The first transmitter of `node`, which must run in this worker.
  Transmitter* get_first(NodeId node) { return transmitters_.data() + first_indices_[node]; }

  void prefetch_first(NodeId node) const { prefetch(&first_indices_[node]); }
  /// `router` is 0 or runs in this worker.
  void prefetch_shared_downlink(NodeId router) const {
    prefetch(transmitters_.data() + get_shared_downlink_index(router));
  }

  /// Starts loading the next transmitter of a source-routed packet, and returns it, or null at the
  /// end of its route. Free of branches, since the kinds of hop alternate unpredictably.
  Transmitter* follow_source_route(const Event& packet) {
    const std::uint32_t code = packet.route.get_code(packet.hop_count);
    const std::uint32_t first_index = first_indices_[packet.node];
    const std::uint32_t port_index = first_index + code;
    const std::uint32_t downlink_index = first_indices_[packet.destination] + kDownlinkOffset;
    const std::uint32_t index =
        select_if_equal(code, SourceRoute::kDownlinkCode, downlink_index, port_index);
    prefetch(transmitters_.data() +
             select_if_equal(code, SourceRoute::kDownlinkCode, first_index - 1, code));
    // Not after the selection: a prefetch of null walks the page table every time.
    prefetch(transmitters_.data() + select_if_equal(code, SourceRoute::kEndCode, code, index));
    return select_if_equal<Transmitter*>(code, SourceRoute::kEndCode, nullptr,
                                         transmitters_.data() + index);
  }

  /// Null if there is no such link.
  Transmitter* find_transmitter(NodeId sender, NodeId receiver);

  /// The result of ListLinkReceivers for a transmitter between routers or of a secondary link.
  std::span<const ReceiverIndex> get_receivers(const Transmitter& transmitter) const {
    return receivers_[&transmitter - transmitters_.data()];
  }

  TimeNs& get_busy_until_ns(const Transmitter& transmitter) {
    return transmitters_[transmitter.queue_index].busy_until_ns;
  }

  void count_drop(const Transmitter& transmitter) {
    ++details_[&transmitter - transmitters_.data()].drops;
  }

  TimeNs get_delay_ns(const Transmitter& transmitter, TimeNs send_ns) const;

  /// Makes all transmitters of `node` idle.
  void clear_queues(NodeId node);

  /// Stores the counters of this worker's link directions.
  void write_counters(std::span<LinkCounters> counters) const;

  /// Saves the transmitters that are busy beyond the end of the epoch.
  void save_snapshots(SnapshotWriter& writer) const;
  void restore_snapshot(NodeId node, ByteReader& payload);

 private:
  static constexpr std::uint32_t kNoCounter = std::numeric_limits<std::uint32_t>::max();

  /// The fields of a transmitter that a successful hop does not need.
  struct Details {
    NodeId sender = 0;
    /// kNoCounter for the queue of a shared downlink.
    std::uint32_t counter_index = kNoCounter;
    std::uint64_t drops = 0;
  };

  Transmitter& add_transmitter(NodeId sender, LinkIndex link_index);
  /// Adds one whose packets other partitions may need.
  Transmitter& add_exporting_transmitter(NodeId sender, LinkIndex link_index,
                                         const ListLinkReceivers& list_receivers);
  void add_router(NodeId router, const ListLinkReceivers& list_receivers);
  void add_terminal(NodeId terminal, const ListLinkReceivers& list_receivers);
  std::uint32_t get_shared_downlink_index(NodeId router) const {
    return first_indices_[router] - 1;
  }

  const NetworkModel& model_;
  const EpochPlan* plan_ = nullptr;
  TimeNs bucket_ns_ = 0;
  Arena index_arena_;
  /// By node, initially 0. Only the entries of this worker's nodes are written, so most pages stay
  /// untouched.
  std::span<std::uint32_t> first_indices_;
  LargeVector<Transmitter> transmitters_;
  std::vector<Details> details_;
  /// By the index of an exporting transmitter.
  GroupedValues<ReceiverIndex> receivers_;
  /// By secondary link: the indices of its local transmitters from node_a and from node_b.
  std::unordered_map<LinkIndex, std::array<std::uint32_t, 2>> secondary_indices_;
};

}  // namespace orbitwarp
