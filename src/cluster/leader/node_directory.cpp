#include "cluster/leader/node_directory.h"

#include <spdlog/spdlog.h>

namespace orbitwarp {
namespace {

constexpr Milliseconds kPollInterval = 400ms;
constexpr Milliseconds kSlowNodeDuration = 60s;
constexpr Milliseconds kDiskProbeTimeout = 1s;

}  // namespace

NodeDirectory::NodeDirectory(std::unique_ptr<NodeTransport> transport, std::uint64_t term)
    : transport_(std::move(transport)), term_(term) {}

void NodeDirectory::register_node(const NodeRecord& record) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = nodes_.try_emplace(record.name);
  if (entry->second.membership != record.membership) ++change_count_;
  static_cast<NodeRecord&>(entry->second) = record;
  if (!is_new) return;
  polling_threads_.emplace_back([this, name = record.name](const std::stop_token& stop_token) {
    do poll_node(name);
    while (sleep_unless_stopped(stop_token, kPollInterval));
  });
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
  // A new leader waits for the first poll.
  const Milliseconds timeout = (node.is_contacted ? 2 : 1) * kHeartbeatTimeout;
  lock.unlock();
  try {
    const SteadyClock::time_point start_time = SteadyClock::now();
    NodeReport report = call_node(endpoint, DescribeNodeRequest{name}, timeout);
    // A call that began after the last failed poll would wait for its whole timeout.
    if (const NodeState previous = get_node(name); previous.is_contacted && !previous.is_up())
      transport_->cancel_calls(endpoint);
    update_holder_index(endpoint, report.store_version);
    lock.lock();
    if (!node.is_up()) spdlog::info("node {} is up", name);
    if (!node.is_up() || node.report->store_version != report.store_version) ++change_count_;
    node.newest_round_trip_s = std::min(node.newest_round_trip_s, get_elapsed_s(start_time));
    node.round_trip_s = std::min(node.round_trip_s, node.newest_round_trip_s);
    if (++node.poll_count % kRoundTripPollCount == 0) {
      node.round_trip_s =
          std::exchange(node.newest_round_trip_s, std::numeric_limits<double>::infinity());
    }
    node.report = std::move(report);
    node.error.clear();
  } catch (const Error& error) {
    transport_->cancel_calls(endpoint);
    lock.lock();
    if (node.is_up()) {
      spdlog::warn("node {} is down: {}", name, error.what());
      node.down_time = SteadyClock::now();
      ++change_count_;
    }
    node.error = error.what();
  }
  node.is_contacted = true;
  node_contacted_.notify_all();
}

void NodeDirectory::update_holder_index(const Endpoint& node, std::uint64_t store_version) {
  if (!holders_.begin_listing(node, store_version)) return;
  start_background_task([this, node, store_version] {
    try {
      holders_.end_listing(node, store_version, call_node(node, ListRunsRequest()));
    } catch (const std::exception&) {
      // The next poll repeats it.
      holders_.abort_listing(node);
    }
  });
}

bool NodeDirectory::confirm_reports() {
  const std::vector<NodeState> nodes = list_up_nodes();
  std::atomic<bool> is_confirmed = true;
  run_concurrently(nodes.size(), [&](std::size_t index) {
    const NodeState& node = nodes[index];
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

std::vector<NodeState> NodeDirectory::select_nodes(
    const std::function<bool(const NodeState&)>& predicate) const {
  const std::scoped_lock lock(mutex_);
  std::vector<NodeState> nodes;
  for (const auto& [name, node] : nodes_) {
    if (node.membership != Membership::kRemoved && predicate(node)) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeState> NodeDirectory::list_nodes() const {
  return select_nodes([](const NodeState&) { return true; });
}

std::vector<NodeState> NodeDirectory::list_up_nodes() const {
  return select_nodes(&NodeState::is_up);
}

std::vector<NodeState> NodeDirectory::list_possible_holders(const std::string& run_id) const {
  return select_nodes([&](const NodeState& node) {
    return node.is_up() && holders_.may_hold_run(node.endpoint, node.report->store_version, run_id);
  });
}

std::size_t NodeDirectory::count_nodes() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(
      nodes_, [](const auto& entry) { return entry.second.membership != Membership::kRemoved; });
}

std::size_t NodeDirectory::count_active_nodes() const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::count_if(nodes_,
                               [](const auto& entry) { return entry.second.accepts_work(); });
}

std::vector<NodeRecord> NodeDirectory::rank_copy_targets(const std::string& name) const {
  std::vector<NodeState> nodes = list_nodes();
  const std::size_t index = std::ranges::find(nodes, name, &NodeState::name) - nodes.begin();
  // Nodes 2i and 2i + 1 are partners.
  std::rotate(nodes.begin(), nodes.begin() + index / 2 * 2, nodes.end());
  if (index % 2 == 1 && nodes.size() > 1) std::swap(nodes[0], nodes[1]);
  const SteadyClock::time_point now = SteadyClock::now();
  std::vector<NodeRecord> targets;
  for (const bool is_slow : {false, true}) {
    for (const NodeState& node : nodes) {
      if (node.accepts_work() &&
          (node.slow_until_time > now || !node.report->disk_error.empty()) == is_slow)
        targets.push_back(node);
    }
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
