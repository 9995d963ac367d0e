#include "cluster/leader/execution/remote_generation.h"

namespace orbitwarp {

RemoteGeneration::RemoteGeneration(NodeDirectory& nodes, LinkMonitor& links,
                                   const std::string& run_id, MachineJob job)
    : nodes_(nodes), links_(links), job_(std::move(job)) {
  for (const MachineInfo& machine : job_.machines)
    machines_.emplace_back(nodes, machine.name, run_id, job_.generation);
}

void RemoteGeneration::copy_objects(const std::vector<LocatedObject>& objects) {
  run_concurrently(machines_.size(), [&](std::size_t index) {
    std::vector<LocatedObject> needed = objects;
    // Only the first machine continues the statistics.
    std::erase_if(needed, [&](const LocatedObject& located) {
      return index > 0 && std::ranges::count(job_.statistics, located.object) > 0;
    });
    // In one order, all machines would read from the same node at once.
    std::ranges::rotate(needed, needed.begin() + needed.size() * index / machines_.size());
    machines_[index].copy_objects(order_sources(job_.machines[index].name, std::move(needed)));
  });
}

void RemoteGeneration::prepare_machines(const ObjectInfo& input_bundle) {
  run_concurrently(machines_.size(), [&](std::size_t index) {
    job_.machines[index].port =
        machines_[index].prepare_process(input_bundle, machines_.size() > 1, job_.is_standby);
  });
}

void RemoteGeneration::start_machines(CommitPosition committed) {
  monitor_.emplace(job_.machines, committed);
  if (committed.time_ns > job_.start_ns) acknowledge_commit(committed.time_ns);
  for (std::uint32_t index = 0; index < machines_.size(); ++index) {
    job_.machine_index = index;
    machines_[index].start_process(job_, [this, index](const std::vector<MachineReport>& reports) {
      monitor_->record_reports(index, reports);
      for (const MachineReport& report : reports) suspect_links(index, report);
    });
  }
}

void RemoteGeneration::release_machines() {
  for (RemoteMachine& machine : machines_) machine.release_process();
}

std::vector<LocatedObject> RemoteGeneration::order_sources(
    const std::string& node_name, std::vector<LocatedObject> objects) const {
  for (const NodeState& node : nodes_.list_nodes()) {
    if (!links_.is_link_cut(node_name, node.name)) continue;
    for (LocatedObject& located : objects)
      std::ranges::partition(located.sources,
                             [&](const Endpoint& source) { return source != node.endpoint; });
  }
  return objects;
}

void RemoteGeneration::suspect_links(std::uint32_t machine_index, const MachineReport& report) {
  const std::string& name = job_.machines[machine_index].name;
  if (const auto* heartbeat = std::get_if<Heartbeat>(&report)) {
    for (const std::uint32_t peer_index : heartbeat->unresponsive_machines)
      links_.suspect_link(name, job_.machines.at(peer_index).name);
  }
  // A link that refuses connections ends the process before any heartbeat names the peer.
  const auto* failure = std::get_if<MachineFailed>(&report);
  if (failure != nullptr && failure->lost_machine)
    links_.suspect_link(name, job_.machines.at(*failure->lost_machine).name);
}

std::optional<MachineFailed> RemoteGeneration::get_failure() const {
  if (const std::optional<std::string> cut_link = links_.describe_cut_link(job_.machines))
    return MachineFailed{MachineFailed::Kind::kPeerLost, *cut_link};
  // The processes of a node whose disk hangs still send heartbeats.
  for (const MachineInfo& machine : job_.machines) {
    const NodeState node = nodes_.get_node(machine.name);
    if (!node.is_up() && has_elapsed(node.down_time, kUnreachableTimeout))
      return MachineFailed{MachineFailed::Kind::kPeerLost, node.name + ": " + node.error};
  }
  // A lost machine is a cause, so no other report is worth waiting for. But until the directory
  // also finds a node down, the coordinator would count the failure as a crash.
  const auto is_down = [&](const MachineInfo& machine) { return !nodes_.is_node_up(machine.name); };
  const bool is_cause_known = std::ranges::any_of(machines_, &RemoteMachine::is_unreachable) &&
                              std::ranges::any_of(job_.machines, is_down);
  return monitor_->get_failure(is_cause_known);
}

void RemoteGeneration::acknowledge_commit(TimeNs end_ns) {
  for (RemoteMachine& machine : machines_) machine.acknowledge_commit(end_ns);
}

}  // namespace orbitwarp
