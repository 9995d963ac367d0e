#include "cluster/leader/leader.h"

#include "base/failpoint.h"
#include "base/hash.h"
#include "base/storage/object_file.h"
#include "base/version.h"
#include "cluster/leader/records/marker_adoption.h"
#include "cluster/leader/records/placeholder_record.h"
#include "cluster/leader/replication/inherited_output.h"
#include "cluster/metadata/member/member_state.h"
#include "cluster/protocol/input_bundle_codec.h"
#include "cluster/protocol/orphan_requests.h"
#include "cluster/rpc/queue_full_error.h"

namespace orbitwarp {
namespace {

/// etcd and the pages of `status` must hold a record with them.
constexpr std::size_t kMaxTagBytes = 128 << 10;

/// The id follows from the key, so a repeated request finds its run.
std::string derive_run_id(const std::string& idempotency_key, std::uint64_t deleted_run_count,
                          std::uint64_t recovery_id) {
  return fmt::format("run-{:016x}", hash_bytes(idempotency_key, recovery_id + deleted_run_count));
}

/// Adds the recoveries of the MemberSet to the list in etcd, and returns that list.
std::vector<std::uint64_t> update_recovery_ids(FencedStore& store) {
  const MetadataEntry entry =
      store.get_store().get_entry(kRecoveriesKey).value_or(MetadataEntry{kRecoveriesKey, "[0]"});
  std::vector<std::uint64_t> ids = nlohmann::json::parse(entry.value);
  const std::optional<MetadataEntry> members = store.get_store().get_entry(kMemberSetKey);
  if (!members) return ids;
  const MemberSet member_set = decode_member_set(members->value);
  const std::size_t stored_count = ids.size();
  const auto add_id = [&](std::uint64_t id) {
    if (std::ranges::count(ids, id) == 0) ids.insert(ids.begin(), id);
  };
  std::ranges::for_each(member_set.earlier_recovery_ids, add_id);
  add_id(member_set.recovery_lineage.id);
  if (ids.size() > stored_count)
    store.write_entry(kRecoveriesKey, encode_json(ids), entry.revision);
  return ids;
}

}  // namespace

Leader::Leader(const LeaderHost& host, Revision revision, const NodeNames& unreachable_nodes)
    : host_(host),
      nodes_(host.create_transport(), revision),
      store_(host.metadata.get_store(), revision, nodes_, host.self.name),
      recovery_ids_(update_recovery_ids(store_)),
      links_(nodes_),
      history_(store_, nodes_),
      runs_(store_, nodes_, history_),
      context_{host.self.name, host.append_log, nodes_, links_, history_, runs_},
      scheduler_(recover_state(unreachable_nodes)),
      replicator_(context_),
      history_thread_("history", 2s, std::bind_front(&Leader::maintain_history, this)) {}

const LeaderContext& Leader::recover_state(const NodeNames& unreachable_nodes) {
  for (const MemberAddress& node : host_.cluster.nodes)
    nodes_.register_node({node.name, get_endpoint(node)});
  for (;; sleep_unless_stopped({}, 100ms)) {
    store_.confirm_leadership();
    refresh_nodes();
    nodes_.wait_for_first_contact(unreachable_nodes);
    try {
      history_.survey_nodes();
      if (history_.is_incomplete()) history_.update_lagging_nodes();
      adopt_markers(context_);
      break;
    } catch (const UnavailableError&) {
      // The node directory logs which nodes are missing.
    }
  }
  next_submission_index_ = history_.get_next_submission_index();
  for (const RunRecord& record : runs_.list_resident_records())
    next_submission_index_ = std::max(next_submission_index_.load(), record.submission_index + 1);
  return context_;
}

void Leader::maintain_history(const std::stop_token& stop_token) {
  for (bool has_progressed = true; has_progressed && !stop_token.stop_requested();)
    has_progressed = history_.update_lagging_nodes() || runs_.archive_ended_runs();
}

bool Leader::has_lost_leadership() const {
  return store_.has_lost_leadership() ||
         nodes_.get_node(host_.self.name).membership == Membership::kRemoved;
}

nlohmann::json Leader::handle_request(const RequestEnvelope& request) {
  store_.confirm_leadership();
  const bool may_change_nodes = request.method == SetMembershipRequest::kMethod;
  try {
    nlohmann::json response = dispatch_request(request);
    lease_issuer_.confirm_writes(may_change_nodes);
    return response;
  } catch (const InputError&) {
    // It may reveal a deletion.
    lease_issuer_.confirm_writes(may_change_nodes);
    throw;
  }
}

nlohmann::json Leader::dispatch_request(const RequestEnvelope& request) {
  const std::string& method = request.method;
  if (method == SubmitRunRequest::kMethod) return submit_run(request.body, request.attachment);
  if (method == CountDeletedRunsRequest::kMethod) return count_deleted_runs(request.body);
  if (method == RunStatusRequest::kMethod) return list_statuses(request.body);
  if (method == LocateOutputRequest::kMethod) return locate_output(request.body);
  if (method == RunProfileRequest::kMethod) return find_profile(request.body);
  if (method == CancelRunRequest::kMethod) return cancel_run(request.body);
  if (method == CollectLogsRequest::kMethod) return collect_logs(request.body);
  if (method == SetMembershipRequest::kMethod) return membership_.set_membership(request.body);
  if (method == FindNodeRequest::kMethod) return membership_.find_node(request.body);
  if (method == CheckLayoutRequest::kMethod) {
    const auto check = request.body.get<CheckLayoutRequest>();
    if (check.requires_fit) scheduler_.check_demand(check.demand);
    return scheduler_.check_layout(check.demand);
  }
  return describe_cluster();
}

std::optional<RunRecord> Leader::find_record_by_key(const std::string& idempotency_key,
                                                    std::uint64_t deleted_run_count) const {
  for (const std::uint64_t recovery_id : recovery_ids_) {
    auto record = runs_.find_record(derive_run_id(idempotency_key, deleted_run_count, recovery_id));
    if (record) return record;
  }
  return std::nullopt;
}

std::uint64_t Leader::count_deleted_runs(const CountDeletedRunsRequest& request) {
  for (std::uint64_t count = 0;; ++count) {
    const auto record = find_record_by_key(request.idempotency_key, count);
    if (!record || !record->is_deleted) return count;
    runs_.require_markers(*record);
  }
}

std::string Leader::submit_run(const SubmitRunRequest& request, ByteView input_bundle) {
  const std::uint64_t deleted_run_count = request.deleted_run_count.value_or(0);
  std::optional<RunRecord> record = find_record_by_key(request.idempotency_key, deleted_run_count);
  std::string id =
      record ? record->id
             : derive_run_id(request.idempotency_key, deleted_run_count, recovery_ids_.front());
  if (!record) {
    try {
      record = create_run(id, request, input_bundle);
    } catch (const DiskFullError& error) {
      throw DiskFullError("the cluster's disks are full; `delete` runs, or add space: {}",
                          error.what());
    }
  } else if (record->needs_execution()) {
    runs_.require_markers(*record);
  }
  reject_placeholder_record(*record);
  if (record->input_bundle.checksum != compute_checksum(input_bundle)) {
    throw InputError("key \"{}\" belongs to {}, which has other inputs", request.idempotency_key,
                     id);
  }
  return id;
}

RunRecord Leader::create_run(const std::string& id, const SubmitRunRequest& request,
                             ByteView input_bundle) {
  decode_input_bundle(input_bundle);
  if (const std::size_t size_bytes = encode_json(request.tags).size(); size_bytes > kMaxTagBytes) {
    throw InputError("the --set options take {} bytes in the run's record; the limit is {}",
                     size_bytes, kMaxTagBytes);
  }
  scheduler_.check_demand(request.demand);
  const std::shared_ptr<const std::string> reservation = reserve_queue_slot(id);

  const std::uint64_t change_count = nodes_.get_change_count();
  std::array<ObjectInfo, 2> inputs = {{{kInputBundleName}, {kInitialManifestName}}};
  const Bytes manifest_content = encode_manifest_object(request.manifest);
  run_concurrently(inputs.size(), [&](std::size_t index) {
    const ByteView content = index == 0 ? input_bundle : ByteView(manifest_content);
    // Submissions with a key that a user chose can have one id and different inputs.
    const std::string prefix = request.deleted_run_count ? compute_checksum(content) + "-" : "";
    try {
      inputs[index] =
          upload_object(nodes_, host_.self.name, id, prefix + inputs[index].name, content);
    } catch (const UnavailableError&) {
      orphan_collector_.request_collection();
      throw;
    }
  });
  RunRecord submitted{.model_version = kModelVersion,
                      .id = id,
                      .name = request.name,
                      .tags = request.tags,
                      .submission_time_s = std::time(nullptr),
                      .submission_index = next_submission_index_++,
                      .demand = request.demand,
                      .options = request.options,
                      .duration_ns = request.manifest.duration_ns,
                      .epoch_count = request.epoch_count,
                      .input_bundle = inputs[0],
                      .initial_manifest = inputs[1],
                      .manifest = inputs[1],
                      .size_bytes = 0};
  try {
    if (request.parent) inherit_output(context_, *request.parent, request.manifest, submitted);
  } catch (const UnavailableError&) {
    orphan_collector_.request_collection();
    throw;
  }
  crash_at_failpoint("submit_after_copies");
  RunRecord stored = runs_.update_record(id, [&](RunRecord& record) {
    if (record.sequence > 0) return;
    record = submitted;
    replicator_.record_submission(id, change_count);
  });
  runs_.require_markers(stored);
  crash_at_failpoint("submit_before_response");
  scheduler_.notify_change();
  return stored;
}

std::shared_ptr<const std::string> Leader::reserve_queue_slot(const std::string& run_id) {
  const std::scoped_lock lock(submission_mutex_);
  // The reservations are read first, since each ends only after its record exists.
  std::set<std::string> unfinished_ids = {run_id};
  std::erase_if(pending_run_ids_, [&](const std::weak_ptr<const std::string>& pending) {
    const std::shared_ptr<const std::string> id = pending.lock();
    if (id) unfinished_ids.insert(*id);
    return !id;
  });
  for (const RunRecord& record : runs_.list_resident_records()) {
    if (record.needs_execution()) unfinished_ids.insert(record.id);
  }
  const std::uint32_t limit = host_.cluster.max_unfinished_runs;
  if (unfinished_ids.size() > limit)
    throw QueueFullError("the queue is full: it holds the limit of {} unfinished runs", limit);
  auto reservation = std::make_shared<const std::string>(run_id);
  pending_run_ids_.push_back(reservation);
  return reservation;
}

bool Leader::is_submission_pending(const std::string& run_id) {
  const std::scoped_lock lock(submission_mutex_);
  return std::ranges::any_of(pending_run_ids_, [&](const auto& pending) {
    const std::shared_ptr<const std::string> id = pending.lock();
    return id && *id == run_id;
  });
}

std::vector<RunStatus> Leader::list_statuses(const RunStatusRequest& request) {
  if (request.run_id) {
    runs_.wait_for_end(*request.run_id, request.get_max_wait());
    return {scheduler_.get_status(runs_.get_record(*request.run_id))};
  }
  if (request.run_ids.empty()) return list_status_page(request);
  std::vector<RunStatus> statuses;
  for (const RunRecord& record : runs_.find_reported_records(request.run_ids))
    statuses.push_back(scheduler_.get_status(record));
  return statuses;
}

std::vector<RunStatus> Leader::list_status_page(const RunStatusRequest& request) {
  RunPageQuery query{request.filter, request.max_count};
  if (request.end_run_id) {
    const std::optional<RunRecord> end_record = runs_.find_record(*request.end_run_id);
    if (!end_record) throw_unknown_run(*request.end_run_id);
    query.end_position = get_run_position(*end_record);
  }
  const std::vector<RunRecord> records = runs_.list_page_candidates(query);
  std::vector<RunStatus> statuses;
  for (auto record = records.rbegin(); record != records.rend(); ++record) {
    if (statuses.size() >= request.max_count &&
        !(request.includes_unfinished && record->needs_execution()))
      continue;
    RunStatus status = scheduler_.get_status(*record);
    if (request.filter.matches_status(status)) statuses.push_back(std::move(status));
  }
  std::ranges::reverse(statuses);
  return statuses;
}

SavedOutput Leader::locate_output(const LocateOutputRequest& request) {
  const RunRecord record = runs_.get_record(request.run_id);
  try {
    ObjectLocations locations(nodes_, record.id);
    auto [manifest, profile] = locations.download_manifest_and_profile(record.manifest);
    context_.fetch_leases.add_leases(manifest.statistics);
    manifest.checkpoints.clear();
    manifest.segment_lists.clear();
    if (!request.includes_kept_checkpoints) manifest.kept_checkpoints.clear();
    locations.require_objects({record.input_bundle});
    Manifest required = manifest;
    if (request.allows_missing_checkpoints) required.kept_checkpoints.clear();
    locations.require_objects(required.list_objects(), required.list_kept_objects());
    if (!locations.search_objects(manifest.list_kept_objects()))
      replicator_.request_check(record.id);
    return {manifest, locations.locate_object(record.input_bundle),
            locations.locate_objects(manifest.list_objects()), profile};
  } catch (const MissingObjectError& error) {
    replicator_.request_check(record.id);
    if (record.is_lost()) throw Error("run {}: {}", record.id, record.loss_reason);
    if (!record.needs_recomputation) throw;
    throw MissingObjectError("{}; {}", error.what(), scheduler_.get_status(record).reason);
  }
}

std::optional<RunProfile> Leader::find_profile(const RunProfileRequest& request) {
  const RunRecord record = runs_.get_record(request.run_id);
  if (record.needs_execution()) {
    if (std::optional<RunProfile> profile = scheduler_.find_profile(record.id)) return profile;
  }
  if (record.is_lost()) throw Error("run {}: {}", record.id, record.loss_reason);
  return ObjectLocations(nodes_, record.id).download_manifest_and_profile(record.manifest).second;
}

bool Leader::cancel_run(const CancelRunRequest& request) {
  if (request.deletes_data && !runs_.can_store_markers())
    throw UnavailableError("a deletion is stored on two nodes, but fewer are up; start another");
  bool is_matched = true;
  runs_.update_record(request.run_id, [&](RunRecord& record) {
    if (record.sequence == 0 || (record.is_deleted && !request.deletes_data))
      throw_unknown_run(request.run_id);
    // A request that is repeated after a lost response must succeed again.
    const bool is_repeated =
        request.deletes_data ? record.is_deleted : record.end_state == RunState::kCancelled;
    const RunStatus status = scheduler_.get_status(record);
    // During a recomputation, an ended run shows the state of an unfinished one.
    const bool is_protected =
        (record.needs_recomputation && record.end_state &&
         !request.filter.matches_state(*record.end_state)) ||
        (scheduler_.is_in_transition(status) && !request.filter.matches_state(RunState::kRunning));
    is_matched = is_repeated || (!is_protected && !record.rejected_nonces.contains(request.nonce) &&
                                 request.filter.matches_status(status));
    if (!is_matched) {
      record.rejected_nonces.insert(request.nonce);
      return;
    }
    // A fenced recomputation would only start again.
    if (request.deletes_data || (!record.end_state && !record.needs_recomputation))
      ++record.generation;
    record.end_state = record.end_state.value_or(RunState::kCancelled);
    record.is_deleted |= request.deletes_data;
  });
  // This throws unless two nodes have the deletion.
  if (request.deletes_data && is_matched) runs_.find_reported_records({request.run_id});
  return is_matched;
}

CollectLogsRequest::Response Leader::collect_logs(const CollectLogsRequest& request) {
  CollectLogsRequest::Response logs;
  for (auto& [node, log] : nodes_.broadcast(ReadLogRequest{runs_.get_record(request.run_id).id})) {
    logs[node.name] = std::move(log);
  }
  return logs;
}

nlohmann::json Leader::describe_cluster() const {
  nlohmann::json nodes = nlohmann::json::array();
  std::map<std::string, NodeCondition> conditions = scheduler_.get_node_conditions();
  for (const NodeState& node : nodes_.list_nodes()) {
    const NodeCondition& condition = conditions[node.name];
    const auto get_measured = [&](double value) {
      return condition.is_measured ? nlohmann::json(value) : nlohmann::json();
    };
    nodes.emplace_back(node.report.value_or(NodeReport()))
        .update(
            {{"name", node.name},
             {"host", node.endpoint.host},
             {"state", node.is_up() ? "up" : "down"},
             {"error", node.error},
             {"fault", scheduler_.describe_node_fault(node)},
             {"slow_reason", node.is_up() ? condition.describe_slowness() : ""},
             {"stall_share", get_measured(condition.stall_share)},
             {"slowdown", get_measured(condition.slowdown)},
             {"round_trip_s", node.is_up() ? nlohmann::json(node.round_trip_s) : nlohmann::json()},
             {"draining", node.membership == Membership::kDraining},
             {"used_slots", scheduler_.count_used_slots(node.name)}});
    nodes.back().erase("padding");
  }
  const ReplicationStatus replication = replicator_.get_status();
  return {{"leader", host_.self.name},
          {"nodes", nodes},
          {"under_replicated_objects", replication.under_replicated_count},
          {"is_checking_copies", replication.is_checking}};
}

}  // namespace orbitwarp
