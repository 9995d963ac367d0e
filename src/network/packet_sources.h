#pragma once

#include <queue>
#include <vector>

#include "engine/calendar_queue.h"
#include "network/next_hop_selector.h"
#include "network/packet_factory.h"
#include "scenario/arrivals.h"

namespace orbitwarp {

/// The UDP and ping sources of one worker's sites.
///
/// Their send times depend on nothing that happens in the network. So instead of one timer per
/// flow, one sequential pass schedules the packets of a block of flows for a whole interval.
class PacketSources {
 public:
  PacketSources(const NetworkModel& model, const NextHopSelector& next_hops, CalendarQueue& queue,
                EpochRecorder& recorder);

  void begin_epoch(const EpochPlan& plan);
  /// Adds the sources of `site` as they are at the start of the epoch.
  void start_site(NodeId site);
  void restore_snapshot(NodeId site, ByteReader& payload);

  /// No packet that is not yet scheduled has an earlier send time.
  TimeNs get_next_time_ns() const {
    return blocks_.empty() ? kInfiniteTime : blocks_.top().next_ns;
  }

  /// Schedules the next interval of the block with the earliest packet.
  void schedule_next_block();

  /// True if the queue, at `clock_ns`, has room for the packets of schedule_next_block.
  bool can_schedule_ahead(TimeNs clock_ns) const {
    return get_next_time_ns() + interval_ns_ < clock_ns + max_lead_ns_;
  }

  void record_created_packets() const;
  void save_snapshots(SnapshotWriter& writer) const;

 private:
  /// Consecutive sources, from index `first`.
  struct Block {
    TimeNs next_ns;
    std::uint32_t first;

    auto operator<=>(const Block&) const = default;
  };

  template <typename GetState>
  void add_site(NodeId site, GetState get_state);
  void schedule_packets(std::span<const std::uint32_t> indices);
  void find_routes(std::span<const std::uint32_t> indices);

  const NetworkModel& model_;
  const NextHopSelector& next_hops_;
  CalendarQueue& queue_;
  EpochRecorder& recorder_;
  TimeNs interval_ns_;
  TimeNs max_lead_ns_;
  const EpochPlan* plan_ = nullptr;
  /// The blocks that may still send in this epoch.
  std::priority_queue<Block, std::vector<Block>, std::greater<>> blocks_;

  // Parallel arrays, with the sources of a site adjacent.
  LargeVector<ArrivalState> arrivals_;
  /// A dense copy of ArrivalState::next_ns.
  LargeVector<TimeNs> send_times_ns_;
  /// What all packets of a source have in common during this epoch.
  LargeVector<Event> prototypes_;
  std::vector<std::uint64_t> initial_packet_counts_;
};

}  // namespace orbitwarp
