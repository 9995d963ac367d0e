#include "scenario/csv_tokenizer.h"

#include <csv.h>

#include <algorithm>

#include "scenario/limits.h"
#include "scenario/text.h"

namespace orbitwarp {
namespace {

/// The width of a spreadsheet. Later fields are dropped, which bounds the memory of a row.
constexpr std::size_t kMaxFieldCount = 16'384;

struct RowBuilder {
  std::vector<std::string>& fields;
  bool is_complete = false;
};

void append_field(void* data, std::size_t size, void* builder) {
  std::vector<std::string>& fields = static_cast<RowBuilder*>(builder)->fields;
  if (fields.size() < kMaxFieldCount) {
    fields.emplace_back(trim_whitespace({static_cast<const char*>(data), size}));
  }
}

void complete_row(int /*terminator*/, void* builder) {
  static_cast<RowBuilder*>(builder)->is_complete = true;
}

}  // namespace

void CsvTokenizer::ParserDeleter::operator()(csv_parser* parser) const {
  csv_free(parser);
  delete parser;
}

CsvTokenizer::CsvTokenizer(std::string_view text, char delimiter, std::size_t skipped_line_count)
    : parser_(new csv_parser), remaining_(text), delimiter_(delimiter) {
  csv_init(parser_.get(), CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL);
  csv_set_delim(parser_.get(), delimiter);
  while (consumed_line_count_ < skipped_line_count) consume_line();
}

CsvTokenizer::Status CsvTokenizer::read_row(std::vector<std::string>& fields) {
  fields.clear();
  row_line_ = consumed_line_count_ + 1;
  if (remaining_.empty()) return Status::kEnd;
  RowBuilder builder{fields};
  for (std::size_t row_bytes = 0; !remaining_.empty();) {
    const std::string_view line = consume_line();
    row_bytes += line.size();
    if (row_bytes > kMaxCsvRowBytes) return Status::kRowTooLong;
    if (csv_parse(parser_.get(), line.data(), line.size(), append_field, complete_row, &builder) !=
        line.size()) {
      return Status::kInvalidQuote;
    }
    if (builder.is_complete) return Status::kRow;
  }
  return csv_fini(parser_.get(), append_field, complete_row, &builder) == 0 ? Status::kRow
                                                                            : Status::kInvalidQuote;
}

std::string_view CsvTokenizer::consume_line() {
  const std::size_t length =
      std::ranges::find_if(remaining_, [](char c) { return c == '\n' || c == '\r'; }) -
      remaining_.begin();
  const std::string_view line =
      remaining_.substr(0, length + (remaining_.substr(length, 2) == "\r\n" ? 2 : 1));
  remaining_.remove_prefix(line.size());
  ++consumed_line_count_;
  return line;
}

}  // namespace orbitwarp
