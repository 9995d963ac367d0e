#include "cluster/leader/execution/generation_adoption.h"

#include "run/generation_monitor.h"

namespace orbitwarp {
namespace {

struct LocatedMachine {
  Endpoint endpoint;
  ClaimedMachine machine;
};

/// Those of which at least one copy is running.
std::size_t count_machines(const std::vector<LocatedMachine>& processes) {
  std::set<std::uint32_t> indices;
  for (const auto& [endpoint, process] : processes) {
    if (!process.job.empty()) indices.insert(decode_machine_job(process.job).machine_index);
  }
  return indices.size();
}

/// `machines` are all processes with one generation name.
std::optional<MachineJob> find_adoptable_job(const RunRecord& record,
                                             const std::vector<LocatedMachine>& machines) {
  const ClaimedMachine& first = machines.front().machine;
  // The segments of a recomputation are committed only at its end.
  if (!record.needs_execution() || record.needs_recomputation || record.is_suspended ||
      first.job.empty() || find_generation_counter(first.generation) != record.generation)
    return std::nullopt;
  MachineJob job = decode_machine_job(first.job);
  const auto can_continue = [&](const LocatedMachine& located) {
    return located.machine.committed_ns <= record.committed_ns;
  };
  if (job.is_standby || job.is_time_range() || job.start_ns > record.committed_ns ||
      job.stop_ns != record.duration_ns || count_machines(machines) != job.machines.size() ||
      !std::ranges::all_of(machines, can_continue))
    return std::nullopt;
  return job;
}

}  // namespace

std::map<std::string, MachineJob> claim_generations(const LeaderContext& leader) {
  NodeDirectory& nodes = leader.nodes;
  std::map<std::string, std::vector<LocatedMachine>> machines_by_generation;
  for (const auto& [node, machines] :
       nodes.broadcast(ClaimMachinesRequest{nodes.get_term()}, kHeartbeatTimeout)) {
    for (const ClaimedMachine& machine : machines)
      machines_by_generation[machine.generation].push_back({node.endpoint, machine});
  }
  const std::vector<RunRecord> records = leader.runs.list_resident_records();
  std::map<std::string, MachineJob> jobs;
  for (const auto& [generation, machines] : machines_by_generation) {
    const auto record = std::ranges::find(records, machines.front().machine.run_id, &RunRecord::id);
    if (record != records.end() && !jobs.contains(record->id)) {
      if (std::optional<MachineJob> job = find_adoptable_job(*record, machines)) {
        jobs[record->id] = std::move(*job);
        continue;
      }
    }
    for (const auto& [endpoint, machine] : machines)
      nodes.post_request(endpoint, StopMachineRequest{machine.generation, nodes.get_term()});
  }
  return jobs;
}

}  // namespace orbitwarp
