// Expands traffic tables into flows.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/scenario/csv/csv_layout.h"
#include "model/scenario/scenario.h"
#include "model/scenario/site_region.h"

namespace orbitwarp {

enum class TrafficPattern : std::uint8_t {
  kToGateway,
  kFromGateway,
  kToServer,
  kFromServer,
  kTerminalPairs,
  kGatewayPairs,
  kPairs,
  kFile
};

/// The keys of a traffic table that define its flows.
struct FlowSource {
  Located<TrafficPattern> pattern;
  /// The values that all flows share, and the mean rate. A file's columns take precedence.
  Flow prototype;
  double rate_skew = 0;
  /// For a file, an upper bound: the number of lines after the header.
  std::uint32_t flow_count = 0;
  std::optional<Located<SiteRegion>> region;
  std::optional<Located<SiteRegion>> destination_region;
  std::vector<Located<std::array<std::string, 2>>> pairs;
  CsvFile file;
};

/// A TCP segment needs at least one byte of payload.
constexpr int get_min_packet_bytes(Protocol protocol) {
  return kMinPacketBytes + (protocol == Protocol::kTcp ? 1 : 0);
}

CsvSchema get_matrix_schema(Protocol protocol);

/// Throws InputError if the source's file, if any, has an invalid number. Stores no row, and does
/// not look up the site names.
void validate_flow_file(const FlowSource& source, const Scenario& scenario);

/// Fills `scenario.flows` and the flow range of each traffic table, given one source per table and
/// the sites. Throws InputError.
void generate_flows(std::span<const FlowSource> sources, Scenario& scenario);

}  // namespace orbitwarp
