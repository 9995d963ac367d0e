#include "simulation/fake_node.h"

#include <gtest/gtest.h>

#include <ranges>

#include "base/disk_probe.h"
#include "base/hash.h"
#include "cluster/node/records/record_checks.h"
#include "cluster/protocol/describe_object_request.h"
#include "cluster/protocol/restore_lease_requests.h"
#include "run/timing.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kStepDuration = 500ms;
constexpr int kStepsPerEpoch = 2;
constexpr int kStandbyStepCount = 6;
constexpr std::uint64_t kMaxWrongEpochs = 4;

/// The end of the segment for which write_segment wrote `object`.
TimeNs parse_end_ns(const ObjectInfo& object) {
  return std::stoll(object.name.substr(object.name.rfind('-') + 1));
}

}  // namespace

template <typename Request>
void FakeNode::add_handler(typename Request::Response (FakeNode::*handler)(const Request&)) {
  handlers_[Request::kMethod] = [this, handler](const RequestEnvelope& request) {
    return nlohmann::json((this->*handler)(request.body.get<Request>()));
  };
}

FakeNode::FakeNode(FakeMachine& machine, StorageChecker& checker, PeerFinder find_peer)
    : machine_(machine), checker_(checker), find_peer_(std::move(find_peer)) {
  for (const HistoryBatch& batch : disk_.history_batches) history_.store_batch(batch);
  add_handler(&FakeNode::describe_node);
  add_handler(&FakeNode::probe_node);
  add_handler(&FakeNode::probe_bandwidth);
  add_handler(&FakeNode::probe_cores);
  add_handler(&FakeNode::list_objects);
  add_handler(&FakeNode::copy_objects);
  add_handler(&FakeNode::link_objects);
  add_handler(&FakeNode::remove_objects);
  add_handler(&FakeNode::list_orphans);
  add_handler(&FakeNode::remove_orphans);
  add_handler(&FakeNode::store_marker);
  add_handler(&FakeNode::probe_disk);
  add_handler(&FakeNode::list_markers);
  add_handler(&FakeNode::store_history);
  add_handler(&FakeNode::prepare_machine);
  add_handler(&FakeNode::start_machine);
  add_handler(&FakeNode::poll_machine);
  add_handler(&FakeNode::acknowledge_commit);
  add_handler(&FakeNode::end_segment);
  add_handler(&FakeNode::stop_machine);
  add_handler(&FakeNode::claim_machines);
  add_handler(&FakeNode::compare_checkpoints);
  add_handler(&FakeNode::merge_statistics);
}

nlohmann::json FakeNode::handle_request(const RequestEnvelope& request) {
  const auto& [method, body, attachment, is_forwarded, leader_term] = request;
  ++machine_.request_counts[method];
  if (machine_.response_delay > 0ms) sleep_for(machine_.response_delay);
  if (method == machine_.failing_method) throw Error("{} has a defect", method);
  if (handlers_.contains(method)) return handlers_.at(method)(request);
  if (method == GetHistoryStatusRequest::kMethod) return history_.get_status();
  if (method == ReadHistoryRequest::kMethod)
    return history_.read_batches(body.at("previous_number"));
  if (method == QueryHistoryRequest::kMethod) return history_.query_records(body);
  if (method == ListRunsRequest::kMethod) {
    ListRunsRequest::Response run_hashes;
    for (const auto& [id, objects] : disk_.objects) {
      if (!objects.empty()) run_hashes.push_back(hash_bytes(id));
    }
    return run_hashes;
  }
  if (method == BeginLeaseRenewalRequest::kMethod) return LeaseRenewal();
  if (method == FinishLeaseRenewalRequest::kMethod) {
    machine_.lease_renewal_time = SteadyClock::now();
    machine_.lease_values = body.get<FinishLeaseRenewalRequest>().content.value().values;
    return {};
  }
  if (method == RevokeLeaseRequest::kMethod) {
    machine_.lease_renewal_time.reset();
    return {};
  }
  if (method == ScrubObjectsRequest::kMethod) {
    machine_.scrubbed_run_ids.insert(body.at("run_id"));
    return {};
  }
  if (method == DescribeObjectRequest::kMethod) {
    const ObjectInfo object{body.at("name")};
    return ObjectInfo{object.name, download_object(body.at("run_id"), {object}).size()};
  }
  const std::string name = body.at("object").at("name");
  if (method == StoreObjectRequest::kMethod) {
    if (name.ends_with(".bundle") && machine_.upload_duration > 0ms) {
      ++machine_.upload_count;
      sleep_for(machine_.upload_duration);
    }
    wait_for_write();
    store_object(body.at("run_id"), name, attachment);
    return {};
  }
  const Bytes* content = find_object(body.at("run_id"), name);
  if (content == nullptr) throw Error("cannot open {}", name);
  return *content;
}

void FakeNode::wait_for_write() {
  sleep_for(machine_.write_duration);
  if (has_crashed_) throw UnavailableError("connection reset");
  if (machine_.is_disk_full) throw DiskFullError("no space left on device");
  if (!machine_.disk_error.empty()) throw Error("{}", machine_.disk_error);
}

void FakeNode::store_object(const std::string& run_id, const std::string& name, ByteView content) {
  orphans_.run_ids.erase(run_id);
  disk_.objects[run_id][name] = content;
  checker_.record_copy(machine_.name, run_id, name, content);
}

const Bytes* FakeNode::find_object(const std::string& run_id, const std::string& name) {
  const std::map<std::string, Bytes>& objects = disk_.objects[run_id];
  return objects.contains(name) ? &objects.at(name) : nullptr;
}

std::optional<RunRecord> FakeNode::find_marker(const std::string& run_id) {
  if (disk_.markers.contains(run_id)) return disk_.markers.at(run_id);
  const std::vector<RunRecord> archived = history_.query_records({.run_ids = {run_id}});
  return archived.empty() ? std::nullopt : std::optional(archived.front());
}

NodeReport FakeNode::describe_node(const DescribeNodeRequest& /*request*/) {
  constexpr std::uint64_t kTerabyte = 1ULL << 40;
  return {.etcd_pid = machine_.runs_etcd ? 1 : 0,
          .slots = machine_.slots_per_core * kCoreCount,
          .cores = kCoreCount,
          .memory_bytes = machine_.memory_bytes,
          .disk_total_bytes = kTerabyte,
          .disk_free_bytes = machine_.is_disk_full ? 0 : kTerabyte - machine_.used_disk_bytes,
          .store_version = store_version_,
          .process_nonce = process_nonce_,
          .disk_error = machine_.disk_error};
}

NodeNames FakeNode::probe_node(const ProbeNodeRequest& request) {
  const auto is_reachable = [&](const std::string& name) {
    const FakeNode* peer = find_peer_(name);
    return peer != nullptr && !peer->machine_.drops_connections &&
           peer->machine_.failing_method != DescribeNodeRequest::kMethod;
  };
  NodeNames names;
  for (const auto& [name, endpoint] : request.targets) {
    if (!is_reachable(name)) names.insert(name);
  }
  if (!names.empty()) sleep_for(kHeartbeatTimeout);
  std::erase_if(names, is_reachable);
  return names;
}

Milliseconds FakeNode::get_transfer_duration(const FakeNode& source,
                                             std::uint64_t size_bytes) const {
  const double bytes_per_s =
      std::min(source.machine_.send_bytes_per_s, machine_.receive_bytes_per_s);
  return Milliseconds(static_cast<std::int64_t>(1000 * size_bytes / bytes_per_s));
}

bool FakeNode::probe_bandwidth(const ProbeBandwidthRequest& request) {
  const FakeNode* source = find_peer_(request.source.host);
  const Milliseconds timeout(request.timeout_ms);
  const Milliseconds duration =
      source == nullptr ? Milliseconds::max() : get_transfer_duration(*source, request.size_bytes);
  sleep_for(std::min(duration, timeout));
  return duration <= timeout;
}

ProbeCoresRequest::Response FakeNode::probe_cores(const ProbeCoresRequest& request) {
  constexpr Milliseconds kCheckInterval = 10ms;
  for (Milliseconds elapsed = 0ms; elapsed.count() < request.duration_ms;
       elapsed += kCheckInterval) {
    if (!processes_.empty()) return std::nullopt;
    sleep_for(kCheckInterval);
    machine_.probed_duration += kCheckInterval;
  }
  return machine_.cores;
}

RunInventory FakeNode::list_objects(const ListObjectsRequest& request) {
  RunInventory inventory;
  for (const auto& [name, content] : disk_.objects[request.run_id])
    inventory.object_sizes[name] = content.size();
  if (const auto marker = find_marker(request.run_id))
    inventory.marker_version = get_record_version(*marker);
  return inventory;
}

Bytes FakeNode::download_object(const std::string& run_id, const LocatedObject& located) {
  const auto& [object, sources] = located;
  const Bytes* content = find_object(run_id, object.name);
  for (auto source = sources.begin(); content == nullptr; ++source) {
    if (source == sources.end()) throw UnavailableError("cannot read object {}", object.name);
    if (FakeNode* peer = find_peer_(source->host)) {
      content = peer->find_object(run_id, object.name);
      if (content == nullptr) continue;
      // The source may remove the object, or crash, during the transfer.
      Bytes copy = *content;
      peer->machine_.sent_bytes += copy.size();
      if (const Milliseconds duration = get_transfer_duration(*peer, copy.size()); duration > 0ms)
        sleep_for(duration);
      return copy;
    } else {
      sleep_for(machine_.source_timeout);
    }
  }
  return *content;
}

EmptyMessage FakeNode::copy_objects(const CopyObjectsRequest& request) {
  std::map<std::string, Bytes> contents;
  for (const LocatedObject& located : request.objects)
    contents[located.object.name] = download_object(request.run_id, located);
  wait_for_write();
  for (const auto& [name, content] : contents) store_object(request.run_id, name, content);
  return {};
}

EmptyMessage FakeNode::link_objects(const LinkObjectsRequest& request) {
  for (const auto& [parent_name, name] : request.names) {
    wait_for_write();
    const Bytes* content = find_object(request.parent_run_id, parent_name);
    if (content == nullptr) throw Error("cannot open {}", parent_name);
    store_object(request.run_id, name, *content);
  }
  return {};
}

EmptyMessage FakeNode::remove_objects(const RemoveObjectsRequest& request) {
  const auto is_selected = [&](const auto& object) {
    return !request.names || std::ranges::count(*request.names, object.first) > 0;
  };
  // The leader must not rely on the node's refusal.
  for (const auto& object : disk_.objects[request.run_id]) {
    if (is_selected(object)) checker_.check_removal(request.run_id, object.first);
  }
  check_removal(find_marker(request.run_id), request);
  std::erase_if(disk_.objects[request.run_id], is_selected);
  return {};
}

OrphanListing FakeNode::list_orphans(const ListOrphansRequest&) {
  orphans_ = {std::max(orphans_.token, store_version_) + 1};
  for (const auto& [id, objects] : disk_.objects) {
    if (!objects.empty() && has_only_inputs(list_objects({id}))) orphans_.run_ids.insert(id);
  }
  return orphans_;
}

EmptyMessage FakeNode::remove_orphans(const RemoveOrphansRequest& request) {
  for (const std::string& id : request.orphans.run_ids) {
    if (request.orphans.token != orphans_.token || !orphans_.run_ids.contains(id) ||
        !has_only_inputs(list_objects({id})))
      continue;
    for (const auto& [name, content] : std::exchange(disk_.objects[id], {}))
      checker_.check_removal(id, name);
  }
  return {};
}

bool FakeNode::probe_disk(const ProbeDiskRequest&) {
  sleep_for(std::min(machine_.write_duration, kSlowWriteTime));
  return machine_.write_duration > kSlowWriteTime;
}

EmptyMessage FakeNode::store_marker(const StoreMarkerRequest& request) {
  wait_for_write();
  if (check_marker(find_marker(request.record.id), request.record))
    disk_.markers[request.record.id] = request.record;
  return {};
}

std::vector<RunRecord> FakeNode::list_markers(const ListMarkersRequest& request) {
  std::vector<RunRecord> markers;
  for (const auto& [id, marker] : disk_.markers) {
    if (id > request.previous_id) markers.push_back(marker);
  }
  return markers;
}

EmptyMessage FakeNode::store_history(const StoreHistoryRequest& request) {
  wait_for_write();
  history_.store_batch(request.batch);
  disk_.history_batches.push_back(request.batch);
  for (const RunRecord& record : request.batch.records) {
    if (record.is_deleted) remove_objects({record.id, get_record_version(record)});
    if (record.supersedes(disk_.markers[record.id])) disk_.markers.erase(record.id);
  }
  return {};
}

std::uint16_t FakeNode::prepare_machine(const PrepareMachineRequest& request) {
  wait_for_write();
  const auto process = std::make_shared<Process>(Process{request.run_id, request.term});
  processes_[request.generation] = process;
  process_threads_.start_task([this, process, generation = request.generation] {
    run_process(generation, *process);
    processes_.erase(generation);
  });
  return 0;
}

EmptyMessage FakeNode::start_machine(const StartMachineRequest& request) {
  const MachineJob job = decode_machine_job(request.job);
  if (!processes_.contains(job.generation)) return {};
  Process& process = *processes_.at(job.generation);
  if (process.job && (!process.job->is_standby || job.is_standby)) return {};
  machine_.takeover_count += process.job.has_value();
  if (machine_.lacks_library) {
    process.reports.add_report(MachineFailed{MachineFailed::Kind::kFatal, "cannot load plugin"});
    return {};
  }
  process.job = job;
  machine_.pace_factor = job.pace_factor;
  process.time_ns = std::max<TimeNs>(job.first_epoch * kSecond, job.start_ns);
  EXPECT_EQ(job.first_epoch, process.time_ns / kSecond);
  process.reports.add_report(WorkersStarted{{1}});
  if (job.is_time_range() && job.checkpoints.empty() && job.first_epoch > 0) {
    process.wrong_epoch_count = 1 + draw_index(kMaxWrongEpochs);
    return {};
  }
  EXPECT_EQ(job.checkpoints.empty(), process.time_ns == 0);
  for (const ObjectInfo& checkpoint :
       std::span(job.checkpoints).first(job.is_standby ? 1 : job.checkpoints.size())) {
    EXPECT_EQ(parse_end_ns(checkpoint), process.time_ns);
    if (!job.reads_checkpoint(&checkpoint - job.checkpoints.data(), job.machine_index)) continue;
    if (const Bytes* content = find_object(process.run_id, checkpoint.name))
      process.wrong_epoch_count = std::stoull(*content);
    else
      process.reports.add_report(MachineFailed{MachineFailed::Kind::kCrash, "no checkpoint"});
  }
  return {};
}

ReportBatch FakeNode::poll_machine(const PollMachineRequest& request) {
  if (!processes_.contains(request.generation)) return describe_missing_process();
  const std::shared_ptr<Process> process = processes_.at(request.generation);
  process->reports.acknowledge_commit(request.committed_ns);
  process->poll_time = SteadyClock::now();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  report_added_.wait_for(lock, kMaxReportWait,
                         [&] { return process->reports.has_urgent_report(request.first_index); });
  return process->reports.read_reports(request.first_index);
}

EmptyMessage FakeNode::acknowledge_commit(const AcknowledgeCommitRequest& request) {
  if (processes_.contains(request.generation))
    processes_.at(request.generation)->reports.acknowledge_commit(request.committed_ns);
  return {};
}

EmptyMessage FakeNode::end_segment(const EndSegmentRequest& /*request*/) {
  ++machine_.checkpoint_request_count;
  return {};
}

EmptyMessage FakeNode::stop_machine(const StopMachineRequest& request) {
  if (processes_.contains(request.generation) &&
      processes_.at(request.generation)->term == request.term)
    processes_.erase(request.generation);
  return {};
}

std::vector<ClaimedMachine> FakeNode::claim_machines(const ClaimMachinesRequest& request) {
  std::vector<ClaimedMachine> machines;
  for (const auto& [generation, process] : processes_) {
    if (process->term > request.term) continue;
    process->term = request.term;
    machines.push_back({process->run_id, generation,
                        process->job ? encode_machine_job(*process->job) : "",
                        process->reports.get_committed_ns()});
  }
  return machines;
}

bool FakeNode::compare_checkpoints(const CompareCheckpointsRequest& request) {
  for (const ObjectInfo& checkpoint : {request.local_checkpoint, request.other_checkpoint.object})
    EXPECT_EQ(std::stoul(checkpoint.name) + 1, request.epoch);
  const Bytes local_state = download_object(request.run_id, {request.local_checkpoint});
  const bool is_equal = local_state == download_object(request.run_id, request.other_checkpoint);
  machine_.equal_comparison_count += is_equal;
  return is_equal;
}

ObjectInfo FakeNode::merge_statistics(const MergeStatisticsRequest& request) {
  Bytes content;
  for (const ObjectInfo& object : request.merge.objects)
    content = download_object(request.run_id, {object});
  wait_for_write();
  store_object(request.run_id, request.merge.name, content);
  return {request.merge.name, content.size()};
}

void FakeNode::run_process(const std::string& generation, Process& process) {
  SteadyClock::time_point contact_time = SteadyClock::now();
  for (int step_count = 0; !has_crashed_ && processes_.contains(generation) &&
                           !has_elapsed(process.poll_time, 2 * kLossTimeout);
       sleep_for(kStepDuration)) {
    if (!process.job) continue;
    const MachineJob& job = *process.job;
    Heartbeat heartbeat{.simulated_ns = process.time_ns};
    const std::vector<std::uint32_t> silent_peers = find_silent_peers(job);
    if (silent_peers.empty()) contact_time = SteadyClock::now();
    if (has_elapsed(contact_time, kHeartbeatTimeout))
      heartbeat.unresponsive_machines = silent_peers;
    step_count += silent_peers.empty();
    heartbeat.is_connected = step_count > 0;
    if (job.is_standby) {
      heartbeat.is_standing_by = step_count >= kStandbyStepCount;
      process.reports.add_report(heartbeat);
      continue;
    }
    if (process.usage.wall_s < machine_.startup_s) {
      process.usage.wall_s = machine_.startup_s;
      process.reports.add_report(
          Heartbeat{.simulated_ns = process.time_ns, .usage = process.usage});
      continue;
    }
    if (machine_.network_share && silent_peers.empty()) process.usage.add_usage(get_usage(job));
    heartbeat.usage = process.usage;
    heartbeat.packet_events = heartbeat.usage.packet_events;
    process.reports.add_report(heartbeat);
    const TimeNs committed_ns = std::max(job.start_ns, process.reports.get_committed_ns());
    if (!silent_peers.empty() || machine_.withholds_segments || step_count % kStepsPerEpoch != 0)
      continue;
    for (unsigned count = 0; count < machine_.segments_per_second; ++count) {
      if (process.time_ns < std::min<TimeNs>(job.end_epoch * kSecond, job.stop_ns) &&
          (job.is_time_range() ||
           process.time_ns < committed_ns + kMaxUncommittedSegments * get_segment_ns(job)))
        write_segment(process);
    }
  }
}

std::vector<std::uint32_t> FakeNode::find_silent_peers(const MachineJob& job) const {
  std::vector<std::uint32_t> indices;
  for (std::uint32_t index = 0; index < job.machines.size(); ++index) {
    const auto is_heard = [&](std::uint32_t copy_index) {
      const std::string name = job.machines[index].get_address(copy_index).name;
      const FakeNode* peer = find_peer_(name);
      const bool is_blocked = (machine_.blocks_run_ports && index != job.machine_index) ||
                              machine_.unheard_names.contains(name);
      return peer != nullptr && peer->processes_.contains(job.generation) && !is_blocked;
    };
    if (std::ranges::none_of(std::views::iota(0U, job.machines[index].get_copy_count()), is_heard))
      indices.push_back(index);
  }
  return indices;
}

bool FakeNode::has_standby() const {
  return std::ranges::any_of(processes_, [](const auto& entry) {
    return entry.second->job && entry.second->job->is_standby;
  });
}

MachineUsage FakeNode::get_usage(const MachineJob& job) const {
  const double wall_s = std::chrono::duration<double>(kStepDuration).count();
  // All machines go at the pace of the one that stalls most.
  double max_stall_share = machine_.cores.stall_share;
  for (const MachineInfo& machine : job.machines) {
    if (const FakeNode* peer = find_peer_(machine.name))
      max_stall_share = std::max(max_stall_share, peer->machine_.cores.stall_share);
  }
  const double computing_s = wall_s * (1 - max_stall_share) * (1 - machine_.network_share.value());
  MachineUsage usage{.wall_s = wall_s, .core_s = wall_s};
  const double running_s = wall_s * (1 - machine_.cores.stall_share);
  usage.workers[TimeCategory::kStalled] = wall_s - running_s;
  usage.workers[TimeCategory::kWaitingForMachines] = running_s - computing_s;
  usage.workers[TimeCategory::kComputing] = computing_s;
  usage.busiest_worker = usage.workers;
  usage.packet_events = usage.workers.get_work_s() / machine_.cores.step_s;
  return usage;
}

TimeNs FakeNode::get_segment_ns(const MachineJob& job) const {
  return job.cuts_epochs ? kSecond / machine_.segments_per_epoch : kSecond;
}

void FakeNode::write_segment(Process& process) {
  if (machine_.blocks_segment_writes) return;
  report_added_.notify_all();
  if (machine_.process_failure) return process.reports.add_report(*machine_.process_failure);
  if (machine_.is_disk_full)
    return process.reports.add_report(MachineFailed{MachineFailed::Kind::kDiskFull, "disk full"});
  const MachineJob& job = *process.job;
  const Epoch epoch = process.time_ns / kSecond;
  const TimeNs start_ns = std::exchange(process.time_ns, process.time_ns + get_segment_ns(job));
  const bool is_wrong = process.wrong_epoch_count > 0;
  process.wrong_epoch_count -= is_wrong;
  const auto write_object = [&](const std::string& kind) {
    const std::string name =
        fmt::format("{:08}-{}-{}{}-{}.{}", epoch, job.generation, job.machine_index,
                    job.copy_index > 0 ? "m" : "", process.time_ns, kind);
    Bytes content = kind == "checkpoint" ? std::to_string(process.wrong_epoch_count) : kind;
    content.resize(std::max(content.size(), machine_.object_sizes[kind]), ' ');
    store_object(process.run_id, name, content);
    return ObjectInfo{name, content.size()};
  };
  const double predicted_s = machine_.pace_error ? 10 / job.pace_factor : 0;
  process.usage.wall_s += predicted_s * machine_.pace_error.value_or(0);
  process.reports.add_report(SegmentWritten{
      .first_epoch = epoch,
      .end_epoch = static_cast<Epoch>(process.time_ns / kSecond),
      .end_ns = process.time_ns,
      .ends_within_epoch = process.time_ns % kSecond != 0,
      .digest = (job.machine_index == 0 ? get_digest(start_ns, process.time_ns) + is_wrong : 0) +
                (process.time_ns == machine_.wrong_segment_end_ns),
      .trace = write_object("trace"),
      .statistics = write_object("statistics"),
      .checkpoint = write_object("checkpoint"),
      // The last wrong state collides with the true one.
      .state_digest = process.wrong_epoch_count / 2,
      .mode = job.is_time_range() ? ExecutionMode::kTimeRanges : ExecutionMode::kPartitioned,
      .usage = machine_.pace_error ? process.usage : MachineUsage(),
      .predicted_s = predicted_s});
}

}  // namespace orbitwarp
