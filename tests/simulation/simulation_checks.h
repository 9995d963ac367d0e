#pragma once

#include <gmock/gmock.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "simulation/simulated_cluster.h"

namespace orbitwarp {

/// SPDLOG_LEVEL=info shows the logs of the nodes.
inline const bool kIsLoggingConfigured = [] {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  return true;
}();

inline void wait_until(std::string_view description, const std::function<bool()>& condition) {
  for (const SteadyClock::time_point start_time = SteadyClock::now(); !condition();
       sleep_for(500ms)) {
    if (has_elapsed(start_time, 180s)) throw Error("timeout: {}", description);
  }
}

inline RunStatus wait_for_end(SimulatedCluster& cluster, const std::string& run_id) {
  wait_until("the run has ended", [&] { return cluster.get_status(run_id).has_ended(); });
  return cluster.get_status(run_id);
}

inline void wait_for_replication(SimulatedCluster& cluster) {
  wait_until("all objects have two copies", [&] {
    return cluster.call_leader(ClusterStatusRequest()).at("under_replicated_objects") == 0;
  });
}

/// The least number of copies that an object of the run's output has on the disks.
inline std::size_t count_output_copies(SimulatedCluster& cluster, const std::string& run_id) {
  std::size_t min_count = cluster.get_node_count();
  for (const LocatedObject& located : cluster.call_leader(LocateOutputRequest{run_id}).objects) {
    std::size_t copy_count = 0;
    for (std::size_t index = 0; index < cluster.get_node_count(); ++index)
      copy_count += cluster.get_machine(index).disk.objects[run_id].count(located.object.name);
    min_count = std::min(min_count, copy_count);
  }
  return min_count;
}

}  // namespace orbitwarp
