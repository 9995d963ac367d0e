#include "cluster/protocol/cluster_file.h"

#include <sys/file.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

#include "base/errors.h"
#include "base/file_access.h"
#include "base/files.h"
#include "base/tls/credentials.h"

namespace orbitwarp {
namespace {

constexpr int kFormatVersion = 1;
constexpr const char* kHostCharacters =
    "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_";

template <typename Value>
Value read_key(const toml::table& table, std::string_view key) {
  const std::optional<Value> value = table[key].value<Value>();
  if (!value) {
    throw InputError("{}:{}: {} is missing or invalid", *table.source().path,
                     table.source().begin.line, key);
  }
  return *value;
}

toml::table parse_file(const std::filesystem::path& path) {
  try {
    return toml::parse_file(path.string());
  } catch (const toml::parse_error& error) {
    throw InputError("{}:{}: {}", path.string(), error.source().begin.line, error.description());
  }
}

std::vector<MemberAddress> read_nodes(const toml::table& root, std::string_view key) {
  if (!root[key].is_array_of_tables())
    throw InputError("{} has no [[{}]]", *root.source().path, key);
  std::vector<MemberAddress> nodes;
  for (const toml::node& node : *root[key].as_array()) {
    const toml::table& table = *node.as_table();
    nodes.push_back(make_member_address(read_key<std::string>(table, "name"),
                                        read_key<std::string>(table, "host"),
                                        read_key<std::uint16_t>(table, "port")));
  }
  return nodes;
}

toml::array encode_nodes(const std::vector<MemberAddress>& nodes) {
  toml::array tables;
  for (const MemberAddress& node : nodes) {
    tables.push_back(
        toml::table{{"name", node.name}, {"host", node.host}, {"port", node.rpc_port}});
  }
  return tables;
}

}  // namespace

const MemberAddress& ClusterFile::find_node(const std::string& name) const {
  const auto node = std::ranges::find(nodes, name, &MemberAddress::name);
  if (node == nodes.end()) throw InputError("{} has no node named \"{}\"", path.string(), name);
  return *node;
}

std::uint16_t ClusterFile::choose_port(const std::string& host) const {
  int port = 0;
  for (const auto* list : {&nodes, &removed_nodes}) {
    for (const MemberAddress& node : *list) {
      if (node.host == host) port = std::max(port, node.rpc_port + kPortsPerNode);
    }
  }
  if (port == 0) port = nodes.front().rpc_port;
  const bool may_overlap_runs = first_run_port != 0 && port + kPortsPerNode > first_run_port;
  return may_overlap_runs ? std::max(port, first_run_port + kRunPortCount) : port;
}

const MemberAddress* ClusterFile::find_overlapping_node(const std::string& host,
                                                        std::uint16_t port) const {
  for (const MemberAddress& node : nodes) {
    if (node.host == host && std::abs(node.rpc_port - port) < kPortsPerNode) return &node;
  }
  return nullptr;
}

void ClusterFile::add_node(const std::string& name, const std::string& host, std::uint16_t port) {
  for (const std::string& text : {host, name}) {
    if (text.empty() || text.front() == '.' ||
        text.find_first_not_of(kHostCharacters) != std::string::npos) {
      throw InputError("\"{}\" is not a host name or an IPv4 address", text);
    }
  }
  if (std::ranges::count(nodes, name, &MemberAddress::name) > 0) {
    throw InputError("the cluster already has a node named \"{}\"", name);
  }
  if (const MemberAddress* node = find_overlapping_node(host, port)) {
    throw InputError("port {} of {} overlaps ports {} to {} of {}", port, name, node->rpc_port,
                     node->etcd_peer_port, node->name);
  }
  nodes.push_back(make_member_address(name, host, port));
  std::erase_if(removed_nodes, [&](const MemberAddress& node) { return node.name == name; });
}

ClusterFile read_cluster_file(const std::filesystem::path& path) {
  const toml::table root = parse_file(path);
  if (const int version = read_key<int>(root, "format_version"); version != kFormatVersion) {
    throw InputError("{} has format_version {}; expected {}", path.string(), version,
                     kFormatVersion);
  }
  ClusterFile cluster{absolute(path), read_key<std::string>(root, "listen_address"),
                      read_key<std::uint16_t>(root, "first_run_port")};
  for (const MemberAddress& node : read_nodes(root, "nodes"))
    cluster.add_node(node.name, node.host, node.rpc_port);
  const bool began_with_one_member = root["initial_member_count"].value_or(0) == 1;
  cluster.initial_member_count =
      began_with_one_member ? 1 : count_metadata_members(cluster.nodes.size());
  if (root.contains("max_unfinished_runs")) {
    cluster.max_unfinished_runs = read_key<std::uint32_t>(root, "max_unfinished_runs");
  }
  if (root.contains("removed_nodes")) cluster.removed_nodes = read_nodes(root, "removed_nodes");
  return cluster;
}

void write_cluster_file(const ClusterFile& cluster) {
  toml::table root{{"format_version", kFormatVersion},
                   {"listen_address", cluster.listen_address},
                   {"first_run_port", cluster.first_run_port},
                   {"initial_member_count", static_cast<int>(cluster.initial_member_count)},
                   {"max_unfinished_runs", cluster.max_unfinished_runs},
                   {"nodes", encode_nodes(cluster.nodes)}};
  if (!cluster.removed_nodes.empty())
    root.insert("removed_nodes", encode_nodes(cluster.removed_nodes));
  std::ostringstream text;
  text << root << '\n';
  write_file_durably(cluster.path, text.view());
}

FileDescriptor lock_cluster_file(const std::filesystem::path& path) {
  const std::filesystem::path directory = absolute(path).parent_path();
  create_directories_durably(directory);
  FileDescriptor lock = open_file(directory, O_RDONLY | O_DIRECTORY);
  if (flock(lock.get(), LOCK_EX) != 0) throw_system_error("cannot lock " + directory.string());
  return lock;
}

void update_cluster_file(const std::filesystem::path& path,
                         const std::function<void(ClusterFile&)>& update) {
  // A mistyped path must not create a directory.
  read_cluster_file(path);
  const FileDescriptor lock = lock_cluster_file(path);
  ClusterFile cluster = read_cluster_file(path);
  update(cluster);
  const FileAccess access(path);
  write_cluster_file(cluster);
  access.apply_to_file(path);
}

void create_cluster(ClusterFile cluster, const std::string& cluster_id) {
  cluster.initial_member_count = count_metadata_members(cluster.nodes.size());
  if (exists(cluster.path)) throw InputError("{} already exists", cluster.path.string());
  create_directories_durably(cluster.path.parent_path());
  generate_credentials(cluster.get_credentials_directory(), cluster_id);
  write_cluster_file(cluster);
}

}  // namespace orbitwarp
