// Splits CSV text into rows and fields.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

struct csv_parser;

namespace orbitwarp {

class CsvTokenizer {
 public:
  enum class Status { kRow, kEnd, kInvalidQuote, kRowTooLong };

  /// `text` must outlive the tokenizer.
  CsvTokenizer(std::string_view text, char delimiter, std::size_t skipped_line_count);

  /// Replaces `fields` with those of the next row, without surrounding whitespace.
  Status read_row(std::vector<std::string>& fields);

  /// The line on which the last row starts, from 1.
  std::size_t get_line() const { return row_line_; }
  char get_delimiter() const { return delimiter_; }

 private:
  struct ParserDeleter {
    void operator()(csv_parser* parser) const;
  };

  /// The next line, with its line ending.
  std::string_view consume_line();

  std::unique_ptr<csv_parser, ParserDeleter> parser_;
  std::string_view remaining_;
  char delimiter_;
  std::size_t consumed_line_count_ = 0;
  std::size_t row_line_ = 0;
};

}  // namespace orbitwarp
