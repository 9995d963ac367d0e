#include "engine/forwarding/local_routes.h"

#include <algorithm>
#include <utility>

namespace orbitwarp {

void LocalRoutes::begin_epoch(const RouteTable& routes, std::span<const NodeId> nodes) {
  routes_ = &routes;
  for (const NodeId router : routers_) first_batches_[router] = 0;
  routers_.assign(nodes.begin(), std::ranges::lower_bound(nodes, routes.router_count));
  std::array<std::uint8_t, kHalfBatch> escapes;
  escapes.fill(kEscapeCode | kEscapeCode << 4);
  batches_.assign(routes.low_bytes.size() / routes.router_count / RouteTable::kBatchColumns,
                  escapes);
  constexpr std::uint64_t kLookupsPerBatch = 2;
  copy_threshold_ = 1 + routers_.size() * batches_.size() * kLookupsPerBatch;
  if (std::exchange(lookup_count_, 0) >= copy_threshold_) copy_threshold_ = 1;
}

void LocalRoutes::copy_rows() {
  copy_threshold_ = UINT64_MAX;
  const RouteTable& routes = *routes_;
  const std::span routers = routers_;
  const std::uint32_t batch_count = batches_.size();
  batches_.resize((routers.size() + 1) * batch_count);
  for (std::uint32_t index = 0; index < routers.size(); ++index) {
    first_batches_[routers[index]] = (index + 1) * batch_count;
  }

  const std::uint8_t min_code = routes.high_bytes.empty() ? 0 : kEscapeCode;
  const auto copy_batch = [&](NodeId router, std::uint32_t batch) {
    const std::uint8_t* entries =
        &routes.low_bytes[routes.get_entry(router, batch * RouteTable::kBatchColumns)];
    const auto encode = [&](std::uint8_t entry) { return std::min(entry, kEscapeCode) | min_code; };
    std::array<std::uint8_t, kHalfBatch> codes;
    for (std::size_t lane = 0; lane < kHalfBatch; ++lane) {
      codes[lane] = encode(entries[lane]) | encode(entries[lane + kHalfBatch]) << 4;
    }
    batches_[first_batches_[router] + batch] = codes;
  };
  // A transposition, in blocks that fit the cache.
  constexpr std::size_t kRoutersPerBlock = 128;
  for (std::size_t first = 0; first < routers.size(); first += kRoutersPerBlock) {
    const auto block = routers.subspan(first, std::min(kRoutersPerBlock, routers.size() - first));
    for (std::uint32_t batch = 0; batch < batch_count; ++batch) {
      for (const NodeId router : block) copy_batch(router, batch);
    }
  }
}

}  // namespace orbitwarp
