#pragma once

#include <charconv>
#include <concepts>
#include <optional>
#include <string_view>

#include "results/trace/trace_block.h"

namespace orbitwarp {

/// Text of the program's own, which needs no escaping.
struct CsvLiteral {
  std::string_view text;
};

/// Writes CSV as in RFC 4180, with line feeds. A field is an integer, a double (in the shortest
/// form that round-trips), text, a CsvLiteral, or an optional of these, which is empty without a
/// value. Text that a spreadsheet would take for a formula gets a leading apostrophe.
class CsvWriter {
 public:
  /// `header` is the comma-separated column names. `sink` receives whole rows.
  CsvWriter(ByteSink sink, std::string_view header);
  /// Writes no header.
  explicit CsvWriter(ByteSink sink);

  void write_row(const auto&... fields) {
    const std::size_t max_row_bytes = get_max_row_bytes(fields...);
    if (buffer_.size() - used_bytes_ < max_row_bytes) reserve_bytes(max_row_bytes);
    used_bytes_ = format_row(buffer_.data() + used_bytes_, fields...) - buffer_.data();
  }

  /// Must follow the last row.
  void flush();

  /// A part of a row, for use as a CsvLiteral.
  static std::string format_fields(const auto&... fields) {
    std::string text(get_max_row_bytes(fields...), '\0');
    text.resize(format_row(text.data(), fields...) - text.data() - 1);
    return text;
  }

 private:
  static constexpr std::size_t kMaxNumberBytes = 24;

  static std::size_t get_max_field_bytes(double /*number*/) { return kMaxNumberBytes; }
  static std::size_t get_max_field_bytes(std::string_view text) { return 2 * text.size() + 3; }
  static std::size_t get_max_field_bytes(CsvLiteral literal) { return literal.text.size(); }
  template <typename Value>
  static std::size_t get_max_field_bytes(const std::optional<Value>& value) {
    return value ? get_max_field_bytes(*value) : 0;
  }

  static std::size_t get_max_row_bytes(const auto&... fields) {
    return ((get_max_field_bytes(fields) + 1) + ...);
  }

  static char* format_row(char* output, const auto&... fields) {
    ((output = format_field(output, fields), *output++ = ','), ...);
    output[-1] = '\n';
    return output;
  }
  static char* format_field(char* output, std::integral auto number) {
    return std::to_chars(output, output + kMaxNumberBytes, number).ptr;
  }
  static char* format_field(char* output, double number);
  static char* format_field(char* output, std::string_view text);
  static char* format_field(char* output, CsvLiteral literal) {
    return output + literal.text.copy(output, literal.text.size());
  }
  template <typename Value>
  static char* format_field(char* output, const std::optional<Value>& value) {
    return value ? format_field(output, *value) : output;
  }

  void reserve_bytes(std::size_t size_bytes);

  ByteSink sink_;
  Bytes buffer_;
  std::size_t used_bytes_ = 0;
};

}  // namespace orbitwarp
