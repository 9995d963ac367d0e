#include "tools/export/export.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "model/orbit/cell_grid.h"
#include "model/orbit/ephemeris.h"
#include "results/summary/csv_writer.h"
#include "tools/export/binary_table_writer.h"
#include "tools/export/derived_tables.h"
#include "tools/export/node_names.h"
#include "tools/export/packet_capture.h"
#include "tools/export/path_traces.h"
#include "tools/export/transmitters.h"

namespace orbitwarp {
namespace {

struct ExportRequest {
  const RunReader& reader;
  const Scenario& catalog;
  const ExportFilter& filter;
  const ByteSink& sink;
  ExportFormat format;
};

/// Calls `write_epoch(writer, epoch)` for each epoch that passes the filter.
template <typename Writer = CsvWriter>
void export_epochs(const ExportRequest& request, std::string_view header, auto write_epoch) {
  Writer writer(request.sink, header);
  const EpochRange epochs = request.filter.get_epochs(request.reader);
  for (Epoch epoch = epochs.first; epoch < epochs.end; ++epoch) write_epoch(writer, epoch);
  writer.flush();
}

/// Calls `write_row(writer, row)` for each stored row that passes the filter.
template <typename Row>
void export_rows(const ExportRequest& request, std::string_view header, auto get_time_ns,
                 auto write_row) {
  const auto write_epoch = [&](auto& writer, Epoch epoch) {
    auto rows = request.reader.read_rows<Row>({epoch, epoch + 1}, request.filter.get_flows());
    for (; rows.has_row(); rows.advance()) {
      const Row& row = rows.get_row();
      if (request.filter.includes_time(std::invoke(get_time_ns, row))) write_row(writer, row);
    }
  };
  if (request.format == ExportFormat::kCsv) return export_epochs(request, header, write_epoch);
  export_epochs<BinaryTableWriter>(request, header, write_epoch);
}

void export_nodes(const ExportRequest& request) {
  const Scenario& catalog = request.catalog;
  CsvWriter csv(request.sink, "node,kind,name,latitude_deg,longitude_deg,altitude_m");
  for (NodeId node = 0; node < catalog.get_satellite_count(); ++node) {
    csv.write_row(node, "satellite", get_node_name(catalog, node), "", "", "");
  }
  for (NodeId node = catalog.get_satellite_count(); node < catalog.get_node_count(); ++node) {
    const Site& site = catalog.get_site(node);
    csv.write_row(node, get_kind_name(catalog.get_node_kind(node)), site.name, site.latitude_deg,
                  site.longitude_deg, site.altitude_m);
  }
  csv.flush();
}

void export_links(const ExportRequest& request) {
  constexpr auto kHeader = "epoch,node_a,node_b,bytes_a_to_b,bytes_b_to_a,drops,max_queue_ns";
  export_epochs(request, kHeader, [&](CsvWriter& csv, Epoch epoch) {
    if (epoch >= request.reader.get_complete_epoch_count()) return;
    for (const LinkRecord& link : request.reader.read_links(epoch)) {
      const auto& [from_a, from_b] = link.counters;
      csv.write_row(epoch, link.node_a, link.node_b, from_a.bytes, from_b.bytes,
                    from_a.drops + from_b.drops,
                    std::max(from_a.max_queue_ns, from_b.max_queue_ns));
    }
  });
}

void export_transmitters(const ExportRequest& request) {
  const bool has_cells = request.catalog.beams.has_value();
  const std::string header =
      fmt::format("epoch,from_node,to_node,rate_bps,bytes,drops,utilization,max_queue_ns{}",
                  has_cells ? ",cell" : "");
  export_epochs(request, header, [&](CsvWriter& csv, Epoch epoch) {
    if (epoch >= request.reader.get_complete_epoch_count()) return;
    for (const TransmitterRecord& record :
         list_transmitters(request.catalog, epoch, request.reader.read_links(epoch))) {
      const TransmitterId& id = record.id;
      const auto write_row = [&](auto... last_fields) {
        csv.write_row(epoch, id.from_node,
                      id.to_node == kNoNode ? std::nullopt : std::optional(id.to_node),
                      record.rate_bps, record.counters.bytes, record.counters.drops,
                      record.utilization, record.counters.max_queue_ns, last_fields...);
      };
      if (has_cells) {
        write_row(id.cell == kNoCell ? std::nullopt : std::optional(id.cell));
      } else {
        write_row();
      }
    }
  });
}

void export_beams(const ExportRequest& request) {
  constexpr auto kHeader = "epoch,satellite,terminal,cell,latitude_deg,longitude_deg,rate_bps";
  const CellGrid grid(request.catalog.beams.value_or(BeamSettings()).cell_diameter_km);
  export_epochs(request, kHeader, [&](CsvWriter& csv, Epoch epoch) {
    for (const LinkRecord& link : request.reader.read_links_without_counters(epoch)) {
      if (link.cell == kNoCell) continue;
      const sphere::Coordinates center = grid.get_center(link.cell);
      csv.write_row(epoch, link.node_a, link.node_b, link.cell, center.latitude_deg,
                    center.longitude_deg, link.cell_bps);
    }
  });
}

void export_handovers(const ExportRequest& request) {
  constexpr auto kHeader = "epoch,terminal,from_satellite,to_satellite";
  export_epochs(request, kHeader, [&](CsvWriter& csv, Epoch epoch) {
    for (const HandoverRecord& handover : list_handovers(request.reader, epoch)) {
      csv.write_row(epoch, handover.terminal, handover.from_satellite, handover.to_satellite);
    }
  });
}

/// By node, the position fields of a stationary site, with its exact coordinates. Empty for a node
/// that moves.
std::vector<std::string> format_stationary_positions(const Scenario& catalog,
                                                     const Ephemeris& ephemeris) {
  std::vector<std::string> positions(catalog.get_node_count());
  for (NodeId node = catalog.get_satellite_count(); node < positions.size(); ++node) {
    if (ephemeris.get_site_track(node).is_moving()) continue;
    const Site& site = catalog.get_site(node);
    positions[node] = CsvWriter::format_fields(
        site.latitude_deg, std::remainder(site.longitude_deg, 360), site.altitude_m / 1000);
  }
  return positions;
}

void export_positions(const ExportRequest& request) {
  constexpr auto kHeader = "epoch,node,latitude_deg,longitude_deg,altitude_km";
  const Scenario& catalog = request.catalog;
  const Ephemeris ephemeris(catalog);
  const std::vector<std::string> stationary_positions =
      format_stationary_positions(catalog, ephemeris);
  export_epochs(request, kHeader, [&](CsvWriter& csv, Epoch epoch) {
    for (NodeId node = 0; node < catalog.get_node_count(); ++node) {
      if (!stationary_positions[node].empty()) {
        csv.write_row(epoch, node, CsvLiteral{stationary_positions[node]});
        continue;
      }
      const auto position = ephemeris.get_geodetic_position(node, catalog.get_boundary_ns(epoch));
      csv.write_row(epoch, node, position.latitude_deg, position.longitude_deg,
                    position.altitude_km);
    }
  });
}

void export_packets(const ExportRequest& request) {
  export_rows<PacketRecord>(
      request,
      "flow,packet,source,destination,size_bytes,created_ns,ended_ns,outcome,last_node,hop_count",
      &PacketRecord::ended_ns, [&](auto& writer, const PacketRecord& row) {
        const Flow& flow = request.catalog.flows[row.flow];
        writer.write_row(row.flow, row.packet, get_packet_source(flow, row.packet),
                         get_packet_destination(flow, row.packet), row.size_bytes, row.created_ns,
                         row.ended_ns, OutcomeField(row.outcome), row.last_node, row.hop_count);
      });
}

void export_hops(const ExportRequest& request) {
  export_rows<HopRecord>(
      request, "flow,packet,hop,from_node,to_node,size_bytes,enqueue_ns,send_ns,arrive_ns",
      &HopRecord::arrive_ns, [](auto& writer, const HopRecord& row) {
        writer.write_row(row.flow, row.packet, row.hop, row.from_node, row.to_node, row.size_bytes,
                         row.enqueue_ns, row.send_ns, row.arrive_ns);
      });
}

void export_rtt(const ExportRequest& request) {
  export_rows<RttRecord>(
      request, "flow,sent_ns,rtt_ns", [](const RttRecord& row) { return row.sent_ns + row.rtt_ns; },
      [](auto& writer, const RttRecord& row) {
        writer.write_row(row.flow, row.sent_ns, row.rtt_ns);
      });
}

void export_tcp(const ExportRequest& request) {
  export_rows<TcpSampleRecord>(request, "flow,time_ns,cwnd_bytes,smoothed_rtt_ns,acked_bytes",
                               &TcpSampleRecord::time_ns,
                               [](auto& writer, const TcpSampleRecord& row) {
                                 writer.write_row(row.flow, row.time_ns, row.cwnd_bytes,
                                                  row.smoothed_rtt_ns, row.acked_bytes);
                               });
}

void export_transfers(const ExportRequest& request) {
  export_rows<TransferRecord>(request, "flow,transfer,started_ns,finished_ns,bytes,retransmissions",
                              &TransferRecord::finished_ns,
                              [](auto& writer, const TransferRecord& row) {
                                writer.write_row(row.flow, row.transfer, row.started_ns,
                                                 row.finished_ns, row.bytes, row.retransmissions);
                              });
}

void export_series(const ExportRequest& request) {
  constexpr auto kHeader = "flow,time_ns,bytes_delivered,packets_dropped,mean_delay_ns";
  export_epochs(request, kHeader, [&](CsvWriter& csv, Epoch epoch) {
    visit_series(request.reader, epoch, request.filter.get_flows(), [&](const SeriesPoint& point) {
      if (!request.filter.includes_time(point.time_ns)) return;
      csv.write_row(point.flow, point.time_ns, point.bytes_delivered, point.packets_dropped,
                    point.mean_delay_ns);
    });
  });
}

template <auto kWriteFlow>
void export_one_flow(const ExportRequest& request) {
  kWriteFlow(request.reader, request.filter, request.sink);
}

struct ExportTable {
  enum class Filters { kNone, kTime, kTimeAndFlow, kOneFlow, kOneDirection };

  std::string_view name;
  Filters filters;
  void (*write_table)(const ExportRequest&);
  bool has_binary_format = false;
};

using enum ExportTable::Filters;
constexpr ExportTable kTables[] = {
    {"nodes", kNone, export_nodes},
    {"links", kTime, export_links},
    {"transmitters", kTime, export_transmitters},
    {"beams", kTime, export_beams},
    {"handovers", kTime, export_handovers},
    {"positions", kTime, export_positions},
    {"packets", kTimeAndFlow, export_packets, true},
    {"hops", kTimeAndFlow, export_hops, true},
    {"rtt", kTimeAndFlow, export_rtt, true},
    {"tcp", kTimeAndFlow, export_tcp, true},
    {"transfers", kTimeAndFlow, export_transfers, true},
    {"series", kTimeAndFlow, export_series},
    {"pcap", kOneFlow, export_one_flow<write_packet_capture>},
    {"rate_trace", kOneDirection, export_one_flow<write_rate_trace>},
    {"delay_trace", kOneDirection, export_one_flow<write_delay_trace>},
};

}  // namespace

ExportFilter ExportFilter::restrict_to_replay(const RunReader& reader) const {
  ExportFilter filter = *this;
  if (const std::optional<ReplayFilter>& replay = reader.get_replay_filter()) {
    filter.from_ns = std::clamp(from_ns, replay->from_ns, replay->to_ns);
    filter.to_ns = std::clamp(to_ns, replay->from_ns, replay->to_ns);
  }
  return filter;
}

EpochRange ExportFilter::get_epochs(const RunReader& reader) const {
  const TimeNs end_ns = std::min(to_ns, reader.get_manifest().committed_ns);
  if (from_ns >= end_ns) return {};
  const TimeNs epoch_ns = reader.get_catalog().epoch_ns;
  return {static_cast<Epoch>(from_ns / epoch_ns), static_cast<Epoch>((end_ns - 1) / epoch_ns + 1)};
}

void check_flow_option(const Scenario& catalog, FlowId flow) {
  if (flow < catalog.flows.size()) return;
  throw InputError("--flow {} does not exist: the run has {} flows, numbered from 0", flow,
                   catalog.flows.size());
}

std::vector<std::string> list_export_tables() {
  std::vector<std::string> names;
  for (const ExportTable& table : kTables) names.emplace_back(table.name);
  return names;
}

void export_table(const RunReader& reader, std::string_view table, const ExportFilter& filter,
                  const ByteSink& sink, ExportFormat format) {
  const Scenario& catalog = reader.get_catalog();
  const ExportTable* const entry = std::ranges::find(kTables, table, &ExportTable::name);
  if (entry == std::end(kTables)) {
    throw InputError("unknown table \"{}\": expected one of {}", table,
                     fmt::join(list_export_tables(), ", "));
  }
  if (entry->filters == kNone && (filter.from_ns > 0 || filter.to_ns < kInfiniteTime)) {
    throw InputError("--from-s and --to-s do not apply to the {} table", table);
  }
  if (!filter.flow && entry->filters >= kOneFlow)
    throw InputError("the {} table needs --flow", table);
  if (filter.is_reverse && entry->filters != kOneDirection)
    throw InputError("--reverse does not apply to the {} table", table);
  if (filter.flow && entry->filters < kTimeAndFlow) {
    throw InputError("--flow does not apply to the {} table", table);
  }
  if (format == ExportFormat::kBinary && !entry->has_binary_format) {
    throw InputError("--binary does not apply to the {} table", table);
  }
  if (filter.flow) check_flow_option(catalog, *filter.flow);
  // A partial epoch also has the hops that were queued at its end.
  ExportFilter saved_filter = filter.restrict_to_replay(reader);
  if (const Manifest& manifest = reader.get_manifest(); manifest.has_partial_epoch)
    saved_filter.to_ns = std::min(saved_filter.to_ns, manifest.committed_ns);
  entry->write_table({reader, catalog, saved_filter, sink, format});
}

}  // namespace orbitwarp
