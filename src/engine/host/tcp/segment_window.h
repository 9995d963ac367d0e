#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <memory>

#include "engine/host/tcp/pooled_state.h"
#include "engine/host/tcp/state_archive.h"
#include "engine/host/tcp/tcp_header.h"

namespace orbitwarp {

/// One entry for each number in [begin, end), in a ring buffer. The first
/// `kInlineCapacity` entries lie inside the object, so a small window adds no dependent cache miss.
template <typename Entry, std::uint32_t kInlineCapacity>
class SegmentWindow {
 public:
  static_assert(std::has_single_bit(kInlineCapacity));

  SegmentWindow() = default;
  SegmentWindow(const SegmentWindow&) = delete;
  SegmentWindow& operator=(const SegmentWindow&) = delete;

  SegmentNumber get_begin() const { return begin_; }
  SegmentNumber get_end() const { return begin_ + size_; }
  std::int32_t get_size() const { return size_; }

  Entry& operator[](SegmentNumber segment) { return entries_[segment & mask_]; }
  const Entry& operator[](SegmentNumber segment) const { return entries_[segment & mask_]; }

  void push_back(const Entry& entry) {
    if (size_ > mask_) [[unlikely]] {
      reserve(size_ + 1);
    }
    (*this)[begin_ + size_++] = entry;
  }

  /// Requires `segment >= begin`.
  void erase_before(SegmentNumber segment) {
    size_ = std::max(get_end(), segment) - segment;
    begin_ = segment;
  }

  /// Returns to the inline entries if the window is empty.
  void release_memory() {
    if (size_ > 0) return;
    heap_entries_.reset();
    entries_ = inline_entries_;
    mask_ = kInlineCapacity - 1;
  }

  /// Restoring requires an empty window.
  void serialize_state(TcpStateArchive& archive) {
    std::int32_t size = size_;
    archive(begin_, size);
    if (size > mask_ + 1) reserve(size);
    size_ = size;
    for (SegmentNumber segment = begin_; segment < get_end(); ++segment) archive((*this)[segment]);
  }

 private:
  using HeapEntries = std::unique_ptr<Entry[], PoolDeleter>;

  [[gnu::noinline]] void reserve(std::uint32_t entry_count) {
    const std::int32_t mask = std::bit_ceil(entry_count) - 1;
    const std::size_t size_bytes = (mask + 1) * sizeof(Entry);
    HeapEntries entries(static_cast<Entry*>(PooledState::operator new(size_bytes)), {size_bytes});
    for (SegmentNumber segment = begin_; segment < get_end(); ++segment) {
      entries[segment & mask] = (*this)[segment];
    }
    heap_entries_ = std::move(entries);
    entries_ = heap_entries_.get();
    mask_ = mask;
  }

  Entry* entries_ = inline_entries_;
  SegmentNumber begin_ = 0;
  std::int32_t size_ = 0;
  std::int32_t mask_ = kInlineCapacity - 1;
  Entry inline_entries_[kInlineCapacity];
  HeapEntries heap_entries_;
};

}  // namespace orbitwarp
