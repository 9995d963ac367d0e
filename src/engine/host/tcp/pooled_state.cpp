#include "engine/host/tcp/pooled_state.h"

#include <array>
#include <memory_resource>
#include <mutex>
#include <utility>

#include "base/huge_pages.h"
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

/// The standard pools search a bitmap for the lowest free block, which is rarely in the cache.
class BlockPool {
 public:
  void* allocate(std::size_t size_bytes) {
    if (size_bytes > kMaxPooledBytes) return chunks_.allocate(size_bytes, kCacheLineBytes);
    const std::scoped_lock lock(mutex_);
    void*& first = get_free_list(size_bytes);
    if (first == nullptr) return new_blocks_.allocate(size_bytes, kCacheLineBytes);
    return std::exchange(first, *static_cast<void**>(first));
  }

  void deallocate(void* block, std::size_t size_bytes) {
    if (size_bytes > kMaxPooledBytes) return chunks_.deallocate(block, size_bytes, kCacheLineBytes);
    const std::scoped_lock lock(mutex_);
    new (block) void*(std::exchange(get_free_list(size_bytes), block));
  }

 private:
  static constexpr std::size_t kMaxPooledBytes = 1 << 15;

  void*& get_free_list(std::size_t size_bytes) { return free_lists_[size_bytes / kCacheLineBytes]; }

  std::mutex mutex_;
  HugePageResource chunks_;
  std::pmr::monotonic_buffer_resource new_blocks_{
      has_early_huge_pages() ? kHugePageBytes : kCacheLineBytes, &chunks_};
  /// By the number of cache lines: the block that was freed last, which links to the next one.
  std::array<void*, kMaxPooledBytes / kCacheLineBytes + 1> free_lists_{};
};

BlockPool& get_pool() {
  static BlockPool pool;
  return pool;
}

}  // namespace

[[gnu::noinline]] void* PooledState::operator new(std::size_t size_bytes) {
  return get_pool().allocate(round_up(size_bytes, kCacheLineBytes));
}

[[gnu::noinline]] void PooledState::operator delete(void* memory, std::size_t size_bytes) {
  get_pool().deallocate(memory, round_up(size_bytes, kCacheLineBytes));
}

}  // namespace orbitwarp
