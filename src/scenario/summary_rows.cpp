#include "scenario/summary_rows.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <cmath>
#include <utility>

namespace orbitwarp {
namespace {

std::string normalize_label(std::string_view label) {
  std::string word;
  for (const unsigned char character : label.substr(0, label.find('(', 1))) {
    if (std::ispunct(character) == 0 && character != ' ') word += std::tolower(character);
  }
  if (word.ends_with('s')) word.pop_back();
  return word;
}

/// One unit of the last decimal place. The other rows may be rounded too, so at most two count.
double compute_tolerance(std::string_view number) {
  constexpr std::array kTolerances = {1.0, 0.1, 0.01};
  const std::size_t separator = number.find_first_of(".,");
  const std::size_t decimal_count =
      separator == std::string_view::npos ? 0 : number.size() - separator - 1;
  return kTolerances[std::min(decimal_count, kTolerances.size() - 1)];
}

}  // namespace

bool is_summary_label(std::string_view label) {
  constexpr std::array<std::string_view, 6> kWords = {"total", "grandtotal", "subtotal",
                                                      "sum",   "mean",       "median"};
  return std::ranges::count(kWords, normalize_label(label)) > 0 || is_category_label(label);
}

bool is_category_label(std::string_view label) {
  constexpr std::array<std::string_view, 4> kWords = {"average", "avg", "minimum", "maximum"};
  return std::ranges::count(kWords, normalize_label(label)) > 0;
}

void SummaryRowDetector::ColumnStatistics::add_value(double value) {
  sum += value;
  min = std::min(min, value);
  max = std::max(max, value);
  ++count;
}

double SummaryRowDetector::ColumnStatistics::get_statistic(std::string_view word) const {
  if (word == "minimum") return min;
  return word == "maximum" ? max : sum / count;
}

void SummaryRowDetector::begin_row(std::string_view label, std::size_t line) {
  column_index_ = 0;
  is_row_labeled_ = is_category_label(label);
  if (!is_row_labeled_) return inner_words_.merge(std::exchange(trailing_words_, {}));
  labeled_rows_.push_back({.label = {std::string(label), line}, .word = normalize_label(label)});
  trailing_words_.insert(labeled_rows_.back().word);
}

void SummaryRowDetector::add_number(double value, std::string_view text) {
  if (column_index_ == columns_.size()) columns_.emplace_back();
  Column& column = columns_[column_index_++];
  if (!is_row_labeled_) {
    column.all_rows.add_value(value);
    column.recent_rows.add_value(value);
    return;
  }
  LabeledRow& row = labeled_rows_.back();
  const double tolerance = compute_tolerance(text);
  row.numbers.push_back({value, tolerance});
  const ColumnStatistics recent_rows = std::exchange(column.recent_rows, {});
  row.matches_recent_rows = row.matches_recent_rows && recent_rows.count > 1 &&
                            std::abs(value - recent_rows.get_statistic(row.word)) <= tolerance;
}

std::optional<SummaryRowDetector::RowLabel> SummaryRowDetector::find_summary_row() const {
  const auto is_summary = [&](const LabeledRow& row) {
    bool matches_all_rows = true;
    bool is_in_range = true;
    for (std::size_t index = 0; index < row.numbers.size(); ++index) {
      const auto [value, tolerance] = row.numbers[index];
      const ColumnStatistics& rows = columns_[index].all_rows;
      if (rows.count == 0) return false;
      if (std::abs(value - rows.get_statistic(row.word)) > tolerance) matches_all_rows = false;
      if (value < rows.min - tolerance || value > rows.max + tolerance) is_in_range = false;
    }
    return matches_all_rows || row.matches_recent_rows ||
           (is_in_range && !inner_words_.contains(row.word));
  };
  // Among many rows of a category, some match by chance.
  std::set<std::string> category_words;
  for (const LabeledRow& row : labeled_rows_) {
    if (!is_summary(row)) category_words.insert(row.word);
  }
  for (const LabeledRow& row : labeled_rows_) {
    if (!category_words.contains(row.word)) return row.label;
  }
  return std::nullopt;
}

}  // namespace orbitwarp
