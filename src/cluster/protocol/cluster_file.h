// cluster.toml, which tells nodes and clients where the nodes are.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/files.h"
#include "cluster/metadata/member/member_options.h"

namespace orbitwarp {

inline constexpr const char* kClusterFileName = "cluster.toml";
inline constexpr std::uint16_t kDefaultNodePort = 7400;
/// Each run on several machines listens on one of this many ports of each of its nodes.
inline constexpr std::uint16_t kRunPortCount = 64;

inline constexpr std::uint16_t kPortsPerNode = 3;
inline constexpr const char* kLoopbackAddress = "127.0.0.1";

/// A node listens on `port`, and its etcd member on the next two.
inline MemberAddress make_member_address(const std::string& name, const std::string& host,
                                         std::uint16_t port) {
  return {name, host, port, static_cast<std::uint16_t>(port + 1),
          static_cast<std::uint16_t>(port + 2)};
}

/// How many of `node_count` nodes run etcd.
inline std::size_t count_metadata_members(std::size_t node_count) { return node_count < 3 ? 1 : 3; }

struct ClusterFile {
  std::filesystem::path path;
  std::string listen_address = "0.0.0.0";
  /// 0 lets the kernel choose the ports of runs.
  std::uint16_t first_run_port = 0;
  std::vector<MemberAddress> nodes;
  /// When the cluster was created, the first this many nodes ran etcd. Adding a node must not
  /// change it: files that disagree would form different quorums.
  std::size_t initial_member_count = 0;
  /// A further submission is refused.
  std::uint32_t max_unfinished_runs = 2000;
  /// What `cluster remove` took from `nodes`. The cluster refuses these nodes until they are
  /// admitted again.
  std::vector<MemberAddress> removed_nodes;

  std::filesystem::path get_credentials_directory() const {
    return path.parent_path() / "credentials";
  }

  /// Throws InputError if there is no such node.
  const MemberAddress& find_node(const std::string& name) const;

  /// The port for a further node on `host`: that of the first node, or the next after those of the
  /// host's current and removed nodes, outside the ports of runs.
  std::uint16_t choose_port(const std::string& host) const;

  /// The node that has one of the ports of a further node at `host` and `port`, or null.
  const MemberAddress* find_overlapping_node(const std::string& host, std::uint16_t port) const;

  /// Throws InputError for an invalid or repeated name, or for ports that another node has.
  void add_node(const std::string& name, const std::string& host, std::uint16_t port);
};

/// Creates the directory of the cluster file `path`, and waits until no other command changes the
/// file or the credentials. The lock ends with the descriptor.
FileDescriptor lock_cluster_file(const std::filesystem::path& path);

/// Reads, updates and writes the file under its lock.
void update_cluster_file(const std::filesystem::path& path,
                         const std::function<void(ClusterFile&)>& update);

/// Throws InputError.
ClusterFile read_cluster_file(const std::filesystem::path& path);
void write_cluster_file(const ClusterFile& cluster);

/// Chooses the etcd members, and writes the file and new credentials beside it. Throws InputError
/// if either exists. The caller holds the lock. See generate_credentials for `cluster_id`.
void create_cluster(ClusterFile cluster, const std::string& cluster_id = "");

}  // namespace orbitwarp
