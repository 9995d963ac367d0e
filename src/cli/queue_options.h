// The command-line options that describe and select the runs of a cluster.
#pragma once

#include <CLI/App.hpp>

#include "cluster/protocol/run_filter.h"

namespace orbitwarp {

/// The numeric user id if it has no name, as in a container.
std::string get_login_name();

/// Adds --user, --label and --priority, and sets `tags.user` to the login name.
void add_tag_options(CLI::App& command, RunTags& tags);

/// Adds --user, --label and --state.
void add_filter_options(CLI::App& command, RunFilter& filter);

}  // namespace orbitwarp
