#include <fmt/core.h>

#include "base/standard_streams.h"
#include "cli/commands.h"
#include "model/plan/registry/scheme_registry.h"
#include "model/scenario/loader.h"
#include "model/scenario/scheme_options.h"

namespace orbitwarp {
namespace {

void print_scheme(const RegisteredScheme& scheme) {
  const SchemeDescription& description = scheme.description;
  print_result("{} {} (version {}, {}{}{})\n    {}\n",
               get_scheme_kind_name(scheme.registration.kind), description.name,
               description.version, scheme.origin,
               description.needs_link_counters ? ", reads link counters" : "",
               description.needs_demand ? ", reads the demand" : "", description.help);
  for (const OptionDescription& option : description.options) {
    print_result("    {} = {} ({}): {}\n", option.name, format_option_value(option.default_value),
                 format_option_type(option), option.help);
  }
}

}  // namespace

void add_schemes_command(CLI::App& app) {
  const auto scenario_file = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand("schemes",
                                          "List the routing, handover, topology, application and "
                                          "congestion schemes, with their options");
  command.footer(
      R"(A scenario selects them with routing.scheme, handover.scheme, gateways.handover and
lasers.topology. Their options go in [routing.NAME], [handover.NAME] and [lasers.NAME]. A
[[traffic]] table selects the others with its keys application and congestion_control, and has their
options in [traffic.NAME]. The algorithms newreno, cubic and bbr have no options, and are not listed.

Examples:
  orbitwarp schemes
  orbitwarp schemes sticky/sticky.toml)");
  command.add_option("SCENARIO", *scenario_file,
                     "Also list the schemes of this scenario's plugins");
  command.callback([scenario_file] {
    reserve_standard_output();
    const SchemeRegistry registry =
        scenario_file->empty() ? SchemeRegistry()
                               : SchemeRegistry(load_scenario(*scenario_file).scenario.plugins);
    for (const RegisteredScheme& scheme : registry.get_schemes()) print_scheme(scheme);
  });
}

}  // namespace orbitwarp
