#pragma once

#include "run/time_ranges/idle_copy_targets.h"
#include "run/time_ranges/range_graph.h"
#include "run/time_ranges/range_plan.h"
#include "run/time_ranges/range_tasks.h"

namespace orbitwarp {

/// Turns the proved output of time ranges into the segments of commits.
///
/// A range writes the statistics of each segment separately, since it cannot know which of its
/// segments will count. Once that is known, its machine merges them into one object.
class CommitAssembler {
 public:
  /// `job` describes the generation. `on_failure` learns of a range whose output is unreadable.
  CommitAssembler(RangeGraph& graph, RangeTasks& tasks, const MachineJob& job,
                  const TimeRangePlan& plan,
                  std::function<void(RangeId, const MachineFailed&)> on_failure);

  /// The machines that are up and run no range.
  void set_idle_machines(std::set<std::string> names) {
    if (is_short_) targets_.set_idle_machines(std::move(names));
  }
  /// Starts the copies and merges that a commit will probably need.
  void prepare_output();

  /// Returns the segments of the next commit once it is due and prepared, and advances the root.
  std::vector<CompleteSegment> take_commit();

  /// The state at the root.
  const std::vector<ObjectInfo>& get_checkpoints() const { return checkpoints_; }
  /// In all segments that take_commit has returned.
  std::uint64_t get_packet_event_count() const { return packet_event_count_; }

 private:
  /// Those of the next commit, or none if it is not due.
  std::vector<RangeSlice> choose_commit_slices();
  /// The latest end of a commit of `slices` that waits for a bounded number of copies.
  Epoch find_commit_limit(const std::vector<RangeSlice>& slices) const;
  /// Whether the statistics objects end at `epoch`, so that its checkpoint can be kept.
  bool is_keep_epoch(Epoch epoch) const { return keep_epochs_ > 0 && epoch % keep_epochs_ == 0; }
  /// Divides `slice` at those epochs.
  std::vector<RangeSlice> split_slice(RangeSlice slice) const;
  /// Without `idle_target`, the copy goes to the partner of the range's machine.
  void start_copy(RangeId range, const std::vector<ObjectInfo>& objects,
                  const std::optional<std::string>& idle_target);
  /// Each returns true if its work is complete.
  bool copy_objects(const RangeSlice& slice, const std::vector<ObjectInfo>& objects);
  bool copy_traces(const RangeSlice& slice);
  bool merge_statistics(const RangeSlice& slice);

  struct MergedStatistics {
    /// True if it includes, and so replaces, the last of `statistics_`.
    bool extends_last = false;
    /// Absent until the merge completes.
    std::optional<ObjectInfo> object;
  };

  RangeGraph& graph_;
  RangeTasks& tasks_;
  const MachineJob& job_;
  const StatisticsShape shape_;
  /// MachineJob::keep_epochs, as a whole number of segments.
  const Epoch keep_epochs_;
  /// A machine has so little output that its copies can wait for idle machines.
  const bool is_short_;
  const std::function<void(RangeId, const MachineFailed&)> on_failure_;

  /// By the name of an object: the node that has its copy. Absent during the copy, and empty after
  /// a failure.
  std::map<std::string, std::optional<std::string>> copies_;
  IdleCopyTargets targets_;
  /// By holder: the copies in progress that have no idle target.
  std::map<std::string, unsigned> partner_copy_counts_;
  std::map<RangeSlice, MergedStatistics> merges_;
  /// The end of the commit in preparation.
  std::optional<Epoch> commit_epoch_;
  std::optional<SteadyClock::time_point> last_commit_time_;

  std::vector<ObjectInfo> checkpoints_;
  std::vector<HeldObject> statistics_;
  /// The range that produced the last of `statistics_`.
  RangeId last_range_ = RangeGraph::kRoot;
  std::uint64_t packet_event_count_ = 0;
};

}  // namespace orbitwarp
