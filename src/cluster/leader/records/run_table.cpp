#include "cluster/leader/records/run_table.h"

#include "base/failpoint.h"
#include "cluster/leader/copy_writer.h"
#include "cluster/leader/records/node_table.h"
#include "cluster/leader/records/placeholder_record.h"

namespace orbitwarp {
namespace {

/// Clients usually fetch or delete a run within this time after its end.
constexpr Milliseconds kArchiveDelay = 20s;
constexpr std::size_t kMaxBatchRecords = 1000;
/// etcd limits a transaction to 128 operations.
constexpr std::size_t kMaxDeletedKeys = 100;
/// A change that saves nothing, such as a cancellation, must also work with one node left.
constexpr Milliseconds kOptionalMarkerTimeout = 1s;

/// Returns the NodeReport::store_version of the nodes that have stored the marker.
std::vector<std::uint64_t> store_markers_on(NodeDirectory& nodes,
                                            const std::vector<NodeRecord>& targets,
                                            const RunRecord& record) {
  // A write that another node has overtaken ends after this call.
  const auto stored = std::make_shared<std::pair<std::mutex, std::vector<std::uint64_t>>>();
  store_copies(nodes, targets, kCopyCount, kWriteHedgeDelay,
               [&nodes, stored, request = StoreMarkerRequest{record}](const NodeRecord& node) {
                 const std::uint64_t version = nodes.write_to_node(node, request);
                 crash_at_failpoint("commit_after_first_marker");
                 const std::scoped_lock lock(stored->first);
                 stored->second.push_back(version);
               });
  const std::scoped_lock lock(stored->first);
  return stored->second;
}

/// Whether no client may learn of the run's end before two nodes have its marker.
bool needs_markers(const RunRecord& record) {
  return record.is_deleted || record.end_state == RunState::kFailed;
}

void sort_by_submission(std::vector<RunRecord>& records) {
  // Moving a record is expensive, so each moves once.
  std::vector<std::reference_wrapper<RunRecord>> order(records.begin(), records.end());
  std::ranges::sort(order, {}, [](const RunRecord& record) {
    return std::tie(record.submission_index, record.id);
  });
  std::vector<RunRecord> sorted;
  sorted.reserve(order.size());
  for (RunRecord& record : order) sorted.push_back(std::move(record));
  records = std::move(sorted);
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
    entries_[record.id] = {record, stored.revision, record, record.sequence};
  }
}

std::uint64_t RunTable::get_pending_sequence(const std::string& id) const {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? 1 : entry->second.record.sequence + entry->second.is_locked;
}

const RunTable::Entry* RunTable::wait_for_change(std::unique_lock<std::mutex>& lock,
                                                 const std::string& id,
                                                 std::uint64_t sequence) const {
  auto entry = entries_.end();
  const bool is_durable = entry_changed_.wait_for(lock, kRequestTimeout / 2, [&] {
    entry = entries_.find(id);
    return entry == entries_.end() || entry->second.is_settled() ||
           entry->second.confirmed.sequence >= sequence;
  });
  if (!is_durable && !entry->second.marker_error.empty())
    throw UnavailableError("run {} is halted: {}", id, entry->second.marker_error);
  if (!is_durable || store_.has_lost_leadership())
    throw UnavailableError("a change of run {} is not yet durable", id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

std::optional<RunRecord> RunTable::find_record(const std::string& id) const {
  if (std::unique_lock lock(mutex_);
      const Entry* entry = wait_for_change(lock, id, get_pending_sequence(id)))
    return entry->confirmed;
  const std::vector<RunRecord> archived = history_.find_records({id});
  return archived.empty() ? std::nullopt : std::optional(archived.front());
}

std::vector<RunRecord> RunTable::find_reported_records(const std::vector<std::string>& ids) {
  // Two other nodes can store the markers of an unfinished commit and report its time, as
  // Election::get_status_without_leader does. The earlier time is then no longer true.
  const bool can_write_copies = nodes_.has_nodes(kCopyCount, [](const NodeState& node) {
    return node.is_up() && node.report->disk_error.empty();
  });
  const bool may_skip_commits =
      !can_write_copies && read_node_records(store_.get_store()).size() <= kCopyCount;
  std::vector<RunRecord> records;
  std::vector<std::string> archived_ids;
  // A change that begins during this call need not delay it.
  std::vector<std::pair<std::string, std::uint64_t>> pending_sequences;
  pending_sequences.reserve(ids.size());
  {
    const std::scoped_lock lock(mutex_);
    for (const std::string& id : ids) pending_sequences.emplace_back(id, get_pending_sequence(id));
  }
  for (const auto& [id, sequence] : pending_sequences) {
    std::unique_lock lock(mutex_);
    const auto found = entries_.find(id);
    const bool skips_change = may_skip_commits && found != entries_.end() &&
                              found->second.confirmed.sequence > 0 &&
                              !found->second.has_follower_reports;
    if (const Entry* entry = skips_change ? &found->second : wait_for_change(lock, id, sequence)) {
      const RunRecord& record = records.emplace_back(entry->get_reported_record());
      if (entry->unmarked_sequence == 0 || !(record.committed_ns > 0 || needs_markers(record)))
        continue;
      const RunRecord marker = record.is_deleted ? entry->record : entry->confirmed;
      lock.unlock();
      store_markers(marker);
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

RunRecord RunTable::get_record(const std::string& id) {
  const std::vector<RunRecord> records = find_reported_records({id});
  if (records.empty()) throw_unknown_run(id);
  reject_placeholder_record(records.front());
  return records.front();
}

std::vector<RunRecord> RunTable::list_page_candidates(const RunPageQuery& query) {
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

std::pair<RunRecord, RunRecord> RunTable::write_record(
    const std::string& id, const std::function<void(RunRecord&)>& change) {
  const std::optional<RunRecord> resident = lock_entry(id);
  RunRecord previous = resident.value_or(RunRecord());
  RunRecord record;
  std::unique_lock lock(mutex_);
  Entry& entry = entries_.at(id);
  lock.unlock();
  const auto abort_change = [&] {
    lock.lock();
    entry.is_locked = false;
    if (!resident) entries_.erase(id);
    entry_changed_.notify_all();
  };
  try {
    if (!resident) {
      for (RunRecord& archived : history_.find_records({id})) previous = std::move(archived);
    }
    change(record = previous);
    if (nlohmann::json(record) != nlohmann::json(previous)) {
      ++record.sequence;
      entry.revision = store_.write_entry(kRunKeyPrefix + id, encode_json(record), entry.revision);
      return {previous, record};
    }
  } catch (...) {
    abort_change();
    throw;
  }
  abort_change();
  return {previous, record};
}

void RunTable::unlock_entry(Entry& entry, const RunRecord& record) {
  entry.record = record;
  entry.marker_store_versions.clear();
  entry.is_locked = false;
  entry.change_time = SteadyClock::now();
  entry_changed_.notify_all();
}

RunRecord RunTable::update_record(const std::string& id,
                                  const std::function<void(RunRecord&)>& change,
                                  const std::string& manifest_node) {
  const bool has_follower_reports = nodes_.count_nodes() > kCopyCount;
  const auto [previous, record] = write_record(id, change);
  if (record.sequence == previous.sequence) return record;
  const bool saves_data = record.manifest != previous.manifest;
  const bool ends_run = !saves_data && lacks_progress_of(previous, record);
  // Readers wait meanwhile, since the entry is locked.
  if (ends_run) post_markers(record);
  const bool has_markers = ends_run && store_markers_briefly(record);

  std::unique_lock lock(mutex_);
  Entry& entry = entries_.at(id);
  if (saves_data) {
    entry.manifest_node = manifest_node;
    entry.has_follower_reports = has_follower_reports;
  } else if (entry.confirmed.sequence == entry.record.sequence) {
    entry.confirmed = record;
  }
  if (ends_run && !has_markers && needs_markers(record)) entry.unmarked_sequence = record.sequence;
  unlock_entry(entry, record);
  RunRecord result = saves_data ? record : entry.get_reported_record();
  lock.unlock();
  if (saves_data) {
    confirm_commit(record);
  } else if (!ends_run && store_markers_briefly(record)) {
    acknowledge_markers(record);
  }
  return result;
}

void RunTable::restore_record(const std::string& id,
                              const std::function<void(RunRecord&)>& change) {
  const auto [previous, record] = write_record(id, change);
  if (record.sequence == previous.sequence) return;
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_.at(id);
  entry.confirmed = record;
  entry.unmarked_sequence = record.sequence;
  unlock_entry(entry, record);
}

void RunTable::confirm_commit(const RunRecord& record) {
  crash_at_failpoint("commit_after_swap");
  pause_at_failpoint("before_markers");
  // The committed time then outlasts both copies of the output, as the inputs do.
  post_markers(record, record.end_state ? SIZE_MAX : kCopyCount + 1);
  const auto find_entry = [&] {
    const auto entry = entries_.find(record.id);
    const bool is_current =
        entry != entries_.end() && entry->second.record.manifest == record.manifest;
    return is_current ? &entry->second : nullptr;
  };
  // The nodes refuse `record` itself once a cancellation or a restored record has followed it.
  store_.retry_until_success([&] {
    std::unique_lock lock(mutex_);
    const Entry* entry = find_entry();
    if (entry == nullptr) return;
    const RunRecord latest = entry->record;
    lock.unlock();
    try {
      store_markers(latest);
    } catch (const Error& error) {
      lock.lock();
      if (Entry* current = find_entry())
        current->marker_error = fmt::format("the last commit lacks its markers: {}", error.what());
      throw;
    }
  });
  crash_at_failpoint("commit_after_markers");
  const std::scoped_lock lock(mutex_);
  if (entries_.contains(record.id)) entries_.at(record.id).marker_error.clear();
  Entry* entry = find_entry();
  if (entry == nullptr) throw UnavailableError("the record of run {} has changed", record.id);
  entry->confirmed = entry->record;
  entry_changed_.notify_all();
}

bool RunTable::can_store_markers() const { return nodes_.has_nodes(kCopyCount, &NodeState::is_up); }

std::vector<NodeRecord> RunTable::rank_marker_targets(const std::string& id) const {
  std::string first_node = store_.get_leader_name();
  if (const std::scoped_lock lock(mutex_);
      entries_.contains(id) && !entries_.at(id).manifest_node.empty())
    first_node = entries_.at(id).manifest_node;
  return nodes_.rank_copy_targets(first_node, /*includes_draining=*/true);
}

void RunTable::store_markers(const RunRecord& record) {
  for (const std::uint64_t version :
       store_markers_on(nodes_, rank_marker_targets(record.id), record))
    record_marker_location(record, version);
  acknowledge_markers(record);
}

void RunTable::require_markers(const RunRecord& record) {
  {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.find(record.id);
    if (entry == entries_.end() || (entry->second.unmarked_sequence == 0 &&
                                    entry->second.confirmed.sequence >= record.sequence))
      return;
  }
  store_markers(record);
}

void RunTable::acknowledge_markers(const RunRecord& record) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(record.id);
  if (entry != entries_.end() && record.sequence >= entry->second.unmarked_sequence)
    entry->second.unmarked_sequence = 0;
}

std::vector<RunRecord> RunTable::list_records_without_marker(
    const StoreVersions& store_versions) const {
  const std::scoped_lock lock(mutex_);
  std::vector<RunRecord> records;
  const auto is_listed = [&](std::uint64_t version) { return store_versions.contains(version); };
  for (const auto& [id, entry] : entries_) {
    if (entry.record.sequence > 0 && std::ranges::none_of(entry.marker_store_versions, is_listed))
      records.push_back(entry.record);
  }
  return records;
}

void RunTable::record_marker_location(const RunRecord& record, std::uint64_t store_version) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(record.id);
  if (entry != entries_.end() && entry->second.record.sequence == record.sequence)
    entry->second.marker_store_versions.insert(store_version);
}

std::string RunTable::get_marker_error(const std::string& id) const {
  const std::scoped_lock lock(mutex_);
  return entries_.contains(id) ? entries_.at(id).marker_error : "";
}

void RunTable::post_markers(const RunRecord& record, std::size_t max_count) {
  const std::vector<NodeRecord> targets = rank_marker_targets(record.id);
  const auto request = std::make_shared<const StoreMarkerRequest>(StoreMarkerRequest{record});
  for (std::size_t index = kCopyCount; index < std::min(max_count, targets.size()); ++index)
    nodes_.post_marker(targets[index].endpoint, request);
}

/// If this fails, the replicator stores them later.
bool RunTable::store_markers_briefly(const RunRecord& record) {
  if (!can_store_markers()) return false;
  const auto stored = std::make_shared<std::stop_source>();
  nodes_.start_background_task(
      [&nodes = nodes_, targets = rank_marker_targets(record.id), record, stored] {
        store_markers_on(nodes, targets, record);
        stored->request_stop();
      });
  return !sleep_unless_stopped(stored->get_token(), kOptionalMarkerTimeout);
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
