#pragma once

#include <algorithm>
#include <bit>
#include <numeric>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "results/trace/row_codecs.h"

namespace orbitwarp {

/// The flow and the sequence of a row.
template <typename Row>
std::array<std::uint64_t, 2> get_sort_keys(const Row& row) {
  return {row.flow, RowCodec<Row>::get_sequence(row)};
}

// A PacketEnd has the order of its PacketRecord.
inline std::array<std::uint64_t, 2> get_sort_keys(const PacketEnd& packet) {
  return {packet.get_flow(), packet.get_packet()};
}
inline bool is_row_before(const PacketEnd& left, const PacketEnd& right) {
  return left.key < right.key;
}

/// Orders rows as is_row_before does, with a most-significant-digit radix sort whose digits adapt
/// to the range of the keys. It is stable, so rows that arrived in time order are mostly sorted
/// once they are grouped by flow.
template <typename Row>
class RowSorter {
 public:
  /// Returns the sorted rows, which are valid until the next call. Overwrites `rows`.
  std::span<Row> sort_rows(std::span<Row> rows) {
    if (scratch_.size() < rows.size()) scratch_.resize(rows.size());
    return sort_range(rows, std::span(scratch_).first(rows.size()));
  }

 private:
  static constexpr unsigned kMaxDigitBits = 12;
  /// An insertion sort gives up beyond this many moves per row that it has passed.
  static constexpr std::size_t kMaxMovesPerRow = 6;

  /// Returns whichever of `rows` and `scratch` holds the result.
  static std::span<Row> sort_range(std::span<Row> rows, std::span<Row> scratch) {
    if (try_insertion_sort(rows)) return rows;
    const bool is_distributed =
        try_distribute(rows, scratch, [](const Row& row) { return get_sort_keys(row)[0]; }) ||
        try_distribute(rows, scratch, [](const Row& row) { return get_sort_keys(row)[1]; });
    return is_distributed ? scratch : rows;
  }

  static bool try_insertion_sort(std::span<Row> rows) {
    std::size_t move_count = 0;
    for (std::size_t index = 1; index < rows.size(); ++index) {
      if (!is_row_before(rows[index], rows[index - 1])) continue;
      const Row row = rows[index];
      std::size_t target = index;
      for (; target > 0 && is_row_before(row, rows[target - 1]); --target) {
        rows[target] = rows[target - 1];
      }
      rows[target] = row;
      move_count += index - target;
      if (move_count > kMaxMovesPerRow * index) return false;
    }
    return true;
  }

  /// Sorts `rows` into `output`, unless all have the same key.
  static bool try_distribute(std::span<Row> rows, std::span<Row> output, auto get_key) {
    std::uint64_t min_key = get_key(rows.front());
    std::uint64_t max_key = min_key;
    for (const Row& row : rows) {
      prefetch_ahead(&row);
      min_key = std::min(min_key, get_key(row));
      max_key = std::max(max_key, get_key(row));
    }
    if (min_key == max_key) return false;

    const int digit_bits = std::min<int>(std::bit_width(rows.size()) + 1, kMaxDigitBits);
    const int shift = std::max(static_cast<int>(std::bit_width(max_key - min_key)) - digit_bits, 0);
    std::vector<std::uint32_t> offsets(((max_key - min_key) >> shift) + 1);
    for (const Row& row : rows) ++offsets[(get_key(row) - min_key) >> shift];
    std::uint32_t total = 0;
    for (std::uint32_t& offset : offsets) total += std::exchange(offset, total);
    for (const Row& row : rows) output[offsets[(get_key(row) - min_key) >> shift]++] = row;

    if (try_insertion_sort(output)) return true;
    std::uint32_t begin = 0;
    for (const std::uint32_t end : offsets) {
      const std::span group = output.subspan(begin, end - begin);
      const std::span sorted = sort_range(group, rows.subspan(begin, end - begin));
      if (sorted.data() != group.data()) std::ranges::copy(sorted, group.begin());
      begin = end;
    }
    return true;
  }

  std::vector<Row> scratch_;
};

}  // namespace orbitwarp
