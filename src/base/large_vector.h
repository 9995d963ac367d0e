#pragma once

#include <sys/mman.h>

#include <cstdlib>
#include <new>
#include <vector>

#include "base/arena.h"

namespace orbitwarp {

/// Puts large arrays on transparent huge pages, which spares random accesses a TLB miss.
template <typename Element>
struct HugePageAllocator {
  using value_type = Element;

  HugePageAllocator() = default;
  template <typename Other>
  explicit HugePageAllocator(const HugePageAllocator<Other>& /*other*/) {}
  bool operator==(const HugePageAllocator&) const = default;

  Element* allocate(std::size_t count) {
    const std::size_t size_bytes = count * sizeof(Element);
    const bool is_large = size_bytes >= kHugePageBytes / 4;
    const std::size_t alignment = is_large ? kHugePageBytes : kCacheLineBytes;
    const std::size_t padded_bytes = round_up(size_bytes, alignment);
    void* memory = std::aligned_alloc(alignment, padded_bytes);
    if (memory == nullptr) throw std::bad_alloc();
    if (is_large) madvise(memory, padded_bytes, MADV_HUGEPAGE);
    return static_cast<Element*>(memory);
  }

  void deallocate(Element* memory, std::size_t /*count*/) { std::free(static_cast<void*>(memory)); }
};

template <typename Element>
using LargeVector = std::vector<Element, HugePageAllocator<Element>>;

}  // namespace orbitwarp
