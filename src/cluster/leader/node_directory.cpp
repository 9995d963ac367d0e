#include "cluster/leader/node_directory.h"

#include <spdlog/spdlog.h>

namespace orbitwarp {
namespace {

constexpr Milliseconds kPollInterval = 400ms;

}  // namespace

void NodeDirectory::register_node(const NodeRecord& record) {
  const std::scoped_lock lock(mutex_);
  const auto [entry, is_new] = nodes_.try_emplace(record.name);
  static_cast<NodeRecord&>(entry->second) = record;
  if (!is_new) return;
  polling_threads_.emplace_back([this, name = record.name](const std::stop_token& stop_token) {
    do poll_node(name);
    while (sleep_unless_stopped(stop_token, kPollInterval));
  });
}

void NodeDirectory::poll_node(const std::string& name) {
  std::unique_lock lock(mutex_);
  NodeState& node = nodes_.at(name);
  if (node.membership == Membership::kRemoved) return;
  const Endpoint endpoint = node.endpoint;
  lock.unlock();
  try {
    NodeReport report = call_node(endpoint, DescribeNodeRequest{name}, 2 * kHeartbeatTimeout);
    lock.lock();
    if (!node.is_up()) spdlog::info("node {} is up", name);
    node.report = std::move(report);
    node.error.clear();
    node.last_report_time = SteadyClock::now();
  } catch (const Error& error) {
    clients_.cancel_calls(endpoint);
    lock.lock();
    if (node.is_up()) spdlog::warn("node {} is down: {}", name, error.what());
    node.error = error.what();
  }
  node.is_contacted = true;
}

NodeState NodeDirectory::get_node(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  if (!nodes_.contains(name)) throw InputError("the cluster has no node \"{}\"", name);
  return nodes_.at(name);
}

std::vector<NodeState> NodeDirectory::list_nodes() const {
  const std::scoped_lock lock(mutex_);
  std::vector<NodeState> nodes;
  for (const auto& [name, node] : nodes_) {
    if (node.membership != Membership::kRemoved) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeState> NodeDirectory::rank_copy_targets(const std::string& name) const {
  std::vector<NodeState> nodes = list_nodes();
  const std::size_t index = std::ranges::find(nodes, name, &NodeState::name) - nodes.begin();
  // Nodes 2i and 2i + 1 are partners.
  std::rotate(nodes.begin(), nodes.begin() + index / 2 * 2, nodes.end());
  if (index % 2 == 1 && nodes.size() > 1) std::swap(nodes[0], nodes[1]);
  std::erase_if(nodes, [](const NodeState& node) { return !node.accepts_work(); });
  return nodes;
}

void NodeDirectory::store_copies(const std::vector<NodeState>& targets, std::size_t count,
                                 const std::function<void(const NodeState&)>& store) {
  std::string failure = "too few nodes are up";
  for (auto target = targets.begin(); count > 0 && target != targets.end(); ++target) {
    try {
      store(*target);
      --count;
    } catch (const Error& error) {
      failure = fmt::format("{}: {}", target->name, error.what());
    }
  }
  if (count > 0) throw UnavailableError("cannot store two copies: {}", failure);
}

}  // namespace orbitwarp
