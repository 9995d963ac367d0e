#include "analysis/verify.h"

#include <nlohmann/json.hpp>

#include "analysis/verify_checks.h"
#include "base/parallel.h"
#include "results/summary_files.h"
#include "scenario/model_changes.h"
#include "storage/object_file.h"

namespace orbitwarp {
namespace {

/// Returns the number of files.
std::size_t verify_checksums(const std::filesystem::path& run_directory, const Manifest& manifest,
                             unsigned thread_count) {
  for (const ObjectInfo& input : manifest.inputs) {
    check_object(run_directory / kInputDirectoryName, input);
  }
  const std::vector<ObjectInfo> objects = manifest.list_objects();
  run_in_parallel(objects.size(), thread_count, [&](std::size_t index, unsigned /*thread_index*/) {
    check_object(run_directory / kObjectDirectoryName, objects[index]);
  });
  return manifest.inputs.size() + objects.size();
}

Scenario load_verified_scenario(const std::filesystem::path& run_directory,
                                const RunReader& reader) {
  Scenario scenario =
      load_stored_inputs(run_directory / kInputDirectoryName, reader.get_manifest().model_version)
          .scenario;
  if (encode_catalog_block(scenario) != encode_catalog_block(reader.get_catalog())) {
    throw Error("the saved nodes and flows are not those of the scenario in {}/",
                kInputDirectoryName);
  }
  return scenario;
}

/// True if the run is unfinished, and has committed more since it last wrote `directory`.
bool are_statistics_files_stale(const std::filesystem::path& directory, const Manifest& manifest) {
  if (manifest.committed_ns == manifest.duration_ns) return false;
  if (!std::filesystem::exists(directory / "summary.json")) return true;
  const auto summary = nlohmann::json::parse(read_file(directory / "summary.json"), nullptr,
                                             /*allow_exceptions=*/false);
  return summary.contains("simulated_ns") && summary["simulated_ns"] < manifest.committed_ns;
}

std::string format_coverage(std::uint64_t saved_count, std::uint64_t total_count) {
  if (saved_count == total_count) {
    return fmt::format("{0} of {0} saved (100%); their digest matches", total_count);
  }
  return fmt::format("{} of {} saved ({:.3g}%)", saved_count, total_count,
                     100.0 * saved_count / total_count);
}

}  // namespace

VerificationReport verify_run(const std::filesystem::path& run_directory, unsigned thread_count) {
  const Manifest manifest = read_manifest(run_directory);
  VerificationReport report{.committed_ns = manifest.committed_ns,
                            .duration_ns = manifest.duration_ns,
                            .file_count = verify_checksums(run_directory, manifest, thread_count)};
  const RunReader reader(run_directory);
  const Scenario scenario = load_verified_scenario(run_directory, reader);
  const Ephemeris ephemeris(scenario);
  const Statistics statistics = reader.read_statistics();
  const VerificationContext context{reader, scenario, ephemeris, statistics, thread_count};

  verify_statistics(context);
  verify_links(context);
  const SavedRowCounts saved = verify_packets_and_hops(context);
  const std::filesystem::path statistics_directory = run_directory / kStatisticsDirectoryName;
  report.has_current_statistics_files = !are_statistics_files_stale(statistics_directory, manifest);
  if (report.has_current_statistics_files) verify_statistics_files(statistics_directory, context);

  const EpochStatistics sums = statistics.sum_epochs(0, reader.get_epoch_count());
  report.link_count = sums.links;
  report.saved_hops = saved.hops;
  report.packet_events = sums.packet_events;
  report.saved_packets = saved.packets;
  report.ended_packets = sums.packets_delivered + sums.packets_dropped;
  return report;
}

std::string format_verification_report(const VerificationReport& report) {
  return fmt::format(
      "checksums   {} files match the manifest\n"
      "statistics  packets are conserved in every epoch; {}\n"
      "links       {} checked against the orbits\n"
      "packets     {}\n"
      "hops        {}\n"
      "ok: verified {} s of {} s\n",
      report.file_count,
      report.has_current_statistics_files ? "stats/ matches"
                                          : "stats/ is older than the last commit and was skipped",
      report.link_count, format_coverage(report.saved_packets, report.ended_packets),
      format_coverage(report.saved_hops, report.packet_events),
      static_cast<double>(report.committed_ns) / kSecond,
      static_cast<double>(report.duration_ns) / kSecond);
}

}  // namespace orbitwarp
