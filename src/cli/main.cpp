#include <fmt/core.h>
#include <sys/prctl.h>

#include <csignal>
#include <sstream>

#include "base/current_exception.h"
#include "base/errors.h"
#include "base/standard_streams.h"
#include "cli/command_line.h"
#include "cli/commands.h"

namespace orbitwarp {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitBadInput = 2;

/// Runs the selected command, or prints the help or the version.
void execute_command(CLI::App& app, int argument_count, char** arguments) {
  defer_stream_errors();
  try {
    parse_command_line(app, {arguments + 1, arguments + argument_count});
  } catch (const CLI::Success& request) {
    std::ostringstream text;
    app.exit(request, text);
    print_result("{}", text.str());
  }
  finish_standard_output();
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("A parallel packet-level simulator for large moving satellite networks.",
               "orbitwarp");
  app.set_version_flag("--version", ORBITWARP_VERSION);
  app.require_subcommand(1);
  add_init_command(app);
  add_check_command(app);
  add_sweep_command(app);
  add_compare_command(app);
  add_schemes_command(app);
  add_plugin_command(app);
  add_run_command(app);
  add_replay_command(app);
  add_export_command(app);
  add_explain_command(app);
  add_profile_command(app);
  add_verify_command(app);
  add_queue_commands(app);
  add_cluster_commands(app);
  add_episode_command(app);
  add_derive_command(app);
  add_machine_command(app);

  try {
    execute_command(app, argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    app.exit(error);
    return kExitBadInput;
  } catch (const std::exception& error) {
    fmt::print(stderr, "orbitwarp: {}\n", error.what());
    return dynamic_cast<const InputError*>(&error) != nullptr ? kExitBadInput : kExitFailure;
  } catch (...) {
    fmt::print(stderr, "orbitwarp: a plugin failed: {}\n", describe_current_exception());
    return kExitFailure;
  }
  return 0;
}

}  // namespace
}  // namespace orbitwarp

int main(int argument_count, char** arguments) {
  // A process started through /proc/self/exe would be listed as "exe".
  prctl(PR_SET_NAME, "orbitwarp");
  // SIG_IGN is inherited across execve, and would make waitpid fail with ECHILD.
  std::signal(SIGCHLD, SIG_DFL);
  return orbitwarp::run_program(argument_count, arguments);
}
