// Splits CSV text into rows and fields.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

struct csv_parser;

namespace orbitwarp {

/// True if `line` starts with '#', but not with a spreadsheet's error value such as "#N/A".
bool is_csv_comment(std::string_view line);

/// The number in a field, which may have a decimal comma.
std::optional<double> parse_decimal(std::string text);
inline bool is_number(const std::string& field) { return parse_decimal(field).has_value(); }

/// For a row that is separated by spaces: joins the words of an unquoted name such as `New York`,
/// if none of them is a number and all other fields are.
void join_name_words(std::vector<std::string>& fields, const std::vector<std::string>& columns);

class CsvTokenizer {
 public:
  enum class Status { kRow, kEnd, kInvalidQuote, kRowTooLong };

  /// `text` must outlive the tokenizer. A space as `delimiter` stands for any run of spaces and
  /// tabs.
  CsvTokenizer(std::string_view text, char delimiter, std::size_t skipped_line_count,
               bool skips_comments = false);

  /// Replaces `fields` with those of the next row, without surrounding whitespace.
  Status read_row(std::vector<std::string>& fields);

  /// The line on which the last row starts, from 1.
  std::size_t get_line() const { return row_line_; }
  std::size_t get_consumed_line_count() const { return consumed_line_count_; }

 private:
  struct ParserDeleter {
    void operator()(csv_parser* parser) const;
  };

  /// The next line, with its line ending.
  std::string_view consume_line();
  /// Returns false for an invalid quotation mark. `builder` receives the fields.
  bool parse_line(std::string_view line, void* builder);

  std::unique_ptr<csv_parser, ParserDeleter> parser_;
  std::string_view remaining_;
  bool skips_comments_;
  bool is_space_separated_;
  std::size_t consumed_line_count_ = 0;
  std::size_t row_line_ = 0;
};

}  // namespace orbitwarp
