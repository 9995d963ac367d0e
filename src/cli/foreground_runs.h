// Executes or awaits a run, and prints its progress.
#pragma once

#include "cluster/client/cluster_client.h"
#include "run/local_run.h"

namespace orbitwarp {

/// SIGINT and SIGTERM stop the run.
RunStatus run_with_progress(const LoadedScenario& loaded, const LocalRunRequest& request);

/// Throws Error unless the run finishes. It stops waiting once is_stop_requested.
void wait_with_progress(ClusterClient& client, const std::string& run_id);

}  // namespace orbitwarp
