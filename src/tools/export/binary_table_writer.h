#pragma once

#include <fmt/format.h>

#include <array>
#include <concepts>
#include <cstdint>

#include "results/summary/csv_writer.h"
#include "results/trace/records.h"

namespace orbitwarp {

/// A packet's outcome: its name in CSV, and its index in a binary table.
struct OutcomeField : CsvLiteral {
  explicit OutcomeField(Outcome outcome) : index(static_cast<std::size_t>(outcome)) {
    text = kOutcomeNames[index];
  }

  std::size_t index;
};

/// Writes the binary format of docs/outputs.md, with the interface of CsvWriter.
class BinaryTableWriter {
 public:
  BinaryTableWriter(ByteSink sink, std::string_view header)
      : sink_(std::move(sink)),
        buffer_(fmt::format("OrbitWarp table {}\n{}\n{}\n", kFormatVersion, header,
                            fmt::join(kOutcomeNames, ","))) {}

  void write_row(const auto&... fields) {
    const std::array row = {encode_field(fields)...};
    if (buffer_.size() + sizeof row > kBufferBytes) flush();
    buffer_.append(view_range_bytes(row));
  }

  /// Must follow the last row.
  void flush() {
    sink_(buffer_);
    buffer_.clear();
  }

 private:
  static constexpr int kFormatVersion = 1;
  /// The default capacity of a pipe.
  static constexpr std::size_t kBufferBytes = 1 << 16;

  static std::uint64_t encode_field(std::integral auto number) { return number; }
  static std::uint64_t encode_field(const OutcomeField& outcome) { return outcome.index; }

  ByteSink sink_;
  Bytes buffer_;
};

}  // namespace orbitwarp
