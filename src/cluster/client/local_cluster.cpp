#include "cluster/client/local_cluster.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/child_process.h"
#include "base/nonce.h"
#include "base/parallel.h"
#include "cluster/client/leader_connection.h"
#include "cluster/node/node_identity.h"
#include "cluster/node/node_lock.h"

namespace orbitwarp {
namespace {

namespace fs = std::filesystem;

struct PortRange {
  std::uint16_t first_port = 0;
  /// A listener on the preceding port, which keeps other callers away until the nodes listen.
  FileDescriptor lock;
};

/// Throws std::system_error if one of them is in use.
void check_ports(std::uint16_t first_port, std::uint32_t count) {
  for (std::uint32_t offset = 0; offset < count; ++offset)
    create_listener({kLoopbackAddress, static_cast<std::uint16_t>(first_port + offset)});
}

/// `count` free ports. They avoid the ephemeral range unless it leaves no room, because an outgoing
/// connection could take one while its node is down.
PortRange reserve_ports(std::uint32_t count) {
  // Ranges up to this length overlap only if they share their lock.
  constexpr std::uint32_t kAlignment = 16;
  std::uint32_t first_ephemeral_port = 0;
  std::uint32_t last_ephemeral_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >>
      last_ephemeral_port;
  for (int attempt = 0;; ++attempt) {
    const std::uint16_t first_port = 10'000 + generate_nonce() % 22'000 / kAlignment * kAlignment;
    const bool is_ephemeral =
        first_port + count > first_ephemeral_port && first_port <= last_ephemeral_port;
    if (is_ephemeral && attempt < 100) continue;
    try {
      PortRange range{first_port, create_listener({kLoopbackAddress,
                                                   static_cast<std::uint16_t>(first_port - 1)})};
      check_ports(first_port, count);
      return range;
    } catch (const std::system_error&) {
      if (attempt == 200) throw;
    }
  }
}

std::string format_node_name(std::uint32_t index) { return fmt::format("local-{}", index); }

void start_node(const ClusterFile& cluster, const std::string& name, std::uint32_t slot_count) {
  const fs::path data_directory = cluster.path.parent_path() / name;
  if (find_node_process(data_directory)) return;
  const FileDescriptor input = open_file("/dev/null", O_RDONLY);
  const FileDescriptor log =
      open_file(data_directory.string() + ".log", O_WRONLY | O_CREAT | O_APPEND);
  const std::size_t core_count =
      std::max<std::size_t>(count_available_cores() / cluster.nodes.size(), 1);
  start_daemon({.arguments = {kOwnProgramPath, "node", "--cluster", cluster.path, "--name", name,
                              "--data", data_directory, "--slots", std::to_string(slot_count),
                              "--cores", std::to_string(core_count)},
                .descriptors = {{STDIN_FILENO, input.get()},
                                {STDOUT_FILENO, log.get()},
                                {STDERR_FILENO, log.get()}},
                .working_directory = "/"});
}

/// Throws UnavailableError unless the leader's `status` shows the current process of every node.
void check_nodes_are_up(const ClusterFile& cluster, const nlohmann::json& status) {
  for (const MemberAddress& node : cluster.nodes) {
    const fs::path data_directory = cluster.path.parent_path() / node.name;
    const std::optional<int> pid = find_node_process(data_directory);
    if (std::ranges::none_of(status.at("nodes"), [&](const nlohmann::json& entry) {
          return entry.at("state") == "up" && entry.at("pid") == pid;
        })) {
      throw UnavailableError("a node did not join; see {}.log", data_directory.string());
    }
  }
}

}  // namespace

bool are_local_ports_free(std::uint16_t first_port, std::uint32_t count) {
  try {
    check_ports(first_port, count);
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

fs::path start_local_cluster(const fs::path& directory, std::uint32_t node_count,
                             std::uint32_t slot_count) {
  fs::path path = absolute(directory) / kClusterFileName;
  check_data_path_length(directory / format_node_name(node_count - 1));
  PortRange ports;
  if (const FileDescriptor lock = lock_cluster_file(path); !exists(path)) {
    std::vector<fs::path> data_directories;
    ClusterFile cluster{.path = path, .listen_address = kLoopbackAddress};
    ports = reserve_ports(kPortsPerNode * node_count);
    for (std::uint32_t index = 0; index < node_count; ++index) {
      cluster.add_node(format_node_name(index), kLoopbackAddress,
                       ports.first_port + kPortsPerNode * index);
      data_directories.push_back(directory / cluster.nodes.back().name);
    }
    // Node data that was copied without its cluster file remains one cluster.
    create_cluster(cluster, choose_cluster_id(data_directories));
  }
  LeaderConnection connection(path);
  const ClusterFile& cluster = connection.get_cluster();
  if (cluster.nodes.size() != node_count) {
    throw InputError("{} has {} nodes, but --local is {}", path.string(), cluster.nodes.size(),
                     node_count);
  }
  for (const MemberAddress& node : cluster.nodes) start_node(cluster, node.name, slot_count);
  retry_while_unavailable(
      [&] { check_nodes_are_up(cluster, connection.call_leader(ClusterStatusRequest())); });
  return path;
}

void stop_local_cluster(const fs::path& directory) {
  read_cluster_file(directory / kClusterFileName);
  // A removed node is no longer in the file, but may still be running.
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (const std::optional<int> pid = find_node_process(entry)) kill(*pid, SIGKILL);
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    while (find_node_process(entry)) std::this_thread::sleep_for(10ms);
  }
}

}  // namespace orbitwarp
