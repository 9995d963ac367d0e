#include "run/episode.h"

#include <optional>

#include "base/errors.h"
#include "base/hash.h"
#include "base/temporary_directory.h"
#include "policy/handover_observation.h"
#include "policy/policy_schemes.h"
#include "policy/routing_observation.h"
#include "run/local_run.h"
#include "run/run_directory.h"
#include "scenario/document.h"
#include "scenario/input_files.h"
#include "scenario/limits.h"

namespace orbitwarp {
namespace {

constexpr const char* kActionFileName = "actions.bin";

LoadedScenario load_episode_scenario(const EpisodeRequest& request) {
  register_policy_schemes();
  std::vector<std::string> overrides = request.overrides;
  overrides.push_back(fmt::format("{}.scheme={}", request.control, kPolicySchemeName));
  if (request.output_directory.empty()) {
    overrides.insert(overrides.end(),
                     {"output.packet_sample=0", "output.hop_sample=0", "output.series_flows=0"});
  }
  return load_scenario(request.scenario_file, overrides);
}

/// Leaves out the overrides, since the seed differs between episodes.
std::string hash_input_files(const InputBundle& bundle) {
  std::uint64_t hash = 0;
  for (const auto& [name, content] : bundle) {
    if (name != kBundledArgumentsName) hash = hash_bytes(content, hash);
  }
  return std::to_string(hash);
}

void check_action_file_size(const LoadedScenario& loaded, std::size_t bytes_per_action) {
  const std::size_t action_bytes =
      sizeof(ActionFileHeader) +
      (sizeof(ActionHeader) + bytes_per_action) * loaded.scenario.get_epoch_count();
  std::size_t input_bytes = action_bytes;
  for (const auto& [name, content] : loaded.bundle) input_bytes += content.size();
  if (input_bytes <= kMaxInputBytes) return;
  throw InputError(
      "with {} bytes of actions, the inputs of the run would exceed the limit of {} bytes; reduce "
      "duration_s, or save no output",
      action_bytes, kMaxInputBytes);
}

/// Replaces the inputs of the finished run in `run_directory` by those of its replay.
void store_actions(const EpisodeRequest& request, const std::filesystem::path& run_directory,
                   const std::filesystem::path& action_file) {
  const std::filesystem::path input_directory = run_directory / kInputDirectoryName;
  const std::string key = request.control + ".replay.actions";
  InputBundle bundle;
  std::filesystem::rename(action_file,
                          InputFiles(input_directory, InputFiles::Layout::kBundled, bundle)
                              .get_source_path(kActionFileName, key));
  const LoadedScenario replay = load_input_directory(
      input_directory,
      {request.control + ".scheme=replay", fmt::format("{}={}", key, kActionFileName),
       fmt::format("{}.replay.policy={}", request.control, quote_string(request.policy_name))});
  write_input_files(input_directory, replay.bundle);
  Manifest manifest = read_manifest(run_directory);
  manifest.inputs = create_initial_manifest(replay).inputs;
  write_manifest(run_directory, manifest);
}

}  // namespace

std::string describe_episode(const EpisodeRequest& request) {
  const LoadedScenario loaded = load_episode_scenario(request);
  const Scenario& scenario = loaded.scenario;
  validate_run(scenario, request.options);
  const bool is_handover = request.control == "handover";
  const std::size_t terminal_count = scenario.terminals.sites.size();
  if (is_handover && terminal_count == 0)
    throw InputError("{} has no terminals to hand over", request.scenario_file.string());
  if (!request.output_directory.empty()) {
    check_action_file_size(
        loaded, is_handover ? sizeof(NodeId) * terminal_count * scenario.terminals.antennas
                            : sizeof(Weight) * count_max_directed_links(scenario));
  }
  return nlohmann::json{{"seed", scenario.seed},
                        {"input_hash", hash_input_files(loaded.bundle)},
                        {"epoch_count", scenario.get_epoch_count()},
                        {"satellite_count", scenario.get_satellite_count()},
                        {"first_terminal", scenario.get_router_count()},
                        {"terminal_count", terminal_count},
                        {"antenna_count", scenario.terminals.antennas},
                        {"max_terminals_per_satellite",
                         scenario.handover.max_terminals_per_satellite.value_or(terminal_count)},
                        {"max_candidates", estimate_max_candidate_count(scenario)},
                        {"max_links", count_max_directed_links(scenario)},
                        {"warnings", loaded.warnings}}
      .dump();
}

void run_episode(const EpisodeRequest& request, const std::function<bool()>& is_stopped) {
  const LoadedScenario loaded = load_episode_scenario(request);
  if (hash_input_files(loaded.bundle) != request.input_hash) {
    throw InputError("{} or a file that it names has changed since the environment was created",
                     request.scenario_file.string());
  }
  const std::filesystem::path& output_directory = request.output_directory;
  const bool is_saved = !output_directory.empty();
  // The inputs are complete only at the end, so the run gets its name then.
  const std::filesystem::path parent =
      is_saved ? absolute(output_directory).parent_path() : std::filesystem::temp_directory_path();
  if (!exists(parent)) create_directories_durably(parent);
  const TemporaryDirectory staging(parent);
  std::optional<SyncSuspension> sync_suspension(std::in_place);
  const LocalRunRequest run{
      .output_directory = staging.get_path() / "run",
      .options = request.options,
      .action_file = is_saved ? staging.get_path() / kActionFileName : "/dev/null"};
  if (is_saved) {
    const std::uint32_t value_bytes =
        request.control == "handover" ? sizeof(NodeId) : sizeof(Weight);
    write_file_durably(run.action_file, view_bytes(ActionFileHeader{.value_bytes = value_bytes}));
  }
  run_locally(loaded, run, [&](const RunStatus& status) {
    // A restart would ask the policy again for actions that it has already given.
    if (status.state == RunState::kRecovering) throw Error("the episode failed: {}", status.reason);
    if (is_stopped() || is_policy_socket_closed()) throw Error("the episode was stopped");
    return true;
  });
  if (!is_saved) return;
  store_actions(request, run.output_directory, run.action_file);
  sync_suspension.reset();
  sync_directory_tree(run.output_directory);
  rename_durably(run.output_directory, absolute(output_directory));
}

}  // namespace orbitwarp
