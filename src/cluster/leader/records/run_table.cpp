#include "cluster/leader/records/run_table.h"

#include "base/failpoint.h"

namespace orbitwarp {
namespace {

/// Clients usually fetch or delete a run within this time after its end.
constexpr Milliseconds kArchiveDelay = 20s;
constexpr std::size_t kMaxBatchRecords = 1000;
/// etcd limits a transaction to 128 operations.
constexpr std::size_t kMaxDeletedKeys = 100;
/// A change that saves nothing, such as a cancellation, must also work with one node left.
constexpr Milliseconds kOptionalMarkerTimeout = 1s;

void store_markers_near(NodeDirectory& nodes, const std::string& first_node,
                        const RunRecord& record) {
  nodes.store_copies(nodes.rank_copy_targets(first_node), kCopyCount, kWriteHedgeDelay,
                     [&nodes, request = StoreMarkerRequest{record}](const NodeRecord& node) {
                       nodes.call_node(node.endpoint, request);
                       crash_at_failpoint("commit_after_first_marker");
                     });
}

void sort_by_submission(std::vector<RunRecord>& records) {
  std::ranges::sort(records, {}, [](const RunRecord& record) {
    return std::tie(record.submission_index, record.id);
  });
}

}  // namespace

RunRecord RunTable::Entry::get_reported_record() const {
  RunRecord reported = confirmed;
  if (record.end_state == RunState::kCancelled) reported.end_state = record.end_state;
  reported.is_deleted = record.is_deleted;
  return reported;
}

RunTable::RunTable(FencedStore& store, NodeDirectory& nodes, RunHistory& history)
    : store_(store), nodes_(nodes), history_(history) {
  for (const MetadataEntry& stored : store_.get_store().get_range(kRunKeyPrefix)) {
    const RunRecord record = decode_run_record(stored.value);
    entries_[record.id] = {record, stored.revision, record};
  }
}

const RunTable::Entry* RunTable::wait_for_change(std::unique_lock<std::mutex>& lock,
                                                 const std::string& id) const {
  auto entry = entries_.find(id);
  if (entry == entries_.end()) return nullptr;
  const std::uint64_t sequence = entry->second.record.sequence + entry->second.is_locked;
  const bool is_durable = entry_changed_.wait_for(lock, kRequestTimeout / 2, [&] {
    entry = entries_.find(id);
    return entry == entries_.end() || entry->second.is_settled() ||
           entry->second.confirmed.sequence >= sequence;
  });
  if (!is_durable || store_.has_lost_leadership())
    throw UnavailableError("a change of run {} is not yet durable", id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

std::optional<RunRecord> RunTable::find_record(const std::string& id) const {
  if (std::unique_lock lock(mutex_); const Entry* entry = wait_for_change(lock, id))
    return entry->confirmed;
  const std::vector<RunRecord> archived = history_.find_records({id});
  return archived.empty() ? std::nullopt : std::optional(archived.front());
}

std::vector<RunRecord> RunTable::find_reported_records(const std::vector<std::string>& ids) const {
  const bool can_commit = can_store_copies();
  std::vector<RunRecord> records;
  std::vector<std::string> archived_ids;
  for (const std::string& id : ids) {
    std::unique_lock lock(mutex_);
    const auto found = entries_.find(id);
    const bool skips_change =
        !can_commit && found != entries_.end() && found->second.confirmed.sequence > 0;
    if (const Entry* entry = skips_change ? &found->second : wait_for_change(lock, id)) {
      records.push_back(entry->get_reported_record());
    } else {
      archived_ids.push_back(id);
    }
  }
  std::ranges::move(history_.find_records(archived_ids), std::back_inserter(records));
  if (store_.has_lost_leadership()) store_.confirm_leadership();
  std::erase_if(records, [](const RunRecord& record) { return record.is_deleted; });
  sort_by_submission(records);
  return records;
}

RunRecord RunTable::get_record(const std::string& id) const {
  const std::vector<RunRecord> records = find_reported_records({id});
  if (records.empty()) throw_unknown_run(id);
  return records.front();
}

std::vector<RunRecord> RunTable::list_page_candidates(const RunPageQuery& query) const {
  std::vector<std::string> resident_ids;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, entry] : entries_) {
      if (entry.confirmed.sequence > 0 && get_run_position(entry.record) < query.end_position)
        resident_ids.push_back(id);
    }
  }
  std::vector<RunRecord> records = find_reported_records(resident_ids);
  // The history may have outdated records of resident runs.
  RunPageQuery remaining = query;
  for (bool has_more = true; has_more && remaining.max_count > 0;) {
    std::vector<RunRecord> archived = history_.list_page(remaining);
    has_more = archived.size() == remaining.max_count;
    for (RunRecord& record : archived) {
      remaining.end_position = get_run_position(record);
      if (std::ranges::binary_search(resident_ids, record.id)) continue;
      records.push_back(std::move(record));
      --remaining.max_count;
    }
  }
  sort_by_submission(records);
  return records;
}

void RunTable::wait_for_end(const std::string& id, Milliseconds timeout) const {
  std::unique_lock lock(mutex_);
  entry_changed_.wait_for(lock, timeout, [&] {
    return !entries_.contains(id) || !entries_.at(id).confirmed.needs_execution();
  });
}

bool RunTable::is_current_generation(const std::string& id, std::uint32_t generation) const {
  const std::scoped_lock lock(mutex_);
  return entries_.contains(id) && entries_.at(id).record.generation == generation;
}

std::vector<RunRecord> RunTable::list_resident_records() const {
  std::vector<RunRecord> records;
  {
    const std::scoped_lock lock(mutex_);
    records.reserve(entries_.size());
    for (const auto& [id, entry] : entries_) {
      if (entry.confirmed.sequence > 0) records.push_back(entry.get_reported_record());
    }
  }
  sort_by_submission(records);
  return records;
}

std::optional<RunRecord> RunTable::lock_entry(const std::string& id) {
  std::unique_lock lock(mutex_);
  while (!entry_changed_.wait_for(lock, kRequestTimeout, [&] { return !entries_[id].is_locked; })) {
    // The holder returns when etcd does, or when the leadership ends.
  }
  Entry& entry = entries_[id];
  entry.is_locked = true;
  return entry.record.sequence > 0 ? std::optional(entry.record) : std::nullopt;
}

RunRecord RunTable::update_record(const std::string& id,
                                  const std::function<void(RunRecord&)>& change) {
  const std::optional<RunRecord> resident = lock_entry(id);
  RunRecord previous = resident.value_or(RunRecord());
  RunRecord record;
  std::unique_lock lock(mutex_);
  Entry& entry = entries_.at(id);
  lock.unlock();
  try {
    if (!resident) {
      for (RunRecord& archived : history_.find_records({id})) previous = std::move(archived);
    }
    change(record = previous);
    ++record.sequence;
    entry.revision = store_.write_entry(kRunKeyPrefix + id, encode_json(record), entry.revision);
  } catch (...) {
    lock.lock();
    entry.is_locked = false;
    if (!resident) entries_.erase(id);
    entry_changed_.notify_all();
    throw;
  }

  const bool saves_data = record.manifest != previous.manifest;
  lock.lock();
  if (!saves_data && entry.confirmed.sequence == entry.record.sequence) entry.confirmed = record;
  entry.record = record;
  entry.is_locked = false;
  entry.change_time = SteadyClock::now();
  entry_changed_.notify_all();
  RunRecord result = saves_data ? record : entry.get_reported_record();
  lock.unlock();
  if (saves_data) {
    confirm_commit(record);
  } else {
    store_markers_briefly(record);
  }
  return result;
}

void RunTable::confirm_commit(const RunRecord& record) {
  crash_at_failpoint("commit_after_swap");
  pause_at_failpoint("before_markers");
  store_.retry_until_success([&] { store_markers(record); });
  crash_at_failpoint("commit_after_markers");
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(record.id);
  if (entry != entries_.end() && entry->second.record.manifest == record.manifest)
    entry->second.confirmed = entry->second.record;
  entry_changed_.notify_all();
}

void RunTable::store_markers(const RunRecord& record) {
  store_markers_near(nodes_, store_.get_leader_name(), record);
}

/// If this fails, the replicator stores them later.
void RunTable::store_markers_briefly(const RunRecord& record) {
  if (!can_store_copies()) return;
  const auto stored = std::make_shared<WakeupEvent>();
  nodes_.start_background_task([&nodes = nodes_, name = store_.get_leader_name(), record, stored] {
    store_markers_near(nodes, name, record);
    stored->notify();
  });
  stored->wait_for({}, kOptionalMarkerTimeout);
}

bool RunTable::archive_ended_runs() {
  std::vector<RunRecord> records;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, entry] : entries_) {
      if (entry.is_settled() && !entry.record.needs_execution() &&
          has_elapsed(entry.change_time, kArchiveDelay))
        records.push_back(entry.record);
      if (records.size() == kMaxBatchRecords) break;
    }
  }
  if (records.empty()) return false;
  history_.append_batch(records);
  for (std::span<const RunRecord> remaining = records; !remaining.empty();) {
    const std::size_t count = std::min(remaining.size(), kMaxDeletedKeys);
    erase_archived_records(remaining.first(count));
    remaining = remaining.subspan(count);
  }
  return true;
}

void RunTable::erase_archived_records(std::span<const RunRecord> records) {
  std::vector<std::string> keys;
  std::unique_lock lock(mutex_);
  for (const RunRecord& record : records) {
    Entry& entry = entries_.at(record.id);
    if (entry.is_locked || entry.record.sequence != record.sequence) continue;
    entry.is_locked = true;
    keys.push_back(kRunKeyPrefix + record.id);
  }
  lock.unlock();
  try {
    history_.delete_run_keys(keys);
  } catch (const UnavailableError&) {
    // The leadership has ended, so the threads that wait for these entries can write nothing.
  }
  lock.lock();
  for (const std::string& key : keys) entries_.erase(key.substr(kRunKeyPrefix.size()));
  entry_changed_.notify_all();
}

}  // namespace orbitwarp
