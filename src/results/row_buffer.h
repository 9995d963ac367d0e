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
        partitions_((flow_count >> flow_shift_) + 1) {}

  bool is_empty() const { return row_count_ == 0; }
  bool is_filled_to(double share) const { return row_count_ >= share * max_row_count_; }
  bool is_full() const { return row_count_ >= max_row_count_; }

  /// The caller sets the result.
  Row& append_row(std::size_t flow) {
    std::vector<Row>& rows = partitions_[flow >> flow_shift_];
    Row& row = rows.emplace_back();
    // There are more partitions than the hardware prefetcher follows.
    __builtin_prefetch(reinterpret_cast<const char*>(&row) + kPrefetchBytes, 1);
    ++row_count_;
    return row;
  }

  /// Calls `consume(std::span<Row>)` for each partition in the order of flows, and removes all
  /// rows.
  void drain_partitions(auto consume) {
    std::size_t capacity = 0;
    for (std::vector<Row>& rows : partitions_) {
      if (!rows.empty()) consume(std::span(rows));
      rows.clear();
      capacity += rows.capacity();
    }
    // Growth doubles a capacity, so more than that is left over from flows that are idle now.
    if (capacity > 3 * max_row_count_) partitions_ = decltype(partitions_)(partitions_.size());
    row_count_ = 0;
  }

 private:
  static constexpr std::size_t kMaxPartitions = 256;
  static constexpr std::size_t kPrefetchBytes = 192;

  unsigned flow_shift_;
  std::size_t row_count_ = 0;
  std::size_t max_row_count_;
  std::vector<std::vector<Row>> partitions_;
};

}  // namespace orbitwarp
