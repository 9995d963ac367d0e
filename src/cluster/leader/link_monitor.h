#pragma once

#include <set>

#include "cluster/leader/node_directory.h"

namespace orbitwarp {

/// Finds the pairs of nodes that reach the leader but not each other. It probes a link from its
/// first suspicion until it works. Thread-safe.
class LinkMonitor {
 public:
  explicit LinkMonitor(NodeDirectory& nodes);

  void suspect_link(const std::string& first_node, const std::string& second_node);
  bool is_link_cut(const std::string& first_node, const std::string& second_node) const;
  /// Names a cut link between two of `machines`, if there is one.
  std::optional<std::string> describe_cut_link(const std::vector<MachineInfo>& machines) const;
  /// One end of each cut link, so that all other nodes reach each other.
  std::set<std::string> select_excluded_nodes() const;

 private:
  /// The lesser name is first.
  using Link = std::pair<std::string, std::string>;

  std::vector<Link> list_cut_links() const;
  void probe_links();
  /// `requests` is by the node that probes. One request covers all its links, since these can grow
  /// with the square of the node count.
  std::set<Link> find_failed_links(const std::map<std::string, ProbeNodeRequest>& requests);

  NodeDirectory& nodes_;
  mutable std::mutex mutex_;
  /// The consecutive failed probes of each suspected link.
  std::map<Link, unsigned> failure_counts_;
  Thread thread_;
};

}  // namespace orbitwarp
