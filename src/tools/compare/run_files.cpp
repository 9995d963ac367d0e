#include "tools/compare/run_files.h"

#include <algorithm>
#include <charconv>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/files.h"
#include "model/scenario/csv/csv_tokenizer.h"
#include "results/summary/run_json.h"
#include "results/summary/run_snapshot.h"
#include "results/summary/summary_files.h"

namespace orbitwarp {
namespace {

bool parse_field(const std::string& field, double& value) {
  value = 0;
  const char* const end = field.data() + field.size();
  return std::from_chars(field.data(), end, value).ptr == end;
}

/// A run writes its summary only when its process ends, and after its other files.
bool has_summary_of_time(const std::filesystem::path& run_directory, TimeNs time_ns) {
  bool is_match = false;
  if (const std::filesystem::path path = run_directory / kSummaryPath; exists(path)) {
    visit_json_file(path, kSummaryFormatVersion, [&](const nlohmann::json& summary) {
      is_match = summary.at("simulated_ns").get<TimeNs>() == time_ns;
    });
  }
  return is_match;
}

void check_format_version(const std::filesystem::path& path, int version, int max_format_version) {
  if (version >= 1 && version <= max_format_version) return;
  throw InputError("{} has format_version {}, expected at most {}", path.string(), version,
                   max_format_version);
}

void translate_json_errors(const std::filesystem::path& path,
                           const std::function<void()>& read_content) {
  try {
    read_content();
  } catch (const nlohmann::json::exception& error) {
    throw InputError("{} is corrupt: {}", path.string(), error.what());
  }
}

/// Passes each element of `epochs` to `visit_epoch` instead of keeping it in the result.
nlohmann::json parse_run_json(const std::filesystem::path& path,
                              const RunFiles::JsonVisitor& visit_epoch) {
  using ParseEvent = nlohmann::json::parse_event_t;
  std::ifstream stream(path);
  if (!stream) throw_system_error("open " + path.string());
  std::string key;
  const auto filter_value = [&](int depth, ParseEvent event, const nlohmann::json& value) {
    if (depth == 1 && event == ParseEvent::key) key = value;
    // The version precedes the epochs, whose keys depend on it.
    if (depth == 1 && event == ParseEvent::value && key == "format_version")
      check_format_version(path, value, kRunJsonFormatVersion);
    const bool is_epoch = depth == 2 && event == ParseEvent::object_end && key == "epochs";
    if (is_epoch) visit_epoch(value);
    return !is_epoch;
  };
  return nlohmann::json::parse(stream, filter_value);
}

}  // namespace

void visit_json_file(const std::filesystem::path& path, int max_format_version,
                     const std::function<void(const nlohmann::json&)>& visit_content) {
  translate_json_errors(path, [&] {
    const nlohmann::json content = nlohmann::json::parse(read_file(path));
    check_format_version(path, content.at("format_version"), max_format_version);
    visit_content(content);
  });
}

RunFiles::RunFiles(std::filesystem::path run_directory)
    : directory_(std::move(run_directory)), stored_format_version_(kSummaryFormatVersion) {
  const Manifest manifest = read_manifest(directory_);
  const bool has_objects = exists(directory_ / kObjectDirectoryName);
  // A copy without its objects cannot be resumed.
  const bool can_change = !manifest.is_finished() && has_objects;
  if (can_change || !has_summary_of_time(directory_, manifest.committed_ns))
    snapshot_ = read_run_snapshot(directory_);
  const std::filesystem::path statistics_directory = directory_ / kStatisticsDirectoryName;
  const TimeNs committed_ns =
      (snapshot_ ? snapshot_->reader.get_manifest() : manifest).committed_ns;
  if (!has_earlier_statistics_files(statistics_directory, committed_ns)) return;
  stored_format_version_ = read_statistics_format_version(statistics_directory);
  has_current_definitions_ = has_objects;
}

std::shared_ptr<const RunSnapshot> RunFiles::open_snapshot() const {
  return snapshot_ ? snapshot_ : read_run_snapshot(directory_);
}

Bytes RunFiles::derive_statistics_file(const std::string& name) const {
  const std::shared_ptr<const RunSnapshot> snapshot = open_snapshot();
  return format_statistics_files(snapshot->reader, snapshot->statistics).at(name);
}

void RunFiles::visit_summary(const JsonVisitor& visit_content) const {
  // Format version 1 lacks most keys.
  if (snapshot_ || stored_format_version_ == 1 ||
      (stored_format_version_ < kSummaryFormatVersion && has_current_definitions_)) {
    return visit_content(nlohmann::json::parse(derive_statistics_file("summary.json")));
  }
  visit_json_file(directory_ / kSummaryPath, kSummaryFormatVersion, visit_content);
}

void RunFiles::visit_run_json(const JsonVisitor& visit_epoch,
                              const JsonVisitor& visit_totals) const {
  if (!snapshot_) {
    const std::filesystem::path path = directory_ / "run.json";
    return translate_json_errors(path, [&] { visit_totals(parse_run_json(path, visit_epoch)); });
  }
  const auto& [reader, statistics] = *snapshot_;
  const auto profiles = std::span(statistics.profiles).first(reader.get_complete_epoch_count());
  for (Epoch epoch = 0; epoch < profiles.size(); ++epoch)
    visit_epoch(nlohmann::json::parse(format_epoch_profile(epoch, profiles[epoch])));
  visit_totals(nlohmann::json::parse(
      format_run_totals(reader.get_manifest().execution, profiles,
                        statistics.sum_epochs(0, profiles.size()).packet_events)));
}

void RunFiles::visit_epoch_rows(
    const std::vector<std::string>& columns,
    const std::function<void(std::span<const double>)>& visit_row) const {
  const std::filesystem::path path = directory_ / kStatisticsDirectoryName / "epochs.csv";
  const Bytes text = snapshot_ || read_statistics_format_version(path.parent_path()) == 1
                         ? derive_statistics_file(path.filename())
                         : read_file(path);
  CsvTokenizer tokenizer(text, ',', 0);
  std::vector<std::string> fields;
  tokenizer.read_row(fields);
  std::vector<std::size_t> indices(columns.size());
  for (std::size_t i = 0; i < columns.size(); ++i) {
    indices[i] = std::ranges::find(fields, columns[i]) - fields.begin();
  }

  std::vector<double> values(columns.size());
  while (tokenizer.read_row(fields) != CsvTokenizer::Status::kEnd) {
    for (std::size_t i = 0; i < columns.size(); ++i) {
      if (indices[i] >= fields.size() || !parse_field(fields[indices[i]], values[i])) {
        throw InputError("{}:{}: expected a number in the column {}", path.string(),
                         tokenizer.get_line(), columns[i]);
      }
    }
    visit_row(values);
  }
}

}  // namespace orbitwarp
