#include "cluster/leader/run_table.h"

#include <spdlog/spdlog.h>

#include "base/failpoint.h"

namespace orbitwarp {

RunTable::RunTable(MetadataStore& store, Revision leader_revision, NodeDirectory& nodes,
                   std::string leader_name, std::stop_token stop_token)
    : store_(store),
      leader_revision_(leader_revision),
      nodes_(nodes),
      leader_name_(std::move(leader_name)),
      stop_token_(std::move(stop_token)) {
  for (const MetadataEntry& stored : store_.get_range(kRunKeyPrefix).entries) {
    const RunRecord record = decode_run_record(stored.value);
    entries_[record.id].record = record;
    entries_[record.id].revision = stored.revision;
  }
}

void RunTable::confirm_leadership() {
  const std::optional<MetadataEntry> leader = store_.get_entry(kLeaderKey);
  if (leader && leader->revision == leader_revision_) return;
  has_lost_leadership_ = true;
  throw UnavailableError("{} is no longer the leader", leader_name_);
}

std::optional<RunRecord> RunTable::find_record(const std::string& id) const {
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) return std::nullopt;
  lock.unlock();
  const std::unique_lock change_lock(entry->second.change_mutex, kRequestTimeout / 2);
  if (!change_lock || has_lost_leadership_)
    throw UnavailableError("a change of run {} is not yet durable", id);
  if (entry->second.record.sequence == 0) return std::nullopt;
  return entry->second.record;
}

std::optional<RunRecord> RunTable::find_reported_record(const std::string& id) const {
  if (can_store_copies() || has_lost_leadership_) return find_record(id);
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.record.sequence == 0) return std::nullopt;
  return entry->second.record;
}

RunRecord RunTable::get_record(const std::string& id) const {
  const std::optional<RunRecord> record = find_reported_record(id);
  if (!record || record->is_deleted) throw InputError("there is no run \"{}\"", id);
  return *record;
}

void RunTable::wait_for_end(const std::string& id, Milliseconds timeout) const {
  std::unique_lock lock(mutex_);
  record_changed_.wait_for(lock, timeout, [&] {
    return !entries_.contains(id) || !entries_.at(id).record.needs_execution();
  });
}

std::uint32_t RunTable::get_generation(const std::string& id) const {
  const std::scoped_lock lock(mutex_);
  return entries_.at(id).record.generation;
}

std::vector<RunRecord> RunTable::list_records() const {
  std::vector<RunRecord> records;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, entry] : entries_) {
      if (entry.record.sequence > 0) records.push_back(entry.record);
    }
  }
  std::ranges::sort(records, {}, &RunRecord::submission_index);
  return records;
}

RunRecord RunTable::update_record(const std::string& id,
                                  const std::function<void(RunRecord&)>& change) {
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[id];
  lock.unlock();

  const std::scoped_lock change_lock(entry.change_mutex);
  RunRecord record = entry.record;
  change(record);
  ++record.sequence;
  const bool saves_data = record.manifest != entry.record.manifest;
  entry.revision = write_record(record, entry.revision);
  if (saves_data) crash_at_failpoint("commit_after_swap");
  if (saves_data) pause_at_failpoint("before_markers");
  // A change that saves nothing, such as a cancellation, must also work with one node left.
  if (saves_data || can_store_copies()) {
    retry_until_success([&] {
      store_markers(record);
      return true;
    });
  }
  if (saves_data) crash_at_failpoint("commit_after_markers");
  lock.lock();
  record_changed_.notify_all();
  return entry.record = record;
}

Revision RunTable::write_record(const RunRecord& record, Revision expected_revision) {
  const std::string key = kRunKeyPrefix + record.id;
  const Transaction transaction{
      .conditions = {{kLeaderKey, leader_revision_}, {key, expected_revision}},
      .puts = {{key, encode_json(record)}}};
  Revision revision = kAbsentRevision;
  retry_until_success([&] {
    const TransactionResult result = store_.commit_transaction(transaction);
    revision = result.revision;
    if (result.outcome == TransactionOutcome::kCommitted) return true;
    // This or an earlier attempt may have been applied without an answer.
    const std::optional<MetadataEntry> stored = store_.get_entry(key);
    // A successor may have written an identical record, such as the start of the next generation.
    confirm_leadership();
    if (stored && stored->value == transaction.puts.front().value) {
      revision = stored->revision;
      return true;
    }
    if (result.outcome == TransactionOutcome::kConflict) has_lost_leadership_ = true;
    return false;
  });
  return revision;
}

void RunTable::retry_until_success(const std::function<bool()>& attempt) {
  do {
    try {
      if (attempt()) return;
    } catch (const Error& error) {
      spdlog::warn("retrying: {}", error.what());
    }
  } while (!has_lost_leadership_ && sleep_unless_stopped(stop_token_, 500ms));
  // The records in memory may now be behind etcd, so this leader must answer nothing more.
  has_lost_leadership_ = true;
  throw UnavailableError("{} is no longer the leader", leader_name_);
}

void RunTable::store_markers(const RunRecord& record) {
  nodes_.store_copies(nodes_.rank_copy_targets(leader_name_), kCopyCount, kWriteHedgeDelay,
                      [&nodes = nodes_, record](const NodeRecord& node) {
                        nodes.call_node(node.endpoint, StoreMarkerRequest{record});
                        crash_at_failpoint("commit_after_first_marker");
                      });
}

bool RunTable::adopt_markers() {
  const std::vector<NodeState> nodes = nodes_.list_nodes();
  const auto responses = nodes_.broadcast(ListMarkersRequest());
  for (const auto& [node, markers] : responses) {
    for (const RunRecord& marker : markers) {
      const RunRecord known = find_record(marker.id).value_or(RunRecord());
      if (known.sequence >= marker.sequence && !marker.is_newer_than(known)) continue;
      spdlog::warn("restoring run {} from its commit marker on {}", marker.id, node.name);
      update_record(marker.id, [&](RunRecord& record) {
        // The new generation fences any coordinator that started from the outdated record.
        const std::uint32_t generation = std::max(record.generation, marker.generation);
        const std::uint64_t sequence = std::max(record.sequence, marker.sequence);
        if (marker.is_newer_than(record)) record = marker;
        record.sequence = sequence;
        record.generation = generation == 0 ? 0 : generation + 1;
      });
    }
  }
  return responses.size() >= std::max<std::size_t>(std::ranges::count_if(nodes, &NodeState::is_up),
                                                   std::min(nodes.size(), kCopyCount));
}

}  // namespace orbitwarp
