#include <fmt/core.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "base/standard_streams.h"
#include "cli/commands.h"
#include "cli/flow_option.h"
#include "cli/interval_options.h"
#include "cli/run_arguments.h"
#include "tools/explain/explain.h"

namespace orbitwarp {
namespace {

struct ExplainArguments {
  std::string run_directory;
  ExplainOptions options;
  IntervalOptions interval;
  bool is_json = false;
};

void print_explanation(const ExplainArguments& arguments) {
  ExplainOptions options = arguments.options;
  std::tie(options.from_ns, options.to_ns) = arguments.interval.convert_times();
  const auto explanation = explain_run(*read_run_snapshot(arguments.run_directory), options);
  const std::string text =
      arguments.is_json
          ? explanation.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"
          : format_explanation(explanation, arguments.run_directory);
  print_result("{}", text);
}

}  // namespace

void add_explain_command(CLI::App& app) {
  const auto arguments = std::make_shared<ExplainArguments>();
  CLI::App& command =
      *app.add_subcommand("explain", "Show where and why packets were dropped or queued");
  command.add_option("DIR", arguments->run_directory, "The run directory")->required();
  add_flow_option(command, arguments->options.flow, "Explain this flow instead of all traffic");
  command
      .add_option("--top", arguments->options.max_entry_count,
                  "The most entries of each list (default: 5)")
      ->transform(create_count_validator(1000))
      ->type_name("N");
  arguments->interval.add_options(command, "Explain the epochs");
  command.add_flag("--json", arguments->is_json, "Print JSON");
  command.footer(
      "Examples:\n"
      "  orbitwarp explain results\n"
      "  orbitwarp run scenario.toml --set 'output.trace_flows=[7]' --output traced\n"
      "  orbitwarp explain traced --flow 7");
  command.callback([arguments] { print_explanation(*arguments); });
}

}  // namespace orbitwarp
