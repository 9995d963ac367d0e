#include <memory>

#include "base/errors.h"
#include "base/standard_streams.h"
#include "cli/commands.h"
#include "cli/queue_options.h"
#include "cli/run_arguments.h"
#include "cli/stop_signals.h"
#include "cluster/client/cluster_parent.h"
#include "run/branching/branch_rules.h"
#include "tools/sweep/sweep.h"

namespace orbitwarp {
namespace {

struct SweepArguments {
  RunArguments run;
  std::string cluster_file;
  SweepRequest request;
};

void execute_sweep(const SweepArguments& arguments) {
  reserve_standard_output();
  SweepRequest request = arguments.request;
  request.scenario_file = arguments.run.scenario_file;
  request.at_ns = arguments.run.at_ns;
  check_scenario_or_parent(arguments.run);
  if (const std::string& name = arguments.run.parent_name; !name.empty()) {
    if (request.seed_count > 1) {
      throw InputError(
          "--seeds {} needs a SCENARIO with --at-s, since the run of --from has one seed",
          request.seed_count);
    }
    request.parent = open_parent_run(name, arguments.cluster_file, /*prefers_cluster=*/true);
    request.scenario_file = request.parent->get_directory();
    request.at_ns = resolve_branch_time(*request.parent, request.at_ns);
  }
  request.overrides = arguments.run.overrides;
  request.run_options = arguments.run.options;
  request.cluster_file = arguments.cluster_file;
  request.is_interrupted = is_stop_requested;
  catch_stop_signals();
  run_sweep(request);
}

}  // namespace

void add_sweep_command(CLI::App& app) {
  const auto arguments = std::make_shared<SweepArguments>();
  SweepRequest& request = arguments->request;
  CLI::App& command = *app.add_subcommand(
      "sweep", "Run a scenario with several settings and seeds, and compare them");
  command.footer(R"(Repeat a command to continue its sweep, also with more seeds.

Examples:
  orbitwarp sweep small.toml --vary handover.scheme=nearest,hysteresis --seeds 5 --output study
  orbitwarp sweep small.toml --vary epoch_s=5,15 --vary lasers.rate_mbps=10,20,50 --seeds 5 \
      --set duration_s=300 --cluster cluster.toml --output rates)");
  add_run_arguments(command, arguments->run);
  command.get_option("--at-s")->description(
      "The simulated time from which --vary acts. With SCENARIO, each seed simulates the time "
      "before it once");
  command
      .add_option("--vary", request.variations,
                  "The values of a scenario key; several lists give their product")
      ->type_name("KEY=V1,V2,...")
      ->allow_extra_args(false);
  command
      .add_option("--seeds", request.seed_count,
                  "Consecutive seeds per variant, from the scenario's (default: 1). "
                  "Confidence intervals are reliable from about 5")
      ->transform(create_count_validator(kMaxSweepRuns));
  command
      .add_option("--output", request.output_directory,
                  "The directory for the runs and report.html")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--jobs", request.job_count, "The most runs at a time (default: as many as fit)")
      ->transform(create_count_validator(kMaxSweepRuns));
  add_cluster_option(command, arguments->cluster_file);
  add_machines_option(command, arguments->run.options);
  for (const char* name : {"--machines", "--mirrors"}) command.get_option(name)->needs("--cluster");
  add_tag_options(command, request.tags);
  command.callback([arguments] { execute_sweep(*arguments); });
}

}  // namespace orbitwarp
