// node.json, which names the node and the cluster that a data directory belongs to.
#pragma once

#include <filesystem>
#include <string>

namespace orbitwarp {

// Each of these two records its value if the directory has none, and throws InputError if it has
// another. The caller holds the directory's lock.
void claim_node_name(const std::filesystem::path& data_directory, const std::string& node_name);
void claim_cluster_id(const std::filesystem::path& data_directory, const std::string& cluster_id);

/// Returns an empty string if the directory has none.
std::string find_stored_cluster_id(const std::filesystem::path& data_directory);

}  // namespace orbitwarp
