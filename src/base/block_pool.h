// Memory for state that events reach in random order. On the ordinary heap, each access would miss
// the TLB, so the large chunks of this pool are on huge pages. Each block starts on a cache line,
// and the block that was freed last is reused first. Thread-safe.
#pragma once

#include <cstddef>
#include <vector>

namespace orbitwarp {

void* allocate_pool_block(std::size_t size_bytes);
/// `size_bytes` must be that of the allocation.
void free_pool_block(void* block, std::size_t size_bytes);

template <typename Element>
struct PoolAllocator {
  using value_type = Element;

  PoolAllocator() = default;
  template <typename Other>
  explicit PoolAllocator(const PoolAllocator<Other>& /*other*/) {}
  bool operator==(const PoolAllocator&) const = default;

  Element* allocate(std::size_t count) {
    return static_cast<Element*>(allocate_pool_block(count * sizeof(Element)));
  }
  void deallocate(Element* memory, std::size_t count) {
    free_pool_block(static_cast<void*>(memory), count * sizeof(Element));
  }
};

/// Unlike a LargeVector, it shares huge pages with others while it is small. Only for workers,
/// since a fork must not find the pool's mutex locked.
template <typename Element>
using PooledVector = std::vector<Element, PoolAllocator<Element>>;

}  // namespace orbitwarp
