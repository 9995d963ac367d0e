#pragma once

#include "base/arena.h"
#include "base/bytes.h"

namespace orbitwarp {

/// Starts loading the cache line at `address`, which need not be valid.
inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  // GCC takes a function that only prefetches to have no effect, and deletes the calls to it.
  asm volatile("");
}

/// For a pass over a large array. The hardware prefetcher stops at the end of each page.
inline void prefetch_ahead(const void* element) {
  constexpr std::size_t kDistanceBytes = 2048;
  prefetch(static_cast<const char*>(element) + kDistanceBytes);
}

/// Starts loading every cache line that overlaps `bytes`.
inline void prefetch_bytes(ByteView bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    prefetch(&bytes[offset]);
  }
  if (!bytes.empty()) prefetch(&bytes.back());
}

void prefetch_object(const auto& object) {
  const char* const first = reinterpret_cast<const char*>(&object);
#pragma GCC unroll 16
  for (std::size_t offset = 0; offset < sizeof object; offset += kCacheLineBytes)
    prefetch(first + offset);
  prefetch(first + sizeof object - 1);
}

/// Starts loading the cache lines from `kFirstLine` to `kEndLine` of an object that starts on one.
template <std::size_t kFirstLine, std::size_t kEndLine>
void prefetch_lines(const void* object) {
#pragma GCC unroll 16
  for (std::size_t line = kFirstLine; line < kEndLine; ++line) {
    // Integer arithmetic is defined for a null `object` too.
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    prefetch(reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(object) +
                                           line * kCacheLineBytes));
  }
}

/// Starts taking a line from the other cores' caches. Processors without the instruction ignore it.
inline void prefetch_for_writing(const void* address) {
  asm volatile("prefetchw (%0)" : : "r"(address));
}

}  // namespace orbitwarp
