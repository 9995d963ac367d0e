#pragma once

#include <array>
#include <bit>
#include <span>
#include <utility>

#include "base/large_vector.h"
#include "base/prefetch.h"
#include "results/trace/row_sort.h"

namespace orbitwarp {

/// Collects rows in any order, and sorts them in partitions of flows that each fit the cache.
template <typename Row>
class RowBuffer {
 public:
  RowBuffer(std::size_t flow_count, std::size_t max_row_count)
      : flow_shift_(std::bit_width(flow_count / kPartitionCount)), max_row_count_(max_row_count) {}

  bool is_empty() const { return rows_.empty(); }
  bool is_filled_to(double share) const { return rows_.size() >= share * max_row_count_; }
  bool is_full() const { return rows_.size() >= max_row_count_; }

  /// The caller sets the result, to a row of `flow`.
  Row& append_row(FlowId flow) {
    ++row_counts_[flow >> flow_shift_];
    // Growing by steps would touch twice the memory.
    if (rows_.size() == kSmallRowCount) rows_.reserve(max_row_count_);
    Row& row = rows_.emplace_back();
    prefetch_ahead(&row);
    return row;
  }

  /// Calls `consume(std::span<Row>)` for consecutive parts of the sorted rows, and removes them.
  void drain_sorted_rows(auto consume) {
    std::array offsets = std::exchange(row_counts_, {});
    const unsigned flow_shift = flow_shift_;
    std::uint32_t total = 0;
    for (std::uint32_t& offset : offsets) total += std::exchange(offset, total);
    partitioned_rows_.reserve(rows_.capacity());
    if (partitioned_rows_.size() < total) partitioned_rows_.resize(total);
    Row* const output = partitioned_rows_.data();
    for (const Row& row : rows_) {
      prefetch_ahead(&row);
      Row* const target = output + offsets[row.flow >> flow_shift]++;
      // There are more partitions than the hardware prefetcher follows.
      prefetch(target + kPrefetchDistance);
      *target = row;
    }
    rows_.clear();
    std::uint32_t first = 0;
    for (const std::uint32_t end : offsets) {
      if (end > first) consume(sorter_.sort_rows({output + first, output + end}));
      first = end;
    }
  }

 private:
  static constexpr std::size_t kPartitionCount = 256;
  static constexpr std::size_t kPrefetchDistance = 4;
  static constexpr std::size_t kSmallRowCount = 8192;

  unsigned flow_shift_;
  std::size_t max_row_count_;
  /// By partition.
  std::array<std::uint32_t, kPartitionCount> row_counts_{};
  LargeVector<Row> rows_;
  LargeVector<Row> partitioned_rows_;
  RowSorter<Row> sorter_;
};

}  // namespace orbitwarp
