#include "base/block_pool.h"

#include <array>
#include <bit>
#include <memory_resource>
#include <mutex>
#include <utility>

#include "base/huge_pages.h"
#include "base/large_vector.h"

namespace orbitwarp {
namespace {

class HugePageResource final : public std::pmr::memory_resource {
  static bool is_large(std::size_t size_bytes) { return size_bytes > kHugePageBytes / 2; }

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
    const auto [block_bytes, list] = find_size_class(size_bytes);
    const std::scoped_lock lock(mutex_);
    void*& first = free_lists_[list];
    if (first == nullptr) return new_blocks_.allocate(block_bytes, kCacheLineBytes);
    return std::exchange(first, *static_cast<void**>(first));
  }

  void deallocate(void* block, std::size_t size_bytes) {
    if (size_bytes > kMaxPooledBytes) return chunks_.deallocate(block, size_bytes, kCacheLineBytes);
    const std::scoped_lock lock(mutex_);
    new (block) void*(std::exchange(free_lists_[find_size_class(size_bytes).list], block));
  }

 private:
  static constexpr std::size_t kMaxPooledBytes = kHugePageBytes / 2;
  /// A block with more cache lines has a power of two of them.
  static constexpr std::size_t kMaxExactLineCount = 64;

  struct SizeClass {
    std::size_t block_bytes;
    std::size_t list;
  };

  static SizeClass find_size_class(std::size_t size_bytes) {
    const std::size_t line_count = (std::max<std::size_t>(size_bytes, 1) - 1) / kCacheLineBytes + 1;
    if (line_count <= kMaxExactLineCount) return {line_count * kCacheLineBytes, line_count};
    return {std::bit_ceil(size_bytes), kMaxExactLineCount + std::bit_width(size_bytes - 1)};
  }

  std::mutex mutex_;
  HugePageResource chunks_;
  std::pmr::monotonic_buffer_resource new_blocks_{
      has_early_huge_pages() ? kHugePageBytes : kCacheLineBytes, &chunks_};
  /// By size class: the block that was freed last, which links to the next one.
  std::array<void*, kMaxExactLineCount + std::bit_width(kMaxPooledBytes)> free_lists_{};
};

BlockPool& get_pool() {
  static BlockPool pool;
  return pool;
}

}  // namespace

void* allocate_pool_block(std::size_t size_bytes) { return get_pool().allocate(size_bytes); }

void free_pool_block(void* block, std::size_t size_bytes) {
  get_pool().deallocate(block, size_bytes);
}

}  // namespace orbitwarp
