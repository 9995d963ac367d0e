#include "cluster/leader/replication/replicator.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "cluster/leader/records/marker_adoption.h"

namespace orbitwarp {
namespace {

constexpr std::uint64_t kScrubBytesPerMillisecond = 20'000;
/// A request ends with the object that passes this size.
constexpr std::uint64_t kScrubRequestBytes = 32 << 20;
constexpr Milliseconds kMinScrubInterval = 500ms;
constexpr Milliseconds kRecheckInterval = 1s;
constexpr Milliseconds kHistoryRecheckInterval = 5s;
/// A changed record returns to etcd for a while, which must not fill it with the whole history.
constexpr Milliseconds kArchivedLossInterval = 100ms;
/// A check mostly waits for round trips.
constexpr std::size_t kConcurrentCheckCount = 8;
/// A repair waits only for the nodes of its run, so one slow node leaves threads for the others.
constexpr std::size_t kConcurrentRepairCount = 8;
/// Two nodes that are down must not fill the queue with the recomputation of years of output.
constexpr std::ptrdiff_t kMaxUnrequestedRecomputations = 16;

}  // namespace

Replicator::Replicator(const LeaderContext& leader)
    : leader_(leader),
      check_thread_("replicator", 250ms, std::bind_front(&Replicator::check_due_runs, this)),
      input_repair_thread_("repair of inputs", 250ms,
                           std::bind_front(&Replicator::repair_runs, this, ObjectKind::kInput)),
      output_repair_thread_("repair of output", 250ms,
                            std::bind_front(&Replicator::repair_runs, this, ObjectKind::kOutput)),
      archive_check_thread_("check of the history", 100ms,
                            std::bind_front(&Replicator::check_archived_runs, this)),
      archive_repair_thread_("repair of the history", 500ms,
                             std::bind_front(&Replicator::repair_archived_runs, this)),
      scrub_thread_("scrub", 2s, std::bind_front(&Replicator::scrub_runs, this)) {}

void Replicator::record_copies(const RunRecord& record, const RunCopies& copies,
                               Check& check) const {
  check.under_replicated_count = copies.count_under_replicated_objects();
  if (!record.is_lost() && !is_recoverable(record, copies)) {
    check.unrecoverable_count =
        std::min(copies.count_missing_objects(), check.under_replicated_count);
    check.has_unrecorded_loss = copies.find_missing_object().has_value();
  }
  for (const ObjectKind kind : {ObjectKind::kInput, ObjectKind::kOutput}) {
    if (copies.needs_repair(kind)) check.damaged_kinds.insert(kind);
  }
}

bool Replicator::is_current(const std::string& run_id, const Check& check) const {
  return check.is_intact ? !leader_.nodes.has_change_for_run(run_id, check.change_count)
                         : check.change_count == leader_.nodes.get_change_count();
}

ReplicationStatus Replicator::get_status() const {
  const bool are_reports_confirmed = leader_.nodes.confirm_reports();
  const std::uint64_t change_count = leader_.nodes.get_change_count();
  // A run that has just left a draining node may have written to it since the last check.
  const bool is_draining = std::ranges::count(leader_.nodes.list_nodes(), Membership::kDraining,
                                              &NodeState::membership) > 0;
  const std::vector<RunRecord> records = leader_.runs.list_resident_records();
  const std::scoped_lock lock(mutex_);
  ReplicationStatus status{
      .under_replicated_count = leader_.history.is_replicated() ? 0U : 1U,
      .is_checking = !are_reports_confirmed || archive_change_count_ != change_count};
  const auto add_check = [&](const Check& check) {
    status.under_replicated_count += check.under_replicated_count;
    status.unrecoverable_count += check.unrecoverable_count;
    status.has_unrecorded_loss |= check.has_unrecorded_loss;
  };
  for (const auto& [id, check] : archived_checks_) {
    if (!checks_.contains(id)) add_check(check);
  }
  // In a sweep, some new run is always unchecked.
  const auto starts_after_drain = [&](const std::string& id) {
    const auto entry = unstarted_change_counts_.find(id);
    return is_draining && entry != unstarted_change_counts_.end() && entry->second == change_count;
  };
  for (const auto& [id, check] : checks_) {
    add_check(check);
    status.is_checking |= !is_current(id, check) && !starts_after_drain(id);
  }
  for (const RunRecord& record : records) {
    if (starts_after_drain(record.id)) continue;
    const auto check = checks_.find(record.id);
    status.is_checking |= check == checks_.end() || check->second.has_unchecked_commit(record) ||
                          (is_draining && check->second.generation != record.generation);
  }
  if (status.is_checking && status.under_replicated_count == 0) status.under_replicated_count = 1;
  return status;
}

void Replicator::request_check(const std::string& run_id) {
  const std::scoped_lock lock(mutex_);
  requested_ids_.insert(run_id);
}

void Replicator::record_submission(const std::string& run_id, std::uint64_t change_count) {
  const std::scoped_lock lock(mutex_);
  unstarted_change_counts_[run_id] = change_count;
}

std::vector<std::string> Replicator::take_due_runs() {
  const std::vector<RunRecord> records = leader_.runs.list_resident_records();
  const std::scoped_lock lock(mutex_);
  std::set<std::string> due_ids = std::exchange(requested_ids_, {});
  std::set<std::string_view> resident_ids;
  for (const RunRecord& record : records) {
    resident_ids.insert(record.id);
    const Check& check = checks_[record.id];
    if (check.generation != record.generation || check.has_unchecked_commit(record))
      due_ids.insert(record.id);
  }
  for (auto entry = checks_.begin(); entry != checks_.end();) {
    const auto& [id, check] = *entry;
    const bool has_defect = check.has_defect() || check.has_garbage;
    if (!is_current(id, check) || (has_defect && has_elapsed(check.time, kRecheckInterval)))
      due_ids.insert(id);
    const bool is_needed = has_defect || due_ids.contains(id) || resident_ids.contains(id);
    if (!is_needed) unstarted_change_counts_.erase(id);
    entry = is_needed ? std::next(entry) : checks_.erase(entry);
  }
  return {due_ids.begin(), due_ids.end()};
}

void Replicator::check_due_runs(const std::stop_token& stop_token) {
  const std::uint64_t change_count = leader_.nodes.get_change_count();
  // A record that is behind its marker would make committed objects seem to be garbage.
  if (change_count != adopted_change_count_ && adopt_markers(leader_))
    adopted_change_count_ = change_count;
  for_each_concurrently(take_due_runs(), kConcurrentCheckCount, [&](const std::string& run_id) {
    if (stop_token.stop_requested()) return;
    std::unique_lock lock(mutex_);
    const Check previous = checks_[run_id];
    Check check{.change_count = change_count, .loss_time = previous.loss_time};
    lock.unlock();
    try {
      check_run(run_id, check);
    } catch (const Error&) {
      check.under_replicated_count = std::max<std::uint64_t>(check.under_replicated_count, 1);
    }
    check.time = SteadyClock::now();
    check.covers_next_commit =
        previous.change_count == change_count && !previous.manifest_checksum.empty() &&
        !check.manifest_checksum.empty() &&
        (previous.covers_next_commit || previous.manifest_checksum != check.manifest_checksum);
    lock.lock();
    checks_[run_id] = check;
    archived_checks_.erase(run_id);
  });
}

void Replicator::check_run(const std::string& run_id, Check& check) {
  const std::optional<RunRecord> record = leader_.runs.find_record(run_id);
  if (!record) return;
  check.generation = record->generation;
  check.manifest_checksum = record->manifest.checksum;
  if (record->is_deleted) {
    leader_.runs.store_markers(*record);
    check.has_garbage = !request_removal(leader_.nodes, {run_id, get_record_version(*record)});
    check.loss_time.reset();
    return;
  }
  RunCopies copies(leader_.nodes, *record);
  record_copies(*record, copies, check);
  if (record->generation == 0 && check.under_replicated_count == 0)
    record_submission(run_id, check.change_count);
  if (update_loss(*record, copies)) return;
  if (!copies.has_markers()) leader_.runs.store_markers(*record);
  copies.post_markers();
  check.has_garbage = !copies.remove_garbage();
  if (copies.is_complete()) {
    check.loss_time.reset();
    if (record->needs_recomputation) set_recomputation(*record, false);
    check.is_intact = copies.has_markers() && !check.has_defect();
  } else if (!can_recompute(*record, copies)) {
    check.loss_time.reset();
  } else if (!check.loss_time) {
    check.loss_time = SteadyClock::now();
  } else if (!record->needs_recomputation && has_elapsed(*check.loss_time, kLossTimeout)) {
    set_recomputation(*record, true);
  }
}

bool Replicator::is_recoverable(const RunRecord& record, const RunCopies& copies) const {
  return can_recompute(record, copies) || (record.needs_recomputation && copies.has_inputs());
}

bool Replicator::can_recompute(const RunRecord& record, const RunCopies& copies) const {
  const std::uint64_t change_count = leader_.nodes.get_change_count();
  const std::scoped_lock lock(mutex_);
  const auto attempt = recomputation_change_counts_.find(record.manifest.checksum);
  return copies.has_inputs() && record.recomputation_error.empty() &&
         (attempt == recomputation_change_counts_.end() || attempt->second != change_count);
}

void Replicator::set_recomputation(const RunRecord& record, bool needs_recomputation) {
  leader_.runs.update_record(record.id, [&](RunRecord& current) {
    if (current.needs_recomputation == needs_recomputation)
      throw UnavailableError("the record of run {} has changed", record.id);
    current.needs_recomputation = needs_recomputation;
    current.loss_reason.clear();
    ++current.generation;
  });
  leader_.append_log(record.id, needs_recomputation
                                    ? "both copies of saved output are lost; recomputing it"
                                    : "a copy of the lost output is back");
  const std::uint64_t change_count = leader_.nodes.get_change_count();
  const std::scoped_lock lock(mutex_);
  if (needs_recomputation) {
    recomputation_change_counts_[record.manifest.checksum] = change_count;
  } else {
    recomputation_change_counts_.erase(record.manifest.checksum);
  }
}

bool Replicator::update_loss(const RunRecord& record, const RunCopies& copies) {
  const std::optional<std::string> missing_name = copies.find_missing_object();
  const bool is_lost =
      missing_name &&
      (record.is_lost() || (!is_recoverable(record, copies) && copies.have_all_nodes_answered()));
  if (is_lost == record.is_lost()) return false;
  const std::string blocking_condition =
      !copies.has_inputs()                 ? "without the inputs"
      : record.recomputation_error.empty() ? "on these nodes, where it keeps crashing"
                                           : "because of this error: " + record.recomputation_error;
  const std::string reason =
      is_lost ? fmt::format(
                    "saved data is lost: no node has a copy of {}, and the run cannot be "
                    "recomputed {}",
                    *missing_name, blocking_condition)
              : "";
  leader_.runs.update_record(record.id, [&](RunRecord& current) {
    if (current.sequence != record.sequence)
      throw UnavailableError("the record of run {} has changed", record.id);
    current.loss_reason = reason;
    if (!is_lost) current.recomputation_error.clear();
    current.needs_recomputation = false;
    ++current.generation;
  });
  leader_.append_log(record.id, is_lost ? reason : "a copy of the lost data is back");
  const std::scoped_lock lock(mutex_);
  if (!copies.has_inputs()) recomputation_change_counts_.erase(record.manifest.checksum);
  return true;
}

void Replicator::repair_runs(ObjectKind kind, const std::stop_token& stop_token) {
  std::vector<std::string> run_ids;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, check] : checks_) {
      if (check.damaged_kinds.contains(kind) && !requested_ids_.contains(id)) run_ids.push_back(id);
    }
  }
  for_each_concurrently(run_ids, kConcurrentRepairCount, [&](const std::string& run_id) {
    if (stop_token.stop_requested()) return;
    try {
      const std::optional<RunRecord> record = leader_.runs.find_record(run_id);
      if (record && !record->is_deleted) RunCopies(leader_.nodes, *record).repair_objects(kind);
    } catch (const Error& error) {
      spdlog::warn("repair: {}", error.what());
    }
    request_check(run_id);
  });
}

void Replicator::for_each_archived_run(const std::stop_token& stop_token, std::size_t thread_count,
                                       const std::function<void(const RunRecord&)>& visit,
                                       RunPageQuery query) const {
  for (;;) {
    const std::vector<RunRecord> records = leader_.history.list_page(query);
    for_each_concurrently(records, thread_count, [&](const RunRecord& record) {
      if (!stop_token.stop_requested()) visit(record);
    });
    if (records.size() < query.max_count || stop_token.stop_requested()) return;
    query.end_position = get_run_position(records.back());
  }
}

void Replicator::check_archived_runs(const std::stop_token& stop_token) {
  const std::uint64_t change_count = leader_.nodes.get_change_count();
  if (archive_change_count_ == change_count) return;
  for_each_archived_run(stop_token, kConcurrentCheckCount, [&](const RunRecord& record) {
    std::unique_lock lock(mutex_);
    const bool has_defect = archived_checks_.contains(record.id);
    lock.unlock();
    if (has_defect || leader_.nodes.has_change_for_run(record.id, archive_change_count_))
      check_archived_run(record, ObjectKind::kInput);
  });
  archive_change_count_ = change_count;
}

void Replicator::check_archived_run(const RunRecord& record, ObjectKind kind) {
  std::unique_lock lock(mutex_);
  if (checks_.contains(record.id)) return;
  lock.unlock();
  Check check{.change_count = leader_.nodes.get_change_count()};
  bool needs_recomputation = false;
  try {
    std::optional<RunCopies> copies(std::in_place, leader_.nodes, record);
    if (copies->needs_repair(kind)) {
      check.under_replicated_count = copies->count_under_replicated_objects();
      copies->repair_objects(kind);
      copies.emplace(leader_.nodes, record);
    }
    record_copies(record, *copies, check);
    needs_recomputation = !copies->is_complete() && can_recompute(record, *copies);
    if ((kind == ObjectKind::kOutput || record.is_lost()) && update_loss(record, *copies))
      sleep_unless_stopped({}, kArchivedLossInterval);
  } catch (const Error&) {
    check.under_replicated_count = std::max<std::uint64_t>(check.under_replicated_count, 1);
  }
  // Without a time, the repair of the output is due at once.
  if (kind == ObjectKind::kOutput) check.time = SteadyClock::now();
  lock.lock();
  const auto has_loss = [](const auto& entry) { return entry.second.loss_time.has_value(); };
  if (needs_recomputation && std::ranges::count_if(checks_, has_loss) + std::ssize(requested_ids_) <
                                 kMaxUnrequestedRecomputations)
    requested_ids_.insert(record.id);
  // After a change of the nodes, the other thread may have found a newer defect.
  if (check.has_defect()) {
    archived_checks_[record.id] = check;
  } else if (check.change_count == leader_.nodes.get_change_count()) {
    archived_checks_.erase(record.id);
  }
}

void Replicator::repair_archived_runs(const std::stop_token& stop_token) {
  std::vector<std::string> run_ids;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, check] : archived_checks_) {
      if (has_elapsed(check.time, kHistoryRecheckInterval)) run_ids.push_back(id);
    }
  }
  for_each_concurrently(run_ids, kConcurrentRepairCount, [&](const std::string& run_id) {
    if (stop_token.stop_requested()) return;
    const std::optional<RunRecord> record = leader_.runs.find_record(run_id);
    if (!record || record->is_deleted) return request_check(run_id);
    for (const ObjectKind kind : {ObjectKind::kInput, ObjectKind::kOutput})
      check_archived_run(*record, kind);
  });
}

void Replicator::scrub_runs(const std::stop_token& stop_token) {
  for (const RunRecord& record : leader_.runs.list_resident_records())
    scrub_run(stop_token, record.id);
  // If each leader started with the newest run, short terms would never reach the oldest.
  RunPageQuery query;
  for (const RunRecord& last : leader_.history.list_page({.max_count = 1})) {
    const std::uint64_t term_hash = hash_bytes(std::to_string(leader_.nodes.get_term()));
    if (!std::exchange(has_scrubbed_history_, true))
      query.end_position.first = 1 + term_hash % (last.submission_index + 1);
  }
  for_each_archived_run(
      stop_token, 1, [&](const RunRecord& record) { scrub_run(stop_token, record.id); }, query);
}

/// A node quarantines a corrupt copy, and the following check finds it missing.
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
    leader_.nodes.call_nodes(leader_.nodes.list_possible_holders(run_id), request,
                             kTransferTimeout);
    if (!sleep_unless_stopped(stop_token, Milliseconds(size_bytes / kScrubBytesPerMillisecond)))
      return;
  }
  request_check(run_id);
}

}  // namespace orbitwarp
