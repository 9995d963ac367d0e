#pragma once

#include <algorithm>
#include <atomic>

#include "base/concurrency.h"

namespace orbitwarp {

/// Like run_concurrently, but calls `visit(item)` for all `items` on at most `thread_count`
/// threads. A thread whose call throws takes no further item.
template <typename Item, typename Visitor>
void for_each_concurrently(const std::vector<Item>& items, std::size_t thread_count,
                           const Visitor& visit) {
  std::atomic<std::size_t> next_index = 0;
  run_concurrently(std::min(thread_count, items.size()), [&](std::size_t) {
    for (std::size_t index = next_index++; index < items.size(); index = next_index++)
      visit(items[index]);
  });
}

}  // namespace orbitwarp
