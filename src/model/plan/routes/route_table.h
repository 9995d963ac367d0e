#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>

#include "orbitwarp/forwarding.h"

namespace orbitwarp {

inline constexpr std::uint32_t kNoColumn = std::numeric_limits<std::uint32_t>::max();

/// The next hops of one epoch, from every router to every target. A target is a router at which a
/// route ends: a gateway that receives packets, or the satellite of a terminal that does (also its
/// previous satellite, if location updates take time). All spans point into the epoch's arena.
struct RouteTable {
  static constexpr std::uint32_t kBatchColumns = 32;

  NodeId router_count = 0;
  /// By router: its column if it is a target, otherwise kNoColumn.
  std::span<const std::uint32_t> columns;
  /// By entry: the low byte of `port + 1`. The value 0 means no next hop: the target is
  /// unreachable, or is the router itself.
  std::span<const std::uint8_t> low_bytes;
  /// By entry: the high byte. Empty unless a router has more than 255 ports.
  std::span<const std::uint8_t> high_bytes;
  /// Covers the targets and their next hops.
  std::uint64_t hash = 0;

  /// Parallel to LinkPlan::ports.
  std::span<const ForwardingPort> forwarding_ports;
  /// By `column * router_count + router`: the weight of the shortest path. Empty unless the scheme
  /// reads them per packet. The high words are also empty if every weight fits 32 bits.
  std::span<const std::uint32_t> distance_low_words;
  std::span<const std::uint32_t> distance_high_words;

  /// Any batch may have columns without a target.
  std::size_t get_batch_count() const { return low_bytes.size() / router_count / kBatchColumns; }

  std::size_t get_entry(NodeId router, std::uint32_t column) const {
    return (std::size_t{column / kBatchColumns} * router_count + router) * kBatchColumns +
           column % kBatchColumns;
  }

  TargetDistances get_distances(std::size_t column) const {
    const auto get_words = [&](std::span<const std::uint32_t> words) {
      return words.empty() ? nullptr : &words[column * router_count];
    };
    return {get_words(distance_low_words), get_words(distance_high_words)};
  }

  /// Returns kNoPort if there is no next hop.
  PortIndex get_next_port(NodeId router, std::uint32_t column) const {
    const std::size_t entry = get_entry(router, column);
    return (low_bytes[entry] | (high_bytes.empty() ? 0U : high_bytes[entry] << 8U)) - 1U;
  }
};

}  // namespace orbitwarp
