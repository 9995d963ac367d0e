#pragma once

#include "run/branching/parent_run.h"

namespace orbitwarp {

/// `name` is a run directory, or else the id of a run on the cluster of `cluster_file`, which may
/// be empty. A fetched directory stands for its run on that cluster if it lacks the checkpoints, or
/// with `prefers_cluster`. Throws InputError if there is no such run.
std::shared_ptr<const ParentRun> open_parent_run(const std::string& name,
                                                 const std::filesystem::path& cluster_file,
                                                 bool prefers_cluster);

}  // namespace orbitwarp
