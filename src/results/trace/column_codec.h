// Pages: columns of integers, each stored in about as many bits as it has.
//
// The encoder and the decoder have the same code_* functions. A format is therefore written once,
// as a template over the coder: with an encoder it reads its fields, with a decoder it sets them.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <vector>

#include "base/bytes.h"

namespace orbitwarp {

/// The code_* functions of an encoder that has append_value. Arithmetic on values and predictions
/// is modulo 2^64, so every value can be stored.
template <typename Encoder>
class ValueEncoder {
 public:
  /// Stores and returns `condition`.
  bool code_flag(std::size_t column, bool condition) {
    append(column, condition ? 0 : 1);
    return condition;
  }
  /// Compact if `value` is a little above `base`.
  void code_offset(std::size_t column, auto value, std::uint64_t base = 0) {
    append(column, static_cast<std::uint64_t>(value) - base);
  }
  /// Compact if `value` is near `prediction`, on either side.
  void code_difference(std::size_t column, auto value, std::uint64_t prediction) {
    const std::uint64_t difference = static_cast<std::uint64_t>(value) - prediction;
    append(column, (difference << 1) ^ (0 - (difference >> 63)));
  }
  /// Stores nothing. The caller knows that the value equals the prediction.
  void code_known(auto /*value*/, auto /*prediction*/) {}

 private:
  friend Encoder;
  ValueEncoder() = default;

  void append(std::size_t column, std::uint64_t value) {
    static_cast<Encoder*>(this)->append_value(column, value);
  }
};

class ColumnEncoder : public ValueEncoder<ColumnEncoder> {
 public:
  explicit ColumnEncoder(std::size_t column_count) : columns_(column_count) {}

  void append_value(std::size_t column, std::uint64_t value) {
    *reserve_values(column, 1) = value;
    ++columns_[column].size;
  }

  /// Returns the end of a column, after which there is room for `count` values.
  std::uint64_t* reserve_values(std::size_t column, std::size_t count) {
    auto& [storage, size] = columns_[column];
    if (size + count > storage.size()) [[unlikely]] {
      storage.resize(2 * size + count);
    }
    return storage.data() + size;
  }
  void set_end(std::size_t column, const std::uint64_t* end) {
    columns_[column].size = end - columns_[column].storage.data();
  }

  /// Appends the page to `output`, and empties the columns.
  void finish_page(Bytes& output);

 private:
  struct Column {
    std::vector<std::uint64_t> storage;
    std::size_t size = 0;
  };

  std::vector<Column> columns_;
};

/// Appends at most `max_count` values to each column of an encoder, without a check for each.
template <std::size_t kColumnCount>
class ColumnCursors : public ValueEncoder<ColumnCursors<kColumnCount>> {
 public:
  ColumnCursors(ColumnEncoder& encoder, std::size_t max_count) : encoder_(encoder) {
#pragma GCC unroll 16
    for (std::size_t column = 0; column < kColumnCount; ++column)
      ends_[column] = encoder.reserve_values(column, max_count);
  }
  ColumnCursors(const ColumnCursors&) = delete;
  ColumnCursors& operator=(const ColumnCursors&) = delete;
  ~ColumnCursors() {
#pragma GCC unroll 16
    for (std::size_t column = 0; column < kColumnCount; ++column)
      encoder_.set_end(column, ends_[column]);
  }

  void append_value(std::size_t column, std::uint64_t value) { *ends_[column]++ = value; }

 private:
  ColumnEncoder& encoder_;
  std::array<std::uint64_t*, kColumnCount> ends_{};
};

/// Throws Error on a malformed page, and on reading past the end of a column.
class ColumnDecoder {
 public:
  ColumnDecoder() = default;
  ColumnDecoder(Bytes page, std::size_t column_count);

  std::size_t count_remaining_values(std::size_t column) const {
    return columns_[column].end_width_index - columns_[column].width_index;
  }
  std::size_t get_memory_bytes() const { return page_.size() + widths_.size(); }

  std::uint64_t read_value(std::size_t column_index) {
    Column& column = columns_[column_index];
    if (column.width_index == column.end_width_index) throw_malformed_page();
    const unsigned width = widths_[column.width_index++];
    if (width == 0) return 0;
    const unsigned bit_count = width - 1;
    std::uint64_t mantissa = load_bits(column.bit_offset);
    if (bit_count > 56) [[unlikely]] {
      mantissa |= load_bits(column.bit_offset + 32) << 32;
    }
    column.bit_offset += bit_count;
    return (mantissa & ((1ULL << bit_count) - 1)) | 1ULL << bit_count;
  }

  bool code_flag(std::size_t column, bool /*condition*/) { return read_value(column) == 0; }
  template <typename Value>
  void code_offset(std::size_t column, Value& value, std::uint64_t base = 0) {
    value = static_cast<Value>(base + read_value(column));
  }
  template <typename Value>
  void code_difference(std::size_t column, Value& value, std::uint64_t prediction) {
    const std::uint64_t zigzag = read_value(column);
    value = static_cast<Value>(prediction + ((zigzag >> 1) ^ (0 - (zigzag & 1))));
  }
  template <typename Value>
  void code_known(Value& value, auto prediction) {
    value = static_cast<Value>(prediction);
  }

 private:
  struct Column {
    std::size_t width_index = 0;
    std::size_t end_width_index = 0;
    /// The position of the next mantissa in `page_`.
    std::size_t bit_offset = 0;
  };

  [[noreturn]] static void throw_malformed_page();

  /// At least 57 bits of the page, followed by zeros.
  std::uint64_t load_bits(std::size_t bit_offset) const {
    std::uint64_t bits = 0;
    std::memcpy(&bits, page_.data() + bit_offset / 8, sizeof bits);
    return bits >> (bit_offset % 8);
  }

  Bytes page_;
  std::vector<std::uint8_t> widths_;
  std::vector<Column> columns_;
};

}  // namespace orbitwarp
