#include "tools/plugin/determinism_check.h"

#include <array>

#include "base/temporary_directory.h"
#include "model/plan/registry/scheme_registry.h"
#include "orbitwarp/distributed.h"
#include "run/local_run.h"
#include "tools/plugin/run_difference.h"

namespace orbitwarp {
namespace {

constexpr double kMaxSavedHops = 20e6;

struct Layout {
  std::uint32_t process_count;
  SyncMode sync;
  PartitionMode partition;
  bool restarts_every_epoch;
  std::string_view description;
  /// Every other layout resets the undeclared members of an agent at each epoch boundary.
  bool retains_agents = false;
  bool cuts_epochs = false;
};

/// The first is the reference.
constexpr std::array<Layout, 5> kLayouts = {{
    {1, SyncMode::kAuto, PartitionMode::kDynamic, false, "process"},
    {2, SyncMode::kWindow, PartitionMode::kDynamic, true,
     "processes with a restart at every epoch"},
    {5, SyncMode::kNullMessage, PartitionMode::kRandom, false, "processes with random migration"},
    {1, SyncMode::kAuto, PartitionMode::kDynamic, false,
     "process whose agents keep their undeclared members", true},
    {2, SyncMode::kAuto, PartitionMode::kRandom, false,
     "processes with checkpoints within the epochs", false, true},
}};

LoadedScenario load_short_scenario(const DeterminismCheckRequest& request) {
  std::vector<std::string> overrides = request.overrides;
  const auto load_with_default = [&](const std::string& setting) {
    overrides.insert(overrides.begin(), setting);
    return load_scenario(request.scenario_file, overrides);
  };
  // The warm-up changes only the statistics, and may be longer than `epoch_count` epochs.
  overrides.insert(overrides.begin(), "output.warmup_s=0");
  const TimeNs duration_ns =
      request.epoch_count * load_with_default("output.packet_sample=1").scenario.epoch_ns;
  const RunEstimate estimate =
      estimate_run(load_with_default(fmt::format("duration_s={}.{:09}", duration_ns / kSecond,
                                                 duration_ns % kSecond))
                       .scenario);
  const auto hop_sample = 1 + static_cast<std::uint64_t>(estimate.packet_events / kMaxSavedHops);
  return load_with_default(fmt::format("output.hop_sample={}", hop_sample));
}

/// The last two layouts test nothing without agents or a scheme in a traffic table. Prints a note
/// if the agents rule out the last.
bool is_layout_useful(const Layout& layout, const Scenario& scenario) {
  if (!layout.retains_agents && !layout.cuts_epochs) return true;
  // A cut restores every endpoint, even in the middle of a short transfer.
  const auto has_scheme = [](const TrafficTable& table) {
    return table.application || table.congestion;
  };
  const bool has_traffic_scheme = std::ranges::any_of(scenario.traffic, has_scheme);
  const auto instance =
      SchemeRegistry(scenario.plugins)
          .create_scheme<RoutingScheme>(scenario.routing.scheme, scenario.routing.options);
  const auto* const scheme = dynamic_cast<const DistributedScheme*>(instance.scheme.get());
  if (scheme == nullptr) return layout.cuts_epochs && has_traffic_scheme;
  if (layout.retains_agents || scheme->declares_all_agent_state()) return true;
  fmt::print(stderr,
             "note: a crash of a run with {} loses up to a whole epoch. For checkpoints within an "
             "epoch, list the agent's other members in declare_epoch_state, and override "
             "declares_all_agent_state\n",
             scenario.routing.scheme.value);
  return false;
}

std::string_view get_advice(const Layout& layout) {
  if (layout.retains_agents) return " An agent must declare a member, or reset it in begin_epoch.";
  return layout.cuts_epochs ? " An agent must list its other members in declare_epoch_state." : "";
}

void run_on_layout(const LoadedScenario& loaded, const Layout& layout,
                   const std::filesystem::path& output_directory, const StatusObserver& observer) {
  const Epoch epoch_count = loaded.scenario.get_epoch_count();
  for (Epoch end = layout.restarts_every_epoch ? 1 : epoch_count; end <= epoch_count; ++end) {
    const RunStatus status = run_locally(
        loaded,
        {.output_directory = output_directory,
         .options = {.process_count = layout.process_count,
                     .execution = {.sync = layout.sync, .partition = layout.partition}},
         .resume = true,
         .end_epoch = end,
         .retains_agents = layout.retains_agents,
         .cut_seed = layout.cuts_epochs ? std::optional(loaded.scenario.seed) : std::nullopt},
        observer);
    if (status.committed_ns < loaded.scenario.get_boundary_ns(end))
      throw Error("the test was interrupted");
  }
}

}  // namespace

void check_determinism(const DeterminismCheckRequest& request, const StatusObserver& observer) {
  const LoadedScenario loaded = load_short_scenario(request);
  const Epoch epoch_count = loaded.scenario.get_epoch_count();
  if (epoch_count < 2) throw InputError("the test has 1 epoch, but a restart needs at least 2");

  const TemporaryDirectory directory;
  for (std::size_t index = 0; index < kLayouts.size(); ++index) {
    Layout layout = kLayouts[index];
    if (!is_layout_useful(layout, loaded.scenario)) continue;
    layout.process_count = std::min(layout.process_count, loaded.scenario.get_satellite_count());
    fmt::print(stderr, "running {} epochs on {} {}\n", epoch_count, layout.process_count,
               layout.description);
    const std::filesystem::path output_directory = directory.get_path() / std::to_string(index);
    run_on_layout(loaded, layout, output_directory, observer);
    if (index == 0) continue;
    if (const auto difference = find_first_difference(RunReader(directory.get_path() / "0"),
                                                      RunReader(output_directory))) {
      throw Error(
          "the result on {} {} differs from that on 1 process, first in\n{}\n"
          "A scheme must keep its state in declare_state or in its node state, and take "
          "random numbers from create_random_stream.{}",
          layout.process_count, layout.description, *difference, get_advice(layout));
    }
  }
}

}  // namespace orbitwarp
