#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <span>
#include <utility>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// Counts the events of a partition that send or end a packet, and estimates each router's share.
class LoadSampler {
 public:
  /// One event in `sample_period`, a power of two, is attributed to its router.
  LoadSampler(NodeId router_count, std::uint64_t sample_period)
      : sample_period_(sample_period),
        sample_counts_(std::make_unique_for_overwrite<std::uint64_t[]>(router_count)) {}

  /// `host_routers` is that of NodeMap. The arguments must outlive the epoch.
  void begin_epoch(std::span<const NodeId> nodes, std::span<const NodeId> host_routers) {
    nodes_ = nodes;
    host_routers_ = host_routers;
    event_count_ = sampled_count_ = 0;
    for (const NodeId node : nodes) sample_counts_[host_routers[node]] = 0;
  }

  /// `get_node(index)` returns the node of one of the `count` events.
  void count_events(std::size_t count, auto get_node) {
    for (std::size_t index = -event_count_ & (sample_period_ - 1); index < count;
         index += sample_period_) {
      sampled_nodes_[sampled_count_++] = get_node(index);
      if (sampled_count_ == sampled_nodes_.size()) attribute_samples();
    }
    event_count_ += count;
  }

  std::uint64_t get_event_count() const { return event_count_; }

  /// The most events that one router and its terminals executed in this epoch.
  std::uint64_t estimate_busiest_router_events() {
    attribute_samples();
    std::uint64_t sample_count = 0;
    for (const NodeId node : nodes_)
      sample_count = std::max(sample_count, sample_counts_[host_routers_[node]]);
    return sample_count * sample_period_;
  }

 private:
  /// Each sample misses the cache twice. In one loop, those misses overlap.
  void attribute_samples() {
    for (const NodeId node : std::span(sampled_nodes_).first(std::exchange(sampled_count_, 0)))
      ++sample_counts_[host_routers_[node]];
  }

  std::uint64_t sample_period_;
  /// By router. Only the entries of this partition's routers are used.
  std::unique_ptr<std::uint64_t[]> sample_counts_;
  std::span<const NodeId> nodes_;
  std::span<const NodeId> host_routers_;
  std::uint64_t event_count_ = 0;
  std::size_t sampled_count_ = 0;
  std::array<NodeId, 128> sampled_nodes_{};
};

}  // namespace orbitwarp
