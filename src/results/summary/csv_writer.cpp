#include "results/summary/csv_writer.h"

#include <algorithm>

namespace orbitwarp {
namespace {

/// The default capacity of a pipe.
constexpr std::size_t kBufferBytes = 1 << 16;

}  // namespace

CsvWriter::CsvWriter(ByteSink sink) : sink_(std::move(sink)), buffer_(kBufferBytes, '\0') {}

CsvWriter::CsvWriter(ByteSink sink, std::string_view header) : CsvWriter(std::move(sink)) {
  write_row(CsvLiteral{header});
}

void CsvWriter::flush() { sink_({buffer_.data(), std::exchange(used_bytes_, 0)}); }

void CsvWriter::reserve_bytes(std::size_t size_bytes) {
  flush();
  if (buffer_.size() < size_bytes) buffer_.resize(size_bytes);
}

char* CsvWriter::format_field(char* output, double number) {
  return std::to_chars(output, output + kMaxNumberBytes, number).ptr;
}

char* CsvWriter::format_field(char* output, std::string_view text) {
  // Some spreadsheets also split fields at semicolons and tabs.
  const bool needs_quotes = text.find_first_of(",\"\r\n;\t") != std::string_view::npos;
  if (needs_quotes) *output++ = '"';
  // Skipping the text's own apostrophes makes the escape reversible.
  const std::size_t first_index = std::min(text.find_first_not_of('\''), text.size());
  if (text.find_first_of("=+-@\t\r") == first_index) *output++ = '\'';
  for (const char character : text) {
    if (character == '"') *output++ = '"';
    *output++ = character;
  }
  if (needs_quotes) *output++ = '"';
  return output;
}

}  // namespace orbitwarp
