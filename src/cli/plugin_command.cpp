#include <fmt/core.h>

#include "base/standard_streams.h"
#include "cli/commands.h"
#include "cli/run_arguments.h"
#include "cli/stop_signals.h"
#include "model/plan/registry/scheme_registry.h"
#include "tools/plugin/determinism_check.h"
#include "tools/plugin/plugin_project.h"

namespace orbitwarp {
namespace {

void add_new_command(CLI::App& parent) {
  struct Arguments {
    std::string kind;
    std::string name;
    std::string output_directory;
  };
  const auto arguments = std::make_shared<Arguments>();
  std::map<std::string, SchemeKind> kinds;
  for (const auto kind : {SchemeKind::kRouting, SchemeKind::kHandover, SchemeKind::kTopology,
                          SchemeKind::kApplication, SchemeKind::kCongestion}) {
    kinds.emplace(get_scheme_kind_name(kind), kind);
  }
  CLI::App& command =
      *parent.add_subcommand("new", "Write a plugin's CMake project, with a scenario that uses it");
  command.footer(R"(Example:
  orbitwarp plugin new handover sticky --output sticky
  cmake -S sticky -B sticky/build && cmake --build sticky/build
  orbitwarp run sticky/sticky.toml --output sticky-run)");
  command.add_option("KIND", arguments->kind, "The kind of scheme")
      ->required()
      ->check(CLI::IsMember(kinds));
  command.add_option("NAME", arguments->name, "The name of the scheme and of its files")
      ->required();
  command.add_option("--output", arguments->output_directory, "The project directory")
      ->type_name("DIR")
      ->required();
  command.callback([arguments, kinds] {
    create_plugin_project(kinds.at(arguments->kind), arguments->name, arguments->output_directory);
    print_result(R"(Wrote {0}.cpp, {0}.toml and CMakeLists.txt to {1}. In that directory, run:
  cmake -S . -B build && cmake --build build
  orbitwarp plugin test {0}.toml
  orbitwarp run {0}.toml --output run
)",
                 arguments->name, arguments->output_directory);
  });
}

void add_test_command(CLI::App& parent) {
  const auto request = std::make_shared<DeterminismCheckRequest>();
  CLI::App& command = *parent.add_subcommand(
      "test",
      "Check that a scenario's schemes give one result on several layouts and through restarts");
  command.footer("Example:\n  orbitwarp plugin test sticky/sticky.toml --epochs 10");
  command.add_option("SCENARIO", request->scenario_file, "The scenario file")->required();
  add_set_option(command, request->overrides);
  command.add_option("--epochs", request->epoch_count, "The length of each run (default: 6)")
      ->transform(create_count_validator(10'000));
  command.callback([request] {
    reserve_standard_output();
    catch_stop_signals();
    check_determinism(*request, [](const RunStatus&) { return !is_stop_requested(); });
    print_result("passed: the results are identical on all layouts\n");
  });
}

}  // namespace

void add_plugin_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("plugin", "Create and test plugins that add schemes");
  command.require_subcommand(1);
  add_new_command(command);
  add_test_command(command);
}

}  // namespace orbitwarp
