#include <fmt/core.h>

#include "base/standard_streams.h"
#include "cli/commands.h"
#include "cli/run_arguments.h"
#include "cli/stop_signals.h"
#include "run/episode.h"

namespace orbitwarp {

void add_episode_command(CLI::App& app) {
  const auto arguments = std::make_shared<RunArguments>();
  const auto request = std::make_shared<EpisodeRequest>();
  // The empty group hides the command from the help text.
  CLI::App& command =
      *app.add_subcommand("episode", "Run an episode of orbitwarp.Environment (internal)")
           ->group("");
  add_run_arguments(command, *arguments);
  command.add_option("--control", request->control)
      ->required()
      ->check(CLI::IsMember({"handover", "routing", "paths"}));
  command.add_option("--output", request->output_directory);
  command.add_option("--policy", request->policy_name);
  command.add_option("--input-hash", request->input_hash);
  const CLI::Option* describe = command.add_flag("--describe");
  command.callback([=] {
    request->scenario_file = arguments->scenario_file;
    request->overrides = arguments->overrides;
    request->options = arguments->options;
    if (*describe) {
      reserve_standard_output();
      return print_result("{}\n", describe_episode(*request));
    }
    catch_stop_signals();
    run_episode(*request, is_stop_requested);
  });
}

}  // namespace orbitwarp
