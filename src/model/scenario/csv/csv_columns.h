// Maps the titles in the header of a CSV file to the columns that the program reads.
#pragma once

#include <string>
#include <vector>

namespace orbitwarp {

/// The columns of one kind of file, by their names in docs/input-files.md.
struct CsvSchema {
  std::vector<std::string> required_columns;
  std::vector<std::string> optional_columns{};
  /// Those of the above whose other spellings would be ambiguous in this kind of file.
  std::vector<std::string> exact_columns{};
  /// If not empty, these of `required_columns` suffice, and a file of only these needs no header.
  /// The others still identify the header row.
  std::vector<std::string> minimal_columns{};
  /// A sentence that ends each error in the header.
  std::string header_advice{};
};

/// By title: the column that it spells, or an empty string. If several titles spell one column,
/// only those with the most specific spelling match.
std::vector<std::string> match_columns(const std::vector<std::string>& titles,
                                       const CsvSchema& schema);

/// Like match_columns(), but a title matches only a column's own name, as in CSV version 1.
std::vector<std::string> match_exact_columns(const std::vector<std::string>& titles,
                                             const CsvSchema& schema);

/// Returns match_columns(), and adds one warning that lists the unused titles. Throws InputError,
/// which starts with `location`, if a column is missing, repeated, or named in an unsupported form.
std::vector<std::string> resolve_columns(const std::vector<std::string>& titles,
                                         const CsvSchema& schema, const std::string& location,
                                         std::vector<std::string>& warnings);

}  // namespace orbitwarp
