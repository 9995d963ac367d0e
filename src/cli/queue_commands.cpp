// The commands that act on the runs of a cluster.
#include <fmt/format.h>

#include "base/errors.h"
#include "base/standard_streams.h"
#include "base/storage/json_fields.h"
#include "cli/commands.h"
#include "cli/foreground_runs.h"
#include "cli/queue_options.h"
#include "cli/run_arguments.h"
#include "cli/status_table.h"
#include "cluster/client/cluster_client.h"

namespace orbitwarp {
namespace {

constexpr const char* kDurability = "saved";

struct QueueArguments {
  std::string cluster_file;
  std::string run_id;
  std::vector<std::string> run_ids;
  RunFilter filter;
  RunTags tags;
  std::string output_directory;
  std::string idempotency_key;
  RunArguments run;
  bool waits = false;
  bool prints_json = false;
  bool lists_all = false;
  bool includes_checkpoints = false;
  bool covers_all_users = false;
};

void submit_run(ClusterClient& client, const QueueArguments& arguments) {
  reserve_standard_output();
  const DerivedRun derived =
      load_run_or_branch(arguments.run, arguments.cluster_file, /*runs_on_cluster=*/true);
  const LoadedScenario& loaded = derived.loaded;
  RunTags tags = arguments.tags;
  for (const std::string& setting : arguments.run.overrides) {
    const std::size_t separator = setting.find('=');
    tags.settings[setting.substr(0, separator)] = setting.substr(separator + 1);
  }
  const SubmittedRun run = client.submit_run(loaded, arguments.run.options, tags,
                                             arguments.idempotency_key, derived.start);
  print_result("{}\n", run.id);
  if (const auto note = client.check_layout(run.demand)) fmt::print(stderr, "note: {}\n", *note);
  print_time_range_advice(loaded.scenario, arguments.run.options);
  if (arguments.waits) wait_with_progress(client, run.id);
}

/// The named runs, or else all runs, that match the filter.
std::vector<RunStatus> select_runs(ClusterClient& client, const QueueArguments& arguments) {
  if (arguments.run_ids.empty()) return client.list_runs(arguments.filter);
  std::vector<RunStatus> statuses;
  for (const std::string& id : arguments.run_ids) {
    RunStatus status = client.get_run_status(id);
    if (arguments.filter.matches_status(status)) statuses.push_back(std::move(status));
  }
  return statuses;
}

void print_statuses(ClusterClient& client, const QueueArguments& arguments) {
  const bool lists_recent = arguments.run_ids.empty() && !arguments.lists_all;
  const std::vector<RunStatus> statuses =
      lists_recent ? client.list_recent_runs(arguments.filter) : select_runs(client, arguments);
  if (lists_recent && statuses.size() >= kRecentRunCount)
    fmt::print(stderr, "ended runs before the last {} are omitted; --all lists them\n",
               kRecentRunCount);
  if (!arguments.prints_json) return print_result("{}", format_status_table(statuses, kDurability));
  const bool is_single_run = arguments.run_ids.size() == 1 && arguments.filter.is_empty();
  print_result("{}\n", is_single_run ? encode_json(statuses.front()) : encode_json(statuses));
}

/// The runs that a filter of `cancel` or `delete` covers, newest first. Otherwise each waiting run
/// would start on the cores of its predecessor.
std::vector<std::string> select_runs_to_stop(ClusterClient& client,
                                             const QueueArguments& arguments) {
  const bool covers_other_users = arguments.covers_all_users || !arguments.filter.user.empty();
  const std::string login_name = get_login_name();
  const std::vector<RunStatus> statuses = select_runs(client, arguments);
  std::vector<std::string> ids;
  for (const RunStatus& status : statuses) {
    if (covers_other_users || status.user == login_name) ids.push_back(status.id);
  }
  std::ranges::reverse(ids);
  fmt::print(stderr, "runs that match: {}\n", ids.size());
  if (ids.size() < statuses.size()) {
    fmt::print(
        stderr,
        "runs of users other than {} that are unchanged: {}; --user or --all-users selects them\n",
        login_name, statuses.size() - ids.size());
  }
  return ids;
}

/// Calls `stop_run` with the id of each selected run. An unknown id does not skip the others.
void stop_runs(ClusterClient& client, const QueueArguments& arguments,
               bool (ClusterClient::*stop_run)(const std::string&, const RunFilter&)) {
  std::vector<std::string> ids = arguments.run_ids;
  if (!arguments.filter.is_empty()) {
    ids = select_runs_to_stop(client, arguments);
  } else if (ids.empty()) {
    throw InputError("expected a run id, or one of --user, --label and --state");
  }
  std::vector<std::string> errors;
  std::size_t unmatched_count = 0;
  for (const std::string& id : ids) {
    try {
      if (!(client.*stop_run)(id, arguments.filter)) ++unmatched_count;
    } catch (const InputError& error) {
      errors.emplace_back(error.what());
    }
  }
  if (unmatched_count > 0)
    fmt::print(stderr, "runs that no longer matched, and are unchanged: {}\n", unmatched_count);
  if (!errors.empty()) throw InputError("{}", fmt::join(errors, "; "));
}

void cancel_runs(ClusterClient& client, const QueueArguments& arguments) {
  stop_runs(client, arguments, &ClusterClient::cancel_run);
}

void delete_runs(ClusterClient& client, const QueueArguments& arguments) {
  stop_runs(client, arguments, &ClusterClient::delete_run);
}

void fetch_run(ClusterClient& client, const QueueArguments& arguments) {
  const TimeNs fetched_ns =
      client.fetch_run(arguments.run_id, arguments.output_directory, FetchMode::kKeepOtherRuns,
                       arguments.includes_checkpoints);
  fmt::print(stderr, "fetched {} s of simulated time into {}\n",
             static_cast<double>(fetched_ns) / kSecond, arguments.output_directory);
}

}  // namespace

void add_queue_commands(CLI::App& app) {
  const auto arguments = std::make_shared<QueueArguments>();
  const auto add_command = [&](const char* name, const char* description, std::string_view example,
                               void (*execute)(ClusterClient&, const QueueArguments&)) {
    CLI::App* command = app.add_subcommand(name, description);
    add_cluster_option(*command, arguments->cluster_file)->required();
    command->footer(
        fmt::format("Example:\n  orbitwarp {} {} --cluster lab/cluster.toml", name, example));
    return command->callback([=] {
      ClusterClient client(arguments->cluster_file);
      execute(client, *arguments);
    });
  };

  CLI::App* submit = add_command("submit", "Queue a scenario on a cluster and print the run id",
                                 "scenarios/reference.toml --wait", submit_run);
  add_run_arguments(*submit, arguments->run);
  add_machines_option(*submit, arguments->run.options);
  add_tag_options(*submit, arguments->tags);
  submit->add_flag("--wait", arguments->waits, "Show the progress until the run has ended");
  submit->add_option("--key", arguments->idempotency_key,
                     "Submissions with the same key create one run");

  CLI::App* status = add_command("status", "Show the given runs, or the recent and unfinished ones",
                                 "RUN --json", print_statuses);
  status->add_flag("--json", arguments->prints_json, "Print JSON");
  status->add_flag("--all", arguments->lists_all, "List the whole history");
  CLI::App* fetch = add_command("fetch", "Download all that is saved of a run",
                                "RUN --output results", fetch_run);
  fetch->add_option("--output", arguments->output_directory, "Directory for the results")
      ->required();
  fetch->add_flag(
      "--checkpoints", arguments->includes_checkpoints,
      "Also download the kept checkpoints, for replays and branches without the cluster");
  CLI::App* cancel =
      add_command("cancel", "Stop runs and keep their saved output", "--label trial", cancel_runs);
  CLI::App* remove = add_command("delete", "Stop runs and remove their data",
                                 "--user ada --state failed,cancelled", delete_runs);
  CLI::App* logs = add_command("logs", "Collect a run's logs from all nodes", "RUN",
                               [](ClusterClient& client, const QueueArguments& given) {
                                 print_result("{}", client.collect_logs(given.run_id));
                               });
  for (CLI::App* command : {fetch, logs})
    command->add_option("RUN", arguments->run_id, "The id that `submit` printed")->required();
  for (CLI::App* command : {status, cancel, remove}) {
    command->add_option("RUN", arguments->run_ids, "The ids that `submit` printed");
    add_filter_options(*command, arguments->filter);
  }
  for (CLI::App* command : {cancel, remove}) {
    command
        ->add_flag("--all-users", arguments->covers_all_users,
                   "Apply --label and --state to the runs of all users, not only to your own")
        ->excludes("--user");
  }
}

}  // namespace orbitwarp
