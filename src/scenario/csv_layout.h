// Finds the delimiter, the header and the columns of a CSV file.
#pragma once

#include <string>
#include <vector>

#include "scenario/csv_columns.h"
#include "scenario/input_files.h"

namespace orbitwarp {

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
};

/// Reads the header row. Throws InputError as resolve_columns() does.
CsvLayout detect_csv_layout(const InputFile& file, const CsvSchema& schema,
                            std::vector<std::string>& warnings);

/// Like detect_csv_layout(), but the scenario provides the titles.
CsvLayout make_csv_layout(const InputFile& file, const CsvSchema& schema,
                          const Located<std::vector<std::string>>& titles,
                          std::size_t header_line_count, std::vector<std::string>& warnings);

/// The layout of a stored file of CSV version 1, which has no comments and one spelling per column.
CsvLayout detect_version_1_layout(const InputFile& file, const CsvSchema& schema);

}  // namespace orbitwarp
