#pragma once

#include <algorithm>
#include <cstddef>
#include <memory>
#include <ranges>
#include <span>
#include <type_traits>

namespace orbitwarp {

inline constexpr std::size_t kCacheLineBytes = 64;
inline constexpr std::size_t kHugePageBytes = 2 << 20;

constexpr std::size_t round_up(std::size_t value, std::size_t multiple) {
  return (value + multiple - 1) / multiple * multiple;
}

/// A bump allocator over one anonymous mapping. Only touched pages use memory, and every
/// allocation starts on a cache line. Destructors never run. Not thread-safe.
class Arena {
 public:
  enum class Sharing {
    /// Private to the process, and on transparent huge pages after the first 256 KiB, or see
    /// enable_early_huge_pages.
    kPrivate,
    /// Visible at the same address in processes forked later. It has no name in the file system,
    /// so it disappears with the last of them.
    kSharedWithChildren,
    /// The same, but beyond 2 MiB all allocations use memory at once, on huge pages. Each child
    /// then takes one page fault instead of dozens, and rarely misses the TLB.
    kSharedOnHugePages,
  };

  explicit Arena(std::size_t capacity_bytes, Sharing sharing = Sharing::kPrivate);
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;
  ~Arena();

  /// Storage for `count` elements with unspecified contents.
  template <typename Element>
  std::span<Element> allocate(std::size_t count) {
    static_assert(std::is_trivially_destructible_v<Element>);
    return {static_cast<Element*>(allocate_bytes(count * sizeof(Element))), count};
  }

  /// `count` elements, each constructed from `arguments`.
  template <typename Element, typename... Arguments>
  std::span<Element> construct(std::size_t count, Arguments&&... arguments) {
    const std::span<Element> elements = allocate<Element>(count);
    for (Element& element : elements) std::construct_at(&element, arguments...);
    return elements;
  }

  template <std::ranges::sized_range Range>
  auto copy(const Range& range) {
    const auto elements = allocate<std::ranges::range_value_t<Range>>(std::ranges::size(range));
    std::ranges::copy(range, elements.begin());
    return elements;
  }

  /// Invalidates all allocations and keeps their pages for reuse.
  void reset() { used_bytes_ = 0; }

 private:
  void* allocate_bytes(std::size_t size_bytes);
  void collapse_used_pages();

  Sharing sharing_;
  char* base_;
  std::size_t capacity_bytes_;
  std::size_t collapsed_bytes_ = 0;
  std::size_t used_bytes_ = 0;
};

}  // namespace orbitwarp
