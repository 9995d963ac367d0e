#include "base/errors.h"
#include "base/standard_streams.h"
#include "cli/commands.h"
#include "cli/foreground_runs.h"
#include "cli/run_arguments.h"
#include "cli/run_summary.h"
#include "run/local_run.h"

namespace orbitwarp {
namespace {

void execute_run(const RunArguments& arguments, const std::string& cluster_file,
                 LocalRunRequest request) {
  reserve_standard_output();
  const DerivedRun run = load_run_or_branch(arguments, cluster_file, /*runs_on_cluster=*/false);
  const LoadedScenario& loaded = run.loaded;
  request.start = run.start;
  if (arguments.options.time_range_count != 1)
    print_time_range_advice(loaded.scenario, arguments.options);
  request.options = arguments.options;
  const RunStatus status = run_with_progress(loaded, request);
  if (status.state != RunState::kFinished) {
    throw Error("stopped with {} s checkpointed on this machine; add --resume to continue",
                static_cast<double>(status.committed_ns) / kSecond);
  }
  print_run_summary(request.output_directory);
}

}  // namespace

void add_run_command(CLI::App& app) {
  const auto arguments = std::make_shared<RunArguments>();
  const auto request = std::make_shared<LocalRunRequest>();
  CLI::App& command = *app.add_subcommand("run", "Run a scenario on this machine");
  add_run_arguments(command, *arguments);
  command.add_option("--output", request->output_directory, "Directory for the results")
      ->required();
  command.add_flag("--resume", request->resume, "Continue the run in the output directory");
  const auto cluster_file = std::make_shared<std::string>();
  add_cluster_option(command, *cluster_file)->description("The cluster that has the run of --from");
  command.footer(
      "Examples:\n  orbitwarp run scenarios/small.toml --output small --set duration_s=60\n"
      "  orbitwarp run --from small --at-s 30 --set routing.scheme=min_hop --output branch");
  command.callback([=] { execute_run(*arguments, *cluster_file, *request); });
}

}  // namespace orbitwarp
