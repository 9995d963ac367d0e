// Recognizes the sums and means that a spreadsheet adds to the rows of a CSV file.
#pragma once

#include <limits>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace orbitwarp {

/// Ignores letter case, punctuation, a plural and a remark in parentheses.
bool is_summary_label(std::string_view label);
/// True for a summary label that is also a usual value of a category, such as "Average".
bool is_category_label(std::string_view label);

/// Decides by their numbers whether rows with a category label summarize the other rows.
class SummaryRowDetector {
 public:
  struct RowLabel {
    std::string text;
    std::size_t line = 0;
  };

  void begin_row(std::string_view label, std::size_t line);
  /// Every row has the same columns in the same order. `text` gives the precision of `value`.
  void add_number(double value, std::string_view text);

  /// After the last row: a label whose rows all have the statistic of all unlabeled rows, or of
  /// those directly above them. If it occurs only at the end, numbers in their range suffice.
  std::optional<RowLabel> find_summary_row() const;

 private:
  struct ColumnStatistics {
    double sum = 0;
    double min = std::numeric_limits<double>::infinity();
    double max = -std::numeric_limits<double>::infinity();
    std::size_t count = 0;

    void add_value(double value);
    double get_statistic(std::string_view word) const;
  };
  struct Column {
    ColumnStatistics all_rows;
    /// Since the last labeled row.
    ColumnStatistics recent_rows;
  };
  struct Number {
    double value = 0;
    double tolerance = 0;
  };
  struct LabeledRow {
    RowLabel label;
    /// The normalized label.
    std::string word;
    std::vector<Number> numbers;
    bool matches_recent_rows = true;
  };

  std::vector<Column> columns_;
  std::vector<LabeledRow> labeled_rows_;
  /// The words of the rows before, and of those after, the last unlabeled row.
  std::set<std::string> inner_words_;
  std::set<std::string> trailing_words_;
  bool is_row_labeled_ = false;
  std::size_t column_index_ = 0;
};

}  // namespace orbitwarp
