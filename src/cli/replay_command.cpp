#include <future>

#include "base/standard_streams.h"
#include "cli/commands.h"
#include "cli/flow_option.h"
#include "cli/foreground_runs.h"
#include "cli/interval_options.h"
#include "cli/queue_options.h"
#include "cli/run_arguments.h"
#include "cli/stop_signals.h"
#include "cluster/client/cluster_parent.h"
#include "run/branching/replay.h"
#include "run/run_directory.h"

namespace orbitwarp {
namespace {

struct ReplayArguments {
  std::string parent_name;
  IntervalOptions interval;
  std::vector<std::string> flows;
  std::vector<std::string> table_names;
  std::vector<std::string> nodes;
  std::vector<double> region;
  std::filesystem::path output_directory;
  std::string cluster_file;
  bool is_local = false;
  RunOptions options{.keep_interval_s = 0};
  RunTags tags;
};

ReplayRequest create_request(const ReplayArguments& arguments) {
  ReplayRequest request{.table_names = arguments.table_names};
  std::tie(request.from_ns, request.to_ns) = arguments.interval.convert_times();
  for (const std::string& text : arguments.flows) request.flows.push_back(parse_flow_id(text));
  for (const std::string& text : arguments.nodes) request.nodes.push_back(parse_id(text, "node"));
  if (const std::vector<double>& region = arguments.region; !region.empty()) {
    if (!(std::abs(region[0]) <= 90 && std::abs(region[1]) <= 360 && region[2] > 0)) {
      throw InputError(
          "--region is {},{},{}; expected a latitude from -90 to 90, a longitude from -360 to 360 "
          "and a positive radius in km",
          region[0], region[1], region[2]);
    }
    request.region.emplace(region[0], region[1], region[2]);
  }
  return request;
}

/// The directory may hold the same replay, which is then continued or fetched again.
void check_output_directory(const std::filesystem::path& directory, const DerivedRun& replay) {
  if (!exists(directory / kManifestFileName)) return;
  const Manifest saved = read_manifest(directory);
  const bool is_empty_fetch = saved.committed_ns == 0 && !saved.origin.replay;
  if (saved.inputs != create_initial_manifest(replay.loaded).inputs ||
      (saved.origin.replay != replay.start.origin.replay && !is_empty_fetch))
    throw InputError("{} holds another run or replay; choose another --output", directory.string());
}

void replay_locally(const ReplayArguments& arguments, const DerivedRun& replay) {
  const LocalRunRequest request{.output_directory = arguments.output_directory,
                                .options = arguments.options,
                                .resume = true,
                                .start = replay.start};
  if (run_with_progress(replay.loaded, request).state != RunState::kFinished)
    throw Error("the replay was stopped; repeat the command to continue");
}

/// The replay is a run of the cluster only until it is fetched.
void replay_on_cluster(const ReplayArguments& arguments, const DerivedRun& replay) {
  RunDirectory(arguments.output_directory).check_unused();
  ClusterClient client(arguments.cluster_file);
  catch_stop_signals();
  const std::string run_id =
      client.submit_run(replay.loaded, arguments.options, arguments.tags, "", replay.start).id;
  fmt::print(stderr, "note: the replay is {} until it is fetched\n", run_id);
  try {
    wait_with_progress(client, run_id);
  } catch (const Error&) {
    if (is_stop_requested()) client.delete_run(run_id);
    throw;
  }
  client.fetch_run(run_id, arguments.output_directory, FetchMode::kReplaceEqualInputs);
  client.delete_run(run_id);
}

void execute_replay(const ReplayArguments& arguments) {
  reserve_standard_output();
  const ReplayRequest request = create_request(arguments);
  const auto parent =
      open_parent_run(arguments.parent_name, arguments.cluster_file, /*prefers_cluster=*/false);
  const bool runs_on_cluster = !arguments.is_local && parent->get_name() == parent->get_run_id();
  if (!runs_on_cluster && arguments.options.machine_count)
    throw InputError("--machines needs the id of a run on a cluster, and excludes --locally");
  auto parent_digests =
      std::async(std::launch::async, [&] { return parent->read_epoch_digests(); });
  const DerivedRun replay = plan_replay(parent, request);
  check_output_directory(arguments.output_directory, replay);
  print_start(replay, runs_on_cluster);
  (runs_on_cluster ? replay_on_cluster : replay_locally)(arguments, replay);
  const Epoch checked_count = check_replay_digests(arguments.output_directory,
                                                   replay.loaded.scenario, parent_digests.get());
  const ReplayFilter& filter = replay.start.origin.replay.value();
  print_result(
      "Replayed {} s to {} s. The digests of {} epochs equal those of {}.\n\nThe results are in "
      "{}\n",
      filter.from_ns / 1e9, filter.to_ns / 1e9, checked_count, parent->get_name(),
      arguments.output_directory.string());
}

}  // namespace

void add_replay_command(CLI::App& app) {
  const auto arguments = std::make_shared<ReplayArguments>();
  CLI::App& command =
      *app.add_subcommand("replay", "Recompute an interval of a run, with every packet and hop");
  command
      .add_option("RUN", arguments->parent_name,
                  "A run directory, or the id of a run on the cluster")
      ->required();
  arguments->interval.add_options(command, "Save the rows");
  command.get_option("--from-s")->required();
  command.get_option("--to-s")->required();
  command.add_option("--output", arguments->output_directory, "Directory for the results")
      ->required();
  const auto add_filter = [&](const char* name, std::vector<std::string>& values, const char* type,
                              const char* description) {
    return command.add_option(name, values, description)->type_name(type)->allow_extra_args(false);
  };
  add_filter("--flow", arguments->flows, "ID,...", "Save these flows")->delimiter(',');
  add_filter("--traffic", arguments->table_names, "NAME",
             "Save the flows of this table; repeatable");
  command.add_option("--region", arguments->region, "Save the flows with a site in this circle")
      ->type_name("LAT,LON,KM")
      ->delimiter(',')
      ->expected(3)
      ->allow_extra_args(false);
  add_filter("--node", arguments->nodes, "ID,...",
             "Save only the hops from or to these nodes, and the packets that end there")
      ->delimiter(',');
  add_cluster_option(command, arguments->cluster_file);
  command.add_flag("--locally", arguments->is_local, "Replay a run of the cluster on this machine");
  add_execution_options(command, arguments->options);
  add_machines_option(command, arguments->options);
  add_tag_options(command, arguments->tags);
  command.footer(
      "Example:\n  orbitwarp replay results --from-s 30 --to-s 31 --output zoom\n"
      "  orbitwarp export zoom hops");
  command.callback([arguments] { execute_replay(*arguments); });
}

}  // namespace orbitwarp
