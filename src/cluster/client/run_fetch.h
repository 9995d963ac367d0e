// Downloads the saved output of a run into a run directory.
#pragma once

#include "cluster/client/cluster_client.h"

namespace orbitwarp {

/// See ClusterClient::fetch_run.
TimeNs download_run(LeaderConnection& leader, const std::string& run_id,
                    const std::filesystem::path& output_directory, FetchMode mode,
                    bool includes_checkpoints);

}  // namespace orbitwarp
