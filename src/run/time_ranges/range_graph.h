#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "parallel/machine/machine_protocol.h"

namespace orbitwarp {

using RangeId = std::size_t;

/// From `epoch` on, `successor` executes exactly what the joining range would.
struct RangeJoin {
  RangeId successor = 0;
  Epoch epoch = 0;

  auto operator<=>(const RangeJoin&) const = default;
};

/// The output of one machine process.
struct TimeRange {
  Epoch first_epoch = 0;
  /// The end of its last segment that ends at an epoch boundary.
  Epoch end_epoch = 0;
  std::string node_name;
  /// A sparse range omits boundaries that other ranges have, so a slice of it cannot start at a
  /// join with another. It starts at the end of the proved slices, and exists only in their chain.
  bool is_sparse = false;
  /// By end epoch: the segments that end at epoch boundaries, where ranges can join.
  std::map<Epoch, SegmentWritten> segments;
  /// By end time: the uncommitted segments that end within an epoch.
  std::map<TimeNs, SegmentWritten> cut_segments;
  /// Proved by comparing the states, or because the successor started from this range's checkpoint.
  std::optional<RangeJoin> join;
  /// The join whose comparison is in progress.
  std::optional<RangeJoin> pending_join;
  /// The joins whose comparison has started.
  std::set<RangeJoin> attempted_joins;
  bool is_lost = false;

  std::optional<RangeJoin> get_expected_join() const { return join ? join : pending_join; }
};

/// The uncommitted output of the epochs [first_epoch, end_epoch) of a range.
struct RangeSlice {
  RangeId range = 0;
  Epoch first_epoch = 0;
  Epoch end_epoch = 0;
  /// If not 0, the slice continues up to this time within `end_epoch`.
  TimeNs cut_ns = 0;

  auto operator<=>(const RangeSlice&) const = default;
};

/// The ranges of a generation and their joins.
///
/// Joins link ranges into *chains*, and the last range of a chain is its *head*. Only the chain
/// from the committed state, whose head is the *front*, is known to be the true run.
class RangeGraph {
 public:
  /// Stands for the committed state. It has no segments.
  static constexpr RangeId kRoot = 0;

  /// `has_partial_epoch` is that of the manifest.
  explicit RangeGraph(Epoch committed_epoch, bool has_partial_epoch = false)
      : has_partial_epoch_(has_partial_epoch) {
    add_range(committed_epoch, "");
  }

  std::size_t size() const { return ranges_.size(); }
  const TimeRange& operator[](RangeId range) const { return ranges_[range]; }

  RangeId add_range(Epoch first_epoch, const std::string& node_name);
  void mark_sparse(RangeId range) { ranges_[range].is_sparse = true; }
  void add_segment(RangeId range, const SegmentWritten& segment);
  /// Ignores a join that would no longer extend the chain of `range`.
  void add_join(RangeId range, const RangeJoin& join);
  /// Forgets the output of `range`, the joins from and to it, and the sparse ranges that thereby
  /// leave the chain of the front.
  void remove_range(RangeId range);
  /// The end of `slice`, which is of list_proved_slices or find_cut_slice, becomes the committed
  /// state.
  void advance_root(const RangeSlice& slice);

  /// Whether the committed state lies within the end epoch of the root.
  bool has_partial_epoch() const { return has_partial_epoch_; }
  /// Whether `range` has the output that follows a committed cut, and `epoch` starts before that
  /// cut. No other range has the same cut, so none can continue `range` from there.
  bool precedes_committed_cut(RangeId range, Epoch epoch) const;

  RangeId find_head(RangeId range) const;
  RangeId find_front() const { return find_head(kRoot); }

  struct Chain {
    /// The earliest start of a range that leads to `head`.
    Epoch first_epoch;
    RangeId head;
  };
  /// The chains that no chain with an earlier start has overtaken, in the order of time. The first
  /// is that of the front.
  std::vector<Chain> list_leading_chains() const;

  /// Returns a join of head `range` to a later chain at which the state digests agree, unless it
  /// was returned before or another is pending. It is pending until end_comparison.
  std::optional<RangeJoin> take_join_candidate(RangeId range);
  void end_comparison(RangeId range, bool is_equal);

  /// The end of the last proved slice, or else of the committed state.
  Epoch find_proved_epoch() const;
  /// The uncommitted output of the true run up to its last boundary, in the order of time.
  std::vector<RangeSlice> list_proved_slices() const;
  /// If there is none of those: the output from the committed state to the last cut of the front.
  std::optional<RangeSlice> find_cut_slice() const;
  /// In the order of time.
  std::vector<SegmentWritten> list_segments(const RangeSlice& slice) const;

 private:
  /// By range: the earliest start of a range that leads to it, if it is a head.
  std::map<RangeId, Epoch> find_chain_starts() const;

  std::deque<TimeRange> ranges_;
  bool has_partial_epoch_;
};

}  // namespace orbitwarp
