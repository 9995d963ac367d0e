#include "cluster/node/node_identity.h"

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "storage/json_file.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

/// Version 2 adds the history, and version 3 the cluster id and the checksums of etcd's values.
constexpr int kNodeFormatVersion = 3;
constexpr const char* kIdentityFileName = "node.json";
constexpr const char* kClusterIdKey = "cluster_id";

nlohmann::json read_identity(const fs::path& data_directory) {
  const fs::path path = data_directory / kIdentityFileName;
  if (!exists(path)) return nlohmann::json::object();
  for (int version = 1; version < kNodeFormatVersion; ++version) {
    try {
      return read_json_file(path, version);
    } catch (const Error&) {
      // It has another version, or the last read reports why it is corrupt.
    }
  }
  return read_json_file(path, kNodeFormatVersion);
}

/// Returns the stored value of `key`. Unless that differs from `value`, it migrates the file.
std::string claim_value(const fs::path& data_directory, const char* key, const std::string& value) {
  nlohmann::json identity = read_identity(data_directory);
  const bool is_new = identity.emplace(key, value).second;
  if (identity[key] == value && (is_new || identity["format_version"] != kNodeFormatVersion)) {
    identity.erase("checksum");
    write_json_file(data_directory / kIdentityFileName, kNodeFormatVersion, identity);
  }
  return identity[key];
}

}  // namespace

void claim_node_name(const fs::path& data_directory, const std::string& node_name) {
  if (const std::string owner = claim_value(data_directory, "name", node_name); owner != node_name)
    throw InputError("{} belongs to node {}, not {}", data_directory.string(), owner, node_name);
}

void claim_cluster_id(const fs::path& data_directory, const std::string& cluster_id) {
  const std::string owner = claim_value(data_directory, kClusterIdKey, cluster_id);
  if (owner == cluster_id) return;
  throw InputError(
      "{} belongs to \"{}\", but the credentials are those of \"{}\"; check --data and --cluster",
      data_directory.string(), owner, cluster_id);
}

std::string find_stored_cluster_id(const fs::path& data_directory) {
  return read_identity(data_directory).value(kClusterIdKey, "");
}

}  // namespace orbitwarp
