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
  const std::vector<std::pair<Link, unsigned>> suspects(failure_counts_.begin(),
                                                        failure_counts_.end());
  lock.unlock();
  run_concurrently(suspects.size(), [&](std::size_t index) {
    const Link& link = suspects[index].first;
    const bool has_failed =
        has_probe_failed(link.first, link.second) || has_probe_failed(link.second, link.first);
    const std::scoped_lock result_lock(mutex_);
    if (!has_failed) {
      failure_counts_.erase(link);
    } else if (++failure_counts_[link] == kCutFailureCount) {
      spdlog::warn("nodes {} and {} cannot reach each other", link.first, link.second);
    }
  });
}

bool LinkMonitor::has_probe_failed(const std::string& source_name, const std::string& target_name) {
  try {
    const NodeState target = nodes_.get_node(target_name);
    return target.is_up() &&
           !nodes_.call_node(nodes_.get_node(source_name).endpoint,
                             ProbeNodeRequest{target.name, target.endpoint},
                             2 * kHeartbeatTimeout) &&
           nodes_.get_transport().is_node_reachable(target.name, target.endpoint);
  } catch (const Error&) {
    // The fault is in one of the nodes.
    return false;
  }
}

}  // namespace orbitwarp
