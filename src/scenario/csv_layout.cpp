#include "scenario/csv_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/errors.h"
#include "scenario/csv_tokenizer.h"
#include "scenario/text.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kHeaderSearchLines = 100;
constexpr std::size_t kHeaderSearchBytes = 1 << 16;
constexpr std::array kDelimiters = {',', ';', '\t', '|'};

struct Header {
  std::size_t line = 1;
  std::vector<std::string> titles;
  CsvLayout layout;
};

/// Without empty fields at the end. Empty if the row is invalid.
std::vector<std::string> read_fields(CsvTokenizer& tokenizer) {
  std::vector<std::string> fields;
  if (tokenizer.read_row(fields) != CsvTokenizer::Status::kRow) return {};
  while (!fields.empty() && fields.back().empty()) fields.pop_back();
  return fields;
}

/// The first line and delimiter for which `match_titles` gives the most required columns.
Header find_header(const InputFile& file, const CsvSchema& schema,
                   decltype(&match_columns) match_titles) {
  Header best;
  std::ptrdiff_t best_match_count = -1;
  for (std::size_t line = 0;
       line < kHeaderSearchLines && best_match_count < std::ssize(schema.required_columns);
       ++line) {
    for (const char delimiter : kDelimiters) {
      CsvTokenizer tokenizer(file.content.substr(0, kHeaderSearchBytes), delimiter, line);
      const std::vector<std::string> titles = read_fields(tokenizer);
      if (std::ssize(titles) <= best_match_count) continue;
      const std::vector<std::string> columns = match_titles(titles, schema);
      const std::ptrdiff_t match_count = std::ranges::count_if(
          schema.required_columns,
          [&](const std::string& column) { return std::ranges::count(columns, column) > 0; });
      if (match_count <= best_match_count) continue;
      best_match_count = match_count;
      best = {line + 1, titles, {delimiter, tokenizer.get_consumed_line_count(), columns}};
    }
  }
  return best;
}

/// The first row that is neither empty nor a comment.
std::vector<std::string> read_first_row(const InputFile& file, char delimiter,
                                        std::size_t header_line_count) {
  CsvTokenizer tokenizer(file.content, delimiter, header_line_count, true);
  std::vector<std::string> fields;
  for (std::size_t row = 0; row < kHeaderSearchLines && fields.empty(); ++row) {
    fields = read_fields(tokenizer);
  }
  return fields;
}

/// The delimiter that splits the first row into `column_count` fields, or else into the most.
char find_delimiter(const InputFile& file, std::size_t header_line_count,
                    std::size_t column_count) {
  return std::ranges::max(kDelimiters, {}, [&](char delimiter) {
    const std::size_t field_count = read_first_row(file, delimiter, header_line_count).size();
    return std::pair(field_count == column_count, field_count);
  });
}

/// True if the first row consists of `column_count` numbers.
bool starts_with_numbers(const InputFile& file, std::size_t column_count) {
  const std::vector fields = read_first_row(file, find_delimiter(file, 0, column_count), 0);
  return fields.size() == column_count && std::ranges::all_of(fields, [](const std::string& field) {
           return parse_decimal(field).has_value();
         });
}

/// Sets `layout.has_comments`. Warns about comments with the fields of a row, since a value such as
/// the name "#1" starts in the same way.
void detect_comments(const InputFile& file, const CsvSchema& schema, CsvLayout& layout,
                     std::vector<std::string>& warnings) {
  if (file.content.find('#') == std::string_view::npos) return;
  std::size_t first_row_line = 0;
  std::size_t row_count = 0;
  std::string_view text = remove_byte_order_mark(file.content);
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = remove_first_line(text);
    if (line_number <= layout.header_line_count || !is_csv_comment(line)) continue;
    layout.has_comments = true;
    const bool is_row =
        std::ranges::count(line, layout.delimiter) + 1 >= std::ssize(schema.required_columns);
    if (is_row && row_count++ == 0) first_row_line = line_number;
  }
  if (row_count == 0) return;
  warnings.push_back(
      fmt::format("{}:{}: a row that starts with # is skipped as a comment ({} in this file); "
                  "quote its first field if it is data",
                  file.path.string(), first_row_line, row_count));
}

}  // namespace

CsvLayout detect_csv_layout(const InputFile& file, const CsvSchema& schema,
                            std::vector<std::string>& warnings) {
  const Header header = find_header(file, schema, match_columns);
  const std::string location = fmt::format("{}:{}", file.path.string(), header.line);
  CsvLayout layout = header.layout;
  if (!schema.minimal_columns.empty() && std::ranges::all_of(layout.columns, &std::string::empty) &&
      starts_with_numbers(file, schema.minimal_columns.size())) {
    warnings.push_back(
        fmt::format("{}: without a header, the columns are read as {}; the scenario key `columns` "
                    "states their order",
                    location, fmt::join(schema.minimal_columns, ", ")));
    return make_csv_layout(file, schema, {schema.minimal_columns, location}, 0, warnings);
  }
  try {
    layout.columns = resolve_columns(header.titles, schema, location, warnings);
  } catch (const InputError& error) {
    if (schema.header_advice.empty()) throw;
    throw InputError("{}\n{}", error.what(), schema.header_advice);
  }
  detect_comments(file, schema, layout, warnings);
  return layout;
}

CsvLayout make_csv_layout(const InputFile& file, const CsvSchema& schema,
                          const Located<std::vector<std::string>>& titles,
                          std::size_t header_line_count, std::vector<std::string>& warnings) {
  CsvLayout layout{find_delimiter(file, header_line_count, titles.value.size()), header_line_count,
                   resolve_columns(titles.value, schema, titles.location, warnings)};
  detect_comments(file, schema, layout, warnings);
  return layout;
}

CsvLayout detect_version_1_layout(const InputFile& file, const CsvSchema& schema) {
  return find_header(file, schema, match_exact_columns).layout;
}

}  // namespace orbitwarp
