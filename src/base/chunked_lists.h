#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "base/arena.h"
#include "base/growing_mapping.h"
#include "base/prefetch.h"

namespace orbitwarp {

/// Many append-only lists that share a pool of chunks. The chunk that was freed last, and so is
/// still in the cache, is reused first. An empty list holds no chunk.
template <typename Element, std::size_t kChunkBytes>
class ChunkedLists {
 public:
  static constexpr std::size_t kChunkLength = kChunkBytes / sizeof(Element);
  static_assert(kChunkBytes % sizeof(Element) == 0 && 4096 % kChunkBytes == 0);

  /// All lists must be empty.
  void resize(std::size_t list_count) {
    tails_.resize(list_count);
    first_chunks_.resize(list_count);
  }

  std::size_t get_list_count() const { return tails_.size(); }
  bool is_empty(std::size_t list) const { return tails_[list] == nullptr; }
  /// An upper bound of the number of elements in all lists, which is 0 if there is none.
  std::size_t get_used_capacity() const {
    return (next_chunks_.size() - free_chunks_.size()) * kChunkLength;
  }

  /// A local copy stays in registers during a loop. It is valid until resize.
  class Appender {
   public:
    explicit Appender(ChunkedLists& lists) : lists_(lists), tails_(lists.tails_.data()) {}

    /// Returns a new last element with an unspecified value.
    Element& append(std::size_t list) const {
      Element* element = tails_[list];
      if (reinterpret_cast<std::uintptr_t>(element) % kChunkBytes == 0) [[unlikely]] {
        element = lists_.add_chunk(list);
      }
      tails_[list] = element + 1;
      return *element;
    }

   private:
    ChunkedLists& lists_;
    Element** tails_;
  };

  Element& append(std::size_t list) { return Appender(*this).append(list); }

  /// Calls `visit(elements, next_elements)` for each chunk in order. The second argument is an
  /// address to prefetch.
  void for_each_chunk(std::size_t list, auto visit) const {
    if (is_empty(list)) return;
    Element* const tail = tails_[list];
    const std::uint32_t last_chunk = get_chunk(tail - 1);
    for (std::uint32_t chunk = first_chunks_[list];;) {
      Element* const first = get_elements(chunk);
      const bool is_last = chunk == last_chunk;
      if (!is_last) chunk = next_chunks_[chunk];
      visit(std::span(first, is_last ? tail : first + kChunkLength), get_elements(chunk));
      if (is_last) return;
    }
  }

  /// Starts loading the link of the chunk that has `ordinal` in its list. It reads the earlier
  /// ones.
  void prefetch_link(std::size_t list, std::size_t ordinal) const {
    // The links of a smaller pool stay in the cache.
    constexpr std::size_t kMinChunkCount = 8192;
    if (next_chunks_.size() < kMinChunkCount || is_empty(list)) return;
    std::uint32_t chunk = first_chunks_[list];
    for (; ordinal > 0; --ordinal) chunk = next_chunks_[chunk];
    prefetch(&next_chunks_[chunk]);
  }

  void clear(std::size_t list) {
    for_each_chunk(list, [this](std::span<Element> elements, const Element*) {
      free_chunks_.push_back(get_chunk(elements.data()));
    });
    tails_[list] = nullptr;
  }

  /// Touches one huge page of the `spare_bytes` that the pool will grow into next, and returns
  /// false if all have been touched. A page fault can stall all workers for milliseconds, so they
  /// had better take theirs at the same time.
  bool prefault_memory(std::size_t spare_bytes) {
    constexpr std::size_t kPageBytes = 4096;
    if (mapped_bytes_ >= next_chunks_.size() * kChunkBytes + spare_bytes) return false;
    auto* const bytes = static_cast<volatile char*>(extend_mapping(kHugePageBytes));
    for (std::size_t offset = 0; offset < kHugePageBytes; offset += kPageBytes) bytes[offset] = 0;
    return true;
  }
  /// The same with a few huge pages, unless the pool is small.
  bool prefault_memory() {
    return next_chunks_.size() * kChunkBytes >= kHugePageBytes / 2 &&
           prefault_memory(2 * kHugePageBytes);
  }

 private:
  void* extend_mapping(std::size_t size_bytes) {
    mapped_bytes_ += size_bytes;
    return mapping_.append_bytes(size_bytes);
  }
  std::uint32_t get_chunk(const Element* element) const { return (element - pool_) / kChunkLength; }
  Element* get_elements(std::uint32_t chunk) const { return pool_ + chunk * kChunkLength; }

  [[gnu::noinline]] Element* add_chunk(std::size_t list) {
    if (free_chunks_.empty()) {
      if (next_chunks_.size() * kChunkBytes == mapped_bytes_) extend_mapping(kChunkBytes);
      free_chunks_.push_back(next_chunks_.size());
      next_chunks_.emplace_back();
    }
    const std::uint32_t chunk = free_chunks_.back();
    free_chunks_.pop_back();
    next_chunks_[chunk] = chunk;
    (is_empty(list) ? first_chunks_[list] : next_chunks_[get_chunk(tails_[list] - 1)]) = chunk;
    return get_elements(chunk);
  }

  GrowingMapping mapping_;
  std::size_t mapped_bytes_ = 0;
  Element* pool_ = static_cast<Element*>(mapping_.append_bytes(0));
  /// By list: the end of its elements, or null.
  std::vector<Element*> tails_;
  std::vector<std::uint32_t> first_chunks_;
  /// By chunk. The last one of a list refers to itself.
  std::vector<std::uint32_t> next_chunks_;
  std::vector<std::uint32_t> free_chunks_;
};

}  // namespace orbitwarp
