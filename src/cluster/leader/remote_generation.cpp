#include "cluster/leader/remote_generation.h"

namespace orbitwarp {

RemoteGeneration::RemoteGeneration(NodeDirectory& nodes, const std::string& run_id, MachineJob job)
    : job_(std::move(job)) {
  for (const MachineInfo& machine : job_.machines)
    machines_.emplace_back(nodes, machine.name, run_id, job_.generation);
}

void RemoteGeneration::prepare_machines(const ObjectInfo& input_bundle,
                                        const std::vector<LocatedObject>& objects) {
  // Two rounds, because a prepared machine does not wait long for the others.
  run_concurrently(machines_.size(),
                   [&](std::size_t index) { machines_[index].copy_objects(objects); });
  run_concurrently(machines_.size(), [&](std::size_t index) {
    job_.machines[index].port =
        machines_[index].prepare_process(input_bundle, machines_.size() > 1);
  });
}

void RemoteGeneration::start_machines(Epoch committed_epoch) {
  monitor_.emplace(job_.machines, committed_epoch);
  if (committed_epoch > job_.first_epoch) acknowledge_commit(committed_epoch);
  for (std::uint32_t index = 0; index < machines_.size(); ++index) {
    job_.machine_index = index;
    machines_[index].start_process(job_, [this, index](const std::vector<MachineReport>& reports) {
      monitor_->record_reports(index, reports);
    });
  }
}

void RemoteGeneration::acknowledge_commit(Epoch end_epoch) {
  for (RemoteMachine& machine : machines_) machine.acknowledge_commit(end_epoch);
}

}  // namespace orbitwarp
