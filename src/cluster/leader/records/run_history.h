#pragma once

#include "cluster/leader/records/fenced_store.h"
#include "cluster/leader/records/history_reader.h"

namespace orbitwarp {

/// The leader's access to the history, of which every node has a copy. See journal/run-history.md.
///
/// etcd holds only the number of the last committed batch, which tells a current copy from that of
/// an old disk. A batch is committed once a majority of the nodes, and two at least, have stored
/// it.
class RunHistory {
 public:
  RunHistory(FencedStore& store, NodeDirectory& nodes);

  // These are thread-safe. The queries throw UnavailableError if no current copy is reachable.
  std::vector<RunRecord> find_records(std::vector<std::string> run_ids) const;
  /// The last run comes first.
  std::vector<RunRecord> list_page(const RunPageQuery& query) const;
  /// Whether two active nodes had a current copy after the last change of the nodes.
  bool is_replicated() const;
  /// Whether the queries fail until each node that is down has returned or is removed.
  bool awaits_down_nodes() const { return lacks_batches_ || is_incomplete_; }

  // Only one thread at a time may call the remaining methods.

  /// Greater than the submission index of every run in the history.
  std::uint64_t get_next_submission_index() const { return state_.next_submission_index; }
  /// Reads the batch numbers of the nodes, and adopts batches that etcd has lost.
  void survey_nodes();
  /// Sends some missing batches to each node that lacks them, or else merges copies that have
  /// diverged and adds the records of corrupt copies. Returns true if more may be left to do.
  bool update_lagging_nodes();
  /// No intact copy was left, and the records of the corrupt ones are still to be added. The
  /// queries fail meanwhile.
  bool is_incomplete() const { return is_incomplete_; }
  /// Commits a batch. Throws UnavailableError if too few nodes store it.
  void append_batch(std::vector<RunRecord> records);
  /// Deletes the keys of committed records from etcd, at most 100 at once.
  void delete_run_keys(std::vector<std::string> keys);

 private:
  /// The value of kHistoryKey.
  struct State {
    int format_version = 1;
    std::uint64_t committed_number = 0;
    /// No number is used twice, since nodes may hold a batch that was never committed.
    std::uint64_t reserved_number = 0;
    std::uint64_t next_submission_index = 0;
    /// Distinguishes each value from the previous one, as FencedStore::write_entry needs.
    std::uint64_t sequence = 0;
    bool is_incomplete = false;
    ORBITWARP_JSON_MEMBERS(State, format_version, committed_number, reserved_number,
                           next_submission_index, sequence, is_incomplete)
  };

  using NodeStatus = HistoryReader::NodeStatus;

  /// Throws UnavailableError while the history is incomplete.
  std::vector<RunRecord> query_records(QueryHistoryRequest request) const;
  bool send_missing_batches();
  /// The nodes with the greatest batch number, if their digests differ.
  std::vector<NodeStatus> list_diverged_copies() const;
  void merge_diverged_copies();
  void send_all_batches(const NodeStatus& source, const NodeState& target);
  bool salvage_quarantined_files();
  /// Returns whether the history lacked any record of the file.
  bool salvage_file(const NodeState& node, const std::string& file_name);
  /// Appends a placeholder for each of `run_ids` that has no record.
  void append_placeholders(const std::vector<std::string>& run_ids);
  void write_state(std::vector<std::string> deleted_keys = {});

  FencedStore& store_;
  NodeDirectory& nodes_;
  HistoryReader reader_{nodes_, store_.get_leader_name()};
  State state_;
  Revision revision_ = kAbsentRevision;
  std::atomic<std::uint64_t> committed_number_ = 0;
  std::atomic<bool> is_incomplete_ = false;
  /// No node that answered the last survey has all committed batches.
  std::atomic<bool> lacks_batches_ = false;
  /// Of the nodes that answered the last survey, without `salvaged_files_`.
  std::vector<NodeStatus> node_statuses_;
  /// A node with a read-only disk cannot release them.
  std::set<std::string> salvaged_files_;
  /// NodeDirectory::get_change_count at the last survey that found all nodes current, and at the
  /// last one that found two.
  std::uint64_t synchronized_change_count_ = 0;
  std::atomic<std::uint64_t> replicated_change_count_ = 0;
};

}  // namespace orbitwarp
