#include "model/scenario/csv/csv_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>

#include "model/scenario/limits.h"

namespace orbitwarp {
namespace {

/// True for numbers such as "1,234" and "-12.345", but not for "0,123" or "1234,567".
bool can_be_thousands_separator(std::string_view text, std::size_t separator_index) {
  constexpr std::string_view kDigits = "0123456789";
  const std::size_t first_digit = text.find_first_of(kDigits);
  const std::string_view fraction = text.substr(separator_index + 1);
  return first_digit < separator_index && separator_index - first_digit <= 3 &&
         text[first_digit] != '0' && fraction.size() == 3 &&
         fraction.find_first_not_of(kDigits) == std::string_view::npos;
}

/// Ignores letter case, punctuation, a plural and a remark in parentheses.
bool is_summary_label(std::string_view label) {
  constexpr std::array<std::string_view, 10> kLabels = {
      "total", "grandtotal", "subtotal", "sum",     "average",
      "avg",   "mean",       "median",   "minimum", "maximum"};
  std::string word;
  for (const unsigned char character : label.substr(0, label.find('(', 1))) {
    if (std::ispunct(character) == 0 && character != ' ') word += std::tolower(character);
  }
  if (word.ends_with('s')) word.pop_back();
  return std::ranges::count(kLabels, word) > 0;
}

}  // namespace

CsvReader::CsvReader(const CsvFile& file)
    : file_name_(file.path.string()),
      layout_(file.layout),
      is_stored_(file.is_stored),
      tokenizer_(file.content, layout_.delimiter, layout_.header_line_count, layout_.has_comments) {
}

bool CsvReader::read_row() {
  do {
    const CsvTokenizer::Status status = tokenizer_.read_row(fields_);
    if (status == CsvTokenizer::Status::kInvalidQuote) {
      throw InputError("{}:{}: a quotation mark is misplaced or not closed", file_name_,
                       get_line());
    }
    if (status == CsvTokenizer::Status::kRowTooLong) {
      throw InputError(
          "{}:{}: the row exceeds the limit of {} bytes, or a quotation mark is not closed",
          file_name_, get_line(), kMaxCsvRowBytes);
    }
    if (status == CsvTokenizer::Status::kEnd) {
      validate_separators();
      return false;
    }
    while (!fields_.empty() && fields_.back().empty()) fields_.pop_back();
  } while (fields_.empty());
  if (layout_.delimiter == ' ') {
    join_name_words(fields_, layout_.columns);
    // Nothing marks the position of an empty field.
    if (fields_.size() != layout_.columns.size()) {
      throw InputError(
          "{}:{}: the row has {} fields between spaces but the header has {}; give each column a "
          "value, and quote any that contains a space",
          file_name_, get_line(), fields_.size(), layout_.columns.size());
    }
  }
  if (fields_.size() > layout_.columns.size()) {
    throw InputError(
        "{}:{}: the row has {} fields but the header has {}; quote any field that contains the "
        "delimiter",
        file_name_, get_line(), fields_.size(), layout_.columns.size());
  }
  return true;
}

bool CsvReader::has_column(std::string_view column) const {
  return std::ranges::count(layout_.columns, column) > 0;
}

std::string_view CsvReader::get_text(std::string_view column) const {
  const std::size_t index = std::ranges::find(layout_.columns, column) - layout_.columns.begin();
  return index < fields_.size() ? fields_[index] : std::string_view();
}

double CsvReader::parse_number(std::string_view column, ValueRange<double> range,
                               std::optional<double> default_value) {
  const std::string_view text = get_text(column);
  if (text.empty() && default_value) return *default_value;
  if (text.empty()) {
    const bool has_only_spaces = fields_.size() == 1 && fields_[0].find(' ') != std::string::npos;
    throw InputError(
        "{}: expected a number, but the field is empty{}", locate_field(column),
        has_only_spaces ? "; separate the fields as in the header, not by spaces" : "");
  }
  const std::optional<double> value = parse_decimal(std::string(text));
  if (!value) {
    throw InputError(
        "{}: expected a number without a unit or thousands separators, found \"{:.80}\"",
        locate_field(column), text);
  }
  if (!(*value >= range.min && *value <= range.max)) {
    throw InputError("{}: expected a number from {} to {}, found \"{:.80}\", which reads as {}",
                     locate_field(column), range.min, range.max, text, *value);
  }
  record_separator(column, text);
  return *value;
}

void CsvReader::reject_thousands_separator(std::string_view column) const {
  const std::string_view text = get_text(column);
  const std::size_t index = text.find_first_of(".,");
  if (index == std::string_view::npos || !can_be_thousands_separator(text, index)) return;
  throw InputError("{}: expected an integer without a separator, found \"{}\"",
                   locate_field(column), text);
}

void CsvReader::reject_summary_row() const {
  std::string_view label = get_text("name");
  if (label.empty() && layout_.columns.front().empty()) label = fields_.front();
  if (is_stored_ || !is_summary_label(label)) return;
  throw InputError("{}: \"{:.80}\" looks like a summary row; delete the row or rename it",
                   locate_field("name"), label);
}

std::string CsvReader::locate_field(std::string_view column) const {
  return fmt::format("{}:{}: {}", file_name_, get_line(), column);
}

void CsvReader::record_separator(std::string_view column, std::string_view text) {
  const std::size_t index = text.find_first_of(".,");
  if (index == std::string_view::npos) return;
  SeparatorUsage& usage = text[index] == '.' ? point_usage_ : comma_usage_;
  if (usage.first_occurrence.empty()) {
    usage.first_occurrence = fmt::format("{}: \"{:.80}\"", locate_field(column), text);
  }
  usage.is_decimal = usage.is_decimal || !can_be_thousands_separator(text, index);
}

void CsvReader::validate_separators() const {
  const bool has_point = !point_usage_.first_occurrence.empty();
  const bool has_comma = !comma_usage_.first_occurrence.empty();
  if (has_point && has_comma) {
    throw InputError(
        "{} has a comma, but {} has a point; use one decimal separator and no thousands separators",
        comma_usage_.first_occurrence, point_usage_.first_occurrence);
  }
  // Semicolons indicate a locale in which a point may separate thousands.
  const SeparatorUsage& usage = has_comma ? comma_usage_ : point_usage_;
  if (!usage.is_decimal && (has_comma || (has_point && layout_.delimiter == ';'))) {
    throw InputError(
        "{} is ambiguous; remove the separator if it marks thousands, or append a 0 if it is "
        "decimal",
        usage.first_occurrence);
  }
}

}  // namespace orbitwarp
