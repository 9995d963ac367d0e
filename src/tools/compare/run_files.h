// Reads the statistics files of a run directory.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace orbitwarp {

inline constexpr const char* kSummaryPath = "stats/summary.json";

/// Calls `visit_content` with the content of a JSON file up to `max_format_version`. Throws
/// InputError, naming `path`, if the file is invalid or lacks a value that the callback reads.
void visit_json_file(const std::filesystem::path& path, int max_format_version,
                     const std::function<void(const nlohmann::json&)>& visit_content);

struct RunSnapshot;

/// The derived files of one run, all for the same committed time and in the current format. They
/// come from the run's objects if the stored files are older than the manifest, have other
/// definitions, or may change because the run is unfinished.
class RunFiles {
 public:
  using JsonVisitor = std::function<void(const nlohmann::json&)>;

  /// The run must have committed an epoch.
  explicit RunFiles(std::filesystem::path run_directory);

  /// The run at the time of the files.
  std::shared_ptr<const RunSnapshot> open_snapshot() const;

  /// That of stats/, or the current one if stats/ is missing or of an earlier committed time.
  int get_stored_format_version() const { return stored_format_version_; }
  /// False if stats/ has an earlier format version, and the objects were removed. The visitors then
  /// get the stored files.
  bool has_current_definitions() const { return has_current_definitions_; }

  /// Like visit_json_file, for kSummaryPath.
  void visit_summary(const JsonVisitor& visit_content) const;
  /// The same for run.json. `visit_epoch` gets each element of `epochs`, and `visit_totals` then
  /// gets the rest, so that the memory does not depend on the number of epochs.
  void visit_run_json(const JsonVisitor& visit_epoch, const JsonVisitor& visit_totals) const;

  /// Calls `visit_row` with the values of the numeric `columns` in each row of stats/epochs.csv. An
  /// empty field reads as 0. Throws InputError if a field is missing or not a number.
  void visit_epoch_rows(const std::vector<std::string>& columns,
                        const std::function<void(std::span<const double>)>& visit_row) const;

 private:
  Bytes derive_statistics_file(const std::string& name) const;

  std::filesystem::path directory_;
  /// Null if the stored files are final.
  std::shared_ptr<const RunSnapshot> snapshot_;
  int stored_format_version_;
  bool has_current_definitions_ = true;
};

}  // namespace orbitwarp
