#include "engine/host/tcp/pooled_state.h"

#include <array>
#include <new>

#include "base/growing_mapping.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxPooledBytes = 1 << 15;

/// By the number of cache lines: the block that was freed last, which links to the next one. Only
/// one thread may use the pool.
std::array<void*, kMaxPooledBytes / kCacheLineBytes + 1> free_blocks;

}  // namespace

[[gnu::noinline]] void* PooledState::operator new(std::size_t size_bytes) {
  if (size_bytes > kMaxPooledBytes) return ::operator new(size_bytes);
  static GrowingMapping* const mapping = new GrowingMapping;
  size_bytes = round_up(size_bytes, kCacheLineBytes);
  void*& first = free_blocks[size_bytes / kCacheLineBytes];
  if (first == nullptr) return mapping->append_bytes(size_bytes);
  return std::exchange(first, *static_cast<void**>(first));
}

[[gnu::noinline]] void PooledState::operator delete(void* memory, std::size_t size_bytes) {
  if (size_bytes > kMaxPooledBytes) return ::operator delete(memory);
  void*& first = free_blocks[round_up(size_bytes, kCacheLineBytes) / kCacheLineBytes];
  *static_cast<void**>(memory) = std::exchange(first, memory);
}

}  // namespace orbitwarp
