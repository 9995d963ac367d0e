// Each function adds subcommands to the program. A subcommand reports failure by throwing.
#pragma once

#include <CLI/CLI.hpp>

namespace orbitwarp {

void add_init_command(CLI::App& app);
void add_check_command(CLI::App& app);
void add_compare_command(CLI::App& app);
void add_sweep_command(CLI::App& app);
void add_plugin_command(CLI::App& app);
void add_schemes_command(CLI::App& app);
void add_run_command(CLI::App& app);
void add_replay_command(CLI::App& app);
void add_export_command(CLI::App& app);
void add_explain_command(CLI::App& app);
void add_profile_command(CLI::App& app);
void add_verify_command(CLI::App& app);
void add_queue_commands(CLI::App& app);
void add_cluster_commands(CLI::App& app);
void add_episode_command(CLI::App& app);
void add_derive_command(CLI::App& app);
void add_machine_command(CLI::App& app);

}  // namespace orbitwarp
