#pragma once

#include <cstdint>
#include <cstring>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/large_vector.h"

namespace orbitwarp {

/// The user of an Outbox numbers its receivers from 0.
using ReceiverIndex = std::uint32_t;

/// Collects records by receiver, so that each receiver gets one frame per flush.
class Outbox {
 public:
  explicit Outbox(std::size_t receiver_count) : buffers_(receiver_count) {}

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
  void for_each_receiver(Visit visit) const {
    for (const ReceiverIndex receiver : receivers_) {
      const Buffer& buffer = buffers_[receiver];
      if (buffer.size_bytes > 0)
        visit(receiver, ByteView(buffer.storage.data(), buffer.size_bytes));
    }
  }

  void clear() {
    std::erase_if(receivers_, [this](ReceiverIndex receiver) {
      Buffer& buffer = buffers_[receiver];
      if (std::exchange(buffer.size_bytes, 0) == 0) buffer.limit_bytes = 0;
      return buffer.limit_bytes == 0;
    });
    size_bytes_ = 0;
  }

  template <typename Send>
  void flush(Send send) {
    for_each_receiver(send);
    clear();
  }

 private:
  struct Buffer {
    LargeVector<char> storage;
    std::size_t size_bytes = 0;
    /// The size of `storage`, or 0 if the receiver is not listed.
    std::size_t limit_bytes = 0;
  };

  [[gnu::noinline]] void extend_buffer(ReceiverIndex receiver, std::size_t size_bytes) {
    Buffer& buffer = buffers_[receiver];
    if (buffer.limit_bytes == 0) receivers_.push_back(receiver);
    if (buffer.size_bytes + size_bytes > buffer.storage.size())
      buffer.storage.resize(2 * buffer.size_bytes + size_bytes);
    buffer.limit_bytes = buffer.storage.size();
  }

  std::vector<Buffer> buffers_;
  /// Those with records now or before the last flush, so that a regular one takes no branch.
  std::vector<ReceiverIndex> receivers_;
  std::size_t size_bytes_ = 0;
};

}  // namespace orbitwarp
