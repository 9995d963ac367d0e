#include <algorithm>
#include <bit>
#include <cmath>

#include "base/errors.h"
#include "model/scenario/limits.h"
#include "results/trace/column_codec.h"
#include "results/trace/topology_blocks.h"

namespace orbitwarp {
namespace {

/// Field `i` of every record is stored in column `kFirstField + i`, as the difference from the
/// column's last value. A string is its length there, and its bytes in kText, eight per value.
enum { kListLength, kText, kFirstField, kColumnCount = kFirstField + 7 };
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

template <typename Coder>
class CatalogCodec {
 public:
  explicit CatalogCodec(Coder& coder) : coder_(coder) {}

  void code_catalog(auto& catalog) {
    code_record(catalog.name, catalog.seed, catalog.duration_ns, catalog.epoch_ns,
                catalog.earth_rotation_angle_deg, catalog.lasers.rate_bps);
    code_record(catalog.output.packet_sample, catalog.output.hop_sample,
                catalog.output.series_flows, catalog.output.series_interval_ns);
    for (auto& shell : code_length(catalog.shells)) {
      code_record(shell.name, shell.first_satellite, shell.planes, shell.satellites_per_plane,
                  shell.phasing, shell.pattern);
    }
    for (auto& orbit : code_length(catalog.satellites)) {
      code_record(orbit.semi_major_axis_km, orbit.eccentricity, orbit.inclination_deg,
                  orbit.raan_deg, orbit.argument_of_perigee_deg, orbit.mean_anomaly_deg);
    }
    for (auto* table : {&catalog.gateways, &catalog.terminals}) {
      code_record(table->uplink_bps, table->downlink_bps, table->setup_ns);
      code_sites(table->sites);
    }
    for (auto& table : code_length(catalog.traffic)) code_traffic_table(table);
    for (auto& flow : code_length(catalog.flows)) {
      code_record(flow.source, flow.destination, flow.table, flow.packet_bytes, flow.start_ns,
                  flow.stop_ns, flow.rate_pps);
    }
    // A catalog of release 0.1.0 ends here.
    if constexpr (kIsDecoder) {
      if (coder_.count_remaining_values(kFirstField) == 0) return;
    }
    code_record(catalog.output.warmup_ns, catalog.has_j2_drift, catalog.access_delay_ns);
    for (auto& name : code_length(catalog.satellite_names)) code_record(name);
    for (auto& shell : code_length(catalog.lasers.shell_rates)) {
      code_record(shell.first_satellite, shell.end_satellite, shell.rate_bps);
    }
    code_sites(catalog.servers.sites);
    for (auto& table : code_length(catalog.terrestrial_tables)) code_record(table.rate_bps);
    for (auto& link : code_length(catalog.terrestrial_links)) {
      code_record(link.node_a, link.node_b, link.table, link.delay_ns);
    }
    code_failures(catalog.failures);
    // A catalog without `[beams]` ends here.
    if constexpr (kIsDecoder) {
      if (coder_.count_remaining_values(kFirstField) > 0) catalog.beams.emplace();
    }
    if (auto& beams = catalog.beams)
      code_record(beams->per_satellite, beams->per_cell, beams->cell_diameter_km);
  }

 private:
  static constexpr bool kIsDecoder = std::is_same_v<Coder, ColumnDecoder>;

  /// Refuses a length that the page cannot hold, before anything is allocated for it.
  void check_length(std::size_t value_count, std::size_t column) const {
    if (value_count <= coder_.count_remaining_values(column)) return;
    throw Error("the catalog declares {} values that it does not hold", value_count);
  }

  auto& code_length(auto& list) {
    std::size_t length = list.size();
    coder_.code_offset(kListLength, length);
    if constexpr (kIsDecoder) {
      check_length(length, kFirstField);
      list.resize(length);
    }
    return list;
  }

  /// The field of the protocol also has flags, which announce further records.
  void code_traffic_table(auto& table) {
    enum : std::uint8_t { kProtocolMask = 15, kHasApplication = 16, kMeasuresGaps = 32 };
    std::uint8_t bits = static_cast<std::uint8_t>(table.get_wire_protocol()) |
                        (table.application ? kHasApplication : 0) |
                        (table.measures_delivery_gaps ? kMeasuresGaps : 0);
    code_record(table.name, bits, table.first_flow, table.flow_count);
    if constexpr (kIsDecoder) {
      table.protocol = static_cast<Protocol>(bits & kProtocolMask);
      table.measures_delivery_gaps = (bits & kMeasuresGaps) != 0;
      if ((bits & kHasApplication) != 0) table.application.emplace();
    }
    if (!table.application) return;
    code_record(table.application->name.value, table.application->profile.transport);
    for (auto& metric : code_length(table.application->profile.metrics))
      code_record(metric.name, metric.label, metric.kind, metric.goal);
  }

  /// They are the last lists, and are absent if there is no failure, or up to model version 4.
  void code_failures(auto& failures) {
    if constexpr (kIsDecoder) {
      if (coder_.count_remaining_values(kListLength) == 0) return;
    } else if (failures.empty()) {
      return;
    }
    for (auto& failure : code_length(failures)) {
      code_record(failure.start_ns, failure.stop_ns, failure.detection_ns, failure.laser_fraction);
      for (auto& node : code_length(failure.nodes)) code_record(node);
      for (auto& link : code_length(failure.links)) code_record(link[0], link[1]);
    }
  }

  void code_sites(auto& sites) {
    for (auto& site : code_length(sites)) {
      code_record(site.name, site.latitude_deg, site.longitude_deg, site.altitude_m,
                  site.heading_deg, site.speed_kmh);
    }
  }

  void code_record(auto&... fields) {
    std::size_t column = kFirstField;
    (code_field(column++, fields), ...);
  }

  template <typename Field>
  void code_field(std::size_t column, Field& field) {
    if constexpr (std::is_floating_point_v<Field>) {
      auto bits = std::bit_cast<std::uint64_t>(field);
      code_field(column, bits);
      coder_.code_known(field, std::bit_cast<double>(bits));
      if (!std::isfinite(field)) throw Error("the catalog has a number that is not finite");
    } else if constexpr (std::is_class_v<Field>) {
      code_text(column, field);
    } else {
      coder_.code_difference(column, field, last_values_[column]);
      last_values_[column] = static_cast<std::uint64_t>(field);
    }
  }

  void code_text(std::size_t column, auto& text) {
    std::size_t length = text.size();
    code_field(column, length);
    if constexpr (kIsDecoder) {
      check_length(length / kWordBytes, kText);
      text.resize(length);
    }
    for (std::size_t offset = 0; offset < length; offset += kWordBytes) {
      const std::size_t size_bytes = std::min(kWordBytes, length - offset);
      std::uint64_t word = 0;
      std::memcpy(&word, &text[offset], size_bytes);
      coder_.code_offset(kText, word);
      if constexpr (kIsDecoder) std::memcpy(&text[offset], &word, size_bytes);
    }
  }

  Coder& coder_;
  std::array<std::uint64_t, kColumnCount> last_values_{};
};

bool has_valid_times(const Scenario& catalog) {
  const auto is_valid = [](TimeNs time_ns) { return time_ns > 0 && time_ns <= kInfiniteTime; };
  return is_valid(catalog.duration_ns) && is_valid(catalog.epoch_ns) &&
         is_valid(catalog.output.series_interval_ns) && catalog.output.warmup_ns >= 0 &&
         catalog.output.warmup_ns < catalog.duration_ns &&
         catalog.duration_ns / catalog.epoch_ns < std::numeric_limits<Epoch>::max();
}

bool has_valid_shells(const Scenario& catalog) {
  std::uint64_t satellite_count = 0;
  for (const Shell& shell : catalog.shells) {
    if (shell.first_satellite != satellite_count) return false;
    satellite_count += std::uint64_t{shell.planes} * shell.satellites_per_plane;
  }
  return satellite_count == catalog.satellites.size();
}

bool has_valid_terrestrial_links(const Scenario& catalog) {
  return std::ranges::all_of(catalog.terrestrial_links, [&](const TerrestrialLink& link) {
    return link.node_b < catalog.get_router_count() &&
           link.table < catalog.terrestrial_tables.size();
  });
}

bool has_valid_beams(const Scenario& catalog) {
  const BeamSettings beams = catalog.beams.value_or(BeamSettings());
  return std::max(beams.per_satellite, beams.per_cell) <= kMaxBeams &&
         beams.cell_diameter_km >= kMinCellDiameterKm;
}

bool has_valid_traffic(const Scenario& catalog) {
  const auto is_valid_metric = [](const MetricDescription& metric) {
    return metric.kind <= MetricKind::kDuration && metric.goal <= MetricGoal::kNone;
  };
  const auto is_valid_table = [&](const TrafficTable& table) {
    return table.protocol <= Protocol::kTcp &&
           std::ranges::all_of(table.get_metrics(), is_valid_metric) &&
           table.get_metrics().size() <= kMaxApplicationMetrics &&
           std::size_t{table.first_flow} + table.flow_count <= catalog.flows.size();
  };
  const auto is_valid_flow = [&](const Flow& flow) {
    return std::min(flow.source, flow.destination) >= catalog.get_satellite_count() &&
           std::max(flow.source, flow.destination) < catalog.get_node_count() &&
           flow.table < catalog.traffic.size();
  };
  const auto is_valid_failure = [&](const Downtime& failure) {
    return std::ranges::all_of(failure.nodes,
                               [&](NodeId node) { return node < catalog.get_node_count(); });
  };
  return std::ranges::all_of(catalog.failures, is_valid_failure) &&
         std::ranges::all_of(catalog.traffic, is_valid_table) &&
         std::ranges::all_of(catalog.flows, is_valid_flow);
}

}  // namespace

Bytes encode_catalog_block(const Scenario& scenario, Epoch epoch) {
  ColumnEncoder columns(kColumnCount);
  CatalogCodec(columns).code_catalog(scenario);
  return encode_single_page_block(BlockKind::kCatalog, epoch, columns);
}

Scenario decode_catalog_block(const BlockLocation& block) {
  ColumnDecoder columns(read_single_page(block), kColumnCount);
  Scenario catalog;
  CatalogCodec(columns).code_catalog(catalog);
  if (!has_valid_times(catalog) || !has_valid_shells(catalog) || !has_valid_traffic(catalog) ||
      !has_valid_terrestrial_links(catalog) || !has_valid_beams(catalog)) {
    throw Error("{} has an inconsistent catalog", block.file->path.string());
  }
  return catalog;
}

}  // namespace orbitwarp
