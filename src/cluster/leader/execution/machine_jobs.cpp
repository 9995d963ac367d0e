#include "cluster/leader/execution/machine_jobs.h"

#include "run/generation_monitor.h"

namespace orbitwarp {

MachineJob create_machine_job(const NodeDirectory& nodes, const RunRecord& record,
                              const Manifest& manifest, const NodeResources& layout) {
  MachineJob job{.generation = create_generation_name(record.generation),
                 .options = record.options,
                 .model_version = record.model_version,
                 .first_epoch = manifest.get_end_epoch(),
                 .end_epoch = record.epoch_count,
                 .start_ns = manifest.committed_ns,
                 .stop_ns = record.needs_recomputation ? record.committed_ns : record.duration_ns,
                 .cuts_epochs = true,
                 .checkpoints = manifest.checkpoints,
                 .statistics = manifest.statistics,
                 .keep_epochs = manifest.keep_epochs,
                 .origin = manifest.origin};
  job.round_trip_s = nodes.get_round_trip_s();
  job.pace_factor = manifest.execution.pace_factor;
  for (const auto& [name, resources] : layout) {
    job.machines.push_back({name, nodes.get_node(name).endpoint.host, 0,
                            static_cast<std::uint32_t>(resources.slots),
                            static_cast<std::uint32_t>(resources.cores)});
    if (const std::string& mirror = resources.mirror_node; !mirror.empty())
      job.machines.back().mirror = {mirror, nodes.get_node(mirror).endpoint.host};
  }
  return job;
}

void assign_checkpoint_readers(MachineJob& job, const ObjectLocations& locations) {
  // At the start of a branch, each machine converts the whole checkpoint.
  const bool starts_branch = job.first_epoch == job.origin.first_epoch && job.first_epoch > 0;
  if (job.checkpoints.empty() || job.machines.size() == 1 || starts_branch) return;
  constexpr std::uint32_t kNoReader = UINT32_MAX;
  std::vector<std::uint32_t>& readers = job.checkpoint_readers;
  readers.assign(job.checkpoints.size(), kNoReader);
  std::vector<std::size_t> counts(job.machines.size());
  const auto assign = [&](std::size_t index, std::uint32_t machine) {
    ++counts[readers[index] = machine];
  };
  assign(0, 0);
  const std::size_t max_count = (readers.size() - 1) / counts.size() + 1;
  for (std::size_t index = 1; index < readers.size(); ++index) {
    for (const NodeState& holder : locations.find_holders(job.checkpoints[index])) {
      const std::uint32_t machine =
          std::ranges::find(job.machines, holder.name, &MachineInfo::name) - job.machines.begin();
      if (readers[index] == kNoReader && machine < counts.size() && counts[machine] < max_count)
        assign(index, machine);
    }
  }
  for (std::size_t index = 1; index < readers.size(); ++index) {
    if (readers[index] == kNoReader)
      assign(index, std::ranges::min_element(counts) - counts.begin());
  }
}

bool needs_object(const MachineJob& job, std::uint32_t machine_index, const ObjectInfo& object) {
  // Only the first machine continues the statistics.
  if (std::ranges::count(job.statistics, object) > 0) return machine_index == 0;
  const std::size_t index = std::ranges::find(job.checkpoints, object) - job.checkpoints.begin();
  return index == job.checkpoints.size() || job.reads_checkpoint(index, machine_index);
}

}  // namespace orbitwarp
