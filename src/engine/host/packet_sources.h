#pragma once

#include <deque>
#include <vector>

#include "engine/core/calendar_queue.h"
#include "engine/core/snapshot.h"
#include "engine/host/packet_factory.h"
#include "engine/partition/partition_options.h"
#include "engine/units/unit_table.h"
#include "model/scenario/arrivals.h"
#include "results/statistics/epoch_recorder.h"

namespace orbitwarp {

/// The UDP and ping sources of one worker's sites.
///
/// Their send times depend on nothing that happens in the network. So one pass draws those of a
/// whole *interval*, flow by flow, and lists them by *slice* of time. The packets of a slice are
/// created when the clock nears it.
class PacketSources {
 public:
  PacketSources(const NetworkModel& model, const UnitTable& units, const PartitionOptions& options,
                CalendarQueue& queue, EpochRecorder& recorder)
      : model_(model), units_(units), options_(options), queue_(queue), recorder_(recorder) {}

  void begin_epoch(const EpochPlan& plan, std::span<const NodeId> nodes);
  /// Adds the sources of `site` as they are at the start of the epoch.
  void start_site(NodeId site);
  void restore_snapshot(NodeId site, ByteReader& payload);
  void restore_single_source(NodeId site, ByteReader& payload);

  /// No packet that is not yet scheduled has an earlier send time.
  TimeNs get_next_time_ns() const { return next_time_ns_; }

  /// Schedules at least the packets of the epoch that precede `end_ns`.
  void schedule_packets(TimeNs end_ns) {
    while (next_time_ns_ < std::min(end_ns, plan_->end_ns)) schedule_next_slice();
  }
  /// Schedules a slice that is due soon after `clock_ns`, and returns false if there is none.
  bool schedule_ahead(TimeNs clock_ns);

  /// Returns each source to its first packet at or after `time_ns`, and forgets what it has drawn.
  void rewind_sources(TimeNs time_ns);
  void record_created_packets() const;
  /// Moves the sites that are not kept for the next epoch to `writer`.
  void save_snapshots(SnapshotWriter& writer, const KeepsSite& keeps_site);

 private:
  struct DrawnPacket {
    std::uint32_t source;
    /// The low bits of the send time. Its slice has the others.
    std::uint32_t time_ns;
  };

  /// By slice, from `first_slice_`.
  using SliceLists = ChunkedLists<DrawnPacket, 512>;

  /// Takes each source at the start of the epoch, in order.
  void begin_source(const ArrivalState& arrival);
  void add_source(NodeId site, const EndpointInfo& endpoint, const ArrivalState& state);
  template <typename GetState>
  void add_site(NodeId site, GetState get_state);
  void save_site(NodeId site, std::span<ArrivalState> states, SnapshotWriter& writer) const;
  /// Sizes the slices, and returns the end of the interval.
  TimeNs begin_interval();
  void draw_interval();
  /// Lists the packets before `end_ns` of a block of sources. Returns their next send time.
  TimeNs draw_block(std::size_t first_source, TimeNs end_ns, SliceLists& lists);
  void draw_packets(std::uint32_t source, TimeNs end_ns, SliceLists& lists);
  void create_packets(std::span<const DrawnPacket> packets, TimeNs slice_start_ns);
  void schedule_next_slice();

  const NetworkModel& model_;
  const UnitTable& units_;
  const PartitionOptions& options_;
  CalendarQueue& queue_;
  EpochRecorder& recorder_;
  const EpochPlan* plan_ = nullptr;
  /// The sum over the sources that send in this epoch, while they are on.
  double packets_per_ns_ = 0;
  TimeNs next_time_ns_ = kInfiniteTime;
  /// The ends of the previous interval and of the current one, or 0 if there is none.
  TimeNs interval_start_ns_ = 0;
  TimeNs interval_end_ns_ = 0;
  /// The earliest send time after the interval.
  TimeNs next_undrawn_ns_ = kInfiniteTime;

  int slice_bits_ = 0;
  // The slice of a time is `time_ns >> slice_bits_`.
  std::int64_t first_slice_ = 0;
  std::int64_t next_slice_ = 0;
  std::int64_t end_slice_ = 0;
  /// By thread.
  std::deque<SliceLists> slices_;
  std::vector<DrawnPacket> slice_packets_;

  /// With the number of their sources. A site that was restored source by source may have several
  /// entries.
  std::vector<std::pair<NodeId, std::uint32_t>> sites_;
  // Parallel arrays, in the order of `sites_`.
  LargeVector<ArrivalState> arrivals_;
  /// The next packet that a source creates, apart from its times.
  LargeVector<Event> prototypes_;
  /// As of begin_epoch or of the snapshot.
  LargeVector<ArrivalState> initial_arrivals_;
  /// As of `interval_start_ns_`, so that rewind_sources repeats only the current interval. Empty
  /// during the first one.
  LargeVector<ArrivalState> interval_arrivals_;
};

}  // namespace orbitwarp
