#include "cluster/node/node_identity.h"

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/files.h"
#include "base/storage/json_file.h"
#include "base/tls/credential_files.h"
#include "base/tls/credentials.h"
#include "cluster/metadata/member/etcd_instance.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

/// Version 2 adds the history, and version 3 the cluster id and the checksums of etcd's values.
/// Version 4 adds segment lists and kept checkpoints, whose objects an earlier release would remove
/// as garbage.
constexpr int kNodeFormatVersion = 4;
constexpr const char* kIdentityFileName = "node.json";

struct NodeIdentity {
  /// 0 without the file.
  int format_version = 0;
  std::string name;
  /// Empty if it is unknown.
  std::string cluster_id;

  bool predates_cluster_ids() const { return format_version == 1 || format_version == 2; }
};

NodeIdentity read_identity_file(const fs::path& path) {
  try {
    const int version = nlohmann::json::parse(read_file(path)).at("format_version");
    const nlohmann::json content = read_json_file(path, version);
    return {version, content.at("name"), content.value("cluster_id", "")};
  } catch (const std::exception& error) {
    throw Error(
        "cannot read {}: {}. Check that --name, --data and --cluster belong together, and delete "
        "that file",
        path.string(), error.what());
  }
}

NodeIdentity read_identity(const fs::path& data_directory) {
  const fs::path path = data_directory / kIdentityFileName;
  NodeIdentity identity = exists(path) ? read_identity_file(path) : NodeIdentity();
  if (identity.format_version > kNodeFormatVersion) {
    throw Error("{} has format version {}, but this program reads version {}", path.string(),
                identity.format_version, kNodeFormatVersion);
  }
  if (identity.cluster_id.empty())
    identity.cluster_id =
        find_member_cluster_id(data_directory / kMetadataDirectoryName, identity.name);
  return identity;
}

}  // namespace

void check_data_path_length(const fs::path& data_directory) {
  // SQLite resolves symbolic links, and limits the path of its journal to 512 bytes.
  const std::size_t max_bytes = 512 - fmt::formatted_size("/{}-journal", kHistoryFileName);
  const std::string path =
      weakly_canonical(absolute(data_directory) / kIdentityFileName).parent_path();
  if (path.size() > max_bytes) {
    throw InputError("--data: the path {} has {} bytes; the limit is {}", path, path.size(),
                     max_bytes);
  }
}

void claim_node_identity(const fs::path& data_directory, const std::string& node_name,
                         const std::string& cluster_id) {
  const NodeIdentity identity = read_identity(data_directory);
  if (identity.format_version != 0 && identity.name != node_name) {
    throw InputError("{} belongs to node {}, not {}", data_directory.string(), identity.name,
                     node_name);
  }
  const bool is_known = !identity.cluster_id.empty();
  if (is_known ? identity.cluster_id != cluster_id
               : identity.predates_cluster_ids() && is_new_cluster_id(cluster_id)) {
    throw InputError(
        "{} belongs to {}, but the credentials are those of {}; check --data and --cluster. If "
        "this is one cluster with new credentials, delete {} and {}/{} in that directory",
        data_directory.string(), is_known ? identity.cluster_id : "an older cluster", cluster_id,
        kIdentityFileName, kMetadataDirectoryName, kHostCredentialsDirectoryName);
  }
  if (identity.format_version == kNodeFormatVersion) return;
  write_json_file(data_directory / kIdentityFileName, kNodeFormatVersion,
                  {{"name", node_name}, {"cluster_id", cluster_id}});
}

bool lacks_cluster_id(const fs::path& data_directory, const std::string& node_name,
                      const std::string& cluster_id) {
  const NodeIdentity identity = read_identity(data_directory);
  // The operator has deleted metadata/ or a member's certificate, so it may well be a member that
  // the other nodes wait for.
  const fs::path metadata_directory = data_directory / kMetadataDirectoryName;
  const fs::path etcd_directory = metadata_directory / kIncarnationsDirectoryName;
  const bool may_be_member =
      !exists(metadata_directory / kHostCredentialsDirectoryName / kCertificateFileName) &&
      !(exists(etcd_directory) && fs::is_empty(etcd_directory));
  return identity.predates_cluster_ids() && identity.cluster_id.empty() &&
         identity.name == node_name && !is_new_cluster_id(cluster_id) && !may_be_member;
}

std::string choose_cluster_id(const std::vector<fs::path>& data_directories) {
  bool is_new_cluster = true;
  for (const fs::path& data_directory : data_directories) {
    const NodeIdentity identity = read_identity(data_directory);
    if (!identity.cluster_id.empty()) return identity.cluster_id;
    is_new_cluster &= !identity.predates_cluster_ids();
  }
  return generate_cluster_id(is_new_cluster);
}

}  // namespace orbitwarp
