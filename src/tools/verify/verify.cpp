#include "tools/verify/verify.h"

#include <algorithm>
#include <atomic>
#include <nlohmann/json.hpp>

#include "base/parallel.h"
#include "base/storage/object_file.h"
#include "model/scenario/model_changes.h"
#include "results/summary/run_snapshot.h"
#include "results/summary/summary_files.h"
#include "run/directory_lock.h"
#include "tools/verify/verify_checks.h"

namespace orbitwarp {
namespace {

/// Returns the number of files. Skips those that a later commit of a running run has removed.
std::size_t verify_checksums(const std::filesystem::path& run_directory, const Manifest& manifest,
                             unsigned thread_count) {
  for (const ObjectInfo& input : manifest.inputs) {
    check_object(run_directory / kInputDirectoryName, input);
  }
  const std::vector<ObjectInfo> objects = manifest.list_objects();
  std::atomic<std::size_t> file_count = manifest.inputs.size();
  run_in_parallel(objects.size(), thread_count, [&](std::size_t index, unsigned /*thread_index*/) {
    try {
      check_object(run_directory / kObjectDirectoryName, objects[index]);
      ++file_count;
    } catch (const std::system_error&) {
      if (std::ranges::count(read_manifest(run_directory).list_objects(), objects[index]) > 0)
        throw;
    }
  });
  return file_count;
}

/// Reports a corrupt file by its checksum, instead of by its effect on the reader.
std::shared_ptr<const RunSnapshot> open_snapshot(const std::filesystem::path& run_directory,
                                                 unsigned thread_count) {
  try {
    return read_run_snapshot(run_directory);
  } catch (const std::exception&) {
    verify_checksums(run_directory, read_manifest(run_directory), thread_count);
    throw;
  }
}

Scenario load_verified_scenario(const std::filesystem::path& run_directory,
                                const RunReader& reader) {
  Scenario scenario =
      load_stored_inputs(run_directory / kInputDirectoryName, reader.get_manifest().model_version)
          .scenario;
  // Only the catalog describes the application of a plugin, which is not loaded.
  const std::vector<TrafficTable>& saved_tables = reader.get_catalog().traffic;
  for (std::size_t index = 0; index < std::min(saved_tables.size(), scenario.traffic.size());
       ++index) {
    auto& application = scenario.traffic[index].application;
    if (application && !application->instance && saved_tables[index].application)
      application->profile = saved_tables[index].application->profile;
  }
  // Up to model version 4, a catalog had no failures.
  std::vector<Downtime> unsaved_failures;
  const bool lacks_failures =
      reader.get_manifest().model_version <= 4 && reader.get_catalog().failures.empty();
  if (lacks_failures) unsaved_failures.swap(scenario.failures);
  const Bytes expected_catalog = encode_catalog_block(scenario);
  if (lacks_failures) unsaved_failures.swap(scenario.failures);
  if (expected_catalog != encode_catalog_block(reader.get_catalog())) {
    throw Error("the saved nodes and flows are not those of the scenario in {}/",
                kInputDirectoryName);
  }
  return scenario;
}

/// True if the run has committed more since it last wrote `directory`.
bool are_statistics_files_stale(const std::filesystem::path& directory, const Manifest& manifest) {
  if (!std::filesystem::exists(directory / "summary.json")) return true;
  const auto summary = nlohmann::json::parse(read_file(directory / "summary.json"), nullptr,
                                             /*allow_exceptions=*/false);
  return summary.contains("simulated_ns") && summary["simulated_ns"] < manifest.committed_ns;
}

/// Returns false if stats/ belongs to another commit than `context`.
bool verify_current_statistics_files(const VerificationContext& context) {
  const std::filesystem::path& run_directory = context.reader.get_run_directory();
  const std::filesystem::path directory = run_directory / kStatisticsDirectoryName;
  const Manifest& manifest = context.reader.get_manifest();
  // The writer of a finished run writes stats/ after its last commit, and before it unlocks.
  const bool may_be_stale = !manifest.is_finished() || has_writer_directory(run_directory);
  if (may_be_stale && are_statistics_files_stale(directory, manifest)) return false;
  try {
    verify_statistics_files(directory, context);
    return true;
  } catch (const Error&) {
    if (read_manifest(run_directory).committed_ns == manifest.committed_ns) throw;
    return false;
  }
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
  const std::shared_ptr<const RunSnapshot> snapshot = open_snapshot(run_directory, thread_count);
  const auto& [reader, statistics] = *snapshot;
  const Manifest& manifest = reader.get_manifest();
  VerificationReport report{.committed_ns = manifest.committed_ns,
                            .duration_ns = manifest.duration_ns,
                            .file_count = verify_checksums(run_directory, manifest, thread_count)};
  const Scenario scenario = load_verified_scenario(run_directory, reader);
  report.is_replay = reader.get_replay_filter().has_value();
  if (report.is_replay) return report;
  const Ephemeris ephemeris(scenario);
  const VerificationContext context{reader, scenario, ephemeris, statistics, thread_count};

  verify_statistics(context);
  verify_links(context);
  const SavedRowCounts saved = verify_packets_and_hops(context);
  report.has_current_statistics_files = verify_current_statistics_files(context);

  const EpochStatistics sums = statistics.sum_epochs(0, reader.get_epoch_count());
  report.link_count = sums.links;
  report.saved_hops = saved.hops;
  report.packet_events = sums.packet_events;
  report.saved_packets = saved.packets;
  report.ended_packets = sums.packets_delivered + sums.packets_dropped;
  return report;
}

std::string format_verification_report(const VerificationReport& report) {
  if (report.is_replay) {
    return fmt::format(
        "checksums   {} files match the manifest\nok: the other checks need a whole run, and this "
        "is a replay\n",
        report.file_count);
  }
  return fmt::format(
      "checksums   {} files match the manifest\n"
      "statistics  packets are conserved in every epoch; {}\n"
      "links       {} checked against the orbits\n"
      "packets     {}\n"
      "hops        {}\n"
      "ok: verified {} s of {} s\n",
      report.file_count,
      report.has_current_statistics_files
          ? "stats/ matches"
          : "stats/ is not that of the verified commit and was skipped",
      report.link_count, format_coverage(report.saved_packets, report.ended_packets),
      format_coverage(report.saved_hops, report.packet_events),
      static_cast<double>(report.committed_ns) / kSecond,
      static_cast<double>(report.duration_ns) / kSecond);
}

}  // namespace orbitwarp
