#include "cluster/leader/execution/segment_committer.h"

#include "base/failpoint.h"
#include "cluster/leader/copy_writer.h"
#include "cluster/leader/replication/object_locations.h"

namespace orbitwarp {
namespace {

/// Bounds the requests while a node refuses all of them. The Replicator removes further objects
/// after the generation.
constexpr std::size_t kMaxFailedRemovals = 10'000;
/// A commit takes as much of a backlog as it can copy in this time, or in kMinCommitBytes.
constexpr double kTargetCopyDurationS = 2;
constexpr double kMinCommitBytes = 1 << 20;
/// Each commit also copies one state: checkpoints and statistics. It takes this many bytes of
/// traces per byte of that state, so that dividing a backlog adds at most a quarter to its traffic.
constexpr std::uint64_t kMinTraceToStateRatio = 4;

/// A repeated copy to `copy_node` reads nothing from `holder`, which may have lost `objects` since.
void restore_holder_copies(NodeDirectory& nodes, const std::string& run_id, const NodeState& holder,
                           const std::string& copy_node, const std::vector<ObjectInfo>& objects) {
  const RunInventory inventory = nodes.call_node(holder.endpoint, ListObjectsRequest{run_id});
  CopyObjectsRequest request{run_id};
  for (const ObjectInfo& object : objects) {
    if (!inventory.has_object(object))
      request.objects.push_back({object, {nodes.get_node(copy_node).endpoint}});
  }
  if (!request.objects.empty()) nodes.call_node(holder.endpoint, request, kTransferTimeout);
}

}  // namespace

std::string copy_to_second_node(NodeDirectory& nodes, const std::string& run_id,
                                const std::string& holder, const std::vector<ObjectInfo>& objects,
                                const CopyTarget& preferred) {
  if (is_failpoint_active("skip_second_copy")) return "";
  const NodeState source = nodes.get_node(holder);
  // The copy on a draining node does not count.
  const std::size_t copy_count = kCopyCount - (source.membership == Membership::kActive ? 1 : 0);
  if (copy_count < kCopyCount && preferred.has_copy && !preferred.node_name.empty())
    restore_holder_copies(nodes, run_id, source, preferred.node_name, objects);
  CopyObjectsRequest request{run_id};
  for (const ObjectInfo& object : objects) request.objects.push_back({object, {source.endpoint}});
  std::vector<NodeRecord> targets = nodes.rank_copy_targets(holder);
  std::erase_if(targets, [&](const NodeRecord& node) { return node.name == holder; });
  std::ranges::stable_partition(targets, [&](const NodeRecord& node) {
    return node.name == preferred.node_name &&
           (preferred.has_copy || !nodes.is_node_slow(node.name));
  });
  const Milliseconds hedge_delay = 2 * kWriteHedgeDelay + get_max_copy_duration(sum_sizes(objects));
  const auto first_target = std::make_shared<std::pair<std::once_flag, std::string>>();
  store_copies(
      nodes, targets, copy_count, hedge_delay,
      [&nodes, request, preferred, first_target](const NodeRecord& target) {
        CopyObjectsRequest target_request = request;
        target_request.is_repeated = preferred.has_copy && target.name == preferred.node_name;
        nodes.call_node(target.endpoint, target_request, kTransferTimeout);
        std::call_once(first_target->first, [&] { first_target->second = target.name; });
      },
      CopySource{source, sum_sizes(objects), /*is_only_holder=*/true});
  return first_target->second;
}

SegmentCommitter::SegmentCommitter(const LeaderContext& leader, RunRecord record, Manifest manifest,
                                   RunProfiler& profiler,
                                   std::optional<std::uint64_t> verified_change_count)
    : leader_(leader),
      record_(std::move(record)),
      manifest_(std::move(manifest)),
      profiler_(profiler),
      verified_change_count_(verified_change_count) {}

std::size_t SegmentCommitter::choose_segment_count(std::span<const CompleteSegment> backlog) const {
  // Time ranges have copied their traces already, and only their last segment has a complete state.
  if (!backlog.back().range_statistics.empty()) return backlog.size();
  std::uint64_t state_bytes = 0;
  for (const SegmentShare& share : backlog.front().shares)
    state_bytes +=
        share.statistics.size_bytes + (share.checkpoint ? share.checkpoint->size_bytes : 0);
  const double max_trace_bytes =
      std::max(kMinCommitBytes, kTargetCopyDurationS * copy_bytes_per_s_);
  std::uint64_t trace_bytes = 0;
  for (std::size_t count = 0; count < backlog.size(); ++count) {
    const bool is_state_amortized = trace_bytes > kMinTraceToStateRatio * state_bytes;
    for (const SegmentShare& share : backlog[count].shares) trace_bytes += share.trace.size_bytes;
    if (is_state_amortized && trace_bytes > max_trace_bytes) return count;
  }
  return backlog.size();
}

void SegmentCommitter::commit_segments(std::span<const CompleteSegment> segments) {
  crash_at_failpoint("commit_before_copies");
  Manifest manifest = manifest_;
  std::vector<ObjectInfo> superseded = advance_manifest(manifest, segments);
  profiler_.record_commit(segments, copy_objects(segments, manifest));
  manifest.execution.wall_s = earlier_wall_s_ + get_elapsed_s(start_time_);

  if (manifest.committed_ns == record_.committed_ns &&
      manifest.sum_digests() != record_.committed_digest) {
    throw InputError("the recomputed output differs from the committed digest");
  }
  if (manifest.committed_ns >= record_.committed_ns)
    superseded.push_back(publish_manifest(manifest, segments.back().shares.front().node_name));
  manifest_ = std::move(manifest);
  remove_superseded_objects(std::move(superseded));
}

std::map<std::string, SteadyClock::time_point> SegmentCommitter::copy_objects(
    std::span<const CompleteSegment> segments, const Manifest& manifest) {
  // The key is the holder, and the node that already has a copy.
  std::map<std::pair<std::string, std::string>, std::vector<ObjectInfo>> objects_by_holder;
  std::map<std::string, std::string> copy_nodes = segments.back().copy_nodes;
  std::uint64_t size_bytes = 0;
  const auto add_object = [&](const std::string& holder, const ObjectInfo& object) {
    size_bytes += object.size_bytes;
    objects_by_holder[{holder, copy_nodes[object.name]}].push_back(object);
  };
  for (const CompleteSegment& segment : segments) {
    for (const SegmentShare& share : segment.shares) add_object(share.node_name, share.trace);
  }
  std::set<std::string> new_names;
  for (const auto& objects : {manifest.list_state_objects(), manifest.list_kept_objects()}) {
    for (const ObjectInfo& object : objects) new_names.insert(object.name);
  }
  for (const ObjectInfo& object : manifest_.statistics) new_names.erase(object.name);
  for (const CompleteSegment& segment : segments) {
    for (const auto& state : {segment.list_statistics(), segment.list_checkpoints()}) {
      for (const auto& [object, holder] : state) {
        if (new_names.erase(object.name) > 0) add_object(holder, object);
      }
    }
  }
  const SteadyClock::time_point copy_start_time = SteadyClock::now();
  std::mutex end_times_mutex;
  std::map<std::string, SteadyClock::time_point> end_times;
  run_concurrently(objects_by_holder.size(), [&](std::size_t index) {
    const auto& [holders, objects] = *std::next(objects_by_holder.begin(), index);
    copy_to_second_node(leader_.nodes, record_.id, holders.first, objects,
                        {holders.second, /*has_copy=*/true});
    const std::scoped_lock lock(end_times_mutex);
    end_times[holders.first] = SteadyClock::now();
  });
  copy_bytes_per_s_ = size_bytes / get_elapsed_s(copy_start_time);
  return end_times;
}

ObjectInfo SegmentCommitter::publish_manifest(Manifest& manifest, const std::string& first_node) {
  const auto upload = [&](std::string_view extension, ByteView content) {
    const std::string name = fmt::format("{:08}-{}.{}", manifest.get_end_epoch(),
                                         create_generation_name(record_.generation), extension);
    return upload_object(leader_.nodes, first_node, record_.id, name, content);
  };
  add_segment_list(manifest, std::bind_front(upload, "segments"));
  ObjectInfo object = upload("manifest", encode_manifest_object(manifest, profiler_.get_profile()));
  crash_at_failpoint("commit_after_copies");
  if (is_failpoint_active("slow_commit")) sleep_unless_stopped({}, 200ms);
  // A client that sees `finished` fetches at once.
  const bool needs_recomputation = manifest.is_finished() && has_lost_objects(manifest);
  const auto replace_manifest = [&](RunRecord& record) {
    if (record.generation != record_.generation)
      throw FencedError("generation {} is fenced", record_.generation);
    std::swap(record.manifest, object);
    record.mode = manifest.execution.mode;
    record.committed_ns = manifest.committed_ns;
    record.committed_epoch = manifest.get_end_epoch();
    record.committed_digest = manifest.sum_digests();
    record.size_bytes = sum_sizes(manifest.list_objects());
    if (record.needs_recomputation && !record.end_state) record.is_suspended = true;
    if (manifest.is_finished()) record.end_run(RunState::kFinished);
    record.needs_recomputation = needs_recomputation;
  };
  record_version_ =
      get_record_version(leader_.runs.update_record(record_.id, replace_manifest, first_node));
  return object;
}

bool SegmentCommitter::has_lost_objects(const Manifest& manifest) const {
  if (verified_change_count_ == leader_.nodes.get_change_count()) return false;
  const std::vector<ObjectInfo> objects = manifest.list_objects();
  return !ObjectLocations(leader_.nodes, record_.id).search_objects(objects);
}

void SegmentCommitter::remove_superseded_objects(std::vector<ObjectInfo> objects) {
  std::unique_lock lock(failed_removals_->mutex);
  std::vector<std::string> names = std::exchange(failed_removals_->names, {});
  lock.unlock();
  for (const ObjectInfo& object : std::exchange(superseded_objects_, std::move(objects))) {
    if (leader_.fetch_leases.is_leased(object)) {
      superseded_objects_.push_back(object);
    } else if (object != record_.initial_manifest) {
      names.push_back(object.name);
    }
  }
  if (names.empty()) return;
  leader_.nodes.start_background_task(
      [&nodes = leader_.nodes, failed = failed_removals_,
       request = RemoveObjectsRequest{record_.id, record_version_, names}] {
        if (request_removal(nodes, request, kHeartbeatTimeout)) return;
        const std::scoped_lock failure_lock(failed->mutex);
        std::ranges::copy(*request.names, std::back_inserter(failed->names));
        failed->names.resize(std::min(failed->names.size(), kMaxFailedRemovals));
      });
}

}  // namespace orbitwarp
