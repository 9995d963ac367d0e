#include "run/time_ranges/commit_assembler.h"

#include <fmt/format.h>

#include "base/arena.h"
#include "run/timing.h"

namespace orbitwarp {
namespace {

/// The first segments after a start from an empty network rarely count.
constexpr std::size_t kUncopiedSegmentCount = 4;
constexpr std::size_t kMaxShortSegmentsPerMachine = 4;
/// Commits slow the front, which a short run has no time to relieve.
constexpr double kShortIntervalFactor = 6;
/// The objects in one copy request. It also limits the traces of one holder that a commit waits
/// for.
constexpr std::size_t kMaxObjectsPerCopy = 16;
/// A holder's concurrent copies to its partner. Only the first may be for a later commit.
constexpr unsigned kMaxPartnerCopyCount = 3;

}  // namespace

CommitAssembler::CommitAssembler(RangeGraph& graph, RangeTasks& tasks, const MachineJob& job,
                                 const TimeRangePlan& plan,
                                 std::function<void(RangeId, const MachineFailed&)> on_failure)
    : graph_(graph),
      tasks_(tasks),
      job_(job),
      shape_(plan.statistics_shape),
      keep_epochs_(round_up(job.keep_epochs, plan.segment_epochs)),
      is_short_(job.machines.size() > 1 &&
                plan.count_segments() <= kMaxShortSegmentsPerMachine * job.machines.size()),
      on_failure_(std::move(on_failure)),
      checkpoints_(job.checkpoints) {
  for (const ObjectInfo& object : job.statistics) statistics_.push_back({object});
  if (is_short_) last_commit_time_ = SteadyClock::now();
}

void CommitAssembler::prepare_output() {
  // By range: the epoch at which a predecessor joins it.
  std::multimap<RangeId, Epoch> entries;
  for (RangeId id = 0; id < graph_.size(); ++id) {
    if (const std::optional<RangeJoin> join = graph_[id].get_expected_join();
        join && join->epoch >= graph_[RangeGraph::kRoot].end_epoch)
      entries.emplace(join->successor, join->epoch);
  }
  for (const auto& [id, first_epoch] : entries) {
    const TimeRange& range = graph_[id];
    const std::optional<RangeJoin> join = range.get_expected_join();
    const RangeSlice slice{id, first_epoch, join ? join->epoch : range.end_epoch};
    if (slice.end_epoch <= slice.first_epoch) continue;
    copy_traces(slice);
    for (const RangeSlice& part : split_slice(slice)) {
      if (join || range.end_epoch == job_.end_epoch || is_keep_epoch(part.end_epoch))
        merge_statistics(part);
    }
  }
  for (RangeId id = 0; id < graph_.size(); ++id) {
    const TimeRange& range = graph_[id];
    if (entries.contains(id) || range.segments.size() <= kUncopiedSegmentCount) continue;
    copy_traces(
        {id, std::next(range.segments.begin(), kUncopiedSegmentCount - 1)->first, range.end_epoch});
  }
}

std::vector<RangeSlice> CommitAssembler::choose_commit_slices() {
  std::vector<RangeSlice> slices = graph_.list_proved_slices();
  if (slices.empty()) {
    // The front is cut only when a commit is due.
    if (const std::optional<RangeSlice> slice = graph_.find_cut_slice()) slices.push_back(*slice);
    return slices;
  }
  const Epoch proved_epoch = slices.back().end_epoch;
  const double interval_s =
      job_.options.checkpoint_interval_s * (is_short_ ? kShortIntervalFactor : 1);
  const bool is_due = !last_commit_time_ || get_elapsed_s(*last_commit_time_) >= interval_s;
  if (!is_due && proved_epoch < job_.end_epoch) return {};
  Epoch limit_epoch = find_commit_limit(slices);
  // Later segments must not postpone a commit in preparation, unless they end the run.
  if (commit_epoch_ && limit_epoch < job_.end_epoch) limit_epoch = *commit_epoch_;
  if (limit_epoch < proved_epoch) {
    std::erase_if(slices,
                  [&](const RangeSlice& slice) { return slice.first_epoch >= limit_epoch; });
    // The range that had this boundary may have been replaced by a sparse one.
    slices.back().end_epoch = graph_[slices.back().range].segments.lower_bound(limit_epoch)->first;
  }
  commit_epoch_ = slices.back().end_epoch;
  return slices;
}

std::vector<CompleteSegment> CommitAssembler::take_commit() {
  const std::vector<RangeSlice> slices = choose_commit_slices();
  if (slices.empty()) return {};
  bool is_prepared = true;
  std::vector<RangeSlice> parts;
  for (const RangeSlice& slice : slices) {
    is_prepared &= copy_traces(slice);
    for (const RangeSlice& part : split_slice(slice))
      is_prepared &= merge_statistics(parts.emplace_back(part));
  }
  if (!is_prepared) return {};

  std::vector<CompleteSegment> segments;
  std::map<std::string, std::string> copy_nodes;
  const auto add_copy_node = [&](const ObjectInfo& object) {
    copy_nodes[object.name] = copies_.at(object.name).value();
  };
  for (const RangeSlice& slice : parts) {
    const std::string& node_name = graph_[slice.range].node_name;
    for (const SegmentWritten& segment : graph_.list_segments(slice)) {
      segments.push_back({.shares = {{segment, node_name}}});
      add_copy_node(segment.trace);
      packet_event_count_ += segment.packet_events;
    }
    const MergedStatistics& merged = merges_.at(slice);
    if (merged.extends_last) statistics_.pop_back();
    statistics_.push_back({merged.object.value(), node_name});
    add_copy_node(statistics_.back().object);
    if (is_keep_epoch(slice.end_epoch)) segments.back().range_statistics = statistics_;
  }
  segments.back().copy_nodes = std::move(copy_nodes);
  segments.back().range_statistics = statistics_;
  if (const std::optional<ObjectInfo>& checkpoint = segments.back().shares.front().checkpoint)
    checkpoints_ = {*checkpoint};
  last_range_ = slices.back().range;
  graph_.advance_root(slices.back());
  const Epoch end_epoch = slices.back().end_epoch + (graph_.has_partial_epoch() ? 1 : 0);
  std::erase_if(merges_, [&](const auto& entry) { return entry.first.first_epoch < end_epoch; });
  commit_epoch_.reset();
  last_commit_time_ = SteadyClock::now();
  return segments;
}

Epoch CommitAssembler::find_commit_limit(const std::vector<RangeSlice>& slices) const {
  std::map<std::string, std::size_t> uncopied_counts;
  for (const RangeSlice& slice : slices) {
    for (const SegmentWritten& segment : graph_.list_segments(slice)) {
      const auto copy = copies_.find(segment.trace.name);
      if (copy != copies_.end() && copy->second) continue;
      if (++uncopied_counts[graph_[slice.range].node_name] >= kMaxObjectsPerCopy &&
          !segment.ends_within_epoch)
        return segment.end_epoch;
    }
  }
  return slices.back().end_epoch;
}

std::vector<RangeSlice> CommitAssembler::split_slice(RangeSlice slice) const {
  if (slice.cut_ns > 0) return {slice};
  const std::map<Epoch, SegmentWritten>& segments = graph_[slice.range].segments;
  std::vector<RangeSlice> parts;
  for (auto entry = segments.upper_bound(slice.first_epoch);
       entry != segments.lower_bound(slice.end_epoch); ++entry) {
    if (!is_keep_epoch(entry->first)) continue;
    parts.push_back({slice.range, std::exchange(slice.first_epoch, entry->first), entry->first});
  }
  parts.push_back(slice);
  return parts;
}

bool CommitAssembler::copy_traces(const RangeSlice& slice) {
  std::vector<ObjectInfo> traces;
  for (const SegmentWritten& segment : graph_.list_segments(slice)) traces.push_back(segment.trace);
  return copy_objects(slice, traces);
}

bool CommitAssembler::copy_objects(const RangeSlice& slice,
                                   const std::vector<ObjectInfo>& objects) {
  const std::string& holder = graph_[slice.range].node_name;
  const unsigned copy_count = partner_copy_counts_[holder];
  const bool may_use_partner = slice.end_epoch <= commit_epoch_.value_or(0) || slice.cut_ns > 0
                                   ? copy_count < kMaxPartnerCopyCount
                                   : copy_count == 0 && !is_short_;
  bool is_complete = true;
  std::vector<ObjectInfo> partner_objects;
  for (const ObjectInfo& object : objects) {
    if (const auto entry = copies_.find(object.name); entry != copies_.end()) {
      is_complete &= entry->second.has_value();
      continue;
    }
    is_complete = false;
    if (const auto target = targets_.acquire_target(holder)) {
      start_copy(slice.range, {object}, target);
    } else if (may_use_partner && partner_objects.size() < kMaxObjectsPerCopy) {
      partner_objects.push_back(object);
    }
  }
  if (!partner_objects.empty()) start_copy(slice.range, partner_objects, std::nullopt);
  return is_complete;
}

void CommitAssembler::start_copy(RangeId range, const std::vector<ObjectInfo>& objects,
                                 const std::optional<std::string>& idle_target) {
  for (const ObjectInfo& object : objects) copies_.try_emplace(object.name);
  const std::string holder = graph_[range].node_name;
  if (!idle_target) ++partner_copy_counts_[holder];
  // The commit itself makes sure of the second copy, so a failure here costs only time.
  const auto mark_ended = [this, holder, objects, idle_target](const std::string& copy_node) {
    if (idle_target) {
      targets_.release_target(*idle_target, copy_node == idle_target);
    } else {
      --partner_copy_counts_[holder];
    }
    for (const ObjectInfo& object : objects) copies_[object.name] = copy_node;
  };
  tasks_.start_operation(
      [holder, objects, idle_target](RangeHost& host) {
        return host.copy_objects(holder, objects, idle_target.value_or(""));
      },
      mark_ended, [mark_ended](const MachineFailed&) { mark_ended(""); });
}

bool CommitAssembler::merge_statistics(const RangeSlice& slice) {
  const auto [entry, is_new] = merges_.try_emplace(slice);
  const std::optional<ObjectInfo>& merged = entry->second.object;
  if (!is_new) return merged && copy_objects(slice, {*merged});
  StatisticsMerge merge{
      .shape = shape_,
      .name = fmt::format("{:08}-{}-{}-{}{}.statistics", slice.first_epoch, job_.generation,
                          slice.range, slice.end_epoch,
                          slice.cut_ns > 0 ? fmt::format("-{}", slice.cut_ns) : "")};
  entry->second.extends_last = slice.range == last_range_ &&
                               slice.first_epoch == graph_[RangeGraph::kRoot].end_epoch &&
                               (graph_.has_partial_epoch() || !is_keep_epoch(slice.first_epoch));
  if (entry->second.extends_last) merge.objects.push_back(statistics_.back().object);
  for (const SegmentWritten& segment : graph_.list_segments(slice))
    merge.objects.push_back(segment.statistics);
  if (merge.objects.size() == 1) {
    entry->second.object = merge.objects.front();
    return copy_objects(slice, merge.objects);
  }
  tasks_.start_operation([node_name = graph_[slice.range].node_name, merge](
                             RangeHost& host) { return host.merge_statistics(node_name, merge); },
                         [this, slice](const ObjectInfo& object) {
                           if (merges_.contains(slice)) merges_[slice].object = object;
                         },
                         [this, slice](const MachineFailed& failure) {
                           // A commit removes the inputs of the merges that it makes obsolete.
                           if (merges_.contains(slice)) on_failure_(slice.range, failure);
                         });
  return false;
}

}  // namespace orbitwarp
