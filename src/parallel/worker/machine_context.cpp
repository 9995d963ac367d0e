#include "parallel/worker/machine_context.h"

#include "model/scenario/loader.h"
#include "model/scenario/model_changes.h"
#include "model/scenario/traffic_schemes.h"
#include "orbitwarp/distributed.h"

namespace orbitwarp {
namespace {

/// In a checkpoint of model version 3 or earlier, one record has all flow endpoints of a site.
std::size_t get_inbox_capacity_bytes(const NetworkModel& model) {
  constexpr std::size_t kBaseBytes = 48 << 20;
  constexpr std::size_t kBytesPerEndpoint = 4096;
  std::size_t endpoint_count = 0;
  for (NodeId node = 0; node < model.scenario.get_node_count(); ++node) {
    endpoint_count =
        std::max({endpoint_count, model.sources[node].size(), model.receivers[node].size()});
  }
  return std::min<std::size_t>(kBaseBytes + kBytesPerEndpoint * endpoint_count, 1 << 30);
}

bool can_cut_agents(const DistributedScheme* scheme) {
  return scheme == nullptr || scheme->declares_all_agent_state();
}

Scenario load_job_scenario(const MachineJob& job) {
  Scenario scenario = prepare_continuation(load_input_directory(job.input_directory).scenario,
                                           job.model_version, "the run");
  load_traffic_schemes(scenario);
  scenario.output.replay_filter = job.origin.replay;
  return scenario;
}

}  // namespace

MachineContext::MachineContext(const MachineJob& job)
    : scenario(load_job_scenario(job)),
      settings(job, scenario),
      ephemeris(scenario),
      planner(scenario, ephemeris, settings.core_count),
      model(scenario, ephemeris, planner),
      bus(settings.layout, get_inbox_capacity_bytes(model)),
      slots(scenario, settings.layout.get_worker_count()),
      cuts_epochs(job.cuts_epochs &&
                  can_cut_agents(planner.get_distributed_scheme(scenario.get_epoch_count() - 1))) {}

}  // namespace orbitwarp
