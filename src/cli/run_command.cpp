#include "base/errors.h"
#include "base/standard_streams.h"
#include "cli/commands.h"
#include "cli/progress_printer.h"
#include "cli/run_arguments.h"
#include "cli/run_summary.h"
#include "cli/stop_signals.h"
#include "run/local_run.h"

namespace orbitwarp {
namespace {

void execute_run(const RunArguments& arguments, LocalRunRequest request) {
  reserve_standard_output();
  const LoadedScenario loaded = load_run_scenario(arguments);
  if (arguments.options.time_range_count != 1)
    print_time_range_advice(loaded.scenario, arguments.options);
  catch_stop_signals();
  request.options = arguments.options;
  const RunStatus status = [&] {
    ProgressPrinter printer("checkpointed on this machine");
    return run_locally(loaded, request, [&](const RunStatus& progress) {
      printer.print_status(progress);
      return !is_stop_requested();
    });
  }();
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
  command.footer(
      "Example:\n  orbitwarp run scenarios/small.toml --output small --set duration_s=60");
  command.callback([=] { execute_run(*arguments, *request); });
}

}  // namespace orbitwarp
