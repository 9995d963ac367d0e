#include "model/scenario/scheme_lookup.h"
#include "model/scenario/sections.h"

namespace orbitwarp {
namespace {

/// Records the defaults of a built-in scheme. Those of a plugin are unknown to a stored run.
void record_option_defaults(const TableReader& table, SchemeKind kind, const std::string& name) {
  const std::optional built_in = find_registration(kind, name);
  if (!built_in) return;
  const TableReader own_table = table.read_table(name);
  for (const OptionDescription& option : built_in->describe_scheme().options) {
    if (!own_table.has_key(option.name))
      own_table.record_default(option.name, format_default_value(option.default_value));
  }
}

/// Whether the subtable `name` has the options of a congestion control. Reading a stored run loads
/// no plugin, so its subtables are presumed to unless they can be an application's.
bool has_congestion_options(const TableReader& table, const std::string& name,
                            const Scenario& scenario) {
  if (find_registration(SchemeKind::kCongestion, name)) return true;
  if (table.is_stored(name)) return !table.has_key("application");
  return find_registration(SchemeKind::kCongestion, name, list_plugin_registrations(scenario))
      .has_value();
}

}  // namespace

void read_traffic_schemes(const TableReader& table, const std::vector<std::string>& keys,
                          const Scenario& scenario, TrafficTable& traffic) {
  const bool has_application = table.read_presence("application");
  SchemeOptionTables options = table.read_scheme_options(keys);
  read_files_of_kind(table, SchemeKind::kApplication, scenario, options);
  const Located<std::string> application =
      has_application ? table.read_string("application") : Located<std::string>();
  const Located<std::string> algorithm = table.read_string("congestion_control", "cubic");
  std::vector<std::string> allowed_keys = keys;
  for (const auto& [name, own_options] : options) {
    const bool is_congestion =
        name == algorithm.value || has_congestion_options(table, name, scenario);
    // A sweep may unset the key `application`, and leave the options.
    if (is_congestion || table.has_key("application")) allowed_keys.push_back(name);
    if (name == application.value || name == algorithm.value) continue;
    for (const auto& option : own_options.value) {
      table.read_table(name).warn_unused(
          {option.first}, fmt::format("unless {} = \"{}\"",
                                      is_congestion ? "congestion_control" : "application", name));
    }
  }
  const auto engine_name = std::ranges::find(kEngineAlgorithmNames, algorithm.value);
  if (engine_name != kEngineAlgorithmNames.end()) {
    std::erase(allowed_keys, algorithm.value);
    traffic.tcp.congestion_control =
        static_cast<CongestionAlgorithm>(engine_name - kEngineAlgorithmNames.begin());
  } else {
    record_option_defaults(table, SchemeKind::kCongestion, algorithm.value);
    traffic.congestion = {algorithm, options};
  }
  table.allow_keys(allowed_keys);
  if (!has_application) return;
  record_option_defaults(table, SchemeKind::kApplication, application.value);
  traffic.application = {application, std::move(options)};
}

void complete_application_tables(const TableReader& root, const Scenario& scenario) {
  const std::vector<TableReader> tables = root.read_tables("traffic");
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const TrafficTable& traffic = scenario.traffic[index];
    if (!traffic.application || !traffic.application->instance) continue;
    const TableReader& table = tables[index];
    if (!table.has_key("think_s"))
      table.record_default("think_s", fmt::format("{}", traffic.tcp.think_ns.value() / 1e9));
    if (!traffic.has_datagram_endpoints()) continue;
    table.warn_unused({"congestion_control", "receive_window_bytes", "min_rto_ms", "delayed_ack",
                       "sack", "ecn", "slow_start_after_idle", "packet_bytes"},
                      "with an application over UDP");
  }
}

}  // namespace orbitwarp
