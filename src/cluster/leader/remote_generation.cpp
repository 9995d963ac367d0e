#include "cluster/leader/remote_generation.h"

#include "base/parallel.h"

namespace orbitwarp {

RemoteGeneration::RemoteGeneration(NodeDirectory& nodes, std::string run_id, MachineJob job,
                                   std::vector<Endpoint> endpoints)
    : nodes_(nodes),
      run_id_(std::move(run_id)),
      job_(std::move(job)),
      endpoints_(std::move(endpoints)) {}

void RemoteGeneration::start_machines(const ObjectInfo& input_bundle,
                                      const std::vector<LocatedObject>& objects) {
  const std::size_t machine_count = endpoints_.size();
  // Two rounds, because a prepared machine does not wait long for the others.
  run_in_parallel(machine_count, machine_count, [&](std::size_t index, unsigned) {
    nodes_.call_node(endpoints_[index], CopyObjectsRequest{run_id_, objects}, kTransferTimeout);
  });
  const PrepareMachineRequest request{run_id_, job_.generation, input_bundle, machine_count > 1};
  run_in_parallel(machine_count, machine_count, [&](std::size_t index, unsigned) {
    job_.machines[index].port = nodes_.call_node(endpoints_[index], request);
  });
  monitor_.emplace(job_.machines, job_.first_epoch);
  for (std::uint32_t index = 0; index < machine_count; ++index) {
    supervisors_.emplace_back(std::bind_front(&RemoteGeneration::supervise_machine, this), index);
  }
}

void RemoteGeneration::stop_machines() {
  for (std::jthread& supervisor : supervisors_) supervisor.request_stop();
}

void RemoteGeneration::supervise_machine(const std::stop_token& stop_token,
                                         std::uint32_t machine_index) {
  const Endpoint& endpoint = endpoints_[machine_index];
  std::optional<MachineJob> unsent_job = job_;
  unsent_job->machine_index = machine_index;
  // Keeps the leader's rate of polls below about 250 a second per run.
  const Milliseconds poll_interval = 4ms * endpoints_.size();
  for (std::uint64_t received_count = 0; sleep_unless_stopped(stop_token, poll_interval);) {
    std::vector<MachineReport> reports;
    try {
      if (unsent_job)
        nodes_.call_node(endpoint, StartMachineRequest{encode_machine_job(*unsent_job)},
                         kHeartbeatTimeout);
      unsent_job.reset();
      const PollMachineRequest request{job_.generation, received_count, committed_epoch_};
      for (const std::string& line : nodes_.call_node(endpoint, request, kHeartbeatTimeout)) {
        reports.push_back(decode_machine_report(line));
      }
    } catch (const std::exception&) {
      // The monitor sees the timeout.
      sleep_unless_stopped(stop_token, 100ms);
    }
    received_count += reports.size();
    monitor_->record_reports(machine_index, reports);
  }
  try {
    nodes_.call_node(endpoint, StopMachineRequest{job_.generation}, 300ms);
  } catch (const std::exception&) {
    // The node stops a machine process that nobody polls.
  }
}

}  // namespace orbitwarp
