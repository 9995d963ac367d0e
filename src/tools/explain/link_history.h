#pragma once

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "results/trace/topology_blocks.h"

namespace orbitwarp {

/// The links of the most recent epochs, each with the epoch in which it appeared.
class LinkHistory {
 public:
  LinkHistory(NodeId router_count, std::size_t kept_epoch_count);

  /// Adds the next epoch, counting from 0. `links` are sorted.
  void add_epoch(std::span<const LinkRecord> links);

  /// The epoch since which the link between the nodes, in either order, has existed without a
  /// break. Empty if it does not exist in `epoch`, or if that epoch is not kept.
  std::optional<Epoch> find_first_epoch(std::uint64_t epoch, NodeId node, NodeId other_node) const;

 private:
  struct Entry {
    NodeId node_b = 0;
    Epoch first_epoch = 0;
  };
  struct EpochLinks {
    /// The links with node_a == s are [first_entry[s], first_entry[s + 1]).
    std::vector<std::uint32_t> first_entry;
    std::vector<Entry> entries;
  };

  NodeId router_count_;
  std::size_t kept_epoch_count_;
  Epoch end_epoch_ = 0;
  /// The newest first.
  std::deque<EpochLinks> epochs_;
};

}  // namespace orbitwarp
