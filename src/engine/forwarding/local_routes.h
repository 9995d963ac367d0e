#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/large_vector.h"
#include "base/prefetch.h"
#include "model/plan/routes/route_table.h"

namespace orbitwarp {

/// The next hops of one worker's routers, at 4 bits each and in one row per router.
///
/// The shared RouteTable is laid out for the path search, so the entries of one router are spread
/// over about a hundred pages. With this copy, few lookups miss the TLB.
class LocalRoutes {
 public:
  explicit LocalRoutes(NodeId router_count) : first_batches_(router_count) {}

  /// Until copy_rows, lookups for the routers among the sorted `nodes` go to `routes`. The
  /// arguments must outlive the epoch.
  void begin_epoch(const RouteTable& routes, std::span<const NodeId> nodes);

  /// Makes the copy once `lookup_count` lookups in this epoch have cost several times as much,
  /// since it stalls all workers. If the last epoch had that many, all workers make theirs at once.
  void copy_rows_if_due(std::uint64_t lookup_count) {
    lookup_count_ = lookup_count;
    if (lookup_count >= copy_threshold_) copy_rows();
  }

  /// For a router of another worker, it reads the shared table.
  PortIndex get_next_port(NodeId router, std::uint32_t column) const {
    const unsigned code = get_byte(router, column) >> (column / kHalfBatch % 2 * 4) & kEscapeCode;
    if (code == kEscapeCode) [[unlikely]] {
      return routes_->get_next_port(router, column);
    }
    return code - 1;
  }

  void prefetch_entry(NodeId router, std::uint32_t column) const {
    const bool has_copy = copy_threshold_ == UINT64_MAX;
    prefetch(has_copy ? &get_byte(router, column)
                      : &routes_->low_bytes[routes_->get_entry(router, column)]);
  }

 private:
  /// Any other code is `port + 1`.
  static constexpr std::uint8_t kEscapeCode = 15;
  /// The two halves of a batch of columns share bytes, in the low and the high 4 bits.
  static constexpr std::uint32_t kHalfBatch = RouteTable::kBatchColumns / 2;

  const std::uint8_t& get_byte(NodeId router, std::uint32_t column) const {
    return batches_[first_batches_[router] + column / RouteTable::kBatchColumns]
                   [column % kHalfBatch];
  }

  void copy_rows();

  const RouteTable* routes_ = nullptr;
  std::vector<NodeId> routers_;
  std::uint64_t copy_threshold_ = 0;
  std::uint64_t lookup_count_ = 0;
  /// By router. The row at 0 has only kEscapeCode.
  std::vector<std::uint32_t> first_batches_;
  LargeVector<std::array<std::uint8_t, kHalfBatch>> batches_;
};

}  // namespace orbitwarp
