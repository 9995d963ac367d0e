#include "run/time_ranges/range_graph.h"

#include <algorithm>

namespace orbitwarp {

RangeId RangeGraph::add_range(Epoch first_epoch, const std::string& node_name) {
  ranges_.push_back({first_epoch, first_epoch, node_name});
  return ranges_.size() - 1;
}

void RangeGraph::add_segment(RangeId range, const SegmentWritten& segment) {
  if (segment.ends_within_epoch) {
    ranges_[range].cut_segments[segment.end_ns] = segment;
    return;
  }
  ranges_[range].segments[segment.end_epoch] = segment;
  ranges_[range].end_epoch = segment.end_epoch;
}

void RangeGraph::add_join(RangeId range, const RangeJoin& join) {
  if (ranges_[range].is_lost || ranges_[join.successor].is_lost || ranges_[range].join) return;
  if (find_head(join.successor) != range && !precedes_committed_cut(range, join.epoch))
    ranges_[range].join = join;
}

bool RangeGraph::precedes_committed_cut(RangeId range, Epoch epoch) const {
  const TimeRange& root = ranges_[kRoot];
  return has_partial_epoch_ && root.join && root.join->successor == range &&
         epoch <= root.end_epoch;
}

void RangeGraph::remove_range(RangeId range) {
  ranges_[range] = {.is_lost = true};
  for (TimeRange& other : ranges_) {
    if (other.join && other.join->successor == range) other.join.reset();
  }
  for (RangeId other = 0; other < size(); ++other) {
    if (ranges_[other].is_sparse && find_head(other) != find_front()) remove_range(other);
  }
}

void RangeGraph::advance_root(const RangeSlice& slice) {
  ranges_[kRoot].end_epoch = slice.end_epoch;
  ranges_[kRoot].join = RangeJoin{slice.range, slice.end_epoch};
  has_partial_epoch_ = slice.cut_ns > 0;
  for (TimeRange& range : ranges_) {
    range.segments.erase(range.segments.begin(), range.segments.lower_bound(slice.end_epoch));
    std::erase_if(range.cut_segments, [&](const auto& entry) {
      return entry.second.end_epoch < slice.end_epoch || entry.first <= slice.cut_ns;
    });
  }
}

RangeId RangeGraph::find_head(RangeId range) const {
  while (const std::optional<RangeJoin>& join = ranges_[range].join) range = join->successor;
  return range;
}

std::map<RangeId, Epoch> RangeGraph::find_chain_starts() const {
  std::map<RangeId, Epoch> starts;
  for (RangeId range = 0; range < size(); ++range) {
    if (ranges_[range].is_lost) continue;
    Epoch& start = starts.try_emplace(find_head(range), ranges_[range].first_epoch).first->second;
    start = std::min(start, ranges_[range].first_epoch);
  }
  return starts;
}

std::vector<RangeGraph::Chain> RangeGraph::list_leading_chains() const {
  std::vector<Chain> chains;
  for (const auto& [head, first_epoch] : find_chain_starts()) chains.push_back({first_epoch, head});
  const RangeId front = find_front();
  std::ranges::sort(chains, {}, [&](const Chain& chain) {
    return std::tuple(chain.head != front, chain.first_epoch, chain.head);
  });
  std::vector<Chain> leading_chains;
  Epoch reached_epoch = ranges_[kRoot].end_epoch;
  for (const Chain& chain : chains) {
    const Epoch end_epoch = ranges_[chain.head].end_epoch;
    if (chain.head == front || end_epoch >= reached_epoch) leading_chains.push_back(chain);
    reached_epoch = std::max(reached_epoch, end_epoch);
  }
  return leading_chains;
}

std::optional<RangeJoin> RangeGraph::take_join_candidate(RangeId range) {
  TimeRange& head = ranges_[range];
  if (head.pending_join) return std::nullopt;
  for (RangeId successor = 0; successor < size(); ++successor) {
    // Equal states stay equal, so the latest common boundary decides.
    const TimeRange& other = ranges_[successor];
    auto own_segment = head.segments.upper_bound(other.end_epoch);
    if (own_segment == head.segments.begin()) continue;
    const RangeJoin join{successor, (--own_segment)->first};
    const auto other_segment = other.segments.find(join.epoch);
    if (other_segment == other.segments.end() || !own_segment->second.checkpoint ||
        own_segment->second.state_digest != other_segment->second.state_digest) {
      continue;
    }
    const std::vector<Chain> chains = list_leading_chains();
    const auto own_chain = std::ranges::find(chains, range, &Chain::head);
    const auto chain = std::ranges::find(chains, find_head(successor), &Chain::head);
    if (chain > own_chain && chain != chains.end() && head.attempted_joins.insert(join).second)
      return head.pending_join = join;
  }
  return std::nullopt;
}

void RangeGraph::end_comparison(RangeId range, bool is_equal) {
  const std::optional<RangeJoin> join = std::exchange(ranges_[range].pending_join, std::nullopt);
  if (join && is_equal) add_join(range, *join);
}

Epoch RangeGraph::find_proved_epoch() const {
  const std::vector<RangeSlice> slices = list_proved_slices();
  return slices.empty() ? ranges_[kRoot].end_epoch : slices.back().end_epoch;
}

std::vector<RangeSlice> RangeGraph::list_proved_slices() const {
  std::vector<RangeSlice> slices;
  Epoch epoch = ranges_[kRoot].end_epoch;
  for (std::optional<RangeJoin> join = ranges_[kRoot].join; join;
       join = ranges_[join->successor].join) {
    const TimeRange& range = ranges_[join->successor];
    const Epoch end_epoch = range.join ? range.join->epoch : range.end_epoch;
    if (end_epoch > epoch)
      slices.push_back({join->successor, std::exchange(epoch, end_epoch), end_epoch});
  }
  return slices;
}

std::optional<RangeSlice> RangeGraph::find_cut_slice() const {
  const RangeId front = find_front();
  const TimeRange& range = ranges_[front];
  const Epoch committed_epoch = ranges_[kRoot].end_epoch;
  // After a join, the front may be behind the committed state.
  const bool is_contiguous = has_partial_epoch_ ? precedes_committed_cut(front, range.end_epoch)
                                                : range.end_epoch == committed_epoch;
  if (!is_contiguous || range.cut_segments.empty()) return std::nullopt;
  const SegmentWritten& last = range.cut_segments.rbegin()->second;
  return RangeSlice{front, committed_epoch, last.end_epoch, last.end_ns};
}

std::vector<SegmentWritten> RangeGraph::list_segments(const RangeSlice& slice) const {
  const TimeRange& range = ranges_[slice.range];
  std::vector<SegmentWritten> segments;
  for (auto entry = range.segments.upper_bound(slice.first_epoch);
       entry != range.segments.upper_bound(slice.end_epoch); ++entry)
    segments.push_back(entry->second);
  const std::size_t boundary_count = segments.size();
  for (const auto& [end_ns, segment] : range.cut_segments) {
    if (segment.end_epoch >= slice.first_epoch &&
        (segment.end_epoch < slice.end_epoch || end_ns <= slice.cut_ns))
      segments.push_back(segment);
  }
  std::ranges::inplace_merge(segments, segments.begin() + boundary_count, {},
                             &SegmentWritten::end_ns);
  return segments;
}

}  // namespace orbitwarp
