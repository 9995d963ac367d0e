#pragma once

#include <span>

#include "cluster/leader/records/run_history.h"

namespace orbitwarp {

/// The records of all runs. Those of unfinished and recently changed runs are *resident*: in etcd,
/// and in memory, since only the leader writes them. All others are in the history. Thread-safe.
///
/// A change is a compare-and-swap in etcd, followed by a commit marker on two nodes. Readers wait
/// for a change in progress, so they are never behind etcd.
class RunTable {
 public:
  RunTable(FencedStore& store, NodeDirectory& nodes, RunHistory& history);

  /// Also returns the record of a deleted run. Throws UnavailableError if a change is stuck.
  std::optional<RunRecord> find_record(const std::string& id) const;

  // The next three are for clients, and omit deleted runs. While too few nodes are up for a commit
  // to finish, they show the output before that commit, so they must not guide a deletion of
  // objects.

  /// Throws InputError for an unknown run.
  RunRecord get_record(const std::string& id) const;
  /// The records of those runs that exist, in the order of submission.
  std::vector<RunRecord> find_reported_records(const std::vector<std::string>& ids) const;
  /// A superset of the page, in the order of submission: it has all resident records before the
  /// end of the page, since their states depend on more than the record.
  std::vector<RunRecord> list_page_candidates(const RunPageQuery& query) const;

  bool can_store_copies() const { return nodes_.count_active_nodes() >= kCopyCount; }

  /// Returns once the run needs no execution, or after `timeout`.
  void wait_for_end(const std::string& id, Milliseconds timeout) const;

  // These two do not wait for changes in progress.
  bool is_current_generation(const std::string& id, std::uint32_t generation) const;
  /// In the order of submission.
  std::vector<RunRecord> list_resident_records() const;

  /// Applies `change`, which may throw to refuse it, to the record of `id` or to a new one. Blocks
  /// while etcd is unavailable, and, if the manifest changes, until two nodes have the marker.
  /// Throws UnavailableError if the leadership ends first.
  RunRecord update_record(const std::string& id, const std::function<void(RunRecord&)>& change);

  /// Throws UnavailableError unless two nodes store the marker.
  void store_markers(const RunRecord& record);

  /// Moves a batch of ended runs to the history. Returns false if none was due. It uses the
  /// methods of RunHistory that are not thread-safe.
  bool archive_ended_runs();

 private:
  struct Entry {
    /// As in etcd. A sequence of 0 means that it is not there yet.
    RunRecord record;
    Revision revision = kAbsentRevision;
    /// The last record whose manifest has its markers.
    RunRecord confirmed;
    /// A thread is writing the key.
    bool is_locked = false;
    SteadyClock::time_point change_time = SteadyClock::now();

    bool is_settled() const { return !is_locked && confirmed.sequence == record.sequence; }
    /// `confirmed`, with a cancellation or deletion that has followed an unconfirmed commit.
    RunRecord get_reported_record() const;
  };

  /// Waits for the change in progress, if any. Returns null if the record is not resident.
  const Entry* wait_for_change(std::unique_lock<std::mutex>& lock, const std::string& id) const;
  /// Returns the resident record, if there is one.
  std::optional<RunRecord> lock_entry(const std::string& id);
  void confirm_commit(const RunRecord& record);
  void store_markers_briefly(const RunRecord& record);
  void erase_archived_records(std::span<const RunRecord> records);

  FencedStore& store_;
  NodeDirectory& nodes_;
  RunHistory& history_;
  mutable std::mutex mutex_;
  mutable ConditionVariable entry_changed_;
  std::map<std::string, Entry> entries_;
};

}  // namespace orbitwarp
