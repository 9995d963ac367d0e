#include "cli/status_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "base/text_table.h"
#include "cli/progress_printer.h"

namespace orbitwarp {
namespace {

std::string format_age(std::int64_t age_s) {
  constexpr std::int64_t kMinuteS = 60, kHourS = 60 * kMinuteS, kDayS = 24 * kHourS;
  if (age_s < 2 * kMinuteS) return fmt::format("{} s", age_s);
  if (age_s < 2 * kHourS) return fmt::format("{} min", age_s / kMinuteS);
  if (age_s < 2 * kDayS) return fmt::format("{} h", age_s / kHourS);
  return fmt::format("{} d", age_s / kDayS);
}

std::vector<std::string> format_row(const RunStatus& status, std::string_view durability) {
  std::string settings;
  for (const auto& [key, value] : status.settings)
    settings += fmt::format("{}{}={}", settings.empty() ? "" : " ", key, value);
  std::vector<std::string> row = {
      status.id,
      status.user,
      status.label,
      std::to_string(status.priority),
      status.name,
      status.seed ? std::to_string(*status.seed) : "",
      settings,
      status.age_s ? format_age(*status.age_s) : "",
      status.cores > 0 ? std::to_string(status.cores) : "",
      status.size_bytes ? fmt::format("{:.1f} MB", *status.size_bytes / 1e6) : "",
      status.queue_position ? std::to_string(*status.queue_position) : "",
      format_progress(status, durability)};
  for (std::string& cell : row) {
    if (cell.empty()) cell += '-';
    // One user's text must not control another's terminal.
    std::ranges::replace_if(
        cell, [](unsigned char byte) { return std::iscntrl(byte) != 0; }, ' ');
  }
  return row;
}

}  // namespace

std::string format_status_table(std::span<const RunStatus> statuses, std::string_view durability) {
  std::vector<std::vector<std::string>> rows = {{"run", "user", "label", "priority", "scenario",
                                                 "seed", "settings", "age", "cores", "size",
                                                 "position", "state"}};
  for (const RunStatus& status : statuses) rows.push_back(format_row(status, durability));
  return align_columns(rows, rows.front().size(), "");
}

}  // namespace orbitwarp
