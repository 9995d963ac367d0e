#include <algorithm>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/files.h"
#include "results/summary/summary_files.h"
#include "tools/verify/verify_checks.h"

namespace orbitwarp {
namespace {

using nlohmann::json;

/// True for the values that the current format defines differently from `version`, for the same
/// statistics objects.
bool is_redefined(std::string_view key, int version, bool has_warmup = false) {
  return key.ends_with("format_version") || key.ends_with("goodput_bps") ||
         key.ends_with("/measured/goodput_bytes") || key == "/time_without_service_s" ||
         key == "/share_without_service" || key == "/time_in_setup_s" ||
         key.ends_with(version == 1 ? "peak_link_utilization" : "active_ns") ||
         (has_warmup && (key.ends_with("/measured/transfers") ||
                         key.find("/transfer_time_ns/") != std::string_view::npos));
}

void collapse_apostrophes(Bytes& text) {
  const auto is_repeated = [](char first, char second) { return first == '\'' && second == '\''; };
  text.erase(std::ranges::unique(text, is_repeated).begin(), text.end());
}

// Each function returns the location of the first difference, or an empty string.

std::string compare_bytes(const Bytes& actual, const Bytes& expected) {
  if (actual == expected) return "";
  const auto difference = std::ranges::mismatch(actual, expected).in1;
  return fmt::format("line {}", 1 + std::count(actual.begin(), difference, '\n'));
}

/// An earlier format version has a subset of the keys.
std::string compare_earlier_json(const Bytes& actual, const Bytes& expected, int version) {
  const json actual_values = json::parse(actual).flatten();
  json expected_values = json::parse(expected).flatten();
  const bool has_warmup = expected_values.at("/warmup_ns") > 0;
  for (const auto& item : actual_values.items()) {
    if (!is_redefined(item.key(), version, has_warmup) &&
        item.value() != expected_values[item.key()])
      return item.key();
  }
  return "";
}

/// Format version 1 has the first columns, and only its last one can be redefined.
std::string compare_version_1_csv(const Bytes& actual, const Bytes& expected) {
  const bool skips_last_column = is_redefined(ByteView(actual).substr(0, actual.find('\n')), 1);
  std::istringstream actual_lines(actual);
  std::istringstream expected_lines(expected);
  std::size_t line_number = 1;
  for (std::string actual_line, expected_line; std::getline(expected_lines, expected_line);
       ++line_number) {
    if (!std::getline(actual_lines, actual_line)) break;
    if (skips_last_column) actual_line = actual_line.substr(0, actual_line.rfind(','));
    if (!(expected_line + ',').starts_with(actual_line + ',')) break;
  }
  const bool is_equal = expected_lines.eof() && actual_lines.peek() == EOF;
  return is_equal ? "" : fmt::format("line {}", line_number);
}

}  // namespace

void verify_statistics_files(const std::filesystem::path& directory,
                             const VerificationContext& context) {
  const int version = read_statistics_format_version(directory);
  // Each release up to model version 5 wrote the format version with the same number.
  const int min_version = std::min(context.reader.get_manifest().model_version, 5);
  if (version < min_version) {
    throw Error("{} has format_version {}, expected at least {}",
                (directory / "summary.json").string(), version, min_version);
  }
  for (auto& [name, expected] : format_statistics_files(context.reader, context.statistics)) {
    Bytes actual = read_file(directory / name);
    if (version < 4 && name.ends_with(".csv")) {
      // Those versions added no apostrophe to a name that starts with one.
      for (Bytes* text : {&actual, &expected}) collapse_apostrophes(*text);
    }
    const std::string location =
        version < kSummaryFormatVersion && name.ends_with(".json")
            ? compare_earlier_json(actual, expected, version)
            : (version == 1 ? compare_version_1_csv : compare_bytes)(actual, expected);
    if (location.empty()) continue;
    throw Error("{} differs from the saved statistics at {}", (directory / name).string(),
                location);
  }
}

}  // namespace orbitwarp
