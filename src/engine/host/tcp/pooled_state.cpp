#include "engine/host/tcp/pooled_state.h"

#include <memory_resource>

#include "base/large_vector.h"

namespace orbitwarp {
namespace {

class HugePageResource final : public std::pmr::memory_resource {
  static bool is_large(std::size_t size_bytes) { return size_bytes >= kHugePageBytes; }

  void* do_allocate(std::size_t size_bytes, std::size_t alignment) override {
    if (is_large(size_bytes)) return HugePageAllocator<std::byte>().allocate(size_bytes);
    return std::pmr::new_delete_resource()->allocate(size_bytes, alignment);
  }

  void do_deallocate(void* memory, std::size_t size_bytes, std::size_t alignment) override {
    if (is_large(size_bytes)) {
      HugePageAllocator<std::byte>().deallocate(static_cast<std::byte*>(memory), size_bytes);
    } else {
      std::pmr::new_delete_resource()->deallocate(memory, size_bytes, alignment);
    }
  }

  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }
};

std::pmr::memory_resource& get_pool() {
  static HugePageResource chunks;
  static std::pmr::synchronized_pool_resource pool(
      {.max_blocks_per_chunk = 1 << 14, .largest_required_pool_block = 1 << 13}, &chunks);
  return pool;
}

}  // namespace

void* PooledState::operator new(std::size_t size_bytes) { return get_pool().allocate(size_bytes); }

void PooledState::operator delete(void* memory, std::size_t size_bytes) {
  get_pool().deallocate(memory, size_bytes);
}

}  // namespace orbitwarp
