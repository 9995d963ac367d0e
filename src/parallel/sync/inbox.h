#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/arena.h"
#include "parallel/sync/frame.h"

namespace orbitwarp {

/// A queue of frames in shared memory, with many senders and one receiver.
///
/// Senders append to one of two buffers, and the receiver swaps them. Unlike a ring, each buffer is
/// refilled from its start, so a large capacity costs neither cache nor memory until it is used.
class alignas(kCacheLineBytes) Inbox {
 public:
  Inbox(Arena& shared_arena, std::size_t capacity_bytes);

  std::size_t get_capacity_bytes() const { return capacity_bytes_; }

  /// Room for one frame. The receiver waits until it is committed.
  struct Reservation {
    std::span<char> bytes;
    std::atomic<std::uint64_t>* written_bytes;

    void write_frame(const Frame& frame) const;
    void commit() const { written_bytes->fetch_add(bytes.size()); }
  };

  /// Empty if the inbox is full. Throws Error if the frame exceeds the capacity.
  std::optional<Reservation> try_reserve(const Frame& frame);

  /// The three steps at once. Returns false if the inbox is full.
  bool try_send(const Frame& frame);

  bool is_empty() const { return reservation_.load() < 2; }

  /// Calls `visit(Frame)` for at least all frames that were committed before this call.
  template <typename Visit>
  void receive(Visit visit) {
    if (!is_empty()) for_each_frame(swap_buffers(), visit);
  }

 private:
  ByteView swap_buffers();

  /// Twice the bytes reserved in the active buffer, plus the index of that buffer.
  std::atomic<std::uint64_t> reservation_ = 0;
  std::array<std::atomic<std::uint64_t>, 2> written_bytes_{};
  std::array<char*, 2> buffers_;
  std::size_t capacity_bytes_;
};

}  // namespace orbitwarp
