#pragma once

#include <vector>

#include "base/bytes.h"
#include "engine/node_map.h"

namespace orbitwarp {

/// Collects records by receiver, so that each receiver gets one frame per flush.
class Outbox {
 public:
  explicit Outbox(const MachineLayout& layout)
      : layout_(layout), buffers_(layout.get_partition_count()) {}

  /// Does nothing if `receiver` is kNoPartition.
  void add(PartitionIndex receiver, ByteView record) {
    if (receiver == kNoPartition) return;
    if (buffers_[receiver].empty()) receivers_.push_back(receiver);
    buffers_[receiver].append(record);
    size_bytes_ += record.size();
  }

  void add(const MachineSet& machines, ByteView record) {
    for (std::size_t machine = machines._Find_first(); machine < machines.size();
         machine = machines._Find_next(machine)) {
      add(layout_.get_machine_partition(machine), record);
    }
  }

  std::size_t get_size_bytes() const { return size_bytes_; }

  /// Calls `visit(receiver, records)` for each receiver with records.
  template <typename Visit>
  void for_each_receiver(Visit visit) const {
    for (const PartitionIndex receiver : receivers_) visit(receiver, ByteView(buffers_[receiver]));
  }

  void clear() {
    for (const PartitionIndex receiver : receivers_) buffers_[receiver].clear();
    receivers_.clear();
    size_bytes_ = 0;
  }

  template <typename Send>
  void flush(Send send) {
    for_each_receiver(send);
    clear();
  }

 private:
  MachineLayout layout_;
  std::vector<Bytes> buffers_;
  std::vector<PartitionIndex> receivers_;
  std::size_t size_bytes_ = 0;
};

}  // namespace orbitwarp
