#include "study/run_files.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/files.h"
#include "results/run_snapshot.h"
#include "results/summary_files.h"
#include "scenario/csv_tokenizer.h"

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

/// Format versions 3 and 4 changed only the goodput of traffic that is not measured for the whole
/// run.
bool has_redefined_metrics(const nlohmann::json& summary) {
  const int version = summary.at("format_version");
  if (version == kSummaryFormatVersion || !summary.contains("digest")) return false;
  return version == 1 ||
         std::ranges::any_of(summary.at("traffic"), [&](const nlohmann::json& table) {
           return table.at("measured").at("active_ns") != summary.at("simulated_ns");
         });
}

nlohmann::json remove_goodput(nlohmann::json summary) {
  summary.at("total")["goodput_bps"] = nullptr;
  for (nlohmann::json& table : summary.at("traffic")) table["goodput_bps"] = nullptr;
  return summary;
}

}  // namespace

void visit_json_file(const std::filesystem::path& path, int max_format_version,
                     const std::function<void(const nlohmann::json&)>& visit_content) {
  try {
    const nlohmann::json content = nlohmann::json::parse(read_file(path));
    if (const int version = content.at("format_version");
        version < 1 || version > max_format_version) {
      throw InputError("{} has format_version {}, expected at most {}", path.string(), version,
                       max_format_version);
    }
    visit_content(content);
  } catch (const nlohmann::json::exception& error) {
    throw InputError("{} is corrupt: {}", path.string(), error.what());
  }
}

RunFiles::RunFiles(std::filesystem::path run_directory) : directory_(std::move(run_directory)) {
  const Manifest manifest = read_manifest(directory_);
  // A copy without its objects cannot be resumed.
  const bool can_change = !manifest.is_finished() && exists(directory_ / kObjectDirectoryName);
  if (can_change || !has_summary_of_time(directory_, manifest.committed_ns))
    snapshot_ = read_run_snapshot(directory_);
  if (snapshot_ || exists(directory_ / kObjectDirectoryName)) return;
  visit_json_file(
      directory_ / kSummaryPath, kSummaryFormatVersion, [&](const nlohmann::json& stored) {
        lacks_goodput_ = stored.at("format_version") > 1 && has_redefined_metrics(stored);
      });
}

std::shared_ptr<const RunSnapshot> RunFiles::open_snapshot() const {
  return snapshot_ ? snapshot_ : read_run_snapshot(directory_);
}

Bytes RunFiles::derive_statistics_file(const std::string& name) const {
  const std::shared_ptr<const RunSnapshot> snapshot = open_snapshot();
  return format_statistics_files(snapshot->reader, snapshot->statistics).at(name);
}

void RunFiles::visit_summary(const JsonVisitor& visit_content) const {
  const auto visit_derived = [&] {
    visit_content(nlohmann::json::parse(derive_statistics_file("summary.json")));
  };
  if (snapshot_) return visit_derived();
  visit_json_file(directory_ / kSummaryPath, kSummaryFormatVersion,
                  [&](const nlohmann::json& stored) {
                    if (lacks_goodput_) return visit_content(remove_goodput(stored));
                    if (has_redefined_metrics(stored)) return visit_derived();
                    visit_content(stored);
                  });
}

void RunFiles::visit_run_json(const JsonVisitor& visit_content) const {
  if (!snapshot_)
    return visit_json_file(directory_ / "run.json", kRunJsonFormatVersion, visit_content);
  const auto& [reader, statistics] = *snapshot_;
  Bytes text;
  write_run_json(reader.get_manifest().execution,
                 std::span(statistics.profiles).first(reader.get_epoch_count()),
                 statistics.sum_epochs(0, reader.get_epoch_count()).packet_events,
                 [&](ByteView part) { text.append(part); });
  visit_content(nlohmann::json::parse(text));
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
