// Readers for the sections of a scenario file. Each takes the root table and throws InputError.
#pragma once

#include <optional>
#include <vector>

#include "model/scenario/flow_generation.h"
#include "model/scenario/site_generation.h"
#include "model/scenario/table_reader.h"

namespace orbitwarp {

struct SchemeRegistration;
enum class SchemeKind : std::uint8_t;

std::int64_t read_rate_bps(const TableReader& table, std::string_view key,
                           std::int64_t default_bps);
/// `rates_bps` are those of the transmitters that the key applies to.
std::optional<std::int64_t> read_queue_bytes(const TableReader& table,
                                             const std::vector<std::int64_t>& rates_bps);

/// `keys`, and those of a queue discipline.
std::vector<std::string> add_queue_keys(std::vector<std::string> keys);
QueueSettings read_queue_settings(const TableReader& table);
/// `table` is `[gateways]` or `[terminals]`.
ByDirection<QueueSettings> read_ground_queues(const TableReader& table);

/// `[[shells]]`, with their satellites.
void read_shells(const TableReader& root, Scenario& scenario);

/// `[lasers]`, `[beams]`, `[routing]` and `[handover]`. Needs the epoch length and the shells.
void read_network_settings(const TableReader& root, Scenario& scenario);

/// Replaces the path in each file option of the scenario's schemes with the file.
void read_option_files(const TableReader& root, Scenario& scenario);
/// The same for the `tables` in `section`.
void read_files_of_kind(const TableReader& section, SchemeKind kind, const Scenario& scenario,
                        SchemeOptionTables& tables);

/// `[gateways]` or `[terminals]`, without the sites. Needs the epoch length.
SiteSource read_site_table(const TableReader& root, NodeKind kind, Scenario& scenario);

/// The keys of `[gateways]` or `[terminals]` that read_access_settings() reads.
std::vector<std::string> list_access_keys(NodeKind kind);
/// `table` is that of the sites. Needs their other settings.
void read_access_settings(const TableReader& table, NodeKind kind, TimeNs epoch_ns,
                          SiteTable& sites);
/// `[[fades]]`.
void read_fades(const TableReader& root, Scenario& scenario);
/// `[[traces]]`. Needs the sites.
void read_traces(const TableReader& root, Scenario& scenario);

/// `key` of `parent`, if it is present.
std::optional<Located<SiteRegion>> read_region(const TableReader& parent, std::string_view key);

/// `[servers]`, without the sites.
SiteSource read_server_table(const TableReader& root, Scenario& scenario);

/// `[[terrestrial_links]]`. Needs the sites.
void read_terrestrial_links(const TableReader& root, Scenario& scenario);

/// `[[traffic]]`, without the flows.
std::vector<FlowSource> read_traffic_tables(const TableReader& root, Scenario& scenario);

/// The keys `application` and `congestion_control` of a traffic table, and their options. Rejects
/// the keys that are neither in `keys` nor a table of options.
void read_traffic_schemes(const TableReader& table, const std::vector<std::string>& keys,
                          const Scenario& scenario, TrafficTable& traffic);

/// Records the defaults and the warnings that depend on the profiles. Needs load_traffic_schemes.
void complete_application_tables(const TableReader& root, const Scenario& scenario);

/// The keys `latitude_deg`, `longitude_deg` and `radius_km`.
SiteRegion read_site_region(const TableReader& table);

/// The key `region_weights` of a site table. Needs the rest of `source`.
void read_region_weights(const TableReader& table, SiteSource& source);

/// Sets `traffic.demand`, apart from its `first_flow_factor`. Needs the rest of `traffic`.
void read_demand(const TableReader& table, TrafficTable& traffic);

/// Needs the flows.
void warn_about_unused_flow_keys(const TableReader& root, std::span<const FlowSource> sources,
                                 const Scenario& scenario);

/// Warns about keys that other keys leave without an effect. Needs the whole scenario.
void warn_about_unused_keys(const TableReader& root, std::span<const FlowSource> sources,
                            const Scenario& scenario,
                            std::span<const SchemeRegistration> plugin_schemes);

/// The `satellite_fraction` of each table, or 0 for one that lists its nodes.
struct SatelliteFractions {
  std::vector<double> outages;
  std::vector<double> failures;
};

/// `[[outages]]` and `[[failures]]`, without the drawn satellites.
SatelliteFractions read_downtimes(const TableReader& root, NodeId node_count, Scenario& scenario);

/// Rejects `links` of `[[failures]]` that can never exist. Needs the terrestrial links.
void validate_failed_links(const TableReader& root, const Scenario& scenario);

/// Completes the tables of read_downtimes(). Needs the seed and the satellites.
void draw_downtime_satellites(const SatelliteFractions& fractions, Scenario& scenario);

}  // namespace orbitwarp
