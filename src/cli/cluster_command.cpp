// `cluster` and `node`: the operator's commands.
#include <thread>

#include "base/parallel.h"
#include "base/tls/credentials.h"
#include "cli/commands.h"
#include "cli/run_arguments.h"
#include "cluster/client/leader_connection.h"
#include "cluster/client/local_cluster.h"
#include "cluster/metadata/member/member_exchange.h"
#include "cluster/node/node_daemon.h"

namespace orbitwarp {
namespace {

constexpr std::uint32_t kMaxLocalNodes = 256;
constexpr std::uint32_t kMaxNodePort = 65'000;
constexpr std::uint16_t kRunPortOffset = 10;

struct ClusterArguments {
  std::string cluster_file;
  std::string directory;
  std::string node_name;
  std::vector<std::string> hosts;
  std::optional<std::string> host;
  std::optional<std::uint32_t> port;
  std::uint32_t node_count = 0;
  std::uint32_t slot_count = kMaxProcessesPerMachine;
  std::uint32_t core_count = count_available_cores();
  bool prints_json = false;
};
using Arguments = std::shared_ptr<ClusterArguments>;

void print_cluster_status(const nlohmann::json& status) {
  constexpr std::string_view kRow = "{:<16} {:<9} {:>11} {:>6} {:>18}  {}\n";
  fmt::print(kRow, "node", "state", "slots used", "cores", "disk used GB", "etcd");
  for (const nlohmann::json& node : status.at("nodes")) {
    const double total_bytes = node.at("disk_total_bytes");
    const double free_bytes = node.at("disk_free_bytes");
    const bool is_up = node.at("state") == "up";
    fmt::print(kRow, node.at("name").get<std::string>(),
               !is_up                ? "down"
               : node.at("draining") ? "draining"
                                     : "up",
               fmt::format("{}/{}", node.at("used_slots").dump(), node.at("slots").dump()),
               node.at("cores").dump(),
               fmt::format("{:.1f}/{:.1f}", (total_bytes - free_bytes) / 1e9, total_bytes / 1e9),
               node.at(is_up ? "metadata_status" : "error").get<std::string>());
  }
  for (const nlohmann::json& node : status.at("nodes")) {
    if (const std::string fault = node.at("fault"); !fault.empty())
      fmt::print("runs avoid {}: {}\n", node.at("name").get<std::string>(), fault);
    if (const std::string reason = node.at("slow_reason"); !reason.empty())
      fmt::print("{} is slow: {}\n", node.at("name").get<std::string>(), reason);
  }
  fmt::print("leader: {}, under-replicated objects: {}{}\n", status.at("leader").get<std::string>(),
             status.at("under_replicated_objects").dump(),
             status.at("is_checking_copies") ? " so far (the copies are being checked)" : "");
}

void change_membership(const ClusterArguments& arguments, Membership membership) {
  LeaderConnection connection(arguments.cluster_file);
  SetMembershipRequest request{arguments.node_name, membership};
  if (contains_member(connection.get_cluster().nodes, request.name))
    request.endpoint = get_endpoint(connection.get_cluster().find_node(request.name));
  while (!connection.call_leader(request)) {
    fmt::print(stderr, "waiting until {} is no longer needed\n", arguments.node_name);
    std::this_thread::sleep_for(1s);
  }
}

/// Asks the leader only about a name that the cluster file lists as removed.
std::optional<Endpoint> find_removed_node(const ClusterArguments& arguments) {
  const std::string& name = arguments.node_name;
  if (!contains_member(read_cluster_file(arguments.cluster_file).removed_nodes, name))
    return std::nullopt;
  try {
    return LeaderConnection(arguments.cluster_file).call_leader(FindNodeRequest{name});
  } catch (const UnavailableError& error) {
    throw UnavailableError(
        "{} was removed, so adding it needs a leader; start the cluster, or choose another name: "
        "{}",
        name, error.what());
  }
}

void add_node(const ClusterArguments& arguments) {
  const std::optional<Endpoint> removed = find_removed_node(arguments);
  update_cluster_file(arguments.cluster_file, [&](ClusterFile& file) {
    const bool is_local = file.listen_address == kLoopbackAddress;
    const std::string host =
        arguments.host.value_or(is_local ? kLoopbackAddress : arguments.node_name);
    std::uint16_t port = arguments.port.value_or(file.choose_port(host));
    // Another local cluster may have the following ports.
    while (is_local && !arguments.port && port < kMaxNodePort &&
           !are_local_ports_free(port, kPortsPerNode))
      port += kPortsPerNode;
    // Its old process, if any, is admitted at the address that it has.
    if (removed && removed->host == host && !arguments.port &&
        file.find_overlapping_node(host, removed->port) == nullptr)
      port = removed->port;
    file.add_node(arguments.node_name, host, port);
  });
  if (removed) change_membership(arguments, Membership::kActive);
}

void undrain_node(const ClusterArguments& arguments) {
  LeaderConnection connection(arguments.cluster_file);
  const std::string& name = arguments.node_name;
  const std::optional<Endpoint> endpoint = connection.call_leader(FindNodeRequest{name});
  // The file is first: a node that became an etcd member without an entry could not restart.
  if (endpoint && !contains_member(connection.get_cluster().nodes, name)) {
    update_cluster_file(arguments.cluster_file, [&](ClusterFile& file) {
      if (!contains_member(file.nodes, name)) file.add_node(name, endpoint->host, endpoint->port);
    });
    fmt::print(stderr, "{} lists {} again; copy it to all machines\n", arguments.cluster_file,
               name);
  }
  change_membership(arguments, Membership::kActive);
}

void remove_node(const ClusterArguments& arguments) {
  change_membership(arguments, Membership::kRemoved);
  update_cluster_file(arguments.cluster_file, [&](ClusterFile& file) {
    const auto has_name = [&](const MemberAddress& node) {
      return node.name == arguments.node_name;
    };
    std::ranges::copy_if(file.nodes, std::back_inserter(file.removed_nodes), has_name);
    std::erase_if(file.nodes, has_name);
  });
}

void warn_if_single_node(std::size_t node_count) {
  if (node_count > 1) return;
  fmt::print(stderr,
             "warning: output is saved on two nodes, so this cluster refuses runs until `orbitwarp "
             "cluster add` gives it a second\n");
}

void initialize_cluster(const ClusterArguments& arguments) {
  const std::uint16_t port = arguments.port.value_or(kDefaultNodePort);
  ClusterFile file{.path = std::filesystem::absolute(arguments.directory) / kClusterFileName};
  file.first_run_port = port + kRunPortOffset;
  for (const std::string& host : arguments.hosts) file.add_node(host, host, port);
  const FileDescriptor lock = lock_cluster_file(file.path);
  create_cluster(file);
  fmt::print("{}\n", file.path.string());
  warn_if_single_node(file.nodes.size());
}

void force_recovery(const ClusterArguments& arguments) {
  LeaderConnection connection(arguments.cluster_file);
  const MemberAddress& node = connection.get_cluster().find_node(arguments.node_name);
  connection.get_clients()
      .get_client(get_endpoint(node))
      .call_method(ForceRecoveryRequest{encode_addresses(connection.get_cluster().nodes)},
                   kForcedRecoveryDuration + 3 * kRequestTimeout);
}

void add_slots_option(CLI::App& command, const Arguments& arguments) {
  command.add_option("--slots", arguments->slot_count, "Worker processes that a node accepts")
      ->transform(create_count_validator(kMaxProcessesPerMachine))
      ->capture_default_str();
}

void add_lifecycle_commands(CLI::App& cluster, const Arguments& arguments) {
  CLI::App& up = *cluster.add_subcommand("up", "Start a cluster on this machine");
  up.add_option("--local", arguments->node_count, "Number of nodes")
      ->required()
      ->transform(create_count_validator(kMaxLocalNodes));
  up.add_option("--data", arguments->directory, "Directory for the cluster file and the nodes")
      ->required();
  add_slots_option(up, arguments);
  up.callback([=] {
    fmt::print("{}\n", start_local_cluster(arguments->directory, arguments->node_count,
                                           arguments->slot_count)
                           .string());
    warn_if_single_node(arguments->node_count);
  });

  CLI::App& down =
      *cluster.add_subcommand("down", "Stop a cluster on this machine, keeping its data");
  down.add_option("--data", arguments->directory, "The directory given to `cluster up`")
      ->required();
  down.callback([=] { stop_local_cluster(arguments->directory); });

  CLI::App& init =
      *cluster.add_subcommand("init", "Write the cluster file and credentials for real machines");
  init.add_option("--hosts", arguments->hosts, "Host names, which also name the nodes")
      ->required()
      ->delimiter(',');
  init.add_option("--output", arguments->directory, "Directory to copy to every machine")
      ->required();
  init.add_option("--port", arguments->port, "First of the 74 ports of each node (default: 7400)")
      ->transform(create_count_validator(kMaxNodePort));
  init.callback([=] { initialize_cluster(*arguments); });
}

void add_maintenance_commands(CLI::App& cluster, const Arguments& arguments) {
  const auto add_node_command = [&](const char* name, const char* description,
                                    const std::function<void()>& callback) {
    CLI::App& command = *cluster.add_subcommand(name, description);
    command.add_option("NODE", arguments->node_name, "Name of the node")->required();
    add_cluster_option(command, arguments->cluster_file)->required();
    return command.callback(callback);
  };
  CLI::App* add = add_node_command("add", "Add a node to the cluster file; it joins when it starts",
                                   [=] { add_node(*arguments); });
  add->add_option("--host", arguments->host, "Host name or IPv4 address (default: NODE)");
  add->add_option("--port", arguments->port,
                  "First of the node's 3 ports (default: that of the first node, or the next on a "
                  "shared host)")
      ->transform(create_count_validator(kMaxNodePort));
  add_node_command("drain", "Wait until a node has no runs and no needed copies",
                   [=] { change_membership(*arguments, Membership::kDraining); });
  add_node_command("undrain", "Let a drained or removed node take runs again",
                   [=] { undrain_node(*arguments); });
  add_node_command("remove", "Drain a node and remove it from the cluster and the cluster file",
                   [=] { remove_node(*arguments); });
  add_node_command("recover",
                   "Restore etcd, through a live node, after two members are lost for good",
                   [=] { force_recovery(*arguments); });

  CLI::App& replace = *cluster.add_subcommand(
      "replace-credentials", "Write new credentials beside the cluster file; stop all nodes first");
  add_cluster_option(replace, arguments->cluster_file)->required();
  replace.callback([=] {
    const auto directory = read_cluster_file(arguments->cluster_file).get_credentials_directory();
    const FileDescriptor lock = lock_cluster_file(arguments->cluster_file);
    replace_credentials(directory);
    fmt::print(stderr, "copy {} to all nodes and clients, and start the nodes\n",
               directory.string());
  });

  CLI::App& status = *cluster.add_subcommand("status", "Show the nodes");
  add_cluster_option(status, arguments->cluster_file)->required();
  status.add_flag("--json", arguments->prints_json, "Print JSON");
  status.callback([=] {
    const nlohmann::json document =
        LeaderConnection(arguments->cluster_file).call_leader(ClusterStatusRequest());
    arguments->prints_json ? fmt::print("{}\n", encode_json(document))
                           : print_cluster_status(document);
  });
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  const auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& cluster = *app.add_subcommand("cluster", "Start, stop, inspect and change a cluster")
                           ->require_subcommand(1);
  cluster.footer(
      "Examples:\n  orbitwarp cluster up --local 4 --data lab\n  orbitwarp cluster init --hosts "
      "ada,bob,cyd --output lab");
  add_lifecycle_commands(cluster, arguments);
  add_maintenance_commands(cluster, arguments);

  CLI::App& node = *app.add_subcommand("node", "Run one machine's daemon in the foreground");
  add_cluster_option(node, arguments->cluster_file)->required();
  node.add_option("--name", arguments->node_name, "Name of this node in the cluster file")
      ->required();
  node.add_option("--data", arguments->directory, "Directory for this node's data")->required();
  add_slots_option(node, arguments);
  node.add_option("--cores", arguments->core_count, "Cores that runs may expect (default: all)")
      ->transform(create_count_validator(kMaxProcessesPerMachine));
  node.footer(
      "Example:\n  orbitwarp node --cluster lab/cluster.toml --name ada --data /var/lib/orbitwarp");
  node.callback([=] {
    run_node_daemon({arguments->cluster_file, arguments->node_name, arguments->directory,
                     arguments->slot_count, arguments->core_count});
  });
}

}  // namespace orbitwarp
