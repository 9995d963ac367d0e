#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace orbitwarp {

/// Formats `rows`, which have equal lengths, as lines that start with `indentation`. The first
/// `label_column_count` columns are left-aligned, and the others right-aligned.
std::string align_columns(const std::vector<std::vector<std::string>>& rows,
                          std::size_t label_column_count, std::string_view indentation = "  ");

}  // namespace orbitwarp
