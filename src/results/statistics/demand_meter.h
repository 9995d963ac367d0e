#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/arena.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// Counts the bytes that the endpoints of one worker create, for a routing scheme that reads the
/// demand.
class DemandMeter {
 public:
  explicit DemandMeter(std::size_t flow_count)
      : arena_(2 * flow_count * sizeof(std::uint64_t) + kCacheLineBytes),
        bytes_(arena_.allocate<std::uint64_t>(2 * flow_count)) {}

  /// `direction` is 0 for packets from the flow's source.
  void add_bytes(FlowId flow, unsigned direction, std::uint64_t bytes) {
    const std::uint32_t endpoint = 2 * flow + direction;
    if (bytes_[endpoint] == 0) active_endpoints_.push_back(endpoint);
    bytes_[endpoint] += bytes;
  }

  /// Adds the counts since the last call to `totals`, by `2 * flow + direction`. It accesses only
  /// the elements of those endpoints, so the workers of a machine can share `totals`.
  void flush_bytes(std::span<std::uint64_t> totals) {
    for (const std::uint32_t endpoint : active_endpoints_)
      totals[endpoint] += std::exchange(bytes_[endpoint], 0);
    active_endpoints_.clear();
  }

 private:
  /// A fresh mapping holds zeros, and occupies only the pages that are written.
  Arena arena_;
  std::span<std::uint64_t> bytes_;
  std::vector<std::uint32_t> active_endpoints_;
};

}  // namespace orbitwarp
