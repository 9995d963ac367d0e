#pragma once

#include "cluster/leader/holder_index.h"
#include "cluster/leader/post_queue.h"
#include "cluster/protocol/metadata_keys.h"
#include "cluster/protocol/node_transport.h"

namespace orbitwarp {

/// Saved data is on this many nodes.
inline constexpr std::size_t kCopyCount = 2;

/// NodeState::round_trip_s covers between this many polls and twice as many.
inline constexpr std::uint64_t kRoundTripPollCount = 64;

/// A request to many nodes is sent to this many at a time.
inline constexpr std::size_t kMaxConcurrentCallCount = 32;

struct NodeState : NodeRecord {
  /// The latest one, if any.
  std::optional<NodeReport> report;
  /// Why the node is down.
  std::string error = "not yet contacted";
  bool is_contacted = false;
  /// When it last changed from up to down. Unset only if it has never been down after being up.
  /// A leader starts and adopts processes only on nodes that it has found up.
  SteadyClock::time_point down_time;
  /// The least round trip of the last polls. See kRoundTripPollCount.
  double round_trip_s = std::numeric_limits<double>::infinity();
  /// The same over the polls since `poll_count` was a multiple of kRoundTripPollCount.
  double newest_round_trip_s = std::numeric_limits<double>::infinity();
  /// An estimate of the 90th percentile over the polls of the last half minute.
  double round_trip_tail_s = 0;
  /// The polls that it has answered.
  std::uint64_t poll_count = 0;
  /// Until then the node is the last choice for a copy, because another node overtook its write.
  SteadyClock::time_point slow_until_time;
  /// The NodeReport::store_version whose runs are in the HolderIndex.
  std::optional<std::uint64_t> indexed_store_version;
  bool is_being_indexed = false;

  /// A few polls may all have been delayed.
  bool has_settled_round_trip() const { return poll_count >= 5; }
  bool is_up() const { return error.empty(); }
  bool accepts_work() const { return is_up() && membership == Membership::kActive; }
};

/// The leader's view of the nodes, each polled by a thread of its own. Thread-safe.
class NodeDirectory {
 public:
  using Predicate = std::function<bool(const NodeState&)>;

  NodeDirectory(std::unique_ptr<NodeTransport> transport, std::uint64_t term);

  /// Calls to a node fail as soon as it is found to be down.
  NodeTransport& get_transport() { return *transport_; }
  /// The revision of kLeaderKey, by which the nodes tell this leader from an earlier one.
  std::uint64_t get_term() const { return term_; }

  /// Adds or updates a node.
  void register_node(const NodeRecord& record);
  /// Returns once each node but `ignored_names` has answered a poll or failed to.
  void wait_for_first_contact(const NodeNames& ignored_names);

  /// Increases whenever a node goes down, comes up, restarts, discards an object or changes its
  /// membership. Until then, every copy remains where it was.
  std::uint64_t get_change_count() const { return change_count_; }
  /// Whether a change since `change_count` may concern the run. The loss of a node without objects
  /// of the run does not, unless the leader writes one to it later.
  bool has_change_for_run(const std::string& run_id, std::uint64_t change_count) const;
  /// For a change that no poll shows, such as runs that a returning node adds to the history.
  void record_change() { ++change_count_; }
  /// Asks each node that is up. False if one has changed or fallen silent since its last poll,
  /// which get_change_count does not show yet.
  bool confirm_reports();

  bool is_node_up(const std::string& name) const { return get_node(name).is_up(); }
  bool is_node_slow(const std::string& name) const;
  /// Makes the node the last choice for a copy for a minute.
  void mark_node_slow(const std::string& name);

  /// Also finds a removed node. Throws InputError for an unknown one.
  NodeState get_node(const std::string& name) const;

  /// Sorted by name, without the removed nodes.
  std::vector<NodeState> list_nodes() const;
  /// Without the removed nodes.
  std::size_t count_nodes() const;
  /// Whether `min_count` of those meet `predicate`.
  bool has_nodes(std::size_t min_count, const Predicate& predicate) const;
  std::vector<NodeState> list_up_nodes() const;
  /// The nodes that are up and may hold objects of the run, or only those that may hold its output.
  /// See HolderIndex.
  std::vector<NodeState> list_possible_holders(const std::string& run_id,
                                               bool requires_output = false) const;
  void add_holder(const Endpoint& node, const std::string& run_id,
                  ObjectKind kind = ObjectKind::kOutput);
  /// The median over the nodes that are up.
  double get_round_trip_s() const;

  /// The nodes that accept work, starting with `name` and its fixed partner, and ending with the
  /// slow ones. With random partners, almost any two lost nodes would hold both copies of
  /// something. With `includes_draining`, the other nodes that are up follow.
  std::vector<NodeRecord> rank_copy_targets(const std::string& name,
                                            bool includes_draining = false) const;

  /// Returns at once. The node then counts as slow if its disk is, or if it is silent.
  void start_disk_probe(const NodeRecord& node);

  template <typename Request>
  typename Request::Response call_node(const Endpoint& node, const Request& request,
                                       Milliseconds timeout = kRequestTimeout,
                                       ByteView attachment = {}) {
    // A machine process writes only where its inputs were copied.
    if constexpr (std::same_as<Request, StoreObjectRequest> ||
                  std::same_as<Request, CopyObjectsRequest>)
      add_holder(node, request.run_id, get_object_kind(request));
    return transport_->call_method(node, request, timeout, attachment);
  }

  /// Executes a write, and returns a NodeReport::store_version that the node had before it.
  std::uint64_t write_to_node(const NodeRecord& node, const auto& request) {
    const std::uint64_t store_version = get_node(node.name).report.value().store_version;
    call_node(node.endpoint, request);
    return store_version;
  }

  /// Calls `nodes`, which were up, in parallel, and returns the responses of those that answer.
  template <typename Request>
  auto call_nodes(const std::vector<NodeState>& nodes, const Request& request,
                  Milliseconds timeout = kRequestTimeout) {
    std::vector<std::pair<NodeState, typename Request::Response>> responses(nodes.size());
    for_each_concurrently(nodes, kMaxConcurrentCallCount, [&](const NodeState& node) {
      const std::size_t index = &node - nodes.data();
      // Each further round of calls to silent nodes would add a timeout.
      if (index >= kMaxConcurrentCallCount && !is_node_up(node.name)) return;
      try {
        responses[index] = {node, call_node(node.endpoint, request, timeout)};
      } catch (const Error&) {
        // The node's polling thread reports it.
      }
    });
    std::erase_if(responses, [](const auto& response) { return !response.first.is_up(); });
    return responses;
  }

  template <typename Request>
  auto broadcast(const Request& request, Milliseconds timeout = kRequestTimeout) {
    return call_nodes(list_up_nodes(), request, timeout);
  }

  /// Runs `task` on a thread that ends before this object does, and ignores its exception.
  void start_background_task(std::function<void()> task);

  /// Returns at once, and ignores the response or the failure.
  template <typename Request>
  void post_request(const Endpoint& node, const Request& request) {
    start_background_task([this, node, request] { call_node(node, request, kHeartbeatTimeout); });
  }

  /// As post_request, but the marker may wait for earlier ones to the same node. Any number of runs
  /// can end at once, and each sends its marker to every node.
  void post_marker(const Endpoint& node, std::shared_ptr<const StoreMarkerRequest> request);

 private:
  static ObjectKind get_object_kind(const StoreObjectRequest& request);
  static ObjectKind get_object_kind(const CopyObjectsRequest& request);

  Milliseconds get_poll_interval() const;
  void poll_node(const std::string& name);
  void update_holder_index(NodeState& node);
  /// Sorted by name, without the removed nodes.
  std::vector<NodeState> select_nodes(const Predicate& predicate) const;

  const std::unique_ptr<NodeTransport> transport_;
  const std::uint64_t term_;
  mutable std::mutex mutex_;
  ConditionVariable node_contacted_;
  std::map<std::string, NodeState> nodes_;
  std::atomic<std::uint64_t> change_count_ = 0;
  /// By the `change_count_` that it led to: the loss of a node whose runs were in `holders_`.
  std::map<std::uint64_t, Endpoint> indexed_losses_;
  HolderIndex holders_;
  PostQueue marker_queue_;
  TaskGroup background_tasks_;
  /// They start background tasks.
  std::list<Thread> polling_threads_;
};

}  // namespace orbitwarp
