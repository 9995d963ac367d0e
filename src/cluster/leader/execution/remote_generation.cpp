#include "cluster/leader/execution/remote_generation.h"

#include "cluster/leader/execution/machine_jobs.h"

namespace orbitwarp {
namespace {

/// A machine that is still connecting finds most of its peers silent. Each probe takes a handshake
/// of its own, so probing all those links would delay the connections further.
constexpr std::size_t kMaxStartingSuspectCount = 2;

}  // namespace

RemoteGeneration::RemoteGeneration(NodeDirectory& nodes, LinkMonitor& links,
                                   const std::string& run_id, MachineJob job)
    : nodes_(nodes), links_(links), job_(std::move(job)) {
  for (const CopyId id : list_copies(job_.machines)) {
    Copy& copy = copies_.emplace_back(id, get_copy_address(job_.machines, id).name);
    copy.process.emplace(nodes, copy.node_name, run_id, job_.generation);
  }
}

void RemoteGeneration::copy_objects(const std::vector<LocatedObject>& objects) {
  run_concurrently(copies_.size(), [&](std::size_t index) {
    Copy& copy = copies_[index];
    std::vector<LocatedObject> needed = objects;
    std::erase_if(needed, [&](const LocatedObject& located) {
      return !needs_object(job_, copy.id.machine_index, located.object);
    });
    // In one order, all machines would read from the same node at once.
    std::ranges::rotate(needed, needed.begin() + needed.size() * index / copies_.size());
    copy.process->copy_objects(order_sources(copy.node_name, std::move(needed)));
  });
}

void RemoteGeneration::prepare_machines(const ObjectInfo& input_bundle) {
  run_concurrently(copies_.size(), [&](std::size_t index) {
    Copy& copy = copies_[index];
    MachineInfo& machine = job_.machines[copy.id.machine_index];
    (copy.id.copy_index == 0 ? machine.port : machine.mirror->port) =
        copy.process->prepare_process(input_bundle, copies_.size() > 1, job_.is_standby);
  });
}

void RemoteGeneration::start_machines(CommitPosition committed) {
  monitor_.emplace(job_.machines, committed, job_.stop_ns);
  for (Copy& copy : copies_) copy.acknowledged_ns = job_.start_ns;
  update_copies();
  for (Copy& copy : copies_) {
    job_.machine_index = copy.id.machine_index;
    job_.copy_index = copy.id.copy_index;
    if (!copy.process) continue;
    copy.process->start_process(job_, [this, &copy](const std::vector<MachineReport>& reports) {
      monitor_->record_reports(copy.id.machine_index, reports, copy.id.copy_index);
      for (const MachineReport& report : reports) suspect_links(copy, report);
    });
  }
}

std::vector<CompleteSegment> RemoteGeneration::take_segments(Milliseconds timeout) {
  update_copies();
  return monitor_->take_segments(timeout);
}

void RemoteGeneration::update_copies() {
  const std::scoped_lock lock(mutex_);
  for (Copy& copy : copies_) {
    if (!copy.process) continue;
    if (const std::optional<std::string> loss = describe_node_loss(copy))
      monitor_->drop_copy(copy.id, *loss);
    if (monitor_->is_dropped(copy.id)) {
      copy.process.reset();
    } else if (const TimeNs end_ns = monitor_->get_acknowledged_ns(copy.id);
               end_ns > copy.acknowledged_ns) {
      copy.process->acknowledge_commit(copy.acknowledged_ns = end_ns);
    }
  }
}

void RemoteGeneration::acknowledge_commit(TimeNs end_ns) {
  monitor_->record_commit(end_ns);
  update_copies();
}

void RemoteGeneration::request_checkpoint() {
  // A job with mirrors ends its segments at planned times.
  const std::scoped_lock lock(mutex_);
  if (copies_.size() == job_.machines.size()) copies_.front().process->request_checkpoint();
}

bool RemoteGeneration::uses_machine(const std::string& node_name) const {
  const auto copy = std::ranges::find(copies_, node_name, &Copy::node_name);
  return copy != copies_.end() && !monitor_->is_dropped(copy->id);
}

void RemoteGeneration::release_copy(const std::string& node_name, const std::string& reason) {
  const auto copy = std::ranges::find(copies_, node_name, &Copy::node_name);
  if (copy != copies_.end() && monitor_->drop_copy(copy->id, reason)) update_copies();
}

void RemoteGeneration::release_machines() {
  const std::scoped_lock lock(mutex_);
  for (Copy& copy : copies_) {
    if (copy.process) copy.process->release_process();
  }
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

void RemoteGeneration::suspect_links(const Copy& copy, const MachineReport& report) {
  const auto suspect_copy = [&](CopyId peer) {
    if (!monitor_->is_dropped(peer))
      links_.suspect_link(copy.node_name, get_copy_address(job_.machines, peer).name);
  };
  const auto suspect_machine = [&](std::uint32_t machine_index) {
    for (std::uint32_t index = 0; index < job_.machines.at(machine_index).get_copy_count(); ++index)
      suspect_copy({machine_index, index});
  };
  if (const auto* heartbeat = std::get_if<Heartbeat>(&report)) {
    std::vector<std::uint32_t> peers = heartbeat->unresponsive_machines;
    if (!heartbeat->is_connected && peers.size() > kMaxStartingSuspectCount) {
      // The following machines, so that the probes of all machines have different targets.
      std::ranges::rotate(peers, std::ranges::upper_bound(peers, copy.id.machine_index));
      peers.resize(kMaxStartingSuspectCount);
    }
    std::ranges::for_each(peers, suspect_machine);
    std::ranges::for_each(heartbeat->lost_copies, suspect_copy);
  }
  // A link that refuses connections ends the process before any heartbeat names the peer.
  const auto* failure = std::get_if<MachineFailed>(&report);
  if (failure != nullptr && failure->lost_machine) suspect_machine(*failure->lost_machine);
}

std::optional<std::string> RemoteGeneration::describe_node_loss(const Copy& copy) const {
  // The processes of a node whose disk hangs still send heartbeats.
  const NodeState node = nodes_.get_node(copy.node_name);
  if (node.is_up() || !has_elapsed(node.down_time, kUnreachableTimeout)) return std::nullopt;
  return node.error;
}

std::vector<const RemoteGeneration::Copy*> RemoteGeneration::list_only_copies() const {
  std::vector<const Copy*> only_copies;
  for (const Copy& copy : copies_) {
    const auto [machine_index, copy_index] = copy.id;
    if (!job_.machines[machine_index].mirror ||
        monitor_->is_dropped({machine_index, 1 - copy_index}))
      only_copies.push_back(&copy);
  }
  return only_copies;
}

std::optional<MachineFailed> RemoteGeneration::get_failure() const {
  if (auto failure = monitor_->get_failure(); failure && failure->forbids_replay) return failure;
  const std::scoped_lock lock(mutex_);
  const std::vector<const Copy*> copies = list_only_copies();
  std::vector<MachineInfo> machines;
  machines.reserve(copies.size());
  for (const Copy* copy : copies) machines.push_back({.name = copy->node_name});
  if (const std::optional<std::string> cut_link = links_.describe_cut_link(machines))
    return MachineFailed{MachineFailed::Kind::kPeerLost, *cut_link};
  for (const Copy* copy : copies) {
    if (const std::optional<std::string> loss = describe_node_loss(*copy))
      return MachineFailed{MachineFailed::Kind::kPeerLost, copy->node_name + ": " + *loss};
  }
  // A lost machine is a cause, so no other report is worth waiting for. But until the directory
  // also finds a node down, the coordinator would count the failure as a crash.
  const auto is_unreachable = [](const Copy* copy) { return copy->process->is_unreachable(); };
  const auto is_down = [&](const Copy* copy) { return !nodes_.is_node_up(copy->node_name); };
  return monitor_->get_failure(/*is_cause_known=*/std::ranges::any_of(copies, is_unreachable) &&
                               std::ranges::any_of(copies, is_down));
}

}  // namespace orbitwarp
