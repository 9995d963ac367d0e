#include "results/summary/summary_files.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "base/parallel.h"
#include "model/orbit/earth.h"
#include "model/scenario/model_changes.h"
#include "model/scenario/sphere.h"
#include "results/summary/application_metrics.h"
#include "results/summary/csv_writer.h"
#include "results/summary/link_utilization.h"

namespace orbitwarp {
namespace {

/// The scenario of a run whose catalog may lack the failures, as it did up to model version 4.
std::optional<Scenario> load_scenario_with_failures(const RunReader& reader) {
  const int model_version = reader.get_manifest().model_version;
  const std::filesystem::path input_directory = reader.get_run_directory() / kInputDirectoryName;
  if (model_version >= 5 || !exists(input_directory)) return std::nullopt;
  return load_stored_inputs(input_directory, model_version).scenario;
}

void summarize_link_epochs(const RunReader& reader, const Scenario& catalog, EpochRange epochs,
                           std::span<EpochLinkSummary> summaries) {
  // The links of epoch 0 have no set-up, so it is compared with itself.
  std::vector previous_links =
      reader.read_links_without_cells(std::max<Epoch>(epochs.first, 1) - 1);
  for (Epoch epoch = epochs.first; epoch < epochs.end; ++epoch) {
    EpochLinkSummary& summary = summaries[epoch];
    std::vector<LinkRecord> links = reader.read_links(epoch);
    if (!links.empty()) {
      summary.peak_utilization = std::ranges::max(compute_link_utilizations(catalog, epoch, links));
    }
    summary.service = compute_service_times(catalog, epoch, previous_links, links,
                                            reader.get_manifest().committed_ns);
    previous_links = std::move(links);
  }
}

double compute_great_circle_light_time_ns(const Site& from, const Site& to) {
  return sphere::compute_distance_km(
             sphere::make_unit_vector(from.latitude_deg, from.longitude_deg),
             sphere::make_unit_vector(to.latitude_deg, to.longitude_deg)) *
         kLightNsPerKm;
}

std::optional<double> compute_stretch(const Scenario& catalog, const Flow& flow,
                                      const FlowStatistics& statistics) {
  if (statistics.count_measured_deliveries() == 0) return std::nullopt;
  const double light_time_ns = compute_great_circle_light_time_ns(
      catalog.get_site(flow.source), catalog.get_site(flow.destination));
  if (light_time_ns < 1) return std::nullopt;
  return std::round(static_cast<double>(statistics.delay.min_ns) / light_time_ns * 1e6) / 1e6;
}

Bytes format_flow_rows(const Scenario& catalog, const Statistics& statistics, FlowRange flows) {
  Bytes text;
  CsvWriter csv([&](ByteView rows) { text.append(rows); });
  for (FlowId id = flows.first; id < flows.end; ++id) {
    const Flow& flow = catalog.flows[id];
    const TrafficTable& table = catalog.traffic[flow.table];
    const FlowStatistics& row = statistics.flows[id];
    const std::uint64_t deliveries = row.count_measured_deliveries();
    const auto keep_if_delivered = [&](std::uint64_t value) {
      return deliveries > 0 ? std::optional(value) : std::nullopt;
    };
    csv.write_row(id, table.name, flow.source, flow.destination, row.packets_created,
                  row.count_deliveries(), row.packets_dropped, row.bytes_delivered,
                  row.get_goodput_bytes(table.protocol), keep_if_delivered(row.delay.min_ns),
                  compute_mean(row.delay.sum_ns, deliveries), keep_if_delivered(row.delay.max_ns),
                  compute_mean(row.delay_variation_sum_ns, row.count_delay_variations()),
                  row.packets_reordered, compute_stretch(catalog, flow, row), deliveries,
                  row.count_measured_drops());
  }
  csv.flush();
  return text;
}

Bytes format_flows(const Scenario& catalog, const Statistics& statistics) {
  constexpr FlowId kFlowsPerPart = 8192;
  const FlowId flow_count = catalog.flows.size();
  std::vector<Bytes> parts((flow_count + kFlowsPerPart - 1) / kFlowsPerPart);
  run_in_parallel(parts.size(), count_available_cores(), [&](std::size_t part, unsigned) {
    const FlowId first = part * kFlowsPerPart;
    parts[part] =
        format_flow_rows(catalog, statistics, {first, std::min(first + kFlowsPerPart, flow_count)});
  });
  Bytes text(
      "flow,traffic,source,destination,packets_created,packets_delivered,packets_dropped,"
      "bytes_delivered,goodput_bytes,min_delay_ns,mean_delay_ns,max_delay_ns,jitter_ns,"
      "packets_reordered,stretch,measured_packets_delivered,measured_packets_dropped\n");
  std::size_t total_bytes = text.size();
  for (const Bytes& part : parts) total_bytes += part.size();
  text.reserve(total_bytes);
  for (Bytes& part : parts) text.append(std::exchange(part, {}));
  return text;
}

void write_epochs(const RunReader& reader, const Statistics& statistics,
                  std::span<const EpochLinkSummary> links, ByteSink sink) {
  CsvWriter csv(std::move(sink),
                "epoch,links,links_added,links_removed,nodes_changed,handovers,packet_events,"
                "digest,start_ns,end_ns,packets_created,packets_delivered,packets_dropped,"
                "packets_in_flight,bytes_delivered,mean_delay_ns,terminals_without_service,"
                "peak_link_utilization,acks_delivered,acks_dropped");
  for (Epoch epoch = 0; epoch < links.size(); ++epoch) {
    const EpochStatistics& row = statistics.epochs[epoch];
    csv.write_row(
        epoch, row.links, row.links_added, row.links_removed, row.nodes_changed, row.handovers,
        row.packet_events, format_digest(row.get_digest()), reader.get_saved_boundary_ns(epoch),
        reader.get_saved_boundary_ns(epoch + 1), row.packets_created, row.packets_delivered,
        row.packets_dropped, row.packets_in_flight, row.bytes_delivered,
        compute_mean(row.delay_sum_ns, row.packets_delivered - row.acks_delivered),
        links[epoch].service.unlinked_terminal_count,
        epoch < reader.get_complete_epoch_count() ? std::optional(links[epoch].peak_utilization)
                                                  : std::nullopt,
        row.acks_delivered, row.acks_dropped);
  }
  csv.flush();
}

void write_delay_histograms(const Scenario& catalog, const Statistics& statistics, ByteSink sink) {
  CsvWriter csv(std::move(sink), "traffic,lower_ns,upper_ns,packets");
  for (std::size_t table = 0; table < catalog.traffic.size(); ++table) {
    const Histogram& delays = statistics.tables[table].histograms[TableStatistics::kDelay];
    for (std::size_t bucket = 0; bucket < delays.counts.size(); ++bucket) {
      if (delays.counts[bucket] == 0) continue;
      csv.write_row(catalog.traffic[table].name, Histogram::get_bucket_start_ns(bucket),
                    Histogram::get_bucket_start_ns(bucket + 1), delays.counts[bucket]);
    }
  }
  csv.flush();
}

}  // namespace

std::vector<EpochLinkSummary> summarize_links(const RunReader& reader, EpochRange epochs) {
  const Epoch epoch_count = epochs.end - epochs.first;
  std::vector<EpochLinkSummary> summaries(epochs.end);
  const std::optional<Scenario> scenario = load_scenario_with_failures(reader);
  const Scenario& catalog = scenario ? *scenario : reader.get_catalog();
  // Consecutive epochs share a task, since each needs the links of the one before.
  const std::size_t task_count = std::min(epoch_count, reader.choose_link_thread_count());
  run_in_parallel(task_count, task_count, [&](std::size_t task, unsigned /*thread_index*/) {
    const Epoch first = epochs.first + task * epoch_count / task_count;
    const Epoch end = epochs.first + (task + 1) * epoch_count / task_count;
    summarize_link_epochs(reader, catalog, {first, end}, summaries);
  });
  return summaries;
}

std::string format_digest(std::uint64_t digest) { return fmt::format("{:016x}", digest); }

std::optional<std::uint64_t> compute_mean(__uint128_t sum, std::uint64_t count) {
  if (count == 0) return std::nullopt;
  return static_cast<std::uint64_t>(sum / count);
}

std::map<std::string, Bytes> format_statistics_files(const RunReader& reader,
                                                     const Statistics& statistics) {
  reader.require_whole_run();
  const Scenario& catalog = reader.get_catalog();
  Bytes flows;
  std::vector<EpochLinkSummary> links;
  std::map<std::string, Bytes> files;
  // The tasks overlap, since each has long steps on one thread.
  run_in_parallel(2, count_available_cores(), [&](std::size_t task, unsigned /*thread_index*/) {
    if (task == 0) {
      links = summarize_links(reader, {0, reader.get_epoch_count()});
      files["summary.json"] = format_summary_json(reader, statistics, links);
    } else {
      flows = format_flows(catalog, statistics);
    }
  });
  files["flows.csv"] = std::move(flows);
  if (Bytes text = format_flow_metrics(catalog, statistics, reader.get_manifest().committed_ns);
      !text.empty())
    files[kFlowMetricsFileName] = std::move(text);
  const auto open_sink = [&](const char* name) {
    return [&content = files[name]](ByteView bytes) { content.append(bytes); };
  };
  write_epochs(reader, statistics, links, open_sink("epochs.csv"));
  write_delay_histograms(catalog, statistics, open_sink("delay_histogram.csv"));
  return files;
}

}  // namespace orbitwarp
