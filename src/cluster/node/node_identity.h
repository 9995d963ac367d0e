// node.json, which names the node and the cluster that a data directory belongs to.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace orbitwarp {

/// The data directory of the MetadataService, within that of the node.
inline constexpr const char* kMetadataDirectoryName = "metadata";
inline constexpr const char* kHistoryFileName = "history.db";
inline constexpr const char* kMarkerDirectoryName = "markers";

/// Throws InputError if the path of `data_directory` is too long for the files in it.
void check_data_path_length(const std::filesystem::path& data_directory);

/// Records the owner of `data_directory`, whose lock the caller holds. Throws InputError, and
/// changes nothing, if it belongs to another node or cluster.
void claim_node_identity(const std::filesystem::path& data_directory, const std::string& node_name,
                         const std::string& cluster_id);

/// Whether claim_node_identity would accept `data_directory` only because an earlier release used
/// it for a node that was no etcd member, and so stored nothing that names its cluster.
bool lacks_cluster_id(const std::filesystem::path& data_directory, const std::string& node_name,
                      const std::string& cluster_id);

/// Returns the id of the cluster that the existing ones of `data_directories` belong to, or else a
/// new id that they accept.
std::string choose_cluster_id(const std::vector<std::filesystem::path>& data_directories);

}  // namespace orbitwarp
