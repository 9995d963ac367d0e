#include "model/scenario/csv/csv_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>

#include "base/errors.h"
#include "model/scenario/csv/csv_tokenizer.h"
#include "model/scenario/text.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kHeaderSearchLines = 100;
constexpr std::size_t kHeaderSearchBytes = 1 << 16;
constexpr std::array kDelimiters = {',', ';', '\t', '|'};

struct Header {
  std::size_t line = 1;
  std::vector<std::string> titles;
  CsvLayout layout;
  /// The number of required columns among the titles.
  std::ptrdiff_t match_count = -1;
};

/// Without empty fields at the end. Empty if the row is invalid.
std::vector<std::string> read_fields(CsvTokenizer& tokenizer) {
  std::vector<std::string> fields;
  if (tokenizer.read_row(fields) != CsvTokenizer::Status::kRow) return {};
  while (!fields.empty() && fields.back().empty()) fields.pop_back();
  return fields;
}

const std::vector<std::string>& get_needed_columns(const CsvSchema& schema) {
  return schema.minimal_columns.empty() ? schema.required_columns : schema.minimal_columns;
}

std::ptrdiff_t count_matches(const std::vector<std::string>& expected_columns,
                             const std::vector<std::string>& columns) {
  return std::ranges::count_if(expected_columns, [&](const std::string& column) {
    return std::ranges::count(columns, column) > 0;
  });
}

bool has_needed_columns(const CsvSchema& schema, const std::vector<std::string>& columns) {
  return count_matches(get_needed_columns(schema), columns) ==
         std::ssize(get_needed_columns(schema));
}

enum class RowKind : std::uint8_t {
  /// A needed value is missing or no number.
  kInvalid,
  /// The needed values are present, but are all names.
  kNames,
  kNumbers,
};

/// How `fields` read as a row of `columns`.
RowKind classify_row(const std::vector<std::string>& fields,
                     const std::vector<std::string>& columns, const CsvSchema& schema) {
  RowKind kind = RowKind::kNames;
  for (const std::string& column : get_needed_columns(schema)) {
    const std::size_t index = std::ranges::find(columns, column) - columns.begin();
    // A comma at either end is the delimiter, next to padding with tabs.
    if (index >= std::min(fields.size(), columns.size()) || fields[index].empty() ||
        fields[index].starts_with(',') || fields[index].ends_with(','))
      return RowKind::kInvalid;
    if (column == "source" || column == "destination") continue;
    if (!is_number(fields[index])) return RowKind::kInvalid;
    kind = RowKind::kNumbers;
  }
  return kind;
}

/// The first row in the `line_count` first lines that reads as data in `layout`, or 0.
std::size_t find_data_line(const InputFile& file, const CsvSchema& schema, const CsvLayout& layout,
                           std::size_t line_count,
                           const std::function<bool(std::string_view)>& is_site_name = {}) {
  for (std::size_t line = 0; line < line_count; ++line) {
    // Each line is tokenized separately, since a title may have an unmatched quotation mark.
    CsvTokenizer tokenizer(file.content.substr(0, kHeaderSearchBytes), layout.delimiter, line,
                           true);
    std::vector<std::string> fields = read_fields(tokenizer);
    if (tokenizer.get_line() > line_count) break;
    if (layout.delimiter == ' ') join_name_words(fields, layout.columns);
    const RowKind kind = classify_row(fields, layout.columns, schema);
    const auto names_site = [&](const std::string& column) {
      return is_site_name(
          fields[std::ranges::find(layout.columns, column) - layout.columns.begin()]);
    };
    if (kind == RowKind::kNumbers || (kind == RowKind::kNames && is_site_name &&
                                      std::ranges::all_of(get_needed_columns(schema), names_site)))
      return tokenizer.get_line();
    line = tokenizer.get_line() - 1;
  }
  return 0;
}

/// True if a row in the `line_count` first lines has `number_count` numbers, with any delimiter.
bool has_row_of_numbers(const InputFile& file, std::size_t number_count, std::size_t line_count) {
  for (const char delimiter : kDelimiters) {
    CsvTokenizer tokenizer(file.content.substr(0, kHeaderSearchBytes), delimiter, 0, true);
    std::vector<std::string> fields;
    while (tokenizer.read_row(fields) == CsvTokenizer::Status::kRow &&
           tokenizer.get_line() <= line_count) {
      if (std::cmp_greater_equal(std::ranges::count_if(fields, is_number), number_count))
        return true;
    }
  }
  return false;
}

/// The line after `skipped_line_count` others, with the first delimiter for which `match_titles`
/// gives the most required columns.
Header read_header_line(const InputFile& file, const CsvSchema& schema,
                        std::size_t skipped_line_count, decltype(&match_columns) match_titles) {
  Header best;
  for (const char delimiter : kDelimiters) {
    CsvTokenizer tokenizer(file.content.substr(0, kHeaderSearchBytes), delimiter,
                           skipped_line_count);
    const std::vector<std::string> titles = read_fields(tokenizer);
    if (std::ssize(titles) <= best.match_count) continue;
    const std::vector<std::string> columns = match_titles(titles, schema);
    const std::ptrdiff_t match_count = count_matches(schema.required_columns, columns);
    if (match_count <= best.match_count) continue;
    best = {skipped_line_count + 1,
            titles,
            {delimiter, tokenizer.get_consumed_line_count(), columns},
            match_count};
  }
  return best;
}

/// Up to version 2: the first line with the most required columns.
Header find_best_match(const InputFile& file, const CsvSchema& schema,
                       decltype(&match_columns) match_titles) {
  Header best;
  for (std::size_t line = 0;
       line < kHeaderSearchLines && best.match_count < std::ssize(schema.required_columns);
       ++line) {
    Header header = read_header_line(file, schema, line, match_titles);
    if (header.match_count > best.match_count) best = std::move(header);
  }
  return best;
}

/// Like find_best_match(), but the search ends at the first row of data below a complete header. A
/// comment, as numpy.savetxt writes, is the header only if no other line is, and no data precedes
/// it.
Header find_header(const InputFile& file, const CsvSchema& schema) {
  const std::vector<std::string>& needed_columns = get_needed_columns(schema);
  Header best;
  // Whether the header is complete, whether it is a complete one outside a comment, and its
  // matches.
  std::tuple<bool, bool, std::ptrdiff_t> best_rank{false, false, -1};
  std::string_view text = remove_byte_order_mark(file.content.substr(0, kHeaderSearchBytes));
  for (std::size_t line = 0;
       line < kHeaderSearchLines &&
       best_rank < std::tuple(true, true, std::ssize(schema.required_columns));
       ++line) {
    const bool is_comment = is_csv_comment(remove_first_line(text));
    Header header = read_header_line(file, schema, line, match_columns);
    const bool is_complete = has_needed_columns(schema, header.layout.columns);
    if (is_complete) {
      if (std::get<0>(best_rank) && find_data_line(file, schema, best.layout, line) != 0) break;
      if (is_comment && has_row_of_numbers(file, needed_columns.size(), line)) continue;
    }
    const std::tuple rank(is_complete, is_complete && !is_comment, header.match_count);
    // Of several comments, the last one is nearest to the data.
    if (rank > best_rank || (rank == best_rank && is_complete && is_comment)) {
      best_rank = rank;
      best = std::move(header);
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

/// True if spaces divide the first row into a valid value for each of `columns`.
bool starts_with_space_separated_row(const InputFile& file, const CsvSchema& schema,
                                     std::size_t header_line_count,
                                     const std::vector<std::string>& columns) {
  std::vector<std::string> fields = read_first_row(file, ' ', header_line_count);
  join_name_words(fields, columns);
  return fields.size() == columns.size() &&
         classify_row(fields, columns, schema) != RowKind::kInvalid;
}

/// Replaces `header`, which lacks a needed column, by a line of titles between spaces. A sentence
/// can contain the same words, so a row must fit that line if it is a comment or `header` has
/// titles.
void find_space_separated_header(const InputFile& file, const CsvSchema& schema, Header& header) {
  const bool has_titles = header.match_count > 0;
  for (std::size_t line = 0; line < kHeaderSearchLines; ++line) {
    CsvTokenizer tokenizer(file.content.substr(0, kHeaderSearchBytes), ' ', line);
    std::vector<std::string> titles = read_fields(tokenizer);
    const bool is_comment = !titles.empty() && is_csv_comment(titles.front());
    if (is_comment && titles.front() == "#") titles.erase(titles.begin());
    const CsvLayout layout{' ', tokenizer.get_consumed_line_count(), match_columns(titles, schema)};
    if (!has_needed_columns(schema, layout.columns)) continue;
    const bool has_row =
        starts_with_space_separated_row(file, schema, layout.header_line_count, layout.columns);
    if (has_row || !(has_titles || is_comment)) header = {line + 1, titles, layout};
    if (has_row) return;
  }
}

/// The delimiter with which the first row is valid, and of several such not the comma, which may be
/// a decimal separator. Otherwise spaces if the row is valid with them, the one that gives a field
/// per column, or else the most fields.
char find_delimiter(const InputFile& file, const CsvSchema& schema, std::size_t header_line_count,
                    const std::vector<std::string>& columns, CsvVersion version) {
  const auto get_rank = [&](char delimiter) {
    const std::vector<std::string> fields = read_first_row(file, delimiter, header_line_count);
    const bool is_valid = version >= CsvVersion::k3 && fields.size() <= columns.size() &&
                          classify_row(fields, columns, schema) != RowKind::kInvalid;
    return std::tuple(is_valid, is_valid && delimiter != ',', fields.size() == columns.size(),
                      fields.size());
  };
  const char delimiter = std::ranges::max(kDelimiters, {}, get_rank);
  const bool is_space_separated =
      version >= CsvVersion::k4 && !std::get<0>(get_rank(delimiter)) &&
      starts_with_space_separated_row(file, schema, header_line_count, columns);
  return is_space_separated ? ' ' : delimiter;
}

/// True if the first row consists of a number for each minimal column.
bool starts_with_numbers(const InputFile& file, const CsvSchema& schema, CsvVersion version) {
  const std::vector fields =
      read_first_row(file, find_delimiter(file, schema, 0, schema.minimal_columns, version), 0);
  return fields.size() == schema.minimal_columns.size() && std::ranges::all_of(fields, is_number);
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
    // Spaces also separate the words of a comment, which most often has one after its '#'.
    const bool is_row =
        std::ranges::count(line, layout.delimiter) + 1 >= std::ssize(schema.required_columns) &&
        !(layout.delimiter == ' ' && line.starts_with("# "));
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
                            std::vector<std::string>& warnings, CsvVersion version) {
  Header header = version >= CsvVersion::k3 ? find_header(file, schema)
                                            : find_best_match(file, schema, match_columns);
  if (version >= CsvVersion::k4 && !has_needed_columns(schema, header.layout.columns))
    find_space_separated_header(file, schema, header);
  const std::string location = fmt::format("{}:{}", file.path.string(), header.line);
  CsvLayout layout = header.layout;
  if (!schema.minimal_columns.empty() && std::ranges::all_of(layout.columns, &std::string::empty) &&
      starts_with_numbers(file, schema, version)) {
    warnings.push_back(
        fmt::format("{}: without a header, the columns are read as {}; the scenario key `columns` "
                    "states their order",
                    location, fmt::join(schema.minimal_columns, ", ")));
    return make_csv_layout(file, schema, {schema.minimal_columns, location}, 0, warnings, version);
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
                          std::size_t header_line_count, std::vector<std::string>& warnings,
                          CsvVersion version) {
  const std::vector columns = resolve_columns(titles.value, schema, titles.location, warnings);
  CsvLayout layout{find_delimiter(file, schema, header_line_count, columns, version),
                   header_line_count, columns};
  detect_comments(file, schema, layout, warnings);
  return layout;
}

CsvLayout detect_version_1_layout(const InputFile& file, const CsvSchema& schema) {
  return find_best_match(file, schema, match_exact_columns).layout;
}

void reject_rows_above_header(const CsvFile& file, const CsvSchema& schema,
                              const std::function<bool(std::string_view)>& is_site_name) {
  const std::size_t header_line = file.layout.header_line_count;
  if (file.is_stored || file.has_stated_columns || header_line == 0) return;
  const std::size_t line = find_data_line(file, schema, file.layout, header_line - 1, is_site_name);
  if (line == 0) return;
  throw InputError(
      "{}:{}: the row looks like data, but the header is in line {}; move the header above it, or "
      "start the row with # if it is no data",
      file.path.string(), line, header_line);
}

}  // namespace orbitwarp
