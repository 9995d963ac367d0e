#include "parallel/sync/inbox.h"

#include <thread>

#include "base/prefetch.h"

namespace orbitwarp {
namespace {

/// The hardware prefetcher follows a longer range by itself.
void for_each_leading_line(std::span<const char> bytes, void (*visit)(const void*)) {
  constexpr std::size_t kMaxBytes = 4096;
  for (std::size_t offset = 0; offset < std::min(bytes.size(), kMaxBytes);
       offset += kCacheLineBytes) {
    visit(&bytes[offset]);
  }
}

}  // namespace

Inbox::Inbox(Arena& shared_arena, std::size_t capacity_bytes)
    : buffers_{shared_arena.allocate<char>(capacity_bytes).data(),
               shared_arena.allocate<char>(capacity_bytes).data()},
      capacity_bytes_(capacity_bytes) {}

std::optional<Inbox::Reservation> Inbox::try_reserve(const Frame& frame) {
  const std::size_t frame_bytes = sizeof(FrameHeader) + frame.payload.size();
  if (frame_bytes > capacity_bytes_) {
    throw Error("a frame has {} bytes; the inbox holds {}", frame_bytes, capacity_bytes_);
  }
  std::uint64_t reservation = reservation_.load();
  do {
    if (reservation / 2 + frame_bytes > capacity_bytes_) return std::nullopt;
  } while (!reservation_.compare_exchange_weak(reservation, reservation + 2 * frame_bytes));

  const std::span bytes(buffers_[reservation % 2] + reservation / 2, frame_bytes);
  for_each_leading_line(bytes, prefetch_for_writing);
  return Reservation{bytes, &written_bytes_[reservation % 2]};
}

void Inbox::Reservation::write_frame(const Frame& frame) const {
  const FrameHeader header = frame.make_header();
  std::memcpy(bytes.data(), &header, sizeof header);
  frame.payload.copy(bytes.data() + sizeof header, frame.payload.size());
  prefetch_for_writing(written_bytes);
}

bool Inbox::try_send(const Frame& frame) {
  const std::optional<Reservation> reservation = try_reserve(frame);
  if (!reservation) return false;
  reservation->write_frame(frame);
  reservation->commit();
  return true;
}

ByteView Inbox::swap_buffers() {
  const std::uint64_t buffer = reservation_.load() % 2;
  const std::uint64_t reserved_bytes = reservation_.exchange(1 - buffer) / 2;
  // A sender is within a memcpy of finishing, unless it was preempted or stopped.
  constexpr unsigned kSpinCount = 20'000;
  for (unsigned attempt = 0; written_bytes_[buffer].load() != reserved_bytes; ++attempt) {
    if (attempt > kSpinCount) {
      std::this_thread::sleep_for(std::chrono::microseconds(attempt - kSpinCount));
    }
  }
  for_each_leading_line({buffers_[buffer], reserved_bytes}, prefetch);
  written_bytes_[buffer].store(0, std::memory_order_relaxed);
  return {buffers_[buffer], reserved_bytes};
}

}  // namespace orbitwarp
