#pragma once

#include <atomic>

#include "cluster/leader/node_directory.h"
#include "metadata/metadata_store.h"

namespace orbitwarp {

/// The records of all runs. Only the leader writes them, so it keeps them in memory. Thread-safe.
///
/// A change is a compare-and-swap in etcd, fenced by the leader's revision, followed by a commit
/// marker on two nodes. Readers wait for a change in progress, so they are never behind etcd.
class RunTable {
 public:
  RunTable(MetadataStore& store, Revision leader_revision, NodeDirectory& nodes,
           std::string leader_name, std::stop_token stop_token);

  /// Throws UnavailableError if another node leads, or etcd cannot tell.
  void confirm_leadership();
  bool has_lost_leadership() const { return has_lost_leadership_; }

  /// Also returns the record of a deleted run. Throws UnavailableError if a change is stuck.
  std::optional<RunRecord> find_record(const std::string& id) const;
  /// Throws InputError for an unknown or deleted run.
  RunRecord get_record(const std::string& id) const;
  /// find_record for clients. While too few nodes are up for a commit to finish, it returns the
  /// record before that commit. get_record uses this too, so neither may guide a deletion of
  /// objects.
  std::optional<RunRecord> find_reported_record(const std::string& id) const;
  bool can_store_copies() const {
    return nodes_.rank_copy_targets(leader_name_).size() >= kCopyCount;
  }

  /// Returns once the run needs no execution, or after `timeout`.
  void wait_for_end(const std::string& id, Milliseconds timeout) const;

  // These two do not wait for changes in progress.
  std::uint32_t get_generation(const std::string& id) const;
  /// In the order of submission.
  std::vector<RunRecord> list_records() const;

  /// Applies `change`, which may throw to refuse it, to the record of `id` or to a new one. Blocks
  /// while etcd is unavailable. Throws UnavailableError if the leadership ends first.
  RunRecord update_record(const std::string& id, const std::function<void(RunRecord&)>& change);

  /// Throws UnavailableError unless two nodes store the marker.
  void store_markers(const RunRecord& record);

  /// Restores the records that etcd has lost, from the markers of the nodes that are up. Returns
  /// false if one of them did not answer, or if only one node of several did, since its disk may be
  /// old.
  [[nodiscard]] bool adopt_markers();

 private:
  struct Entry {
    /// Held during a change.
    mutable std::timed_mutex change_mutex;
    /// Written under both mutexes. A sequence of 0 means that the run does not exist yet.
    RunRecord record;
    Revision revision = kAbsentRevision;
  };

  Revision write_record(const RunRecord& record, Revision expected_revision);
  /// Repeats `attempt` while it finds the cluster unavailable.
  void retry_until_success(const std::function<bool()>& attempt);

  MetadataStore& store_;
  const Revision leader_revision_;
  NodeDirectory& nodes_;
  const std::string leader_name_;
  const std::stop_token stop_token_;
  std::atomic<bool> has_lost_leadership_ = false;
  mutable std::mutex mutex_;
  mutable std::condition_variable record_changed_;
  /// Entries are never erased.
  std::map<std::string, Entry> entries_;
};

}  // namespace orbitwarp
