#include "cluster/leader/execution/machine_jobs.h"

#include "run/generation_monitor.h"

namespace orbitwarp {

MachineJob create_machine_job(const NodeDirectory& nodes, const RunRecord& record,
                              const Manifest& manifest, const NodeResources& layout) {
  // Any later generation may use time ranges, which start only at epoch boundaries.
  const bool cuts_epochs = !record.demand.time_ranges;
  MachineJob job{.generation = create_generation_name(record.generation),
                 .options = record.options,
                 .model_version = record.model_version,
                 .first_epoch = manifest.get_end_epoch(),
                 .end_epoch = record.needs_recomputation && !cuts_epochs ? record.committed_epoch
                                                                         : record.epoch_count,
                 .start_ns = manifest.committed_ns,
                 .stop_ns = record.needs_recomputation ? record.committed_ns : record.duration_ns,
                 .cuts_epochs = cuts_epochs,
                 .checkpoints = manifest.checkpoints,
                 .statistics = manifest.statistics,
                 .keep_epochs = manifest.keep_epochs,
                 .origin = manifest.origin};
  job.round_trip_s = nodes.get_round_trip_s();
  for (const auto& [name, resources] : layout) {
    job.machines.push_back({name, nodes.get_node(name).endpoint.host, 0,
                            static_cast<std::uint32_t>(resources.slots),
                            static_cast<std::uint32_t>(resources.cores)});
    if (const std::string& mirror = resources.mirror_node; !mirror.empty())
      job.machines.back().mirror = {mirror, nodes.get_node(mirror).endpoint.host};
  }
  return job;
}

}  // namespace orbitwarp
