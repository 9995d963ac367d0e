#include "model/scenario/flow_generation.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/parallel.h"
#include "base/random.h"
#include "model/scenario/csv/csv_reader.h"
#include "model/scenario/limits.h"
#include "model/scenario/rate_skew.h"
#include "model/scenario/site_index.h"

namespace orbitwarp {
namespace {

/// In place of a site's name: the gateway that is nearest to the other end.
constexpr std::string_view kAnyGateway = "any_gateway";

/// A uniform draw from the sorted `sites`, leaving out `excluded`. One site must remain.
NodeId draw_site(std::uint64_t bits, std::span<const NodeId> sites, NodeId excluded = kNoNode) {
  const bool is_contiguous = sites.back() - sites.front() + 1 == sites.size();
  const bool has_excluded = excluded >= sites.front() && excluded <= sites.back() &&
                            (is_contiguous || std::ranges::binary_search(sites, excluded));
  const std::size_t index = to_bounded_integer(bits, sites.size() - (has_excluded ? 1 : 0));
  // Without gaps, the draw needs no random access.
  if (is_contiguous)
    return sites.front() + index + (has_excluded && sites.front() + index >= excluded ? 1 : 0);
  return has_excluded && sites[index] >= excluded ? sites[index + 1] : sites[index];
}

/// Advances to the next row that is a flow. A complete matrix also has a diagonal of zeros.
bool read_flow_row(CsvReader& reader) {
  while (reader.read_row()) {
    const bool is_zero_diagonal = reader.get_text("source") == reader.get_text("destination") &&
                                  reader.parse_number("rate_pps", {0, kMaxRatePps}, 1) == 0;
    if (!is_zero_diagonal) return true;
  }
  return false;
}

TimeNs parse_time(CsvReader& reader, std::string_view column, TimeNs default_ns) {
  if (reader.get_text(column).empty()) return default_ns;
  return std::llround(reader.parse_number(column, {0, kMaxTimeNs / 1e9}) * 1e9);
}

std::int64_t parse_byte_count(CsvReader& reader, std::string_view column, ValueRange<double> range,
                              std::optional<double> default_value) {
  const double value = reader.parse_number(column, range, default_value);
  if (value != std::floor(value))
    throw InputError("{}: expected an integer, found {}", reader.locate_field(column), value);
  return static_cast<std::int64_t>(value);
}

/// Empty if the traffic matrix has no such column, or an application sets the sizes.
std::optional<std::int64_t> parse_transfer_bytes(CsvReader& reader, const TrafficTable& table) {
  if (!reader.has_column("transfer_bytes") || table.application) return std::nullopt;
  reader.reject_thousands_separator("transfer_bytes");
  return parse_byte_count(reader, "transfer_bytes", {1, kMaxTransferBytes},
                          table.tcp.transfer_bytes);
}

/// Reads the columns of a traffic matrix row other than the endpoints.
void parse_flow_columns(CsvReader& reader, Protocol protocol, Flow& flow) {
  if (protocol != Protocol::kTcp) flow.rate_pps = reader.parse_number("rate_pps", {0, kMaxRatePps});
  flow.start_ns = parse_time(reader, "start_s", flow.start_ns);
  flow.stop_ns = parse_time(reader, "stop_s", flow.stop_ns);
  if (flow.stop_ns < flow.start_ns) {
    throw InputError("{}: {} is before start_s = {}", reader.locate_field("stop_s"),
                     flow.stop_ns / 1e9, flow.start_ns / 1e9);
  }
  const double min_bytes = get_min_packet_bytes(protocol);
  flow.packet_bytes =
      parse_byte_count(reader, "packet_bytes", {min_bytes, kMaxPacketBytes}, flow.packet_bytes);
}

/// Appends the flows of one traffic table.
class FlowGenerator {
 public:
  FlowGenerator(const FlowSource& source, SiteIndex& sites, Scenario& scenario)
      : source_(source), sites_(sites), scenario_(scenario) {}

  void append_flows() {
    switch (source_.pattern.value) {
      case TrafficPattern::kToGateway:
      case TrafficPattern::kFromGateway:
        return append_access_flows(NodeKind::kGateway, TrafficPattern::kFromGateway);
      case TrafficPattern::kToServer:
      case TrafficPattern::kFromServer:
        return append_access_flows(NodeKind::kServer, TrafficPattern::kFromServer);
      case TrafficPattern::kTerminalPairs:
        return append_drawn_pairs(NodeKind::kTerminal);
      case TrafficPattern::kGatewayPairs:
        return append_drawn_pairs(NodeKind::kGateway);
      case TrafficPattern::kPairs:
        return append_listed_pairs();
      case TrafficPattern::kFile:
        return append_matrix_rows();
    }
  }

 private:
  /// Pairs drawn terminals with their nearest site of `peer_kind`.
  void append_access_flows(NodeKind peer_kind, TrafficPattern download_pattern) {
    const std::vector<NodeId> terminals = list_sites(NodeKind::kTerminal, source_.region);
    require_sites(peer_kind);
    const std::span<const NodeId> peers = sites_.find_nearest_sites(peer_kind);
    append_drawn_flows([&](const std::array<std::uint64_t, 2>& bits) {
      const NodeId terminal = draw_site(bits[0], terminals);
      const NodeId peer = peers[terminal - scenario_.get_router_count()];
      return source_.pattern.value == download_pattern ? std::pair(peer, terminal)
                                                       : std::pair(terminal, peer);
    });
  }

  void append_drawn_pairs(NodeKind kind) {
    const std::vector<NodeId> sources = list_sites(kind, source_.region);
    const std::vector<NodeId> destinations = list_sites(kind, source_.destination_region);
    const NodeId only_destination = destinations.size() == 1 ? destinations[0] : kNoNode;
    if (sources.size() == 1 && sources[0] == only_destination) {
      throw InputError(
          "{}: needs two distinct sites, but the site table and regions leave only \"{}\"",
          source_.pattern.location, scenario_.get_site(sources[0]).name);
    }
    append_drawn_flows([&](const std::array<std::uint64_t, 2>& bits) {
      const NodeId source = draw_site(bits[0], sources, only_destination);
      return std::pair(source, draw_site(bits[1], destinations, source));
    });
  }

  /// `draw_ends(bits)` returns a source and a destination, and is thread-safe.
  void append_drawn_flows(const auto& draw_ends) {
    scenario_.flows.resize(scenario_.flows.size() + source_.flow_count, source_.prototype);
    const std::span<Flow> flows = std::span(scenario_.flows).last(source_.flow_count);
    run_in_chunks(flows.size(), [&](std::uint32_t index) {
      std::tie(flows[index].source, flows[index].destination) =
          draw_ends(draw_endpoint_bits(index));
    });
  }

  void append_listed_pairs() {
    for (const auto& pair : source_.pairs) {
      append_named_flow(pair.value[0], pair.value[1],
                        [&](std::string_view) { return pair.location; });
    }
  }

  void append_matrix_rows() {
    TrafficTable& table = scenario_.traffic[source_.prototype.table];
    const Protocol protocol = table.protocol;
    // Without a rate, only its names distinguish a flow from a title.
    reject_rows_above_header(source_.file, get_matrix_schema(protocol), [&](std::string_view name) {
      return name == kAnyGateway || sites_.find_by_name(name) != kNoNode;
    });
    CsvReader reader(source_.file);
    const auto locate_field = [&](std::string_view column) { return reader.locate_field(column); };
    while (read_flow_row(reader)) {
      parse_flow_columns(reader, protocol,
                         append_named_flow(reader.get_text("source"),
                                           reader.get_text("destination"), locate_field));
      if (const std::optional size_bytes = parse_transfer_bytes(reader, table))
        table.flow_transfer_bytes.push_back(*size_bytes);
    }
  }

  /// `locate_endpoint` maps "source" or "destination" to the start of an error message.
  Flow& append_named_flow(std::string_view source_name, std::string_view destination_name,
                          const auto& locate_endpoint) {
    const auto find_site = [&](std::string_view name, std::string_view endpoint) {
      const NodeId site = sites_.find_by_name(name);
      if (site != kNoNode) return site;
      throw InputError("{}: {}", locate_endpoint(endpoint), sites_.explain_missing_name(name));
    };
    const auto find_gateway = [&](NodeId terminal, std::string_view endpoint) {
      if (scenario_.get_node_kind(terminal) == NodeKind::kTerminal &&
          !scenario_.gateways.sites.empty()) {
        return sites_.find_nearest_sites(
            NodeKind::kGateway)[terminal - scenario_.get_router_count()];
      }
      throw InputError(
          "{}: \"{}\" needs a gateway in the scenario, and a terminal at the other end",
          locate_endpoint(endpoint), kAnyGateway);
    };
    // A site of that name takes precedence.
    const auto is_any_gateway = [&](std::string_view name) {
      return name == kAnyGateway && sites_.find_by_name(name) == kNoNode;
    };
    if (is_any_gateway(source_name)) {
      const NodeId destination = find_site(destination_name, "destination");
      return append_flow(find_gateway(destination, "source"), destination);
    }
    const NodeId source = find_site(source_name, "source");
    if (is_any_gateway(destination_name))
      return append_flow(source, find_gateway(source, "destination"));
    const NodeId destination = find_site(destination_name, "destination");
    if (source == destination) {
      throw InputError("{}: \"{}\" is both the source and the destination",
                       locate_endpoint("destination"), source_name);
    }
    return append_flow(source, destination);
  }

  Flow& append_flow(NodeId source, NodeId destination) {
    Flow& flow = scenario_.flows.emplace_back(source_.prototype);
    flow.source = source;
    flow.destination = destination;
    return flow;
  }

  /// Keyed by table and index, so that resizing one table leaves the endpoints of the others.
  std::array<std::uint64_t, 2> draw_endpoint_bits(std::uint32_t index) const {
    return draw_random_bits(scenario_.seed, RandomPurpose::kFlowEndpoints, source_.prototype.table,
                            index);
  }

  /// Returns the number of sites of that kind, which is not 0.
  std::size_t require_sites(NodeKind kind) const {
    const auto [first_site, end_site] = scenario_.get_site_range(kind);
    if (end_site > first_site) return end_site - first_site;
    throw InputError("{}: needs {}s, but the scenario has none", source_.pattern.location,
                     get_kind_name(kind));
  }

  /// Sorted and not empty.
  std::vector<NodeId> list_sites(NodeKind kind, const std::optional<Located<SiteRegion>>& region) {
    std::vector<NodeId> sites(require_sites(kind));
    std::iota(sites.begin(), sites.end(), scenario_.get_site_range(kind).first);
    if (!region) return sites;
    std::erase_if(
        sites, [&](NodeId site) { return !region->value.contains(sites_.get_unit_vector(site)); });
    if (sites.empty()) {
      throw InputError("{}: contains no {}", region->location, get_kind_name(kind));
    }
    return sites;
  }

  const FlowSource& source_;
  SiteIndex& sites_;
  Scenario& scenario_;
};

}  // namespace

CsvSchema get_matrix_schema(Protocol protocol) {
  if (protocol != Protocol::kTcp) {
    return {{"source", "destination", "rate_pps"}, {"start_s", "stop_s", "packet_bytes"}};
  }
  // The rate only marks the diagonal, and a title such as `size_bytes` could mean a packet or a
  // transfer.
  return {.required_columns = {"source", "destination"},
          .optional_columns = {"rate_pps", "start_s", "stop_s", "transfer_bytes", "packet_bytes"},
          .exact_columns = {"packet_bytes"}};
}

void validate_flow_file(const FlowSource& source, const Scenario& scenario) {
  if (source.pattern.value != TrafficPattern::kFile) return;
  const TrafficTable& table = scenario.traffic[source.prototype.table];
  for (CsvReader reader(source.file); read_flow_row(reader);) {
    Flow flow = source.prototype;
    parse_flow_columns(reader, table.protocol, flow);
    parse_transfer_bytes(reader, table);
  }
}

void generate_flows(std::span<const FlowSource> sources, Scenario& scenario) {
  std::size_t max_flow_count = 0;
  for (const FlowSource& source : sources) max_flow_count += source.flow_count;
  scenario.flows.reserve(max_flow_count);

  SiteIndex sites(scenario);
  for (const FlowSource& source : sources) {
    TrafficTable& table = scenario.traffic[source.prototype.table];
    table.first_flow = scenario.flows.size();
    FlowGenerator(source, sites, scenario).append_flows();
    table.flow_count = scenario.flows.size() - table.first_flow;
    table.demand.first_flow_factor =
        estimate_first_rate_factor(table.demand.skew, table.flow_count);
    apply_rate_skew(source.rate_skew, std::span(scenario.flows).subspan(table.first_flow));
  }
}

}  // namespace orbitwarp
