#include "cluster/leader/node_directory.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/hash.h"
#include "cluster/protocol/orphan_requests.h"

namespace orbitwarp {
namespace {

constexpr Milliseconds kMinPollInterval = 400ms;
/// A large cluster polls each node less often, so that the total rate stays below one per this
/// time.
constexpr Milliseconds kPollSpacing = 3ms;
constexpr Milliseconds kSlowNodeDuration = 60s;
constexpr Milliseconds kDiskProbeTimeout = 1s;
constexpr Milliseconds kPollTimeout = 2 * kHeartbeatTimeout;
/// A new leader waits for the first poll of each node.
constexpr Milliseconds kFirstPollTimeout = kHeartbeatTimeout;
/// The steps of NodeState::round_trip_tail_s. One step up cancels nine steps down.
constexpr double kTailIncreaseFactor = 1.2;
constexpr double kTailDecreaseFactor = 0.98;

/// The elements of `nodes` that are not removed.
auto view_current_nodes(const std::map<std::string, NodeState>& nodes) {
  return nodes | std::views::values | std::views::filter([](const NodeState& node) {
           return node.membership != Membership::kRemoved;
         });
}

void record_round_trip(NodeState& node, double round_trip_s) {
  node.newest_round_trip_s = std::min(node.newest_round_trip_s, round_trip_s);
  node.round_trip_s = std::min(node.round_trip_s, node.newest_round_trip_s);
  const double tail_factor =
      round_trip_s > node.round_trip_tail_s ? kTailIncreaseFactor : kTailDecreaseFactor;
  node.round_trip_tail_s = std::max(node.round_trip_s, node.round_trip_tail_s * tail_factor);
  if (++node.poll_count % kRoundTripPollCount == 0) {
    node.round_trip_s =
        std::exchange(node.newest_round_trip_s, std::numeric_limits<double>::infinity());
  }
}

}  // namespace

NodeDirectory::NodeDirectory(std::unique_ptr<NodeTransport> transport, std::uint64_t term)
    : transport_(std::move(transport)), term_(term) {}

void NodeDirectory::register_node(const NodeRecord& record) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = nodes_.try_emplace(record.name);
  if (entry->second.membership != record.membership) ++change_count_;
  if (entry->second.endpoint != record.endpoint) entry->second.indexed_store_version.reset();
  static_cast<NodeRecord&>(entry->second) = record;
  if (!is_new) return;
  polling_threads_.emplace_back([this, name = record.name](const std::stop_token& stop_token) {
    do poll_node(name);
    while (sleep_unless_stopped(stop_token, get_poll_interval()));
  });
}

Milliseconds NodeDirectory::get_poll_interval() const {
  const std::scoped_lock lock(mutex_);
  return std::max(kMinPollInterval, kPollSpacing * std::ssize(nodes_));
}

void NodeDirectory::wait_for_first_contact(const NodeNames& ignored_names) {
  std::unique_lock lock(mutex_);
  node_contacted_.wait_for(lock, kRequestTimeout, [&] {
    return std::ranges::all_of(nodes_, [&](const auto& entry) {
      const NodeState& node = entry.second;
      return node.is_contacted || ignored_names.contains(node.name) ||
             node.membership == Membership::kRemoved;
    });
  });
}

void NodeDirectory::poll_node(const std::string& name) {
  std::unique_lock lock(mutex_);
  NodeState& node = nodes_.at(name);
  if (node.membership == Membership::kRemoved) return;
  const Endpoint endpoint = node.endpoint;
  const Milliseconds timeout = node.is_contacted ? kPollTimeout : kFirstPollTimeout;
  lock.unlock();
  try {
    const SteadyClock::time_point start_time = SteadyClock::now();
    NodeReport report = call_node(endpoint, DescribeNodeRequest{name}, timeout);
    // A call that began after the last failed poll, or before a restart that closed no connection,
    // would wait for its whole timeout.
    if (const NodeState previous = get_node(name);
        previous.is_contacted &&
        (!previous.is_up() || previous.report->process_nonce != report.process_nonce))
      transport_->cancel_calls(endpoint);
    lock.lock();
    if (!node.is_up()) spdlog::info("node {} is up", name);
    if (!node.is_up() || node.report->store_version != report.store_version) ++change_count_;
    record_round_trip(node, get_elapsed_s(start_time));
    node.report = std::move(report);
    node.error.clear();
  } catch (const Error& error) {
    transport_->cancel_calls(endpoint);
    lock.lock();
    if (node.is_up()) {
      spdlog::warn("node {} is down: {}", name, error.what());
      node.down_time = SteadyClock::now();
      const std::uint64_t change_count = ++change_count_;
      if (node.indexed_store_version == node.report->store_version)
        indexed_losses_[change_count] = endpoint;
    }
    node.error = error.what();
  }
  node.is_contacted = true;
  node_contacted_.notify_all();
  if (!node.is_up() || node.indexed_store_version == node.report->store_version ||
      std::exchange(node.is_being_indexed, true))
    return;
  lock.unlock();
  start_background_task([this, &node] { update_holder_index(node); });
}

void NodeDirectory::update_holder_index(NodeState& node) {
  std::unique_lock lock(mutex_);
  const Endpoint endpoint = node.endpoint;
  const std::uint64_t store_version = node.report->store_version;
  lock.unlock();
  try {
    const std::vector<std::uint64_t> run_hashes = call_node(endpoint, ListRunsRequest());
    lock.lock();
    for (const std::uint64_t run_hash : run_hashes)
      holders_.add_holder(run_hash, endpoint, ObjectKind::kOutput);
    node.indexed_store_version = store_version;
  } catch (const Error&) {
    // The next poll repeats it.
    lock.lock();
  }
  node.is_being_indexed = false;
}

ObjectKind NodeDirectory::get_object_kind(const StoreObjectRequest& request) {
  return is_input_name(request.object.name) ? ObjectKind::kInput : ObjectKind::kOutput;
}

ObjectKind NodeDirectory::get_object_kind(const CopyObjectsRequest& request) {
  const auto is_input = [](const LocatedObject& copy) { return is_input_name(copy.object.name); };
  return !request.is_restart && std::ranges::all_of(request.objects, is_input)
             ? ObjectKind::kInput
             : ObjectKind::kOutput;
}

void NodeDirectory::add_holder(const Endpoint& node, const std::string& run_id, ObjectKind kind) {
  const std::scoped_lock lock(mutex_);
  holders_.add_holder(hash_bytes(run_id), node, kind);
}

bool NodeDirectory::has_change_for_run(const std::string& run_id,
                                       std::uint64_t change_count) const {
  const std::scoped_lock lock(mutex_);
  while (++change_count <= change_count_) {
    const auto loss = indexed_losses_.find(change_count);
    if (loss == indexed_losses_.end() ||
        holders_.is_holder(hash_bytes(run_id), loss->second, /*requires_output=*/false))
      return true;
  }
  return false;
}

bool NodeDirectory::confirm_reports() {
  std::atomic<bool> is_confirmed = true;
  for_each_concurrently(list_up_nodes(), kMaxConcurrentCallCount, [&](const NodeState& node) {
    if (!is_confirmed) return;
    try {
      const NodeReport report =
          call_node(node.endpoint, DescribeNodeRequest{node.name}, kHeartbeatTimeout);
      if (report.store_version != node.report->store_version) is_confirmed = false;
    } catch (const Error&) {
      is_confirmed = false;
    }
  });
  return is_confirmed;
}

double NodeDirectory::get_round_trip_s() const {
  std::vector<NodeState> nodes = list_up_nodes();
  std::ranges::sort(nodes, {}, &NodeState::round_trip_s);
  return nodes.empty() ? 0 : nodes[nodes.size() / 2].round_trip_s;
}

NodeState NodeDirectory::get_node(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  if (!nodes_.contains(name)) throw InputError("the cluster has no node \"{}\"", name);
  return nodes_.at(name);
}

std::vector<NodeState> NodeDirectory::select_nodes(const Predicate& predicate) const {
  const std::scoped_lock lock(mutex_);
  std::vector<NodeState> nodes;
  std::ranges::copy_if(view_current_nodes(nodes_), std::back_inserter(nodes), predicate);
  return nodes;
}

std::vector<NodeState> NodeDirectory::list_nodes() const {
  return select_nodes([](const NodeState&) { return true; });
}

std::vector<NodeState> NodeDirectory::list_up_nodes() const {
  return select_nodes(&NodeState::is_up);
}

std::vector<NodeState> NodeDirectory::list_possible_holders(const std::string& run_id,
                                                            bool requires_output) const {
  return select_nodes(
      [this, requires_output, run_hash = hash_bytes(run_id)](const NodeState& node) {
        return node.is_up() && (node.indexed_store_version != node.report->store_version ||
                                holders_.is_holder(run_hash, node.endpoint, requires_output));
      });
}

std::size_t NodeDirectory::count_nodes() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::distance(view_current_nodes(nodes_));
}

bool NodeDirectory::has_nodes(std::size_t min_count, const Predicate& predicate) const {
  const std::scoped_lock lock(mutex_);
  auto nodes = view_current_nodes(nodes_);
  for (auto node = nodes.begin(); min_count > 0 && node != nodes.end(); ++node)
    min_count -= predicate(*node) ? 1 : 0;
  return min_count == 0;
}

std::vector<NodeRecord> NodeDirectory::rank_copy_targets(const std::string& name,
                                                         bool includes_draining) const {
  const SteadyClock::time_point now = SteadyClock::now();
  const std::scoped_lock lock(mutex_);
  std::vector<const NodeState*> nodes;
  for (const NodeState& node : view_current_nodes(nodes_)) nodes.push_back(&node);
  const std::size_t index = std::ranges::find(nodes, name, &NodeState::name) - nodes.begin();
  // Nodes 2i and 2i + 1 are partners.
  std::rotate(nodes.begin(), nodes.begin() + index / 2 * 2, nodes.end());
  if (index % 2 == 1 && nodes.size() > 1) std::swap(nodes[0], nodes[1]);
  std::vector<NodeRecord> targets;
  targets.reserve(nodes.size());
  for (const bool is_slow : {false, true}) {
    for (const NodeState* node : nodes) {
      if (node->accepts_work() &&
          (node->slow_until_time > now || !node->report->disk_error.empty()) == is_slow)
        targets.push_back(*node);
    }
  }
  for (const NodeState* node : nodes) {
    if (includes_draining && node->is_up() && !node->accepts_work()) targets.push_back(*node);
  }
  return targets;
}

bool NodeDirectory::is_node_slow(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  return nodes_.at(name).slow_until_time > SteadyClock::now();
}

void NodeDirectory::mark_node_slow(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  const SteadyClock::time_point now = SteadyClock::now();
  if (std::exchange(nodes_.at(name).slow_until_time, now + kSlowNodeDuration) < now)
    spdlog::warn("node {} is slow to store copies; other nodes take them", name);
}

void NodeDirectory::start_disk_probe(const NodeRecord& node) {
  start_background_task([this, node] {
    try {
      if (is_node_slow(node.name) ||
          !call_node(node.endpoint, ProbeDiskRequest(), kDiskProbeTimeout))
        return;
    } catch (const UnavailableError&) {
      // The polling thread needs longer to find a silent node down.
    }
    mark_node_slow(node.name);
  });
}

void NodeDirectory::post_marker(const Endpoint& node,
                                std::shared_ptr<const StoreMarkerRequest> request) {
  marker_queue_.post_call(node, [this, node, request = std::move(request)] {
    call_node(node, *request, kHeartbeatTimeout);
  });
}

void NodeDirectory::start_background_task(std::function<void()> task) {
  background_tasks_.start_task([task = std::move(task)] {
    try {
      task();
    } catch (const std::exception& error) {
      spdlog::debug("background task: {}", error.what());
    }
  });
}

}  // namespace orbitwarp
