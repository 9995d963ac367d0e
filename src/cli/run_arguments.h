// The command-line options that `run`, `submit` and `sweep` share.
#pragma once

#include <CLI/App.hpp>
#include <string>
#include <vector>

#include "run/branching/parent_run.h"
#include "run/run_options.h"

namespace orbitwarp {

struct RunArguments {
  std::string scenario_file;
  /// The KEY=VALUE arguments of --set.
  std::vector<std::string> overrides;
  RunOptions options;
  /// The values of --from and --at-s.
  std::string parent_name;
  std::optional<TimeNs> at_ns;
};

/// Adds SCENARIO, --from, --at-s, --set, --time-ranges, --keep-interval-s and the execution
/// options.
void add_run_arguments(CLI::App& command, RunArguments& arguments);

/// Adds --processes, --sync, --partition, --halo-ms and --checkpoint-interval-s.
void add_execution_options(CLI::App& command, RunOptions& options);

/// Adds --set.
void add_set_option(CLI::App& command, std::vector<std::string>& overrides);

/// Loads the scenario and prints its warnings.
LoadedScenario load_run_scenario(const RunArguments& arguments);

/// Throws InputError unless there is either a SCENARIO or a --from.
void check_scenario_or_parent(const RunArguments& arguments);

/// Like load_run_scenario, but also for --from, and then prints where the branch starts.
DerivedRun load_run_or_branch(const RunArguments& arguments, const std::string& cluster_file,
                              bool runs_on_cluster);

/// Prints the result of describe_start, or that a cluster lacks the parent's checkpoints.
void print_start(const DerivedRun& run, bool runs_on_cluster);

void print_time_range_advice(const Scenario& scenario, const RunOptions& options);

/// Adds --machines.
void add_machines_option(CLI::App& command, RunOptions& options);

/// Adds --cluster, for which the environment variable ORBITWARP_CLUSTER stands in.
CLI::Option* add_cluster_option(CLI::App& command, std::string& cluster_file);

/// Accepts decimal integers from 1 to `max_count`. Use it with CLI::Option::transform.
CLI::Validator create_count_validator(std::uint32_t max_count);

}  // namespace orbitwarp
