#include "base/arena.h"

#include <sys/mman.h>

#include "base/errors.h"
#include "base/huge_pages.h"
#include "base/parallel.h"

namespace orbitwarp {

namespace {

// MADV_POPULATE_WRITE and MADV_COLLAPSE of Linux 6.1, which older C libraries lack.
constexpr int kPopulateAdvice = 23;
constexpr int kCollapseAdvice = 25;

char* map_memory(void* address, std::size_t size_bytes, int flags) {
  void* mapping = mmap(address, size_bytes, PROT_READ | PROT_WRITE,
                       flags | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) throw_system_error(fmt::format("cannot map {} bytes", size_bytes));
  return static_cast<char*>(mapping);
}

/// `size_bytes` must be a multiple of kHugePageBytes. Shared memory needs an aligned offset too, so
/// a new mapping replaces the trimmed one.
char* map_aligned_memory(std::size_t size_bytes, int flags) {
  char* const padded = map_memory(nullptr, size_bytes + kHugePageBytes, MAP_PRIVATE);
  const std::size_t offset = -reinterpret_cast<std::uintptr_t>(padded) % kHugePageBytes;
  if (offset > 0) munmap(padded, offset);
  munmap(padded + offset + size_bytes, kHugePageBytes - offset);
  return map_memory(padded + offset, size_bytes, flags | MAP_FIXED);
}

}  // namespace

Arena::Arena(std::size_t capacity_bytes, Sharing sharing) : sharing_(sharing) {
  constexpr std::size_t kSmallPageBytes = 256 << 10;
  const bool is_large_private = sharing == Sharing::kPrivate && capacity_bytes > kSmallPageBytes;
  const bool is_aligned =
      sharing == Sharing::kSharedOnHugePages || (is_large_private && has_early_huge_pages());
  const int flags = sharing == Sharing::kPrivate ? MAP_PRIVATE : MAP_SHARED;
  capacity_bytes_ = is_aligned ? round_up(capacity_bytes, kHugePageBytes) : capacity_bytes;
  base_ = is_aligned ? map_aligned_memory(capacity_bytes_, flags)
                     : map_memory(nullptr, capacity_bytes_, flags);
  const std::size_t small_bytes = is_aligned ? 0 : kSmallPageBytes;
  if (is_large_private) madvise(base_ + small_bytes, capacity_bytes_ - small_bytes, MADV_HUGEPAGE);
}

Arena::~Arena() { munmap(base_, capacity_bytes_); }

void* Arena::allocate_bytes(std::size_t size_bytes) {
  const std::size_t padded_bytes = round_up(size_bytes, kCacheLineBytes);
  if (padded_bytes > capacity_bytes_ - used_bytes_) {
    throw Error("cannot allocate {} bytes: {} of the arena's {} bytes are in use", size_bytes,
                used_bytes_, capacity_bytes_);
  }
  void* const memory = base_ + std::exchange(used_bytes_, used_bytes_ + padded_bytes);
  if (sharing_ == Sharing::kSharedOnHugePages &&
      used_bytes_ > std::max(collapsed_bytes_, kHugePageBytes))
    collapse_used_pages();
  return memory;
}

// By default, Linux ignores MADV_HUGEPAGE for shared memory. If it rejects this advice too, the
// pages stay small.
void Arena::collapse_used_pages() {
  constexpr std::size_t kMinPagesPerThread = 4;
  char* const first = base_ + collapsed_bytes_;
  const std::size_t page_count =
      round_up(used_bytes_ - collapsed_bytes_, kHugePageBytes) / kHugePageBytes;
  const unsigned thread_count =
      std::clamp<std::size_t>(page_count / kMinPagesPerThread, 1, count_available_cores());
  run_in_parallel(page_count, thread_count, [&](std::size_t index, unsigned /*thread*/) {
    char* const page = first + index * kHugePageBytes;
    // The kernel collapses only a range that has a page.
    madvise(page, 1, kPopulateAdvice);
    madvise(page, kHugePageBytes, kCollapseAdvice);
  });
  collapsed_bytes_ += page_count * kHugePageBytes;
}

}  // namespace orbitwarp
