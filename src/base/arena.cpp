#include "base/arena.h"

#include <sys/mman.h>

#include "base/errors.h"
#include "base/huge_pages.h"

namespace orbitwarp {

Arena::Arena(std::size_t capacity_bytes, Sharing sharing) : capacity_bytes_(capacity_bytes) {
  constexpr std::size_t kSmallPageBytes = 256 << 10;
  const bool is_private = sharing == Sharing::kPrivate;
  const bool uses_huge_pages = is_private && capacity_bytes > kSmallPageBytes;
  const bool is_aligned = uses_huge_pages && has_early_huge_pages();
  if (is_aligned) capacity_bytes_ = round_up(capacity_bytes, kHugePageBytes);
  const std::size_t padding_bytes = is_aligned ? kHugePageBytes : 0;
  void* mapping =
      mmap(nullptr, capacity_bytes_ + padding_bytes, PROT_READ | PROT_WRITE,
           (is_private ? MAP_PRIVATE : MAP_SHARED) | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) throw_system_error(fmt::format("cannot map {} bytes", capacity_bytes));
  base_ = static_cast<char*>(mapping);
  if (is_aligned) {
    const std::size_t offset = -reinterpret_cast<std::uintptr_t>(base_) % kHugePageBytes;
    if (offset > 0) munmap(base_, offset);
    base_ += offset;
    munmap(base_ + capacity_bytes_, padding_bytes - offset);
  }
  const std::size_t small_bytes = is_aligned ? 0 : kSmallPageBytes;
  if (uses_huge_pages) madvise(base_ + small_bytes, capacity_bytes_ - small_bytes, MADV_HUGEPAGE);
}

Arena::~Arena() { munmap(base_, capacity_bytes_); }

void* Arena::allocate_bytes(std::size_t size_bytes) {
  const std::size_t padded_bytes = round_up(size_bytes, kCacheLineBytes);
  if (padded_bytes > capacity_bytes_ - used_bytes_) {
    throw Error("cannot allocate {} bytes: {} of the arena's {} bytes are in use", size_bytes,
                used_bytes_, capacity_bytes_);
  }
  return base_ + std::exchange(used_bytes_, used_bytes_ + padded_bytes);
}

}  // namespace orbitwarp
