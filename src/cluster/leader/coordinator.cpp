#include "cluster/leader/coordinator.h"

#include <fmt/format.h>
#include <unistd.h>

#include <ranges>

#include "base/failpoint.h"
#include "base/parallel.h"
#include "cluster/leader/object_locations.h"

namespace orbitwarp {
namespace {

std::uint64_t sum_digests(const Manifest& manifest) {
  std::uint64_t digest = 0;
  for (const Segment& segment : manifest.segments) digest += segment.digest;
  return digest;
}

}  // namespace

Coordinator::Coordinator(const LeaderContext& leader, std::string run_id, NodeResources layout,
                         std::function<void()> on_end)
    : leader_(leader), run_id_(std::move(run_id)), layout_(std::move(layout)) {
  thread_ = std::jthread([this, on_end = std::move(on_end)](const std::stop_token& stop_token) {
    try {
      start_generation();
      commit_until_end(stop_token);
    } catch (const InputError& error) {
      failure_ = {MachineFailed::Kind::kFatal, error.what()};
    } catch (const std::exception& error) {
      failure_ = {MachineFailed::Kind::kPeerLost, error.what()};
    }
    std::unique_lock lock(status_mutex_);
    std::unique_ptr<RemoteGeneration> generation = std::move(generation_);
    commit_error_ = failure_ ? failure_->message : "";
    lock.unlock();
    if (generation) generation->stop_machines();
    generation.reset();
    has_ended_ = true;
    on_end();
  });
}

void Coordinator::start_generation() {
  record_ = leader_.runs.update_record(run_id_, [](RunRecord& record) {
    if (!record.needs_execution()) throw Error("the run has ended");
    if (record.generation++ > 0) ++record.restarts;
  });
  const ObjectLocations locations(leader_.nodes, run_id_);
  manifest_ = locations.download_manifest(record_.needs_recomputation ? record_.initial_manifest
                                                                      : record_.manifest);
  earlier_wall_s_ = manifest_.execution.wall_s;

  MachineJob job{
      .generation = create_generation_name(record_.generation),
      .options = record_.options,
      .model_version = record_.model_version,
      .first_epoch = manifest_.get_end_epoch(),
      .end_epoch = record_.needs_recomputation ? record_.committed_epoch : record_.epoch_count,
      .checkpoints = manifest_.checkpoints,
      .statistics = manifest_.statistics};
  std::vector<Endpoint> endpoints;
  manifest_.execution = {.restarts = record_.restarts};
  for (const NodeState& node : leader_.nodes.list_nodes()) {
    if (!layout_.contains(node.name)) continue;
    const Resources& resources = layout_.at(node.name);
    job.machines.push_back({node.name, node.endpoint.host, 0,
                            static_cast<std::uint32_t>(resources.slots),
                            static_cast<std::uint32_t>(resources.cores)});
    endpoints.push_back(node.endpoint);
    manifest_.execution.processes += resources.slots;
    ++manifest_.execution.machines;
  }
  leader_.store.append_log(
      run_id_, fmt::format("generation {} starts at epoch {} with {} processes on {} machines: {}",
                           record_.generation, job.first_epoch, manifest_.execution.processes,
                           endpoints.size(), fmt::join(std::views::keys(layout_), ", ")));

  std::vector<ObjectInfo> objects = manifest_.list_state_objects();
  objects.push_back(record_.input_bundle);
  auto generation = std::make_unique<RemoteGeneration>(leader_.nodes, run_id_, job, endpoints);
  generation->start_machines(record_.input_bundle, locations.locate_objects(objects));
  const std::scoped_lock lock(status_mutex_);
  generation_ = std::move(generation);
}

bool Coordinator::is_fenced() const {
  return leader_.runs.get_generation(run_id_) != record_.generation;
}

void Coordinator::commit_until_end(const std::stop_token& stop_token) {
  GenerationMonitor& monitor = generation_->get_monitor();
  std::vector<CompleteSegment> segments;
  constexpr auto kNever = SteadyClock::time_point::max();
  SteadyClock::time_point first_error_time = kNever;
  while (!failure_ && !stop_token.stop_requested() && !is_fenced()) {
    std::ranges::move(monitor.take_segments(100ms), std::back_inserter(segments));
    std::string commit_error;
    try {
      if (!segments.empty()) commit_segments(segments);
      if (manifest_.get_end_epoch() == generation_->get_job().end_epoch) return;
      segments.clear();
      first_error_time = kNever;
    } catch (const UnavailableError& error) {
      // The only copy may be corrupt or gone, and then only a replay helps.
      first_error_time = std::min(first_error_time, SteadyClock::now());
      if (has_elapsed(first_error_time, kLossTimeout)) throw;
      commit_error = error.what();
    }
    failure_ = monitor.get_failure();
    const std::scoped_lock lock(status_mutex_);
    commit_error_ = commit_error;
  }
}

void Coordinator::commit_segments(std::span<const CompleteSegment> segments) {
  crash_at_failpoint("commit_before_copies");
  const MachineJob& job = generation_->get_job();
  run_in_parallel(job.machines.size(), job.machines.size(),
                  [&](std::size_t index, unsigned) { copy_to_partner(index, segments); });
  Manifest manifest = manifest_;
  std::vector<ObjectInfo> superseded;
  for (const CompleteSegment& segment : segments) {
    std::ranges::copy(manifest.list_state_objects(), std::back_inserter(superseded));
    segment.append_to(manifest);
  }
  manifest.execution.wall_s = earlier_wall_s_ + get_elapsed_s(start_time_);

  const Epoch end_epoch = manifest.get_end_epoch();
  if (end_epoch == record_.committed_epoch && sum_digests(manifest) != record_.committed_digest) {
    throw InputError("the recomputed output differs from the committed digest");
  }
  if (end_epoch >= record_.committed_epoch) superseded.push_back(publish_manifest(manifest));
  manifest_ = std::move(manifest);
  generation_->acknowledge_commit(end_epoch);
  remove_superseded_objects(std::move(superseded));
}

void Coordinator::copy_to_partner(std::size_t machine_index,
                                  std::span<const CompleteSegment> segments) {
  if (is_failpoint_active("skip_second_copy")) return;
  const Endpoint& source = generation_->get_endpoint(machine_index);
  const SegmentWritten& last_share = segments.back().shares[machine_index];
  CopyObjectsRequest request{run_id_, {{last_share.statistics, {source}}}};
  if (last_share.checkpoint) request.objects.push_back({*last_share.checkpoint, {source}});
  for (const CompleteSegment& segment : segments) {
    request.objects.push_back({segment.shares[machine_index].trace, {source}});
  }
  const std::string& source_name = generation_->get_job().machines[machine_index].name;
  std::vector<NodeState> targets = leader_.nodes.rank_copy_targets(source_name);
  std::erase_if(targets, [&](const NodeState& node) { return node.name == source_name; });
  NodeDirectory::store_copies(targets, kCopyCount - 1, [&](const NodeState& target) {
    if (!leader_.nodes.is_node_up(source_name)) throw UnavailableError("{} is down", source_name);
    leader_.nodes.call_node(target.endpoint, request, kTransferTimeout);
  });
}

ObjectInfo Coordinator::publish_manifest(const Manifest& manifest) {
  const std::string name = fmt::format("{:08}-{}.manifest", manifest.get_end_epoch(),
                                       create_generation_name(record_.generation));
  ObjectInfo object = upload_object(leader_.nodes, leader_.node_name, run_id_, name,
                                    encode_manifest_object(manifest));
  crash_at_failpoint("commit_after_copies");
  if (is_failpoint_active("slow_commit")) std::this_thread::sleep_for(200ms);
  leader_.runs.update_record(run_id_, [&](RunRecord& record) {
    if (record.generation != record_.generation)
      throw Error("generation {} is fenced", record_.generation);
    std::swap(record.manifest, object);
    record.committed_ns = manifest.committed_ns;
    record.committed_epoch = manifest.get_end_epoch();
    record.committed_digest = sum_digests(manifest);
    record.needs_recomputation = false;
    if (manifest.is_finished()) record.end_run(RunState::kFinished);
  });
  return object;
}

void Coordinator::remove_superseded_objects(std::vector<ObjectInfo> objects) {
  std::vector<std::string> names;
  for (const ObjectInfo& object : std::exchange(superseded_objects_, std::move(objects))) {
    if (object != record_.initial_manifest) names.push_back(object.name);
  }
  if (!names.empty())
    leader_.nodes.broadcast(RemoveObjectsRequest{run_id_, names}, kHeartbeatTimeout);
}

void Coordinator::update_status(RunStatus& status) const {
  const std::scoped_lock lock(status_mutex_);
  status.coordinator = {leader_.node_name, getpid()};
  if (generation_) generation_->get_monitor().update_status(status);
  if (status.state != RunState::kHalted && !commit_error_.empty()) {
    status.state = RunState::kHalted;
    status.reason = commit_error_;
  }
}

}  // namespace orbitwarp
