#pragma once

#include <cstddef>

namespace orbitwarp {

/// Allocates objects of the derived class from a pool whose large chunks are on huge pages. Packets
/// reach endpoints in random order, so on the ordinary heap each of them would miss the TLB. Each
/// object starts on a cache line, and the block that was freed last is reused first. Thread-safe.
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
