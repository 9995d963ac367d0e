#include "tools/explain/link_history.h"

#include <algorithm>
#include <numeric>

namespace orbitwarp {

LinkHistory::LinkHistory(NodeId router_count, std::size_t kept_epoch_count)
    : router_count_(router_count), kept_epoch_count_(kept_epoch_count) {}

void LinkHistory::add_epoch(std::span<const LinkRecord> links) {
  EpochLinks added{.first_entry = std::vector<std::uint32_t>(router_count_ + 1)};
  added.entries.reserve(links.size());
  for (const LinkRecord& link : links) {
    ++added.first_entry[link.node_a + 1];
    added.entries.push_back(
        {link.node_b,
         find_first_epoch(end_epoch_ - 1, link.node_a, link.node_b).value_or(end_epoch_)});
  }
  std::partial_sum(added.first_entry.begin(), added.first_entry.end(), added.first_entry.begin());
  epochs_.push_front(std::move(added));
  if (epochs_.size() > kept_epoch_count_) epochs_.pop_back();
  ++end_epoch_;
}

std::optional<Epoch> LinkHistory::find_first_epoch(std::uint64_t epoch, NodeId node,
                                                   NodeId other_node) const {
  const auto [node_a, node_b] = std::minmax(node, other_node);
  if (epoch >= end_epoch_ || end_epoch_ - epoch > epochs_.size() || node_a >= router_count_) {
    return std::nullopt;
  }
  const EpochLinks& links = epochs_[end_epoch_ - epoch - 1];
  const auto end = links.entries.begin() + links.first_entry[node_a + 1];
  const auto entry = std::ranges::lower_bound(links.entries.begin() + links.first_entry[node_a],
                                              end, node_b, {}, &Entry::node_b);
  if (entry == end || entry->node_b != node_b) return std::nullopt;
  return entry->first_epoch;
}

}  // namespace orbitwarp
