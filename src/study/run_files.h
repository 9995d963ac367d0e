// Reads the statistics files of a run directory.
#pragma once

#include <filesystem>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

namespace orbitwarp {

inline constexpr const char* kSummaryPath = "stats/summary.json";

/// Calls `visit_content` with the content of a JSON file up to `max_format_version`. Throws
/// InputError, naming `path`, if the file is invalid or lacks a value that the callback reads.
void visit_json_file(const std::filesystem::path& path, int max_format_version,
                     const std::function<void(const nlohmann::json&)>& visit_content);

// The functions below read a file of stats/ in the current format. For a run with an earlier
// format, they derive it from the run's objects, so that all runs have the same definitions.

/// Like visit_json_file, for kSummaryPath.
void visit_summary(const std::filesystem::path& run_directory,
                   const std::function<void(const nlohmann::json&)>& visit_content);

/// Calls `visit_row` with the values of the numeric `columns` in each row of a CSV file. An empty
/// field reads as 0. Throws InputError, naming `path`, if a field is missing or not a number.
void visit_csv_rows(const std::filesystem::path& path, const std::vector<std::string>& columns,
                    const std::function<void(std::span<const double>)>& visit_row);

}  // namespace orbitwarp
