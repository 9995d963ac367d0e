#pragma once

#include <optional>
#include <unordered_map>

#include "engine/core/kernel/vector_kernel.h"
#include "engine/link/transmitter_table.h"
#include "model/orbit/site_conditions.h"
#include "model/scenario/link_traces.h"

namespace orbitwarp {

/// The rates, frames, traces and loss bursts of ground links. See
/// docs/access-link.md. It computes times, and AccessQueues moves the packets.
class AccessLinks {
 public:
  /// The result for a packet that is not accepted.
  static constexpr TimeNs kRefused = -1;

  AccessLinks(const NetworkModel& model, TransmitterTable& table, const UnitTable& units);

  /// Follows TransmitterTable::begin_epoch, and sets the flags of its ground links.
  void begin_epoch(TimeNs now_ns);

  bool is_used() const { return is_used_; }
  /// From this time on, no link is in set-up.
  TimeNs get_last_setup_end_ns() const { return last_setup_end_ns_; }
  /// The same for the links without LinkEnd::kNeedsChecks.
  TimeNs get_boundary_setup_end_ns() const { return boundary_setup_end_ns_; }
  /// For a transmitter with LinkEnd::kHasSetup.
  TimeNs get_setup_end_ns(const Transmitter& transmitter) const;

  /// Returns false if a packet that is offered during a set-up is lost or finds the buffer full.
  bool admit_held_packet(const Event& packet, const Transmitter& transmitter);

  /// Starts loading what try_accept_hop and find_lossy_hops will read.
  void prefetch_links(const HopBatch& batch) const {
    for_each_hop(batch.access_hops,
                 [&](std::size_t hop) { prefetch(&get_link(*batch.transmitters[hop])); });
    for_each_hop(batch.burst_hops, [&](std::size_t hop) {
      prefetch(&burst_periods_[get_index(*batch.transmitters[hop])]);
    });
    if (!has_shared_uplink_) return;
    // These loads miss the cache together, instead of one by one in the queue rule.
    for_each_hop(batch.access_hops, [&](std::size_t hop) {
      prefetch(&links_[get_link(*batch.transmitters[hop]).shared_index]);
    });
  }

  /// Sets the `send_ns` of a hop and counts its bytes, or returns false if it needs queue_packet.
  bool try_accept_hop(HopBatch& batch, std::size_t hop) {
    Transmitter& transmitter = *batch.transmitters[hop];
    Link& link = get_link(transmitter);
    const TimeNs now_ns = batch.enqueue_ns[hop];
    if (now_ns >= link.details_ns) [[unlikely]] {
      return false;
    }
    const std::int32_t size_bytes = (batch.positions[hop] & kSizeMask) >> kSizeShift;
    batch.send_ns[hop] = link.is_scheduled
                             ? request_grant(transmitter, link, now_ns, now_ns, size_bytes)
                             : append_packet(transmitter, link, now_ns, size_bytes);
    if (batch.send_ns[hop] == kRefused) [[unlikely]] {
      return false;
    }
    table_.add_sent_bytes(transmitter, size_bytes);
    return true;
  }

  /// Queues a packet that was offered at `packet.time_ns`, and returns its `send_ns`. A scheduled
  /// link refuses it until a later frame, and any other if its queue is full.
  TimeNs queue_packet(Transmitter& transmitter, const Event& packet, TimeNs now_ns);

  /// True if this class has the rate of `transmitter`, which the next functions require.
  bool has_rules(const Transmitter& transmitter) const {
    return is_used_ && get_link(transmitter).rate_bps > 0;
  }
  std::int64_t get_rate_bps(const Transmitter& transmitter, TimeNs now_ns) {
    refresh_rates(transmitter, now_ns);
    return get_link(transmitter).rate_bps;
  }
  std::int64_t get_queue_bytes(const Transmitter& transmitter, TimeNs now_ns) {
    refresh_rates(transmitter, now_ns);
    return get_details(transmitter).queue_bytes;
  }
  bool is_scheduled(const Transmitter& transmitter) const {
    return get_link(transmitter).is_scheduled;
  }
  bool has_rate_trace(const Transmitter& transmitter) const {
    return !traces_.empty() && traces_.contains(get_index(transmitter));
  }
  /// When the last bit leaves that a scheduled link has granted, or a link with a rate trace
  /// queued.
  TimeNs get_last_send_ns(const Transmitter& transmitter) const;

  // These three are for a scheduled link.
  bool accepts_request(const Transmitter& transmitter, TimeNs now_ns) {
    const Link& link = get_link(transmitter);
    return accepts_request(transmitter, link, get_frame(link, now_ns), now_ns);
  }
  /// When a link that has refused a packet will accept one.
  TimeNs get_next_request_ns(const Transmitter& transmitter) const;
  /// While `has_backlog` is true, try_accept_hop refuses all packets.
  void set_backlog(const Transmitter& transmitter, bool has_backlog) {
    get_details(transmitter).has_backlog = has_backlog;
    update_path(transmitter);
  }

  bool has_link_loss() const {
    return has_class_loss_ || scenario_.gateways.access.has_burst_loss() ||
           scenario_.terminals.access.has_burst_loss();
  }
  /// Returns the accepted hops that may be lost, and sets their `probabilities`.
  HopMask find_lossy_hops(const HopBatch& batch, HopBatch::Column<double>& probabilities);

  /// Precedes TransmitterTable::save_snapshots, whose transmitters a boundary may empty.
  void save_snapshots(SnapshotWriter& writer, TimeNs time_ns);
  void restore_snapshot(ByteReader& payload);

 private:
  /// What the batch path reads and writes of one direction of a link.
  struct alignas(kCacheLineBytes) Link {
    std::int64_t rate_bps = 0;
    /// Only for a scheduled link: the rate of its second server, or 0 without one. That server is
    /// the shared capacity of an uplink, or the peak rate of a downlink.
    std::int64_t limit_bps = 0;
    /// When that server finishes the last packet, in the form of Transmitter::busy_until_ns. The
    /// element of a shared downlink's queue holds the server of its terminals' uplinks.
    TimeNs limit_busy_until_ns = 0;
    std::uint32_t limit_busy_excess = 0;
    /// The index of the frame of the last request, modulo 2^32.
    std::uint32_t request_frame = 0;
    /// Only for a scheduled link.
    TimeNs last_send_ns = 0;
    /// Only for the others: the serialization time of a full queue.
    TimeNs max_wait_ns = 0;
    /// From this time on, a packet needs the Details: the rate changes, or at once with a trace or
    /// stored packets.
    TimeNs details_ns = 0;
    /// For an uplink: LinkEnd::queue_index of the terminal's downlink.
    std::uint32_t shared_index = 0;
    bool is_uplink = false;
    bool is_scheduled = false;
  };
  static_assert(sizeof(Link) == kCacheLineBytes);

  /// What a packet needs only off the batch path.
  struct Details {
    std::int64_t queue_bytes = 0;
    /// The rates are those of the times before this one.
    TimeNs rate_change_ns = kInfiniteTime;
    /// AccessQueues must see each packet of the scheduled link.
    bool has_backlog = false;
  };

  /// A part of a BurstPeriod, in *ticks* of 2^kTickBits ns from the start of the epoch.
  struct CachedPeriod {
    static constexpr int kTickBits = 16;

    std::uint32_t first_tick = 0;
    std::uint32_t tick_count : 31 = 0;
    std::uint32_t is_burst : 1 = 0;
  };

  /// The frame of one direction that contains the clock.
  struct Frame {
    TimeNs end_ns = 0;
    TimeNs grant_start_ns = 0;
    TimeNs grant_end_ns = 0;
    /// FrameSchedule::get_horizon_ns.
    TimeNs horizon_ns = 0;
    std::uint32_t index = 0;
  };

  struct TraceState {
    const RateTrace* trace = nullptr;
    /// RateTrace::get_work when the last queued bit leaves.
    RateTrace::Work busy_work = 0;
  };

  std::size_t get_index(const Transmitter& transmitter) const { return &transmitter - array_; }
  Link& get_link(const Transmitter& transmitter) { return links_[get_index(transmitter)]; }
  const Link& get_link(const Transmitter& transmitter) const {
    return links_[get_index(transmitter)];
  }
  Details& get_details(const Transmitter& transmitter) { return details_[get_index(transmitter)]; }
  /// Applies the fades that have started or stopped by `now_ns`.
  void refresh_rates(const Transmitter& transmitter, TimeNs now_ns) {
    if (now_ns >= get_details(transmitter).rate_change_ns) update_rates(transmitter, now_ns);
  }
  /// Sets Link::details_ns.
  void update_path(const Transmitter& transmitter);
  NodeId get_site(const Transmitter& transmitter) const {
    return std::max<NodeId>(table_.get_sender(transmitter), transmitter.link.receiver);
  }
  LinkDirectionIndex get_direction(const Transmitter& transmitter) const {
    return orbitwarp::get_direction(table_.get_sender(transmitter), transmitter.link.receiver);
  }
  const DirectionSettings& get_settings(const Transmitter& transmitter) const {
    return scenario_.get_site_table(get_site(transmitter))
        .access.directions[get_direction(transmitter)];
  }

  static TimeNs get_own_busy_until_ns(const Transmitter& transmitter, const Link& link) {
    return link.is_uplink ? transmitter.busy_until_ns : link.limit_busy_until_ns;
  }

  TimeNs append_packet(Transmitter& transmitter, const Link& link, TimeNs now_ns,
                       std::int32_t size_bytes) {
    Transmitter& queue = table_.get_queue(transmitter);
    const TimeNs wait_ns = queue.get_wait_ns(now_ns);
    if (wait_ns > link.max_wait_ns) [[unlikely]] {
      return kRefused;
    }
    transmitter.record_wait(wait_ns);
    return queue.append_packet(now_ns, get_serialization_time(size_bytes, link.rate_bps));
  }

  const Frame& get_frame(const Link& link, TimeNs now_ns) {
    const Frame& frame = frames_[link.is_uplink ? kUplink : kDownlink];
    if (now_ns >= frame.end_ns) [[unlikely]] {
      advance_frame(link.is_uplink ? kUplink : kDownlink, now_ns);
    }
    return frame;
  }

  static bool accepts_request(const Transmitter& transmitter, const Link& link, const Frame& frame,
                              TimeNs now_ns) {
    return get_own_busy_until_ns(transmitter, link) < frame.grant_end_ns &&
           (link.last_send_ns < now_ns + frame.horizon_ns || link.request_frame == frame.index);
  }

  TimeNs request_grant(Transmitter& transmitter, Link& link, TimeNs enqueue_ns, TimeNs now_ns,
                       std::int32_t size_bytes) {
    const Frame& frame = get_frame(link, now_ns);
    Transmitter& queue = table_.get_queue(transmitter);
    if (!accepts_request(transmitter, link, frame, now_ns)) return kRefused;
    link.request_frame = frame.index;
    const SerializationTime time = get_serialization_time(size_bytes, link.rate_bps);
    TimeNs send_ns = queue.append_packet(frame.grant_start_ns, time);
    if (link.limit_bps > 0) {
      Link& server = link.is_uplink ? links_[link.shared_index] : link;
      link.limit_busy_until_ns = append_serialization_time(
          server.limit_busy_until_ns, server.limit_busy_excess, frame.grant_start_ns,
          get_serialization_time(size_bytes, link.limit_bps));
      link.limit_busy_excess = server.limit_busy_excess;
      send_ns = std::max(send_ns, link.limit_busy_until_ns);
    }
    link.last_send_ns = send_ns = std::max(send_ns, link.last_send_ns);
    transmitter.record_wait(send_ns - enqueue_ns - time.rounded_ns);
    return send_ns;
  }

  TimeNs replay_trace(Transmitter& transmitter, TraceState& state, const Event& packet,
                      TimeNs now_ns);
  void advance_frame(LinkDirectionIndex direction, TimeNs now_ns);
  void add_ground_link(Transmitter& transmitter, LinkIndex link_index, TimeNs now_ns);
  void update_rates(const Transmitter& transmitter, TimeNs now_ns);
  void update_burst_period(const Transmitter& transmitter, TimeNs time_ns);

  const NetworkModel& model_;
  const Scenario& scenario_ = model_.scenario;
  TransmitterTable& table_;
  const UnitTable& units_;
  bool is_used_ = scenario_.has_link_conditions();
  bool has_shared_uplink_ = scenario_.terminals.access.has_shared_uplink();
  bool has_class_loss_ = std::ranges::any_of(model_.link_classes, [](const LinkClass& link_class) {
    return link_class.loss_probability > 0;
  });
  const Transmitter* array_ = nullptr;
  std::optional<SiteConditions> sites_;
  TimeNs last_setup_end_ns_ = 0;
  TimeNs boundary_setup_end_ns_ = 0;
  ByDirection<Frame> frames_;
  // The remaining members are by the index of a transmitter.
  LargeVector<Link> links_;
  LargeVector<Details> details_;
  LargeVector<CachedPeriod> burst_periods_;
  std::unordered_map<std::size_t, TraceState> traces_;
  /// What the transmitter has held in this epoch, if it has `interruption_buffer_bytes`.
  std::unordered_map<std::size_t, std::int64_t> held_bytes_;
};

}  // namespace orbitwarp
