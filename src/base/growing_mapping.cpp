#include "base/growing_mapping.h"

#include <sys/mman.h>

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/arena.h"
#include "base/errors.h"
#include "base/huge_pages.h"

namespace orbitwarp {
namespace {

/// See enable_early_huge_pages.
constexpr std::size_t kSmallPageBytes = kHugePageBytes;
constexpr std::size_t kInitialBytes = kSmallPageBytes + kHugePageBytes;

/// An address that is followed by kMaxBytes of free address space. From 48 to 64 TiB, neither the
/// kernel's layouts nor AddressSanitizer place anything.
void* choose_address() {
#ifdef __SANITIZE_THREAD__
  // ThreadSanitizer has its metadata there, but leaves the first 512 GiB to the program.
  constexpr std::uintptr_t kFirstAddress = GrowingMapping::kMaxBytes;
  constexpr std::uintptr_t kRegionCount = 30;
#else
  constexpr std::uintptr_t kFirstAddress = std::uintptr_t{48} << 40;
  constexpr std::uintptr_t kRegionCount = 1024;
#endif
  static std::atomic<std::uintptr_t> region_index = 0;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<void*>(kFirstAddress +
                                 region_index++ % kRegionCount * GrowingMapping::kMaxBytes);
}

}  // namespace

GrowingMapping::GrowingMapping()
    : base_(static_cast<char*>(mmap(choose_address(), kInitialBytes, PROT_READ | PROT_WRITE,
                                    MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0))),
      mapped_bytes_(kInitialBytes) {
  if (base_ == MAP_FAILED) throw_system_error(fmt::format("cannot map {} bytes", kInitialBytes));
  const std::size_t small_bytes = has_early_huge_pages() ? 0 : kSmallPageBytes;
  madvise(base_ + small_bytes, kInitialBytes - small_bytes, MADV_HUGEPAGE);
}

GrowingMapping::~GrowingMapping() { munmap(base_, mapped_bytes_); }

void* GrowingMapping::append_bytes(std::size_t size_bytes) {
  if (size_bytes > kMaxBytes - used_bytes_)
    throw Error("cannot grow a mapping beyond its limit of {} bytes", kMaxBytes);
  for (; used_bytes_ + size_bytes > mapped_bytes_; mapped_bytes_ *= 2) {
    const std::size_t old_bytes = mapped_bytes_ - kSmallPageBytes;
    if (mremap(base_ + kSmallPageBytes, old_bytes, old_bytes + mapped_bytes_, 0) == MAP_FAILED)
      throw_system_error(fmt::format("cannot grow a mapping to {} bytes", 2 * mapped_bytes_));
  }
  return base_ + std::exchange(used_bytes_, used_bytes_ + size_bytes);
}

}  // namespace orbitwarp
