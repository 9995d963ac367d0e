#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"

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

  void add(ReceiverIndex receiver, ByteView record) {
    if (buffers_[receiver].empty()) receivers_.push_back(receiver);
    buffers_[receiver].append(record);
    size_bytes_ += record.size();
  }

  std::size_t get_size_bytes() const { return size_bytes_; }

  /// Calls `visit(receiver, records)` for each receiver with records.
  template <typename Visit>
  void for_each_receiver(Visit visit) const {
    for (const ReceiverIndex receiver : receivers_) visit(receiver, ByteView(buffers_[receiver]));
  }

  void clear() {
    for (const ReceiverIndex receiver : receivers_) buffers_[receiver].clear();
    receivers_.clear();
    size_bytes_ = 0;
  }

  template <typename Send>
  void flush(Send send) {
    for_each_receiver(send);
    clear();
  }

 private:
  std::vector<Bytes> buffers_;
  std::vector<ReceiverIndex> receivers_;
  std::size_t size_bytes_ = 0;
};

}  // namespace orbitwarp
