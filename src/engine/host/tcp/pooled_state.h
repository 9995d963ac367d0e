#pragma once

#include <cstddef>

#include "base/prefetch.h"

namespace orbitwarp {

template <std::size_t kLineCount>
void prefetch_lines(const void* first) {
#pragma GCC unroll 16
  for (std::size_t line = 0; line < kLineCount; ++line)
    prefetch(static_cast<const char*>(first) + line * kCacheLineBytes);
}

/// Allocates objects of the derived class from a pool whose large chunks are on huge pages. Packets
/// reach endpoints in random order, so on the ordinary heap each of them would miss the TLB.
struct PooledState {
  static void* operator new(std::size_t size_bytes);
  static void operator delete(void* memory, std::size_t size_bytes);
};

/// Frees memory from PooledState::operator new.
struct PoolDeleter {
  std::size_t size_bytes = 0;

  void operator()(void* memory) const { PooledState::operator delete(memory, size_bytes); }
};

}  // namespace orbitwarp
