// The command-line options that `run`, `submit` and `sweep` share.
#pragma once

#include <CLI/App.hpp>
#include <string>
#include <vector>

#include "model/scenario/loader.h"
#include "run/run_options.h"

namespace orbitwarp {

struct RunArguments {
  std::string scenario_file;
  /// The KEY=VALUE arguments of --set.
  std::vector<std::string> overrides;
  RunOptions options;
};

/// Adds SCENARIO, --set, --processes, --time-ranges, --sync, --partition, --halo-ms,
/// --checkpoint-interval-s and --keep-interval-s.
void add_run_arguments(CLI::App& command, RunArguments& arguments);

/// Adds --set.
void add_set_option(CLI::App& command, std::vector<std::string>& overrides);

/// Loads the scenario and prints its warnings.
LoadedScenario load_run_scenario(const RunArguments& arguments);

void print_time_range_advice(const Scenario& scenario, const RunOptions& options);

/// Adds --machines.
void add_machines_option(CLI::App& command, RunOptions& options);

/// Adds --cluster, for which the environment variable ORBITWARP_CLUSTER stands in.
CLI::Option* add_cluster_option(CLI::App& command, std::string& cluster_file);

/// Accepts decimal integers from 1 to `max_count`. Use it with CLI::Option::transform.
CLI::Validator create_count_validator(std::uint32_t max_count);

}  // namespace orbitwarp
