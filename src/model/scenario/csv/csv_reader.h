// Reads CSV files by column name, in the forms in which spreadsheets save them.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/scenario/csv/csv_layout.h"
#include "model/scenario/csv/csv_tokenizer.h"
#include "model/scenario/table_reader.h"

namespace orbitwarp {

/// Accepts a byte order mark, any line ending, decimal commas and empty rows. Anything ambiguous
/// throws InputError with the file, line and column.
class CsvReader {
 public:
  /// The content of `file` must outlive the reader.
  explicit CsvReader(const CsvFile& file);

  /// Advances to the next row that is not empty. Numbers are known to be unambiguous only once this
  /// has returned false.
  bool read_row();

  bool has_column(std::string_view column) const;
  /// Empty if the column or the field is absent.
  std::string_view get_text(std::string_view column) const;
  /// An empty field is an error unless there is a default.
  double parse_number(std::string_view column, ValueRange<double> range,
                      std::optional<double> default_value = {});

  /// Throws InputError for a count such as "120.000", whose separator may mark thousands even if
  /// other columns use it for decimals.
  void reject_thousands_separator(std::string_view column) const;

  /// Throws InputError if the row is labeled like the sums and means that a spreadsheet appends,
  /// which can be valid values. The label is the name, or else an unused first field.
  void reject_summary_row() const;

  std::size_t get_line() const { return tokenizer_.get_line(); }
  /// "FILE:LINE: COLUMN".
  std::string locate_field(std::string_view column) const;

 private:
  /// The occurrences of '.' or ',' in the numbers of a file.
  struct SeparatorUsage {
    /// The location and text of the first one, or empty.
    std::string first_occurrence;
    /// True once an occurrence cannot be a thousands separator.
    bool is_decimal = false;
  };

  void record_separator(std::string_view column, std::string_view text);
  void validate_separators() const;

  std::string file_name_;
  CsvLayout layout_;
  bool is_stored_;
  CsvTokenizer tokenizer_;
  std::vector<std::string> fields_;
  SeparatorUsage point_usage_;
  SeparatorUsage comma_usage_;
};

}  // namespace orbitwarp
