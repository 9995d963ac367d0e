#include "model/scenario/scheme_lookup.h"
#include "model/scenario/sections.h"

namespace orbitwarp {

std::optional<ApplicationSettings> read_application(const TableReader& table,
                                                    const std::vector<std::string>& keys,
                                                    const Scenario& scenario) {
  const bool has_application = table.read_presence("application");
  // A sweep may unset the key, and leave the options.
  if (!table.has_key("application")) table.allow_keys(keys);
  SchemeOptionTables options = table.read_scheme_options(keys);
  read_files_of_kind(table, SchemeKind::kApplication, scenario, options);
  const Located<std::string> name =
      has_application ? table.read_string("application") : Located<std::string>();
  for (const auto& [other_name, other_options] : options) {
    if (other_name == name.value) continue;
    for (const auto& option : other_options.value) {
      table.read_table(other_name)
          .warn_unused({option.first}, fmt::format("unless application = \"{}\"", other_name));
    }
  }
  if (!has_application) return std::nullopt;
  if (const std::optional built_in = find_registration(SchemeKind::kApplication, name.value)) {
    const TableReader own_table = table.read_table(name.value);
    for (const OptionDescription& option : built_in->describe_scheme().options) {
      if (!own_table.has_key(option.name))
        own_table.record_default(option.name, format_default_value(option.default_value));
    }
  }
  return ApplicationSettings{name, std::move(options)};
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
                       "sack", "slow_start_after_idle", "packet_bytes"},
                      "with an application over UDP");
  }
}

}  // namespace orbitwarp
