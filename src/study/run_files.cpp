#include "study/run_files.h"

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/files.h"
#include "results/summary_files.h"
#include "scenario/csv_tokenizer.h"

namespace orbitwarp {
namespace {

bool parse_field(const std::string& field, double& value) {
  value = 0;
  const char* const end = field.data() + field.size();
  return std::from_chars(field.data(), end, value).ptr == end;
}

Bytes derive_statistics_file(const std::filesystem::path& path) {
  const RunReader reader(path.parent_path().parent_path());
  return format_statistics_files(reader, reader.read_statistics()).at(path.filename());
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

void visit_summary(const std::filesystem::path& run_directory,
                   const std::function<void(const nlohmann::json&)>& visit_content) {
  const std::filesystem::path path = run_directory / kSummaryPath;
  visit_json_file(path, kSummaryFormatVersion, [&](const nlohmann::json& stored) {
    visit_content(has_redefined_metrics(stored)
                      ? nlohmann::json::parse(derive_statistics_file(path))
                      : stored);
  });
}

void visit_csv_rows(const std::filesystem::path& path, const std::vector<std::string>& columns,
                    const std::function<void(std::span<const double>)>& visit_row) {
  const Bytes text = read_statistics_format_version(path.parent_path()) == 1
                         ? derive_statistics_file(path)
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
