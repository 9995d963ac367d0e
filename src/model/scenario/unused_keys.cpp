#include <algorithm>

#include "model/scenario/link_classes.h"
#include "model/scenario/revision_use.h"
#include "model/scenario/schedule.h"
#include "model/scenario/scheme_lookup.h"
#include "model/scenario/sections.h"
#include "orbitwarp/distributed.h"

namespace orbitwarp {
namespace {

void warn_about_unselected_schemes(const TableReader& table, const SchemeOptionTables& options,
                                   const std::vector<std::string>& selected_names) {
  for (const auto& [name, scheme_options] : options) {
    if (std::ranges::count(selected_names, name) > 0) continue;
    const std::string condition = fmt::format("unless the scheme {} is selected", name);
    for (const auto& option : scheme_options.value)
      table.read_table(name).warn_unused({option.first}, condition);
  }
}

void append_names(const std::vector<SchemePhase>& phases, std::vector<std::string>& names) {
  for (const SchemePhase& phase : phases) names.push_back(phase.name.value);
}

void warn_about_laser_keys(const TableReader& root, const Scenario& scenario) {
  const TableReader table = root.read_table("lasers");
  const LaserSettings& lasers = scenario.lasers;
  warn_about_unselected_schemes(table, lasers.options, {lasers.topology.value});
  if (lasers.topology.value == "none") {
    constexpr std::string_view kCondition = "with lasers.topology = \"none\"";
    table.warn_unused({"rate_mbps", "queue_bytes", "queue", "max_range_km", "max_latitude_deg",
                       "acquisition_s", "loss_probability"},
                      kCondition);
    for (const TableReader& shell : root.read_tables("shells"))
      shell.warn_unused({"laser_rate_mbps"}, kCondition);
  } else if (lasers.shell_rates.size() == scenario.shells.size()) {
    table.warn_unused({"rate_mbps"}, "because every shell has a laser_rate_mbps");
  }
}

void warn_about_routing_keys(const TableReader& table, const Scenario& scenario,
                             std::span<const SchemeRegistration> plugin_schemes) {
  const RoutingSettings& routing = scenario.routing;
  std::vector<std::string> names;
  append_names(list_routing_phases(scenario), names);
  warn_about_unselected_schemes(table, routing.options, names);
  if (scenario.failures.empty() && routing.get_planning_lead_ns() > 0) {
    table.warn_unused({"update_delay_ms", "update_jitter_ms"},
                      "without [[failures]]; boundary_delay_ms delays the routes of each epoch");
  }
  if (!scenario.schedule.routing.empty()) return;
  if (const std::optional selected =
          find_registration(SchemeKind::kRouting, routing.scheme.value, plugin_schemes);
      selected && !selected->describe_scheme().needs_demand) {
    table.warn_unused({"demand_age"}, "with this routing.scheme");
  }
  if (!table.has_key("boundary_delay_ms") && !table.has_key("boundary_jitter_ms") &&
      !table.has_key("replan"))
    return;
  const std::unique_ptr<Scheme> scheme = try_create_routing_scheme(routing, plugin_schemes);
  const auto* distributed = dynamic_cast<const DistributedScheme*>(scheme.get());
  if (distributed == nullptr) return;
  constexpr std::string_view kCondition = "with this routing.scheme";
  if (distributed->get_plan_use() == PlanUse::kNone)
    table.warn_unused({"boundary_delay_ms", "boundary_jitter_ms"}, kCondition);
  if (!uses_route_revisions(*scheme)) table.warn_unused({"replan"}, kCondition);
}

constexpr std::string_view kAfterEnd =
    "but to disable its table, since it is not before duration_s";

void warn_about_late_downtimes(const std::vector<TableReader>& tables,
                               const std::vector<Downtime>& downtimes, TimeNs end_ns) {
  for (std::size_t index = 0; index < tables.size(); ++index) {
    if (downtimes[index].start_ns >= end_ns) tables[index].warn_unused({"start_s"}, kAfterEnd);
  }
}

}  // namespace

void warn_about_unused_keys(const TableReader& root, std::span<const FlowSource> sources,
                            const Scenario& scenario,
                            std::span<const SchemeRegistration> plugin_schemes) {
  warn_about_laser_keys(root, scenario);
  warn_about_routing_keys(root.read_table("routing"), scenario, plugin_schemes);
  std::vector<std::string> handover_names;
  for (const NodeKind kind : {NodeKind::kGateway, NodeKind::kTerminal})
    append_names(list_handover_phases(scenario, kind), handover_names);
  warn_about_unselected_schemes(root.read_table("handover"), scenario.handover.options,
                                handover_names);
  for (const auto& [key, sites] :
       {std::pair("gateways", &scenario.gateways), {"terminals", &scenario.terminals}}) {
    if (sites->get_max_setup_ns() == 0)
      root.read_table(key).warn_unused({"during_setup"}, "with setup_ms = 0");
  }
  if (scenario.failures.empty())
    root.read_table("handover").warn_unused({"reacquire"}, "without [[failures]]");
  // The last epoch is planned with its nominal length.
  warn_about_late_downtimes(root.read_tables("outages"), scenario.outages,
                            scenario.get_epoch_count() * scenario.epoch_ns);
  warn_about_late_downtimes(root.read_tables("failures"), scenario.failures, scenario.duration_ns);
  const std::vector<TableReader> tables = root.read_tables("traffic");
  const bool has_priorities =
      std::ranges::count(list_queue_settings(scenario), QueueDiscipline::kPriority,
                         &QueueSettings::discipline) > 0;
  for (std::size_t index = 0; index < tables.size(); ++index) {
    if (!has_priorities) tables[index].warn_unused({"priority"}, "without a queue = \"priority\"");
    // The rows of a file may start earlier than their table.
    if (sources[index].prototype.start_ns >= scenario.duration_ns &&
        std::ranges::count(sources[index].file.layout.columns, "start_s") == 0)
      tables[index].warn_unused({"start_s"}, kAfterEnd);
  }
}

}  // namespace orbitwarp
