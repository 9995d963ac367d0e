#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "model/scenario/limits.h"
#include "model/scenario/link_classes.h"
#include "model/scenario/sections.h"

namespace orbitwarp {

std::int64_t read_rate_bps(const TableReader& table, std::string_view key,
                           std::int64_t default_bps) {
  return std::llround(table.read_number(key, {kMinRateMbps, kMaxRateMbps}, default_bps / 1e6) *
                      1e6);
}

std::optional<std::int64_t> read_queue_bytes(const TableReader& table,
                                             const std::vector<std::int64_t>& rates_bps) {
  if (!table.has_key("queue_bytes")) {
    std::set<std::int64_t> sizes_bytes;
    for (const std::int64_t rate_bps : rates_bps) sizes_bytes.insert(get_queue_bytes({}, rate_bps));
    table.record_default("queue_bytes", fmt::format("{}", fmt::join(sizes_bytes, " and ")));
    return std::nullopt;
  }
  const std::int64_t queue_bytes = table.read_integer("queue_bytes", {0, kMaxQueueBytes});
  const std::int64_t rate_bps = std::ranges::min(rates_bps);
  if (8e9 * queue_bytes / rate_bps > kMaxTimeNs * 1.0) {
    table.reject_key("queue_bytes", "{} bytes take over the limit of {} s to send at {} bit/s",
                     queue_bytes, kMaxTimeNs / kSecond, rate_bps);
  }
  return queue_bytes;
}

namespace {

constexpr ValueRange<double> kRangeKm = {0.001, 1e9};

/// Reads the laser keys of `[[shells]]`, and returns the laser rate of each shell.
std::vector<std::int64_t> read_shell_lasers(const TableReader& root, Scenario& scenario) {
  LaserSettings& lasers = scenario.lasers;
  std::vector<std::int64_t> rates_bps;
  for (const TableReader& table : root.read_tables("shells")) {
    if (!table.has_key("planes") && lasers.missing_planes_location.empty())
      lasers.missing_planes_location = table.locate_key("planes");
    const Shell& shell = scenario.shells[rates_bps.size()];
    rates_bps.push_back(lasers.rate_bps);
    if (!table.read_presence("laser_rate_mbps")) continue;
    rates_bps.back() = read_rate_bps(table, "laser_rate_mbps", lasers.rate_bps);
    lasers.shell_rates.push_back(
        {shell.first_satellite, shell.get_end_satellite(), rates_bps.back()});
  }
  return rates_bps;
}

void read_lasers(const TableReader& root, Scenario& scenario) {
  const TableReader table = root.read_table("lasers");
  LaserSettings& lasers = scenario.lasers;
  lasers.options = table.read_scheme_options(
      add_queue_keys({"topology", "rate_mbps", "queue_bytes", "max_range_km", "max_latitude_deg",
                      "acquisition_s", "loss_probability"}));
  lasers.topology = table.read_string("topology", lasers.topology.value);
  lasers.rate_bps = read_rate_bps(table, "rate_mbps", lasers.rate_bps);
  lasers.queue_bytes = read_queue_bytes(table, read_shell_lasers(root, scenario));
  lasers.queue = read_queue_settings(table);
  lasers.max_range_km = table.read_number("max_range_km", kRangeKm, lasers.max_range_km);
  lasers.max_latitude_deg = table.read_number("max_latitude_deg", {0, 90}, lasers.max_latitude_deg);
  lasers.acquisition_ns = table.read_time("acquisition_s", {0, kMaxDurationNs}, 0);
  lasers.loss_probability = table.read_number("loss_probability", {0, 1}, 0);
}

BeamSettings read_beams(const TableReader& table) {
  table.allow_keys({"per_satellite", "cell_diameter_km", "per_cell"});
  BeamSettings beams;
  beams.per_satellite = table.read_integer("per_satellite", {1, kMaxBeams}, beams.per_satellite);
  beams.cell_diameter_km = table.read_number(
      "cell_diameter_km", {kMinCellDiameterKm, kMaxCellDiameterKm}, beams.cell_diameter_km);
  beams.per_cell = table.read_integer("per_cell", {1, kMaxBeams}, beams.per_cell);
  return beams;
}

/// Reads `<prefix>_delay_ms` and `<prefix>_jitter_ms`.
std::pair<TimeNs, TimeNs> read_route_lag(const TableReader& table, const std::string& prefix,
                                         TimeNs epoch_ns) {
  const std::string delay_key = prefix + "_delay_ms";
  const std::string jitter_key = prefix + "_jitter_ms";
  const TimeNs delay_ns = table.read_time(delay_key, {0, kMaxEpochNs}, 0);
  const TimeNs jitter_ns = table.read_time(jitter_key, {0, kMaxEpochNs}, 0);
  if (delay_ns + jitter_ns > epoch_ns) {
    table.reject_key(delay_ns > epoch_ns ? delay_key : jitter_key,
                     "{} + {} = {} exceeds one epoch (epoch_s = {})", delay_key, jitter_key,
                     (delay_ns + jitter_ns) / 1e6, epoch_ns / 1e9);
  }
  return {delay_ns, jitter_ns};
}

void read_routing(const TableReader& table, TimeNs epoch_ns, RoutingSettings& routing) {
  routing.options = table.read_scheme_options({"scheme", "update_delay_ms", "update_jitter_ms",
                                               "boundary_delay_ms", "boundary_jitter_ms", "replan",
                                               "demand_age"});
  routing.scheme = table.read_string("scheme", routing.scheme.value);
  std::tie(routing.update_delay_ns, routing.update_jitter_ns) =
      read_route_lag(table, "update", epoch_ns);
  std::tie(routing.boundary_delay_ns, routing.boundary_jitter_ns) =
      read_route_lag(table, "boundary", epoch_ns);
  routing.replan = table.read_boolean("replan", routing.replan);
  // Epoch k is planned while epoch k - 1 runs. Checkpoints hold the demand of every epoch of the
  // age.
  routing.demand_age = table.read_integer("demand_age", {2, 32}, routing.demand_age);
}

void read_handover(const TableReader& table, Scenario& scenario) {
  HandoverSettings& handover = scenario.handover;
  handover.options =
      table.read_scheme_options({"scheme", "location_update_ms", "forward", "make_before_break",
                                 "max_terminals_per_satellite", "steady_start", "reacquire"});
  scenario.terminals.handover_scheme =
      table.read_string("scheme", scenario.terminals.handover_scheme.value);
  handover.location_update_ns = table.read_time("location_update_ms", {0, kMaxEpochNs}, 0);
  if (handover.location_update_ns > scenario.epoch_ns) {
    table.reject_key("location_update_ms", "{} exceeds one epoch (epoch_s = {})",
                     handover.location_update_ns / 1e6, scenario.epoch_ns / 1e9);
  }
  handover.forward = table.read_boolean("forward", handover.forward);
  handover.reacquire = table.read_boolean("reacquire", handover.reacquire);
  handover.steady_start = table.read_boolean("steady_start", handover.steady_start);
  handover.make_before_break = table.read_boolean("make_before_break", handover.make_before_break);
  if (table.read_presence("max_terminals_per_satellite")) {
    handover.max_terminals_per_satellite =
        table.read_integer("max_terminals_per_satellite", {1, kMaxTerminals});
  }
}

void read_rate_steps(const TableReader& table, SiteTable& sites) {
  if (!table.read_presence("rate_by_elevation")) return;
  const std::vector<TableReader> rows = table.read_tables("rate_by_elevation");
  if (rows.empty()) table.record_default("rate_by_elevation", "none");
  if (rows.size() > kMaxRateSteps) {
    table.reject_key("rate_by_elevation", "{} rows exceed the limit of {}", rows.size(),
                     kMaxRateSteps);
  }
  for (const TableReader& row : rows) {
    row.allow_keys({"elevation_deg", "fraction"});
    const double elevation_deg = row.read_number("elevation_deg", {0, 90});
    if (!sites.rate_steps.empty() && elevation_deg <= sites.rate_steps.back().elevation_deg) {
      row.reject_key("elevation_deg", "{} is not above the {} of the previous row", elevation_deg,
                     sites.rate_steps.back().elevation_deg);
    }
    const double rate_ppm = std::round(row.read_number("fraction", {0.001, 1}) * kNominalRatePpm);
    if (rate_ppm * std::min(sites.uplink_bps, sites.downlink_bps) < kNominalRatePpm)
      row.reject_key("fraction", "gives a rate below 1 bit/s");
    sites.rate_steps.push_back({elevation_deg, static_cast<std::uint32_t>(rate_ppm)});
  }
}

void read_terminal_antennas(const TableReader& table, Scenario& scenario) {
  scenario.terminals.antennas = table.read_integer("antennas", {1, kMaxTerminalAntennas}, 1);
  if (scenario.handover.make_before_break && scenario.terminals.antennas == 1)
    table.reject_key("antennas", "must be 2 for handover.make_before_break");
}

void read_ground_links(const TableReader& table, TimeNs epoch_ns, SiteTable& sites) {
  enum class SetupPolicy { kHold, kDrop };
  sites.min_elevation_deg =
      table.read_number("min_elevation_deg", {0, 90}, sites.min_elevation_deg);
  if (table.read_presence("max_range_km"))
    sites.max_range_km = table.read_number("max_range_km", kRangeKm);
  sites.gso_avoidance_deg = table.read_number("gso_avoidance_deg", {0, 60}, 0);
  sites.uplink_bps = read_rate_bps(table, "uplink_mbps", sites.uplink_bps);
  sites.downlink_bps = read_rate_bps(table, "downlink_mbps", sites.downlink_bps);
  sites.queue_bytes = read_queue_bytes(table, {sites.uplink_bps, sites.downlink_bps});
  read_rate_steps(table, sites);
  sites.setup_ns = table.read_time("setup_ms", {0, kMaxEpochNs}, 0);
  sites.is_setup_stated = table.has_key("setup_ms");
  if (sites.setup_ns >= epoch_ns) {
    table.reject_key("setup_ms", "{} is not shorter than an epoch (epoch_s = {})",
                     sites.setup_ns / 1e6, epoch_ns / 1e9);
  }
  sites.hold_during_setup = table.read_choice<SetupPolicy>("during_setup", {"hold", "drop"},
                                                           "hold") == SetupPolicy::kHold;
  sites.loss_probability = table.read_number("loss_probability", {0, 1}, 0);
}

/// `keys`, and those that read_site_source() reads.
std::vector<std::string> add_site_source_keys(std::vector<std::string> keys) {
  keys.insert(keys.begin(), {"count", "file", "columns", "header_lines", "placement",
                             "min_spacing_km", "scatter_km", "max_latitude_deg", "region_weights"});
  return keys;
}

SiteSource read_site_source(const TableReader& table, NodeKind kind) {
  SiteSource source{.kind = kind};
  source.placement =
      table.read_choice<SitePlacement>("placement", {"cities", "population", "uniform"},
                                       kind == NodeKind::kTerminal ? "population" : "cities");
  source.min_spacing_km = table.read_number("min_spacing_km", {0, 20'000}, source.min_spacing_km);
  source.scatter_km = table.read_number("scatter_km", {0, 20'000}, source.scatter_km);
  source.max_latitude_deg = table.read_number("max_latitude_deg", {0, 90}, source.max_latitude_deg);
  if (!table.is_absent() && table.select_key("count", "file") == "file") {
    table.warn_unused(
        {"placement", "min_spacing_km", "scatter_km", "max_latitude_deg", "region_weights"},
        "with file");
    source.file = table.read_csv_file("file", get_site_schema());
    return source;
  }
  table.warn_unused({"columns", "header_lines"}, "without file");
  source.count.value = table.read_integer("count", {0, get_max_site_count(kind)}, 0);
  source.count.location = table.locate_key("count");
  read_region_weights(table, source);
  for (const auto& [placement, key] : {std::pair{SitePlacement::kCities, "min_spacing_km"},
                                       {SitePlacement::kPopulation, "scatter_km"},
                                       {SitePlacement::kUniform, "max_latitude_deg"}}) {
    if (source.placement != placement) table.warn_unused({key}, "with this placement");
  }
  return source;
}

}  // namespace

void read_network_settings(const TableReader& root, Scenario& scenario) {
  read_lasers(root, scenario);
  if (root.read_presence("beams")) scenario.beams = read_beams(root.read_table("beams"));
  read_routing(root.read_table("routing"), scenario.epoch_ns, scenario.routing);
  read_handover(root.read_table("handover"), scenario);
  read_option_files(root, scenario);
}

SiteSource read_site_table(const TableReader& root, NodeKind kind, Scenario& scenario) {
  const bool is_gateway = kind == NodeKind::kGateway;
  const TableReader table = root.read_table(is_gateway ? "gateways" : "terminals");
  std::vector<std::string> keys = {"min_elevation_deg", "max_range_km",     "uplink_mbps",
                                   "downlink_mbps",     "queue_bytes",      "setup_ms",
                                   "during_setup",      "loss_probability", "rate_by_elevation",
                                   "antennas",          "gso_avoidance_deg"};
  if (is_gateway) keys.insert(keys.end(), {"relay", "handover"});
  if (!is_gateway) keys.emplace_back("access_delay_ms");
  std::ranges::copy(list_access_keys(kind), std::back_inserter(keys));
  table.allow_keys(add_site_source_keys(add_queue_keys(keys)));

  SiteTable& sites = is_gateway ? scenario.gateways : scenario.terminals;
  read_ground_links(table, scenario.epoch_ns, sites);
  read_access_settings(table, kind, scenario.epoch_ns, sites);
  sites.queues = read_ground_queues(table);
  if (is_gateway) {
    sites.antennas = table.read_integer("antennas", {1, kMaxAntennas}, sites.antennas);
    sites.relay = table.read_boolean("relay", sites.relay);
    sites.handover_scheme = table.read_string("handover", sites.handover_scheme.value);
  } else {
    read_terminal_antennas(table, scenario);
    scenario.access_delay_ns = table.read_time("access_delay_ms", {0, kMaxFixedDelayNs}, 0);
  }
  return read_site_source(table, kind);
}

SiteSource read_server_table(const TableReader& root, Scenario& scenario) {
  const TableReader table = root.read_table("servers");
  table.allow_keys(add_site_source_keys({"relay"}));
  scenario.servers.relay = table.read_boolean("relay", scenario.servers.relay);
  return read_site_source(table, NodeKind::kServer);
}

}  // namespace orbitwarp
