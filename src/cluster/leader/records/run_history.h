#pragma once

#include "cluster/history_requests.h"
#include "cluster/leader/records/fenced_store.h"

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

  // Only one thread at a time may call the remaining methods.

  /// Greater than the submission index of every run in the history.
  std::uint64_t get_next_submission_index() const { return state_.next_submission_index; }
  /// Reads the batch numbers of the nodes, and adopts batches that etcd has lost.
  void survey_nodes();
  /// Sends some missing batches to each node that lacks them. Returns true if it sent any.
  bool update_lagging_nodes();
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
    ORBITWARP_JSON_MEMBERS(State, format_version, committed_number, reserved_number,
                           next_submission_index, sequence)
  };

  std::vector<RunRecord> query_records(QueryHistoryRequest request) const;
  void write_state(std::vector<std::string> deleted_keys = {});

  FencedStore& store_;
  NodeDirectory& nodes_;
  State state_;
  Revision revision_ = kAbsentRevision;
  std::atomic<std::uint64_t> committed_number_ = 0;
  /// The nodes that answered the last survey, with their batch numbers.
  std::vector<std::pair<NodeState, std::uint64_t>> node_numbers_;
  /// NodeDirectory::get_change_count at the last survey that found all nodes current, and at the
  /// last one that found two.
  std::uint64_t synchronized_change_count_ = 0;
  std::atomic<std::uint64_t> replicated_change_count_ = 0;
};

}  // namespace orbitwarp
