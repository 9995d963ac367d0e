#include "worker/run_settings.h"

#include <cmath>

#include "base/errors.h"
#include "base/failpoint.h"
#include "placement/machine_assigner.h"
#include "scenario/estimate.h"

namespace orbitwarp {
namespace {

/// A deeper halo is made complete, since it would cover a low-orbit network anyway.
constexpr double kMaxLayeredHaloDepth = 64;
/// With more owners per core, and fewer events per owner, context switches cost more than executing
/// every event twice.
constexpr unsigned kMaxOwnersPerCore = 16;
constexpr double kMinOwnerEventsPerSecond = 30'000;

std::optional<std::uint32_t> resolve_halo_depth(const RunSettings& settings) {
  const ExecutionOptions& options = settings.job.options;
  const MachineLayout& layout = settings.layout;
  const double depth = std::ceil(options.halo_ms * kMillisecond / kHaloLayerNs);
  if (depth > kMaxLayeredHaloDepth) return kCompleteHaloDepth;
  if (options.halo_ms >= 0)
    return layout.machine_count == 1 ? 0 : static_cast<std::uint32_t>(depth);
  // A window waits for every worker in every round, so replicas would gain nothing.
  if (options.sync == SyncMode::kWindow) return 0;
  if (layout.machine_count > 1) return std::nullopt;
  const bool is_switch_bound =
      options.sync == SyncMode::kAuto &&
      layout.owner_count > kMaxOwnersPerCore * settings.core_count &&
      settings.events_per_second < kMinOwnerEventsPerSecond * layout.owner_count;
  return is_switch_bound ? kCompleteHaloDepth : 0;
}

}  // namespace

RunSettings::RunSettings(MachineJob machine_job, const Scenario& scenario)
    : job(std::move(machine_job)),
      layout{.owner_count = job.machines.at(job.machine_index).process_count,
             .machine_count = static_cast<std::uint32_t>(job.machines.size()),
             .machine = job.machine_index},
      core_count(job.machines[job.machine_index].core_count),
      events_per_second(estimate_run(scenario).packet_events * kSecond / scenario.duration_ns) {
  if (layout.machine_count > kMaxMachinesPerRun) {
    throw Error("the run has {} machines; the limit is {}", layout.machine_count,
                kMaxMachinesPerRun);
  }
  halo_depth = resolve_halo_depth(*this);
  if (halo_depth == 0) return;
  const double halo_load = is_failpoint_active("overstate_halo_load")
                               ? kMinHaloSplitLoad * core_count
                               : events_per_second;
  // One process per layer, and enough more to spread the heavy layers over the cores.
  const std::uint32_t spare_count = std::min<double>(halo_load / kMinHaloSplitLoad, core_count - 1);
  // The network and the planner need one core in eight.
  layout.replica_count = std::min(1 + spare_count, core_count - core_count / 8);
  const std::uint32_t depth = halo_depth.value_or(kCompleteHaloDepth);
  layout.halo_count = depth == kCompleteHaloDepth ? layout.replica_count : depth + spare_count;
}

}  // namespace orbitwarp
