#include "model/scenario/csv/csv_tokenizer.h"

#include <csv.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "model/scenario/limits.h"
#include "model/scenario/text.h"

namespace orbitwarp {
namespace {

/// The width of a spreadsheet. Later fields are dropped, which bounds the memory of a row.
constexpr std::size_t kMaxFieldCount = 16'384;

constexpr unsigned char kParserOptions = CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL;

struct RowBuilder {
  std::vector<std::string>& fields;
  /// True if a run of delimiters is one delimiter.
  bool omits_empty_fields;
  bool is_complete = false;
};

void append_field(void* data, std::size_t size, void* builder) {
  std::vector<std::string>& fields = static_cast<RowBuilder*>(builder)->fields;
  if (size == 0 && static_cast<RowBuilder*>(builder)->omits_empty_fields) return;
  if (fields.size() < kMaxFieldCount) {
    fields.emplace_back(trim_whitespace({static_cast<const char*>(data), size}));
  }
}

void complete_row(int /*terminator*/, void* builder) {
  static_cast<RowBuilder*>(builder)->is_complete = true;
}

}  // namespace

std::optional<double> parse_decimal(std::string text) {
  constexpr std::string_view kMinusSign = "\u2212";
  if (text.starts_with(kMinusSign)) text.replace(0, kMinusSign.size(), 1, '-');
  std::ranges::replace(text, ',', '.');
  const char* begin = text.data() + (text.starts_with('+') && !text.starts_with("+-") ? 1 : 0);
  const char* end = text.data() + text.size();
  double value = 0;
  const std::from_chars_result result = std::from_chars(begin, end, value);
  return result.ec == std::errc() && result.ptr == end ? std::optional(value) : std::nullopt;
}

void join_name_words(std::vector<std::string>& fields, const std::vector<std::string>& columns) {
  const auto name_column = std::ranges::find(columns, "name");
  if (fields.size() <= columns.size() || name_column == columns.end()) return;
  const auto first_word = fields.begin() + (name_column - columns.begin());
  const auto end_word = first_word + (fields.size() - columns.size() + 1);
  if (std::any_of(first_word, end_word, is_number) ||
      std::ranges::count_if(fields, is_number) + 1 != std::ssize(columns))
    return;
  *first_word = fmt::format("{}", fmt::join(first_word, end_word, " "));
  fields.erase(first_word + 1, end_word);
}

bool is_csv_comment(std::string_view line) {
  constexpr std::array kErrorValues = {"#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!"};
  return line.starts_with('#') && std::ranges::none_of(kErrorValues, [&](const char* value) {
           return line.starts_with(value);
         });
}

void CsvTokenizer::ParserDeleter::operator()(csv_parser* parser) const {
  csv_free(parser);
  delete parser;
}

CsvTokenizer::CsvTokenizer(std::string_view text, char delimiter, std::size_t skipped_line_count,
                           bool skips_comments)
    : parser_(new csv_parser),
      remaining_(remove_byte_order_mark(text)),
      skips_comments_(skips_comments),
      is_space_separated_(delimiter == ' ') {
  csv_init(parser_.get(), kParserOptions);
  csv_set_delim(parser_.get(), delimiter);
  while (consumed_line_count_ < skipped_line_count) consume_line();
}

CsvTokenizer::Status CsvTokenizer::read_row(std::vector<std::string>& fields) {
  fields.clear();
  while (skips_comments_ && is_csv_comment(remaining_)) consume_line();
  row_line_ = consumed_line_count_ + 1;
  if (remaining_.empty()) return Status::kEnd;
  RowBuilder builder{fields, is_space_separated_};
  for (std::size_t row_bytes = 0; !remaining_.empty();) {
    const std::string_view line = consume_line();
    row_bytes += line.size();
    if (row_bytes > kMaxCsvRowBytes) return Status::kRowTooLong;
    if (!parse_line(line, &builder)) return Status::kInvalidQuote;
    if (builder.is_complete) return Status::kRow;
  }
  return csv_fini(parser_.get(), append_field, complete_row, &builder) == 0 ? Status::kRow
                                                                            : Status::kInvalidQuote;
}

std::string_view CsvTokenizer::consume_line() {
  ++consumed_line_count_;
  return remove_first_line(remaining_);
}

bool CsvTokenizer::parse_line(std::string_view line, void* builder) {
  std::string line_without_tabs;
  if (is_space_separated_) {
    std::ranges::replace_copy(line, std::back_inserter(line_without_tabs), '\t', ' ');
    line = line_without_tabs;
  }
  const auto parse_prefix = [&](std::size_t size_bytes, unsigned char options) {
    csv_set_opts(parser_.get(), options);
    const std::size_t parsed_bytes =
        csv_parse(parser_.get(), line.data(), size_bytes, append_field, complete_row, builder);
    line.remove_prefix(parsed_bytes);
    return parsed_bytes == size_bytes;
  };
  while (!parse_prefix(line.size(), kParserOptions)) {
    // A quotation mark in an unquoted field, as in `24" dish`, is text. Quoted fields stay strict,
    // or one that is not closed would absorb the rows up to the next quoted field.
    if (parser_->quoted != 0 || !parse_prefix(1, kParserOptions & ~CSV_STRICT)) return false;
  }
  return true;
}

}  // namespace orbitwarp
