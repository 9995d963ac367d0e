#pragma once

#include <span>

#include "cluster/leader/leader_context.h"
#include "run/generation_monitor.h"
#include "run/profile/run_profiler.h"

namespace orbitwarp {

/// The run has ended, or has a later generation.
class FencedError : public Error {
 public:
  using Error::Error;
};

/// The node to try first for a copy.
struct CopyTarget {
  /// Empty for the holder's partner.
  std::string node_name;
  /// It has stored the objects during this generation.
  bool has_copy = false;
};

/// Makes a second node hold `objects`, which are on the node `holder`, and returns its name.
/// Another node is tried if the first has a slow disk, or is late and the other has more bandwidth.
/// Throws UnavailableError if none can.
std::string copy_to_second_node(NodeDirectory& nodes, const std::string& run_id,
                                const std::string& holder, const std::vector<ObjectInfo>& objects,
                                const CopyTarget& preferred = {});

/// Commits the segments of one generation, wherever they were produced. Not thread-safe.
///
/// A commit (1) copies each object and the new manifest to a second node, (2) swaps the run's
/// record if the generation is still current, and (3) stores commit markers. Only then can a client
/// see it.
///
/// A generation that recomputes lost output runs from time 0 to the committed time, and replaces
/// the manifest in a single commit if the digests agree.
class SegmentCommitter {
 public:
  /// `record` has the number of the generation, and `manifest` ends where its segments begin. If
  /// all objects of `manifest` were found, `verified_change_count` is the value that
  /// NodeDirectory::get_change_count had before the search.
  SegmentCommitter(const LeaderContext& leader, RunRecord record, Manifest manifest,
                   RunProfiler& profiler, std::optional<std::uint64_t> verified_change_count);

  CommitPosition get_position() const { return get_committed_position(manifest_); }
  bool has_partial_epoch() const { return manifest_.has_partial_epoch; }
  /// The next commit stores it.
  void set_pace_factor(double factor) { manifest_.execution.pace_factor = factor; }

  /// How many of the first segments of `backlog`, which is not empty, the next commit should take.
  std::size_t choose_segment_count(std::span<const CompleteSegment> backlog) const;

  /// Throws UnavailableError if step 1 fails; it may then be repeated. Throws FencedError if step 2
  /// fails.
  void commit_segments(std::span<const CompleteSegment> segments);

 private:
  /// The objects whose removal the next commit repeats.
  struct FailedRemovals {
    std::mutex mutex;
    std::vector<std::string> names;
  };

  /// Returns the time at which each machine's objects had their copies. `manifest` ends with
  /// `segments`.
  std::map<std::string, SteadyClock::time_point> copy_objects(
      std::span<const CompleteSegment> segments, const Manifest& manifest);
  /// Returns the manifest object that it replaces. It may add a segment list to `manifest`.
  ObjectInfo publish_manifest(Manifest& manifest, const std::string& first_node);
  bool has_lost_objects(const Manifest& manifest) const;
  void remove_superseded_objects(std::vector<ObjectInfo> objects);

  const LeaderContext& leader_;
  const RunRecord record_;
  /// After the last commit.
  RecordVersion record_version_ = get_record_version(record_);
  Manifest manifest_;
  RunProfiler& profiler_;
  const std::optional<std::uint64_t> verified_change_count_;
  const double earlier_wall_s_ = manifest_.execution.wall_s;
  const SteadyClock::time_point start_time_ = SteadyClock::now();
  /// Of the last commit.
  double copy_bytes_per_s_ = 0;
  /// The objects that the last commit superseded, and earlier ones that a fetch has leased.
  std::vector<ObjectInfo> superseded_objects_;
  /// Shared with the removals, which may outlast this object.
  const std::shared_ptr<FailedRemovals> failed_removals_ = std::make_shared<FailedRemovals>();
};

}  // namespace orbitwarp
