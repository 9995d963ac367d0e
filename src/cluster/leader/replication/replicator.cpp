#include "cluster/leader/replication/replicator.h"

#include <spdlog/spdlog.h>

#include "base/version.h"
#include "cluster/leader/records/marker_adoption.h"

namespace orbitwarp {
namespace {

constexpr std::uint64_t kScrubBytesPerMillisecond = 20'000;
/// A request ends with the object that passes this size.
constexpr std::uint64_t kScrubRequestBytes = 32 << 20;
constexpr Milliseconds kMinScrubInterval = 500ms;
constexpr Milliseconds kRecheckInterval = 1s;
constexpr Milliseconds kHistoryRecheckInterval = 5s;
/// Two nodes that are down must not fill the queue with the recomputation of years of output.
constexpr std::ptrdiff_t kMaxUnrequestedRecomputations = 16;

}  // namespace

Replicator::Replicator(const LeaderContext& leader)
    : leader_(leader),
      check_thread_("replicator", 250ms, std::bind_front(&Replicator::check_due_runs, this)),
      repair_thread_("repair", 250ms, std::bind_front(&Replicator::repair_runs, this)),
      history_thread_("repair of the history", 500ms,
                      std::bind_front(&Replicator::check_archived_runs, this)),
      scrub_thread_("scrub", 2s, std::bind_front(&Replicator::scrub_runs, this)) {}

std::uint64_t Replicator::count_under_replicated_objects() const {
  const std::uint64_t change_count = leader_.nodes.get_change_count();
  // A run that has just left a draining node may have written to it since the last check.
  const bool is_draining = std::ranges::count(leader_.nodes.list_nodes(), Membership::kDraining,
                                              &NodeState::membership) > 0;
  const auto count_objects = [&](const Check& check) {
    return std::max<std::uint64_t>(check.under_replicated_count,
                                   check.change_count != change_count);
  };
  const std::vector<RunRecord> records = leader_.runs.list_resident_records();
  const std::scoped_lock lock(mutex_);
  std::uint64_t object_count = count_objects(history_check_) + !leader_.history.is_replicated();
  for (const auto& [id, check] : checks_) object_count += count_objects(check);
  for (const RunRecord& record : records) {
    const auto check = checks_.find(record.id);
    object_count +=
        check == checks_.end() || (is_draining && check->second.generation != record.generation);
  }
  return object_count;
}

void Replicator::request_check(const std::string& run_id) {
  const std::scoped_lock lock(mutex_);
  requested_ids_.insert(run_id);
}

std::vector<std::string> Replicator::take_due_runs() {
  const std::uint64_t change_count = leader_.nodes.get_change_count();
  const std::vector<RunRecord> records = leader_.runs.list_resident_records();
  const std::scoped_lock lock(mutex_);
  std::set<std::string> due_ids = std::exchange(requested_ids_, {});
  std::set<std::string_view> resident_ids;
  for (const RunRecord& record : records) {
    resident_ids.insert(record.id);
    if (checks_[record.id].generation != record.generation) due_ids.insert(record.id);
  }
  for (auto entry = checks_.begin(); entry != checks_.end();) {
    const auto& [id, check] = *entry;
    const bool has_defect = check.under_replicated_count > 0 || check.needs_repair;
    if (check.change_count != change_count ||
        (has_defect && has_elapsed(check.time, kRecheckInterval)))
      due_ids.insert(id);
    const bool is_needed = has_defect || due_ids.contains(id) || resident_ids.contains(id);
    entry = is_needed ? std::next(entry) : checks_.erase(entry);
  }
  return {due_ids.begin(), due_ids.end()};
}

void Replicator::check_due_runs(const std::stop_token& stop_token) {
  const std::uint64_t change_count = leader_.nodes.get_change_count();
  // A record that is behind its marker would make committed objects seem to be garbage.
  if (change_count != adopted_change_count_ && adopt_markers(leader_))
    adopted_change_count_ = change_count;
  for (const std::string& run_id : take_due_runs()) {
    if (stop_token.stop_requested()) return;
    std::unique_lock lock(mutex_);
    Check check{.change_count = change_count};
    if (checks_.contains(run_id)) check.loss_time = checks_.at(run_id).loss_time;
    lock.unlock();
    try {
      check_run(run_id, check);
    } catch (const Error&) {
      check.under_replicated_count = std::max<std::uint64_t>(check.under_replicated_count, 1);
    }
    check.time = SteadyClock::now();
    lock.lock();
    checks_[run_id] = check;
  }
}

void Replicator::check_run(const std::string& run_id, Check& check) {
  const std::optional<RunRecord> record = leader_.runs.find_record(run_id);
  if (!record) return;
  check.generation = record->generation;
  if (record->is_deleted) {
    leader_.runs.store_markers(*record);
    leader_.nodes.broadcast(RemoveObjectsRequest{run_id});
    check.loss_time.reset();
    return;
  }
  RunCopies copies(leader_.nodes, *record);
  check.under_replicated_count = copies.count_under_replicated_objects();
  check.needs_repair = copies.needs_repair();
  if (!copies.has_markers()) leader_.runs.store_markers(*record);
  if (copies.is_complete()) {
    check.loss_time.reset();
    copies.remove_garbage();
    if (record->needs_recomputation) set_recomputation(*record, false);
  } else if (!can_recompute(*record, copies)) {
    check.loss_time.reset();
  } else if (!check.loss_time) {
    check.loss_time = SteadyClock::now();
  } else if (!record->needs_recomputation && has_elapsed(*check.loss_time, kLossTimeout)) {
    set_recomputation(*record, true);
  }
}

bool Replicator::can_recompute(const RunRecord& record, const RunCopies& copies) const {
  const std::scoped_lock lock(mutex_);
  // The attempt fails a run that a change of the model affects, so an ended run does not risk it.
  return copies.has_inputs() && (record.model_version == kModelVersion || !record.end_state) &&
         !recomputed_checksums_.contains(record.manifest.checksum);
}

void Replicator::set_recomputation(const RunRecord& record, bool needs_recomputation) {
  leader_.runs.update_record(record.id, [&](RunRecord& current) {
    if (current.needs_recomputation == needs_recomputation)
      throw UnavailableError("the record of run {} has changed", record.id);
    current.needs_recomputation = needs_recomputation;
    ++current.generation;
  });
  leader_.append_log(record.id, needs_recomputation
                                    ? "both copies of saved output are lost; recomputing it"
                                    : "a copy of the lost output is back");
  const std::scoped_lock lock(mutex_);
  if (needs_recomputation && record.end_state == RunState::kFailed) {
    recomputed_checksums_.insert(record.manifest.checksum);
  } else {
    recomputed_checksums_.erase(record.manifest.checksum);
  }
}

void Replicator::repair_runs(const std::stop_token& stop_token) {
  std::vector<std::string> run_ids;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, check] : checks_) {
      if (check.needs_repair && !requested_ids_.contains(id)) run_ids.push_back(id);
    }
  }
  for (const std::string& run_id : run_ids) {
    if (stop_token.stop_requested()) return;
    try {
      const std::optional<RunRecord> record = leader_.runs.find_record(run_id);
      if (record && !record->is_deleted) RunCopies(leader_.nodes, *record).repair_objects();
    } catch (const Error& error) {
      spdlog::warn("repair: {}", error.what());
    }
    request_check(run_id);
  }
}

void Replicator::for_each_archived_run(const std::stop_token& stop_token,
                                       const std::function<void(const RunRecord&)>& visit) const {
  for (RunPageQuery query;;) {
    const std::vector<RunRecord> records = leader_.history.list_page(query);
    for (const RunRecord& record : records) {
      if (stop_token.stop_requested()) return;
      visit(record);
    }
    if (records.size() < query.max_count) return;
    query.end_position = get_run_position(records.back());
  }
}

void Replicator::check_archived_runs(const std::stop_token& stop_token) {
  Check check{.change_count = leader_.nodes.get_change_count()};
  if (history_check_.change_count == check.change_count &&
      (history_check_.under_replicated_count == 0 ||
       !has_elapsed(history_check_.time, kHistoryRecheckInterval)))
    return;
  for_each_archived_run(stop_token, [&](const RunRecord& record) {
    check.under_replicated_count += check_archived_run(record);
  });
  check.time = SteadyClock::now();
  const std::scoped_lock lock(mutex_);
  history_check_ = check;
}

std::uint64_t Replicator::check_archived_run(const RunRecord& record) {
  std::unique_lock lock(mutex_);
  if (checks_.contains(record.id)) return 0;
  lock.unlock();
  try {
    std::optional<RunCopies> copies(std::in_place, leader_.nodes, record);
    if (copies->needs_repair()) {
      copies->repair_objects();
      copies.emplace(leader_.nodes, record);
    }
    if (!copies->is_complete() && can_recompute(record, *copies)) {
      lock.lock();
      const auto is_lost = [](const auto& entry) { return entry.second.loss_time.has_value(); };
      if (std::ranges::count_if(checks_, is_lost) + std::ssize(requested_ids_) <
          kMaxUnrequestedRecomputations)
        requested_ids_.insert(record.id);
    }
    return copies->count_under_replicated_objects();
  } catch (const Error&) {
    return 1;
  }
}

void Replicator::scrub_runs(const std::stop_token& stop_token) {
  for (const RunRecord& record : leader_.runs.list_resident_records())
    scrub_run(stop_token, record.id);
  for_each_archived_run(stop_token,
                        [&](const RunRecord& record) { scrub_run(stop_token, record.id); });
}

/// A node discards a corrupt copy, and the following check finds it missing.
void Replicator::scrub_run(const std::stop_token& stop_token, const std::string& run_id) {
  if (!sleep_unless_stopped(stop_token, kMinScrubInterval)) return;
  std::vector<ObjectInfo> pending;
  try {
    const std::optional<RunRecord> record = leader_.runs.find_record(run_id);
    if (!record || record->is_deleted) return;
    pending = RunCopies(leader_.nodes, *record).get_objects();
  } catch (const Error&) {
    // The check counts the run as under-replicated.
  }
  while (!pending.empty()) {
    ScrubObjectsRequest request{run_id};
    std::uint64_t size_bytes = 0;
    for (; !pending.empty() && size_bytes < kScrubRequestBytes; pending.pop_back())
      size_bytes += request.objects.emplace_back(pending.back()).size_bytes;
    leader_.nodes.broadcast(request, kTransferTimeout);
    if (!sleep_unless_stopped(stop_token, Milliseconds(size_bytes / kScrubBytesPerMillisecond)))
      return;
  }
  request_check(run_id);
}

}  // namespace orbitwarp
