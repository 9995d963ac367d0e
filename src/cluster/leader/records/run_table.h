#pragma once

#include <span>

#include "cluster/leader/copy_writer.h"
#include "cluster/leader/records/run_history.h"

namespace orbitwarp {

/// The records of all runs. Those of unfinished and recently changed runs are *resident*: in etcd,
/// and in memory, since only the leader writes them. All others are in the history. Thread-safe.
///
/// A change is a compare-and-swap in etcd, followed by a commit marker on two nodes. Readers wait
/// for a change in progress, so they are never behind etcd.
class RunTable {
 public:
  /// Values of NodeReport::store_version.
  using StoreVersions = std::set<std::uint64_t>;

  RunTable(FencedStore& store, NodeDirectory& nodes, RunHistory& history);

  /// Also returns the record of a deleted run. Throws UnavailableError if a change is stuck.
  std::optional<RunRecord> find_record(const std::string& id) const;

  // The next three are for clients, and omit deleted runs. They throw UnavailableError rather than
  // show a time or a failure that lacks its markers. While one node of a two-node cluster is down,
  // they show the output before an unfinished commit, so they must not guide a deletion of objects.

  /// Throws InputError for an unknown run, and Error for one whose record is lost.
  RunRecord get_record(const std::string& id);
  /// The records of those runs that exist, in the order of submission.
  std::vector<RunRecord> find_reported_records(const std::vector<std::string>& ids);
  /// A superset of the page, in the order of submission: it has all resident records before the
  /// end of the page, since their states depend on more than the record.
  std::vector<RunRecord> list_page_candidates(const RunPageQuery& query);

  bool can_store_copies() const { return nodes_.has_nodes(kCopyCount, &NodeState::accepts_work); }
  /// Unlike copies, markers also go to a draining node.
  bool can_store_markers() const;

  /// Returns once the run needs no execution, or after `timeout`.
  void wait_for_end(const std::string& id, Milliseconds timeout) const;

  // These two do not wait for changes in progress.
  bool is_current_generation(const std::string& id, std::uint32_t generation) const;
  /// In the order of submission.
  std::vector<RunRecord> list_resident_records() const;

  /// Applies `change`, which may throw to refuse it, to the record of `id` or to a new one. Blocks
  /// while etcd is unavailable, and, if the manifest changes, until two nodes have the marker.
  /// Throws UnavailableError if the leadership ends first. An unchanged record is not written. The
  /// markers go to `manifest_node`, by default the leader, and to its partner.
  RunRecord update_record(const std::string& id, const std::function<void(RunRecord&)>& change,
                          const std::string& manifest_node = "");
  /// Like update_record, for a change that etcd has lost. It leaves the markers to the first
  /// reader.
  void restore_record(const std::string& id, const std::function<void(RunRecord&)>& change);

  /// Throws UnavailableError unless two nodes store the marker.
  void store_markers(const RunRecord& record);
  /// Calls store_markers, unless the run is not resident or is known to have them.
  void require_markers(const RunRecord& record);
  /// Notes that two nodes have `record` as their marker.
  void acknowledge_markers(const RunRecord& record);
  /// The resident records, as in etcd, of which none of `store_versions` is known to have a marker.
  std::vector<RunRecord> list_records_without_marker(const StoreVersions& store_versions) const;
  /// Notes that the node with `store_version` has `record` as its marker.
  void record_marker_location(const RunRecord& record, std::uint64_t store_version);
  /// Why the run's unfinished commit cannot get its markers, or an empty string.
  std::string get_marker_error(const std::string& id) const;

  /// Moves a batch of ended runs to the history. Returns false if none was due. It uses the
  /// methods of RunHistory that are not thread-safe.
  bool archive_ended_runs();

 private:
  struct Entry {
    /// As in etcd. A sequence of 0 means that it is not there yet.
    RunRecord record;
    Revision revision = kAbsentRevision;
    /// The last record that follows no unfinished commit of this leader.
    RunRecord confirmed;
    /// If not 0: the sequence of an inherited, restored or failed record that may lack its markers.
    std::uint64_t unmarked_sequence = 0;
    /// What record_marker_location has received for `record`.
    StoreVersions marker_store_versions;
    std::string marker_error;
    /// The first choice for the markers. Empty for the leader.
    std::string manifest_node;
    /// The cluster had more than two nodes at the last commit.
    bool has_follower_reports = false;
    /// A thread is writing the key.
    bool is_locked = false;
    SteadyClock::time_point change_time = SteadyClock::now();

    bool is_settled() const { return !is_locked && confirmed.sequence == record.sequence; }
    /// `confirmed`, with a cancellation or deletion that has followed an unconfirmed commit.
    RunRecord get_reported_record() const;
  };

  /// The sequence of the record after the change in progress, if any. The caller holds `mutex_`.
  std::uint64_t get_pending_sequence(const std::string& id) const;
  /// Waits until the change to `sequence` has ended. Returns null if the record is not resident.
  const Entry* wait_for_change(std::unique_lock<std::mutex>& lock, const std::string& id,
                               std::uint64_t sequence) const;
  /// Returns the resident record, if there is one.
  std::optional<RunRecord> lock_entry(const std::string& id);
  /// Writes the changed record to etcd, and leaves its entry locked. Returns the previous and the
  /// new record, which have the same sequence, and an unlocked entry, if nothing has changed.
  std::pair<RunRecord, RunRecord> write_record(const std::string& id,
                                               const std::function<void(RunRecord&)>& change);
  /// Ends the change that write_record began. The caller holds `mutex_`.
  void unlock_entry(Entry& entry, const RunRecord& record);
  void confirm_commit(const RunRecord& record);
  std::vector<NodeRecord> rank_marker_targets(const std::string& id) const;
  /// Sends the marker, without waiting, to those of the first `max_count` targets that follow the
  /// two of store_markers.
  void post_markers(const RunRecord& record, std::size_t max_count = SIZE_MAX);
  /// Returns false if two nodes have not stored the marker within a short timeout.
  bool store_markers_briefly(const RunRecord& record);
  void erase_archived_records(std::span<const RunRecord> records);

  FencedStore& store_;
  NodeDirectory& nodes_;
  RunHistory& history_;
  mutable std::mutex mutex_;
  mutable ConditionVariable entry_changed_;
  std::map<std::string, Entry> entries_;
};

}  // namespace orbitwarp
