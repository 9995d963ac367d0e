#pragma once

#include <bit>
#include <cstddef>
#include <span>
#include <vector>

namespace orbitwarp {

/// Collects rows, partitioned by ranges of flows so that each partition can be sorted in the cache.
template <typename Row>
class RowBuffer {
 public:
  RowBuffer(std::size_t flow_count, std::size_t max_row_count)
      : flow_shift_(std::bit_width(flow_count / kMaxPartitions)),
        max_row_count_(max_row_count),
        partitions_((flow_count >> flow_shift_) + 1),
        taken_partitions_(partitions_.size()) {}

  bool is_empty() const { return row_count_ == 0; }
  bool is_full() const { return row_count_ >= max_row_count_; }

  void add_row(const Row& row) {
    std::vector<Row>& rows = partitions_[row.flow >> flow_shift_];
    rows.push_back(row);
    // There are more partitions than the hardware prefetcher follows.
    __builtin_prefetch(reinterpret_cast<const char*>(&rows.back()) + kPrefetchBytes, 1);
    ++row_count_;
  }

  /// Removes all rows, and returns them by partition in the order of flows. They stay valid until
  /// release_partitions, which must precede the next call.
  std::span<std::vector<Row>> take_partitions() {
    partitions_.swap(taken_partitions_);
    row_count_ = 0;
    has_taken_partitions_ = true;
    return taken_partitions_;
  }

  bool has_taken_partitions() const { return has_taken_partitions_; }

  void release_partitions() {
    std::size_t capacity = 0;
    for (std::vector<Row>& rows : taken_partitions_) {
      rows.clear();
      capacity += rows.capacity();
    }
    // Growth doubles a capacity, so more than that is left over from flows that are idle now.
    if (capacity > 3 * max_row_count_)
      taken_partitions_ = decltype(partitions_)(partitions_.size());
    // A caller that never adds rows meanwhile needs the memory of only one set.
    if (row_count_ == 0) partitions_.swap(taken_partitions_);
    has_taken_partitions_ = false;
  }

 private:
  static constexpr std::size_t kMaxPartitions = 256;
  static constexpr std::size_t kPrefetchBytes = 192;

  unsigned flow_shift_;
  std::size_t row_count_ = 0;
  std::size_t max_row_count_;
  std::vector<std::vector<Row>> partitions_;
  std::vector<std::vector<Row>> taken_partitions_;
  bool has_taken_partitions_ = false;
};

}  // namespace orbitwarp
