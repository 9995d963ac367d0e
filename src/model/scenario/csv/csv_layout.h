// Finds the delimiter, the header and the columns of a CSV file.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "model/scenario/csv/csv_columns.h"
#include "model/scenario/input_files.h"

namespace orbitwarp {

/// The rules for finding a layout. A stored run keeps those that it was started with.
enum class CsvVersion : std::uint8_t {
  /// No comments, and one spelling per column. See detect_version_1_layout().
  k1 = 1,
  /// A comment competes with other lines to be the header, and a comma wins a tie of delimiters.
  k2,
  /// No column `transfer_bytes`, and no spaces as the delimiter.
  k3,
  k4,
};

inline constexpr CsvVersion kCurrentCsvVersion = CsvVersion::k4;

struct CsvLayout {
  bool operator==(const CsvLayout&) const = default;

  char delimiter = ',';
  /// The lines before the first row of values.
  std::size_t header_line_count = 0;
  /// By field: a column of the schema, or an empty string if the field is unused.
  std::vector<std::string> columns;
  /// True if lines after the header start with '#' and are comments.
  bool has_comments = false;
};

struct CsvFile : InputFile {
  CsvLayout layout;
  /// True for the file of a stored run, whose rows are read even if they look like mistakes.
  bool is_stored = false;
  /// True if the scenario states the columns, and so which lines are skipped.
  bool has_stated_columns = false;
};

/// Reads the header row. Throws InputError as resolve_columns() does.
CsvLayout detect_csv_layout(const InputFile& file, const CsvSchema& schema,
                            std::vector<std::string>& warnings,
                            CsvVersion version = kCurrentCsvVersion);

/// Like detect_csv_layout(), but the scenario provides the titles.
CsvLayout make_csv_layout(const InputFile& file, const CsvSchema& schema,
                          const Located<std::vector<std::string>>& titles,
                          std::size_t header_line_count, std::vector<std::string>& warnings,
                          CsvVersion version);

/// The layout of a stored file of CSV version 1, which has no comments and one spelling per column.
CsvLayout detect_version_1_layout(const InputFile& file, const CsvSchema& schema);

/// Throws InputError if a row above the header has a value for each column that `schema` needs, and
/// either has a number or names only sites for which `is_site_name` is true. Sorting a file with
/// its header gives such rows.
void reject_rows_above_header(const CsvFile& file, const CsvSchema& schema,
                              const std::function<bool(std::string_view)>& is_site_name = {});

}  // namespace orbitwarp
