// The text of run.json and of the files of stats/. docs/outputs.md describes them.
#pragma once

#include <array>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "results/statistics/run_statistics.h"
#include "results/summary/run_reader.h"
#include "results/summary/service_times.h"

namespace orbitwarp {

inline constexpr const char* kStatisticsDirectoryName = "stats";
inline constexpr std::array kStatisticsFileNames = {"delay_histogram.csv", "epochs.csv",
                                                    "flows.csv", "summary.json"};
/// The version of all files of stats/.
inline constexpr int kSummaryFormatVersion = 5;
inline constexpr int kRunJsonFormatVersion = 1;

/// What the link blocks of one epoch add to its statistics.
struct EpochLinkSummary {
  ServiceTimes service;
  double peak_utilization = 0;
};

/// The files of stats/, by name.
std::map<std::string, Bytes> format_statistics_files(const RunReader& reader,
                                                     const Statistics& statistics);

/// The version of `directory`, the stats/ of a run: kSummaryFormatVersion, unless it has a valid
/// summary of an earlier one.
int read_statistics_format_version(const std::filesystem::path& directory);

/// True if an earlier release wrote `directory`, the stats/ of a run, at the committed time
/// `simulated_ns`. Its goodput cannot be derived again, so it must not be replaced.
bool has_earlier_statistics_files(const std::filesystem::path& directory, TimeNs simulated_ns);

/// stats/summary.json. `links` has an element per committed epoch.
Bytes format_summary_json(const RunReader& reader, const Statistics& statistics,
                          std::span<const EpochLinkSummary> links);

/// The keys of summary.json that exist for `epochs`, a range of whole intervals that are committed
/// and measured. `simulated_ns` is that of the run.
Bytes format_interval_summary_json(const RunReader& reader, const Statistics& statistics,
                                   EpochRange epochs);

/// By epoch, up to `epochs.end`. The elements before `epochs.first` are empty.
std::vector<EpochLinkSummary> summarize_links(const RunReader& reader, EpochRange epochs);

/// run.json. `profiles` has an element per committed epoch.
void write_run_json(const RunInfo& info, std::span<const EpochProfile> profiles,
                    std::uint64_t packet_events, const ByteSink& sink);

std::string format_digest(std::uint64_t digest);

/// Rounded down. Empty if `count` is 0.
std::optional<std::uint64_t> compute_mean(__uint128_t sum, std::uint64_t count);

}  // namespace orbitwarp
