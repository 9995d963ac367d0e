#include "cluster/leader/link_monitor.h"

#include <spdlog/spdlog.h>

namespace orbitwarp {
namespace {

constexpr Milliseconds kProbeInterval = 500ms;
constexpr unsigned kCutFailureCount = 2;

}  // namespace

LinkMonitor::LinkMonitor(NodeDirectory& nodes)
    : nodes_(nodes), thread_([this](const std::stop_token& stop_token) {
        while (sleep_unless_stopped(stop_token, kProbeInterval)) probe_links();
      }) {}

void LinkMonitor::suspect_link(const std::string& first_node, const std::string& second_node) {
  const std::scoped_lock lock(mutex_);
  if (first_node != second_node) failure_counts_.try_emplace(std::minmax(first_node, second_node));
}

std::vector<LinkMonitor::Link> LinkMonitor::list_cut_links() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Link> links;
  for (const auto& [link, failure_count] : failure_counts_) {
    if (failure_count >= kCutFailureCount) links.push_back(link);
  }
  return links;
}

bool LinkMonitor::is_link_cut(const std::string& first_node, const std::string& second_node) const {
  return std::ranges::count(list_cut_links(), Link(std::minmax(first_node, second_node))) > 0;
}

std::optional<std::string> LinkMonitor::describe_cut_link(
    const std::vector<MachineInfo>& machines) const {
  for (const auto& [first_node, second_node] : list_cut_links()) {
    if (std::ranges::count(machines, first_node, &MachineInfo::name) > 0 &&
        std::ranges::count(machines, second_node, &MachineInfo::name) > 0)
      return fmt::format("{} and {} cannot reach each other", first_node, second_node);
  }
  return std::nullopt;
}

std::set<std::string> LinkMonitor::select_excluded_nodes() const {
  const std::vector<Link> links = list_cut_links();
  std::multiset<std::string> link_ends;
  for (const auto& [first_node, second_node] : links) link_ends.insert({first_node, second_node});
  std::set<std::string> excluded;
  for (const auto& [first_node, second_node] : links) {
    if (excluded.contains(first_node) || excluded.contains(second_node)) continue;
    excluded.insert(link_ends.count(first_node) > link_ends.count(second_node) ? first_node
                                                                               : second_node);
  }
  return excluded;
}

void LinkMonitor::probe_links() {
  std::unique_lock lock(mutex_);
  const std::map<Link, unsigned> suspects = failure_counts_;
  lock.unlock();
  std::map<std::string, ProbeNodeRequest> requests;
  for (const auto& [link, failure_count] : suspects) {
    const NodeState first_node = nodes_.get_node(link.first);
    const NodeState second_node = nodes_.get_node(link.second);
    if (!first_node.is_up() || !second_node.is_up()) continue;
    requests[link.first].targets[link.second] = second_node.endpoint;
    requests[link.second].targets[link.first] = first_node.endpoint;
  }
  const std::set<Link> failed_links = find_failed_links(requests);
  for (const auto& [link, failure_count] : suspects) {
    const std::scoped_lock result_lock(mutex_);
    if (!failed_links.contains(link)) {
      failure_counts_.erase(link);
    } else if (++failure_counts_[link] == kCutFailureCount) {
      spdlog::warn("nodes {} and {} cannot reach each other", link.first, link.second);
    }
  }
}

std::set<LinkMonitor::Link> LinkMonitor::find_failed_links(
    const std::map<std::string, ProbeNodeRequest>& requests) {
  std::mutex mutex;
  std::map<std::string, NodeNames> sources_by_missed_target;
  NodeEndpoints missed_targets;
  run_concurrently(requests.size(), [&](std::size_t index) {
    const auto& [source, request] = *std::next(requests.begin(), index);
    try {
      const NodeNames targets =
          nodes_.call_node(nodes_.get_node(source).endpoint, request, 2 * kHeartbeatTimeout);
      const std::scoped_lock lock(mutex);
      for (const std::string& target : targets) {
        sources_by_missed_target[target].insert(source);
        missed_targets[target] = request.targets.at(target);
      }
    } catch (const Error&) {
      // The fault is in the source.
    }
  });
  // If the leader does not reach a target either, the fault is in that node.
  for (const std::string& target : nodes_.get_transport().find_unreachable_nodes(missed_targets))
    sources_by_missed_target.erase(target);
  std::set<Link> links;
  for (const auto& [target, sources] : sources_by_missed_target) {
    for (const std::string& source : sources) links.insert(std::minmax(source, target));
  }
  return links;
}

}  // namespace orbitwarp
