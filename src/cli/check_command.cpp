#include <fmt/format.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/available_memory.h"
#include "base/magnitude.h"
#include "base/parallel.h"
#include "base/standard_streams.h"
#include "cli/commands.h"
#include "cli/connectivity_output.h"
#include "cli/run_arguments.h"
#include "model/estimate/route_profile.h"
#include "model/plan/registry/scheme_registry.h"
#include "model/scenario/loader.h"
#include "run/local_layout.h"

namespace orbitwarp {
namespace {

/// Empty if this machine has enough memory.
std::string describe_memory_shortage(std::uint64_t memory_bytes) {
  const std::uint64_t available_bytes = get_available_memory_bytes();
  if (memory_bytes <= available_bytes) return "";
  return fmt::format("the run needs about {}B of memory, while {}B is available on this machine",
                     format_magnitude(memory_bytes), format_magnitude(available_bytes));
}

/// Below this count, the steady start takes at most about half a second.
constexpr std::size_t kMinTerminalsToSkipSteadyStart = 100'000;

/// True if each terminal gets a satellite exactly when it has a candidate, whatever its history.
bool has_history_independent_coverage(const Scenario& scenario) {
  return !scenario.handover.max_terminals_per_satellite &&
         SchemeRegistry(scenario.plugins)
             .find_scheme(SchemeKind::kHandover, scenario.terminals.handover_scheme)
             .description.serves_every_site;
}

struct FirstEpochSummary {
  RouteProfile route_profile;
  Connectivity connectivity;
};

/// Skips a long steady start of the terminals if it cannot change the connectivity.
FirstEpochSummary summarize_first_epoch(const Scenario& scenario) {
  if (scenario.handover.steady_start && has_history_independent_coverage(scenario) &&
      scenario.terminals.sites.size() >= kMinTerminalsToSkipSteadyStart) {
    const FirstEpoch first_epoch(scenario, FirstEpoch::SteadyStart::kGatewaysOnly);
    Connectivity connectivity = measure_connectivity(scenario, first_epoch.get_links());
    // Terminals do not relay, so in one component it does not matter which satellite they have.
    if (connectivity.component_sizes.size() == 1)
      return {first_epoch.measure_route_profile(), std::move(connectivity)};
  }
  const FirstEpoch first_epoch(scenario);
  return {first_epoch.measure_route_profile(),
          measure_connectivity(scenario, first_epoch.get_links())};
}

void check_scenario(const RunArguments& arguments, bool is_json) {
  reserve_standard_output();
  const LoadedScenario loaded = load_scenario(arguments.scenario_file, arguments.overrides);
  const Scenario& scenario = loaded.scenario;
  validate_run(scenario, arguments.options);
  for (const std::string& warning : loaded.warnings) fmt::print(stderr, "warning: {}\n", warning);
  print_time_range_advice(scenario, arguments.options);
  const auto [route_profile, connectivity] = summarize_first_epoch(scenario);
  const RunEstimate estimate = estimate_run(scenario, route_profile);
  // More processes than one machine may have are valid on a cluster.
  const std::uint32_t process_count =
      arguments.options.process_count
          ? *arguments.options.process_count
          : choose_local_layout(scenario, arguments.options, estimate_run(scenario))
                .machine.process_count;
  const std::uint64_t memory_bytes = estimate.get_memory_bytes(process_count);

  nlohmann::ordered_json sizes = {
      {"satellites", scenario.get_satellite_count()}, {"gateways", scenario.gateways.sites.size()},
      {"terminals", scenario.terminals.sites.size()}, {"flows", scenario.flows.size()},
      {"epochs", scenario.get_epoch_count()},         {"processes", process_count}};
  if (!scenario.servers.sites.empty()) sizes["servers"] = scenario.servers.sites.size();
  const std::string memory_shortage = describe_memory_shortage(memory_bytes);
  if (is_json) {
    if (!memory_shortage.empty()) fmt::print(stderr, "warning: {}\n", memory_shortage);
    sizes.update({{"packets", std::round(estimate.packets)},
                  {"packet_events", std::round(estimate.packet_events)},
                  {"disk_bytes", estimate.disk_bytes},
                  {"memory_bytes", memory_bytes},
                  {"divisible_memory_bytes", estimate.divisible_memory_bytes}});
    sizes.update(convert_to_json(connectivity));
    print_result("{}\n", sizes.dump(2));
    return;
  }
  std::vector<std::string> problems;
  if (!connectivity.flows_without_route.empty()) {
    problems.push_back(fmt::format("{} of {} flows have no route in the first epoch",
                                   connectivity.flows_without_route.size(), scenario.flows.size()));
  }
  if (!memory_shortage.empty()) problems.push_back(memory_shortage);
  print_result("{} is valid{}{}.\n", arguments.scenario_file, problems.empty() ? "" : ", but ",
               fmt::join(problems, ", and "));
  for (const auto& item : sizes.items())
    print_result("  {:<15}{}\n", item.key(), item.value().dump());
  print_connectivity(scenario, connectivity);
  print_result(
      "Estimates:\n  packets        {}\n  packet events  {}\n  disk           {}B\n  memory        "
      " {}B\n",
      format_magnitude(estimate.packets), format_magnitude(estimate.packet_events),
      format_magnitude(estimate.disk_bytes), format_magnitude(memory_bytes));
}

}  // namespace

void add_check_command(CLI::App& app) {
  const auto arguments = std::make_shared<RunArguments>();
  CLI::App& command = *app.add_subcommand(
      "check",
      "Validate a scenario, report its connectivity, and estimate its events, disk and memory");
  add_run_arguments(command, *arguments);
  const auto is_json = std::make_shared<bool>(false);
  command.add_flag("--json", *is_json, "Print JSON");
  command.footer("Example:\n  orbitwarp check scenarios/reference.toml --set duration_s=3600");
  command.callback([=] { check_scenario(*arguments, *is_json); });
}

}  // namespace orbitwarp
