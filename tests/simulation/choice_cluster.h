#pragma once

#include "base/version.h"
#include "cluster/protocol/input_bundle_codec.h"
#include "simulation/simulation_checks.h"

namespace orbitwarp {

inline constexpr std::size_t kNodeCount = 8;
inline constexpr Epoch kLongRunEpochs = 1000;
inline constexpr double kLightEventRate = 1e5;
inline constexpr double kHeavyEventRate = 3e9;
inline constexpr double kNoisyStallShare = 0.3;
/// It makes a machine five times as slow.
inline constexpr double kSevereStallShare = 0.8;

/// Eight nodes whose stalls and speeds a test sets.
class ChoiceCluster : public SimulatedCluster {
 public:
  explicit ChoiceCluster(std::uint64_t seed = 1) : SimulatedCluster(seed, kNodeCount) {
    find_leader();
    sleep_for(10s);
  }

  std::string submit_demand(double event_rate, std::optional<std::uint32_t> machine_count = {},
                            Epoch epoch_count = kLongRunEpochs, std::uint64_t memory_bytes = 0) {
    const SubmitRunRequest request{
        .idempotency_key = std::to_string(run_count_++),
        .demand = {.machine_count = machine_count,
                   .useful_process_count = 100,
                   .machine_memory_bytes = memory_bytes,
                   .event_rate = event_rate},
        .epoch_count = epoch_count,
        .manifest = {.model_version = kModelVersion, .duration_ns = epoch_count * kSecond}};
    return call_leader(request, encode_input_bundle({}));
  }

  /// The node indices of the run, once it has workers.
  std::set<std::size_t> wait_for_nodes(const std::string& id) {
    std::set<std::size_t> indices;
    wait_until("the run has workers", [&] {
      const RunStatus status = get_status(id);
      // Until then, the workers of a node that answers late are missing.
      if (status.state != RunState::kRunning) return false;
      for (const ProcessLocation& worker : status.workers)
        indices.insert(get_node_index(worker.node));
      return !indices.empty();
    });
    return indices;
  }

  void set_stall_shares(std::initializer_list<std::size_t> indices, double stall_share) {
    for (const std::size_t index : indices) get_machine(index).cores.stall_share = stall_share;
  }

  void report_usage(double network_share) {
    for (std::size_t index = 0; index < kNodeCount; ++index)
      get_machine(index).network_share = network_share;
  }

  std::vector<Milliseconds> list_probed_durations() {
    std::vector<Milliseconds> durations(kNodeCount);
    for (std::size_t index = 0; index < kNodeCount; ++index)
      durations[index] = get_machine(index).probed_duration;
    return durations;
  }

  std::string get_slow_reason(std::size_t index) {
    return call_leader(ClusterStatusRequest()).at("nodes").at(index).at("slow_reason");
  }

 private:
  int run_count_ = 0;
};

}  // namespace orbitwarp
