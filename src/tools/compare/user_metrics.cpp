#include "tools/compare/user_metrics.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <set>

#include "model/scenario/csv/csv_reader.h"
#include "model/scenario/limits.h"
#include "model/scenario/text.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxMetricCount = 100;

/// The header is the first row with the title `run`.
CsvLayout find_layout(const fs::path& path, ByteView content) {
  constexpr std::size_t kMaxTitleLineCount = 20;
  for (const char delimiter : {',', ';', '\t', '|'}) {
    CsvTokenizer tokenizer(content, delimiter, 0, /*skips_comments=*/true);
    std::vector<std::string> titles;
    while (tokenizer.read_row(titles) == CsvTokenizer::Status::kRow &&
           tokenizer.get_line() <= kMaxTitleLineCount) {
      for (std::string& title : titles) {
        const std::string lower = boost::to_lower_copy(title);
        if (lower == "run" || lower == "traffic") title = lower;
      }
      if (titles.size() > 1 && std::ranges::count(titles, "run") > 0)
        return {delimiter, tokenizer.get_consumed_line_count(), titles, /*has_comments=*/true};
    }
  }
  throw InputError("{}: expected a header with the column `run` and a column for each metric",
                   path.string());
}

/// Each with the title of its column.
std::vector<std::pair<std::string, Metric>> list_metrics(const fs::path& path,
                                                         const CsvLayout& layout) {
  std::vector<std::pair<std::string, Metric>> metrics;
  std::set<std::string> keys;
  const std::string location = fmt::format("{}:{}", path.string(), layout.header_line_count);
  for (const std::string& title : layout.columns) {
    if (title.empty()) continue;
    std::string key = title;
    Goal goal = Goal::kNone;
    if (const std::size_t colon = title.rfind(':'); colon != title.npos) {
      const std::string suffix =
          boost::to_lower_copy(std::string(trim_whitespace(title.substr(colon + 1))));
      if (suffix == "lower" || suffix == "higher") {
        key = trim_whitespace(title.substr(0, colon));
        goal = suffix == "lower" ? Goal::kLower : Goal::kHigher;
      }
    }
    if (const auto error = find_name_error(key))
      throw InputError("{}: a title: {}", location, *error);
    if (!keys.insert(key).second) throw InputError("{}: two columns are named {}", location, key);
    if (title != "run" && title != "traffic")
      metrics.emplace_back(title, make_run_metric(key, key, MetricGroup::kUser, goal));
  }
  if (metrics.empty() || metrics.size() > kMaxMetricCount) {
    throw InputError("{}: has {} columns of metrics, expected 1 to {}", location, metrics.size(),
                     kMaxMetricCount);
  }
  return metrics;
}

/// Finds runs by their path, or else by the name of their directory.
class RunIndex {
 public:
  explicit RunIndex(std::span<RunMetrics> runs) {
    for (RunMetrics& run : runs) {
      runs_by_path_.emplace(normalize_path(run.directory), &run);
      runs_by_name_.emplace(normalize_path(run.directory).filename(), &run);
    }
  }

  /// Null if no run matches the row of `reader`, whose file is in `directory`.
  RunMetrics* find_run(const CsvReader& reader, const fs::path& directory) const {
    const fs::path text = reader.get_text("run");
    if (text.empty()) throw InputError("{}: is empty", reader.locate_field("run"));
    for (const fs::path& path : {directory / text, text}) {
      if (const auto entry = runs_by_path_.find(normalize_path(path)); entry != runs_by_path_.end())
        return entry->second;
    }
    if (runs_by_name_.count(text) > 1) {
      throw InputError("{}: several runs are named {}; give the path of one",
                       reader.locate_field("run"), text.string());
    }
    const auto entry = runs_by_name_.find(text);
    return entry == runs_by_name_.end() ? nullptr : entry->second;
  }

 private:
  /// Absolute, and without a final separator.
  static fs::path normalize_path(const fs::path& path) {
    std::error_code error;
    const fs::path result = fs::weakly_canonical(fs::absolute(path), error);
    return result.has_filename() ? result : result.parent_path();
  }

  std::map<fs::path, RunMetrics*> runs_by_path_;
  std::multimap<fs::path, RunMetrics*> runs_by_name_;
};

}  // namespace

std::vector<std::string> add_user_metrics(const fs::path& path, std::span<RunMetrics> runs) {
  const Bytes bytes = read_input_file(path, kMaxInputBytes);
  validate_utf8(bytes, path.string());
  const ByteView content = remove_byte_order_mark(bytes);
  const CsvFile file{{path, content}, find_layout(path, content)};
  const auto metrics = list_metrics(path, file.layout);
  const RunIndex index(runs);
  std::map<const RunMetrics*, std::set<const TrafficMetrics*>> listed_traffic;
  std::vector<std::string> unknown_runs;
  for (CsvReader reader(file); reader.read_row();) {
    RunMetrics* const run = index.find_run(reader, path.parent_path());
    if (run == nullptr) unknown_runs.emplace_back(reader.get_text("run"));
    if (run == nullptr || run->traffic.empty()) continue;
    const std::string_view name =
        reader.get_text("traffic").empty() ? kAllTraffic : reader.get_text("traffic");
    const auto traffic = std::ranges::find(run->traffic, name, &TrafficMetrics::name);
    if (traffic == run->traffic.end())
      throw InputError("{}: the run has no traffic table {:?}", reader.locate_field("traffic"),
                       name);
    if (!listed_traffic[run].insert(&*traffic).second)
      throw InputError("{}: an earlier row has the same run and traffic",
                       reader.locate_field("run"));
    for (const auto& [title, metric] : metrics) {
      if (!reader.get_text(title).empty())
        traffic->own_values.emplace_back(metric, reader.parse_number(title, {-1e100, 1e100}));
    }
  }
  if (listed_traffic.empty()) {
    throw InputError("{}: no row names one of the compared runs, such as {}", path.string(),
                     runs.front().directory.string());
  }
  std::vector<std::string> warnings;
  if (!unknown_runs.empty()) {
    warnings.push_back(fmt::format("{} has {} rows of runs that are not compared, such as {}",
                                   path.string(), unknown_runs.size(), unknown_runs.front()));
  }
  if (listed_traffic.size() < runs.size()) {
    warnings.push_back(fmt::format("{} has no row for {} of the {} runs", path.string(),
                                   runs.size() - listed_traffic.size(), runs.size()));
  }
  return warnings;
}

}  // namespace orbitwarp
