#pragma once

#include <cstddef>

#include "base/block_pool.h"

namespace orbitwarp {

/// Allocates objects of the derived class with allocate_pool_block.
struct PooledState {
  static void* operator new(std::size_t size_bytes) { return allocate_pool_block(size_bytes); }
  static void operator delete(void* memory, std::size_t size_bytes) {
    free_pool_block(memory, size_bytes);
  }
};

/// Frees memory from PooledState::operator new.
struct PoolDeleter {
  std::size_t size_bytes = 0;

  void operator()(void* memory) const { PooledState::operator delete(memory, size_bytes); }
};

}  // namespace orbitwarp
