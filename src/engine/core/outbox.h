#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <utility>
#include <vector>

#include "base/block_pool.h"
#include "base/bytes.h"

namespace orbitwarp {

/// The user of an Outbox numbers its receivers from 0.
using ReceiverIndex = std::uint32_t;

/// Collects records by receiver, so that each receiver gets one frame per flush.
class Outbox {
 public:
  /// The first `held_count` receivers are *held*: a flush may leave their records for a later one.
  explicit Outbox(std::size_t receiver_count, std::size_t held_count = 0)
      : buffers_(receiver_count), held_count_(held_count) {}

  void reserve_receivers(std::size_t count) {
    if (count > buffers_.size()) buffers_.resize(count);
  }

  /// Adds a record, which the caller must set. The first one starts on a cache line.
  char* allocate(ReceiverIndex receiver, std::size_t size_bytes) {
    Buffer& buffer = buffers_[receiver];
    if (buffer.size_bytes + size_bytes > buffer.limit_bytes) [[unlikely]] {
      extend_buffer(receiver, size_bytes);
    }
    size_bytes_ += size_bytes;
    return buffer.storage.data() + std::exchange(buffer.size_bytes, buffer.size_bytes + size_bytes);
  }

  void add(ReceiverIndex receiver, ByteView record) {
    std::memcpy(allocate(receiver, record.size()), record.data(), record.size());
  }

  std::size_t get_size_bytes() const { return size_bytes_; }

  /// Calls `visit(receiver, records)` for each receiver with records.
  template <typename Visit>
  void for_each_receiver(Visit visit, bool includes_held = true) const {
    for (const auto& receivers : std::span(receivers_).first(includes_held ? 2 : 1)) {
      for (const ReceiverIndex receiver : receivers) {
        const Buffer& buffer = buffers_[receiver];
        if (buffer.size_bytes > 0)
          visit(receiver, ByteView(buffer.storage.data(), buffer.size_bytes));
      }
    }
  }

  void clear(bool includes_held = true) {
    for (auto& receivers : std::span(receivers_).first(includes_held ? 2 : 1)) {
      std::erase_if(receivers, [this](ReceiverIndex receiver) {
        Buffer& buffer = buffers_[receiver];
        size_bytes_ -= buffer.size_bytes;
        if (std::exchange(buffer.size_bytes, 0) == 0) buffer.limit_bytes = 0;
        return buffer.limit_bytes == 0;
      });
    }
  }

  template <typename Send>
  void flush(Send send) {
    for_each_receiver(send);
    clear();
  }

 private:
  struct Buffer {
    PooledVector<char> storage;
    std::size_t size_bytes = 0;
    /// The size of `storage`, or 0 if the receiver is not listed.
    std::size_t limit_bytes = 0;
  };

  [[gnu::noinline]] void extend_buffer(ReceiverIndex receiver, std::size_t size_bytes) {
    Buffer& buffer = buffers_[receiver];
    if (buffer.limit_bytes == 0) receivers_[receiver < held_count_ ? 1 : 0].push_back(receiver);
    if (buffer.size_bytes + size_bytes > buffer.storage.size())
      buffer.storage.resize(2 * buffer.size_bytes + size_bytes);
    buffer.limit_bytes = buffer.storage.size();
  }

  std::vector<Buffer> buffers_;
  std::size_t held_count_;
  /// Those with records now or before the last flush, so that a regular one takes no branch. The
  /// held ones are in the second list.
  std::array<std::vector<ReceiverIndex>, 2> receivers_;
  std::size_t size_bytes_ = 0;
};

}  // namespace orbitwarp
