#include "base/text_table.h"

#include <fmt/core.h>

#include <algorithm>

namespace orbitwarp {

std::string align_columns(const std::vector<std::vector<std::string>>& rows,
                          std::size_t label_column_count, std::string_view indentation) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const auto& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      text += column == 0 ? indentation : "  ";
      text += column < label_column_count ? fmt::format("{:<{}}", row[column], widths[column])
                                          : fmt::format("{:>{}}", row[column], widths[column]);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

}  // namespace orbitwarp
