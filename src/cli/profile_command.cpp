#include <memory>
#include <nlohmann/json.hpp>

#include "base/standard_streams.h"
#include "cli/commands.h"
#include "cli/run_arguments.h"
#include "cluster/client/cluster_client.h"
#include "tools/profile/profile.h"

namespace orbitwarp {
namespace {

struct ProfileArguments {
  std::string run;
  std::string cluster_file;
  bool prints_json = false;
  bool lists_all = false;
};

nlohmann::ordered_json describe_run(const ProfileArguments& arguments) {
  // ORBITWARP_CLUSTER may name a cluster although the run is local.
  if (arguments.cluster_file.empty() || std::filesystem::is_directory(arguments.run))
    return describe_directory_profile(arguments.run);
  ClusterClient client(arguments.cluster_file);
  const RunStatus status = client.get_run_status(arguments.run);
  return describe_profile(status, client.find_run_profile(arguments.run));
}

void print_profile(const ProfileArguments& arguments) {
  const nlohmann::ordered_json description = describe_run(arguments);
  print_result("{}", arguments.prints_json ? description.dump(2) + "\n"
                                           : format_profile(description, arguments.lists_all));
}

}  // namespace

void add_profile_command(CLI::App& app) {
  const auto arguments = std::make_shared<ProfileArguments>();
  CLI::App& command =
      *app.add_subcommand("profile", "Show where a run's wall time goes, and what limits it");
  command.add_option("RUN", arguments->run, "A run directory, or an id that `submit` printed")
      ->required();
  add_cluster_option(command, arguments->cluster_file);
  command.add_flag("--json", arguments->prints_json, "Print JSON");
  command.add_flag("--all", arguments->lists_all, "List all epochs and machines");
  command.footer(
      "Examples:\n"
      "  orbitwarp profile results\n"
      "  orbitwarp profile RUN --cluster lab/cluster.toml");
  command.callback([arguments] { print_profile(*arguments); });
}

}  // namespace orbitwarp
