#include "cli/run_arguments.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <cmath>
#include <map>

#include "base/errors.h"
#include "cluster/client/cluster_parent.h"
#include "run/branching/branch_rules.h"

namespace orbitwarp {
namespace {

constexpr std::uint32_t kMaxLayoutCount = 1'000'000;

template <typename Enum>
void add_enum_option(CLI::App& command, const std::string& name, Enum& value,
                     const std::map<std::string, Enum>& choices, const std::string& help) {
  command
      .add_option_function<std::string>(
          name, [&value, choices](const std::string& choice) { value = choices.at(choice); }, help)
      ->check(CLI::IsMember(choices));
}

/// Unlike CLI::Range, refuses NaN.
CLI::Validator create_range_validator(double max_value) {
  return {[max_value](const std::string& text) {
            const double value = std::strtod(text.c_str(), nullptr);
            return value >= 0 && value <= max_value
                       ? ""
                       : fmt::format("expected a number from 0 to {}, found {}", max_value, text);
          },
          ""};
}

double parse_halo_ms(const std::string& text) {
  constexpr double kMaxDepthMs = 1000;
  if (text == "all") return kCompleteHaloMs;
  double depth_ms = -1;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data(), end, depth_ms).ptr == end && depth_ms >= 0 &&
      depth_ms <= kMaxDepthMs)
    return depth_ms;
  throw CLI::ValidationError(
      "--halo-ms",
      fmt::format("expected all or a number from 0 to {}, found {}", kMaxDepthMs, text));
}

}  // namespace

CLI::Validator create_count_validator(std::uint32_t max_count) {
  return {
      [max_count](std::string& text) {
        std::uint32_t count = 0;
        const char* const end = text.data() + text.size();
        if (std::from_chars(text.data(), end, count).ptr != end || count < 1 || count > max_count) {
          return fmt::format("expected an integer from 1 to {}, found {}", max_count, text);
        }
        // CLI11 would read a leading zero as octal.
        text = std::to_string(count);
        return std::string();
      },
      ""};
}

void add_set_option(CLI::App& command, std::vector<std::string>& overrides) {
  command.add_option("--set", overrides, "Override a scenario key, such as duration_s=60")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

void add_run_arguments(CLI::App& command, RunArguments& arguments) {
  CLI::Option* const scenario =
      command.add_option("SCENARIO", arguments.scenario_file, "The scenario file");
  add_set_option(command, arguments.overrides);
  command
      .add_option(
          "--from", arguments.parent_name,
          "Instead of SCENARIO: branch from this run directory or run id, with --set acting "
          "from --at-s on")
      ->type_name("RUN")
      ->excludes(scenario);
  command
      .add_option_function<double>(
          "--at-s",
          [&arguments](double time_s) { arguments.at_ns = std::llround(time_s * kSecond); },
          "The simulated time of the branch (default: the end of that run)")
      ->check(create_range_validator(1'000'000));
  command
      .add_option_function<std::string>(
          "--time-ranges",
          [&options = arguments.options](const std::string& text) {
            options.time_range_count = text == "auto" ? kAutomaticRangeCount : std::stoul(text);
          },
          "Stretches of time to simulate at once, with the same result (default: 1, because a "
          "later range starts before its state is proved)")
      ->type_name("N|auto")
      ->transform(
          (CLI::IsMember({"auto"}) | create_count_validator(kMaxLayoutCount)).description(""));
  command
      .add_option("--keep-interval-s", arguments.options.keep_interval_s,
                  "Simulated time between the checkpoints that the run keeps for replays and "
                  "branches; 0 keeps none (default: 60, or 1% of the duration if that is more)")
      ->check(create_range_validator(1'000'000));
  add_execution_options(command, arguments.options);
}

void add_execution_options(CLI::App& command, RunOptions& options) {
  ExecutionOptions& execution = options.execution;
  command
      .add_option("--processes", options.process_count,
                  "Worker processes (default: the count that finishes soonest)")
      ->transform(create_count_validator(kMaxLayoutCount));
  add_enum_option(command, "--sync", execution.sync,
                  {{"auto", SyncMode::kAuto},
                   {"window", SyncMode::kWindow},
                   {"null-message", SyncMode::kNullMessage}},
                  "Synchronization protocol (default: auto)");
  add_enum_option(command, "--partition", execution.partition,
                  {{"dynamic", PartitionMode::kDynamic},
                   {"static", PartitionMode::kStatic},
                   {"random", PartitionMode::kRandom},
                   {"by-id", PartitionMode::kById}},
                  "Assignment of satellites to processes (default: dynamic)");
  command
      .add_option_function<std::string>(
          "--halo-ms",
          [&execution](const std::string& text) { execution.halo_ms = parse_halo_ms(text); },
          "Lookahead that each machine gains by also executing the transmitters near its border; 0 "
          "executes every event once, and all replicates the network (default: automatic)")
      ->type_name("D|all");
  command
      .add_option(
          "--checkpoint-interval-s", execution.checkpoint_interval_s,
          "Least wall time between checkpoints; 0 means each of the first 500 epochs (default: 1)")
      ->check(create_range_validator(86'400));
}

static void print_warnings(const LoadedScenario& loaded) {
  for (const std::string& warning : loaded.warnings) fmt::print(stderr, "warning: {}\n", warning);
}

LoadedScenario load_run_scenario(const RunArguments& arguments) {
  LoadedScenario loaded = load_scenario(arguments.scenario_file, arguments.overrides);
  print_warnings(loaded);
  return loaded;
}

void check_scenario_or_parent(const RunArguments& arguments) {
  if (arguments.scenario_file.empty() && arguments.parent_name.empty())
    throw InputError("SCENARIO is required, or --from with a run");
}

DerivedRun load_run_or_branch(const RunArguments& arguments, const std::string& cluster_file,
                              bool runs_on_cluster) {
  check_scenario_or_parent(arguments);
  if (arguments.parent_name.empty()) {
    if (arguments.at_ns)
      throw InputError("--at-s needs --from; a scenario has [[schedule]] tables");
    return {load_run_scenario(arguments)};
  }
  DerivedRun branch =
      plan_branch(open_parent_run(arguments.parent_name, cluster_file, runs_on_cluster),
                  arguments.at_ns, arguments.overrides);
  print_warnings(branch.loaded);
  print_start(branch, runs_on_cluster);
  return branch;
}

void print_start(const DerivedRun& run, bool runs_on_cluster) {
  const ParentRun& parent = *run.start.parent;
  fmt::print(
      stderr, "note: {}\n",
      runs_on_cluster && parent.get_run_id().empty()
          ? fmt::format("starting from time 0, since {} is not on the cluster", parent.get_name())
          : describe_start(run));
}

void print_time_range_advice(const Scenario& scenario, const RunOptions& options) {
  if (const std::optional<std::string> advice = advise_on_time_ranges(scenario, options))
    fmt::print(stderr, "note: {}\n", *advice);
}

void add_machines_option(CLI::App& command, RunOptions& options) {
  command
      .add_option(
          "--machines", options.machine_count,
          "Cluster nodes per run, without mirrors (default: the count that finishes soonest)")
      ->transform(create_count_validator(kMaxLayoutCount));
  command.add_flag("--mirrors", options.uses_mirrors,
                   "Execute each machine's share on a second node too, so that one slow or lost "
                   "node does not delay the run");
}

CLI::Option* add_cluster_option(CLI::App& command, std::string& cluster_file) {
  return command.add_option("--cluster", cluster_file, "The cluster file")
      ->type_name("FILE")
      ->envname("ORBITWARP_CLUSTER");
}

}  // namespace orbitwarp
