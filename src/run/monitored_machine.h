// What a GenerationMonitor knows of one partition. See docs/mirrors.md.
#pragma once

#include "run/profile/machine_recorder.h"
#include "run/share_comparison.h"

namespace orbitwarp {

/// One machine process.
struct MonitoredCopy {
  CopyId id;
  std::string name;
  std::vector<int> worker_pids;
  SteadyClock::time_point worker_start_time;
  Heartbeat heartbeat;
  MachineRecorder recorder;
  /// Its workers have passed this time. A heartbeat can lag behind a segment.
  TimeNs simulated_ns = 0;
  /// The end of its last segment.
  TimeNs written_ns = 0;
  /// In its segments.
  std::uint64_t segment_packet_events = 0;
  SteadyClock::time_point last_report_time = SteadyClock::now();
  SteadyClock::time_point last_poll_time = SteadyClock::now();
  SteadyClock::duration halted_duration{};
  /// The generation continues without it.
  bool is_dropped = false;
};

/// The one or two copies of a machine, and the shares that they have written.
class MonitoredMachine {
 public:
  /// The commits start at `start`.
  MonitoredMachine(const MachineInfo& info, std::uint32_t machine_index, CommitPosition start);

  MonitoredCopy& get_copy(std::uint32_t copy_index) { return copies_.at(copy_index); }
  const MonitoredCopy& get_copy(std::uint32_t copy_index) const { return copies_.at(copy_index); }
  /// Those that are not dropped; at least one.
  std::vector<const MonitoredCopy*> list_live_copies() const;
  /// Null unless both copies are live.
  const MonitoredCopy* find_other_copy(const MonitoredCopy& copy) const;
  // Those of the copy that got furthest, even if it is dropped, so that neither decreases.
  TimeNs get_simulated_ns() const;
  std::uint64_t count_packet_events() const;

  /// Throws Error if the other copy has written different output.
  void add_share(const MonitoredCopy& copy, const SegmentShare& share);
  /// The share that a live copy reported first for the first segment that ends after `start`.
  /// Null if there is none.
  const SegmentShare* find_next_share(CommitPosition start) const;
  /// Replaces `share` by that of the other copy, if the holder of `share` has stopped answering.
  void replace_lost_share(SegmentShare& share) const;
  /// `share` is in the manifest. Forgets it, and the other copy's share of that segment.
  void record_commit(const SegmentShare& share);
  /// The objects of committed segments that no manifest names, each returned once.
  std::vector<ObjectInfo> take_unused_objects() { return std::exchange(unused_objects_, {}); }
  /// For a machine without a mirror, whose shares nothing can replace.
  void forget_first_share() { shares_.pop_front(); }

  bool has_mirror() const { return copies_.size() > 1; }
  const ShareComparison& get_comparison() const { return comparison_; }

 private:
  const MonitoredCopy& find_holder(const SegmentShare& share) const;
  void add_unused_objects(const SegmentShare& share);

  std::vector<MonitoredCopy> copies_;
  const CommitPosition start_;
  CommitPosition committed_ = start_;
  ShareComparison comparison_;
  /// The uncommitted shares of all copies, in the order of their reports.
  std::deque<SegmentShare> shares_;
  std::vector<ObjectInfo> unused_objects_;
};

}  // namespace orbitwarp
