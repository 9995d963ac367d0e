// Identifies the cluster of a data directory without a cluster id by the runs that it holds.
#pragma once

#include "cluster/protocol/cluster_file.h"

namespace orbitwarp {

/// If lacks_cluster_id holds and `data_directory` has records of runs, waits until another node of
/// `cluster` knows one of those runs. Throws InputError if all have answered that they know none.
/// It does not change the directory.
void confirm_data_directory(const std::filesystem::path& data_directory,
                            const std::string& node_name, const ClusterFile& cluster);

}  // namespace orbitwarp
