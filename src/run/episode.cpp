#include "run/episode.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <optional>

#include "base/errors.h"
#include "base/hash.h"
#include "base/storage/json_fields.h"
#include "base/temporary_directory.h"
#include "model/scenario/document.h"
#include "model/scenario/input_files.h"
#include "model/scenario/limits.h"
#include "parallel/policy/demand_observation.h"
#include "parallel/policy/handover_observation.h"
#include "parallel/policy/policy_schemes.h"
#include "parallel/policy/policy_socket.h"
#include "parallel/policy/routing_observation.h"
#include "run/local_run.h"
#include "run/run_directory.h"

namespace orbitwarp {
namespace {

constexpr const char* kActionFileName = "actions.bin";

/// The table of the scheme that the policy replaces.
std::string get_controlled_table(const EpisodeRequest& request) {
  return request.control == "handover" ? "handover" : "routing";
}

/// Without `has_output`, the run keeps no rows, and measures the delays of every epoch.
LoadedScenario load_episode_scenario(const EpisodeRequest& request, bool has_output) {
  register_policy_schemes();
  std::vector<std::string> overrides = request.overrides;
  overrides.push_back(
      fmt::format("{}.scheme={}", get_controlled_table(request),
                  request.control == "paths" ? kPathPolicySchemeName : kPolicySchemeName));
  if (!has_output) {
    overrides.insert(overrides.end(), {"output.packet_sample=0", "output.hop_sample=0",
                                       "output.series_flows=0", "output.warmup_s=0"});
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

/// Returns the bytes that remain for paths.
std::size_t check_action_file_size(const LoadedScenario& loaded, std::size_t bytes_per_action) {
  const std::size_t action_bytes =
      sizeof(ActionFileHeader) +
      (sizeof(ActionHeader) + bytes_per_action) * loaded.scenario.get_epoch_count();
  std::size_t input_bytes = action_bytes;
  for (const auto& [name, content] : loaded.bundle) input_bytes += content.size();
  if (input_bytes <= kMaxInputBytes) return kMaxInputBytes - input_bytes;
  throw InputError(
      "with {} bytes of actions, the inputs of the run would exceed the limit of {} bytes; reduce "
      "duration_s, or save no output",
      action_bytes, kMaxInputBytes);
}

/// Moves `action_file` into the inputs of an episode, and loads them with the scheme `replay`.
LoadedScenario load_replay(const EpisodeRequest& request,
                           const std::filesystem::path& input_directory,
                           const std::filesystem::path& action_file) {
  const std::string table = get_controlled_table(request);
  const std::string key = table + ".replay.actions";
  InputBundle bundle;
  std::filesystem::rename(action_file,
                          InputFiles(input_directory, InputFiles::Layout::kBundled, bundle)
                              .get_source_path(kActionFileName, key));
  return load_input_directory(
      input_directory,
      {table + ".scheme=replay", fmt::format("{}={}", key, kActionFileName),
       fmt::format("{}.replay.policy={}", table, quote_string(request.policy_name))});
}

void replace_inputs(const std::filesystem::path& run_directory, const LoadedScenario& loaded) {
  write_input_files(run_directory / kInputDirectoryName, loaded.bundle);
  Manifest manifest = read_manifest(run_directory);
  manifest.inputs = create_initial_manifest(loaded).inputs;
  write_manifest(run_directory, manifest);
}

/// A finished episode is renamed to `output_directory`, which rename(2) refuses for a mount point.
/// Replacing the working directory would leave the caller in a deleted one.
void check_output_replaceable(const std::filesystem::path& output_directory) {
  if (std::error_code error; equivalent(output_directory, ".", error)) {
    throw InputError(
        "output {} is the working directory; choose a new directory inside it, such as {}",
        output_directory.string(), (output_directory / "episode").string());
  }
  // STATX_ATTR_MOUNT_ROOT, which the headers of the tarball's toolchain lack.
  constexpr std::uint64_t kMountRootAttribute = 0x2000;
  struct statx status;
  if (statx(AT_FDCWD, output_directory.c_str(), AT_SYMLINK_NOFOLLOW, 0, &status) != 0 ||
      (status.stx_attributes & kMountRootAttribute) == 0)
    return;
  throw InputError("output {} is a mount point; choose a new directory inside it, such as {}",
                   output_directory.string(), (output_directory / "episode").string());
}

/// Renames `run_directory` to the first free one of OUTPUT, OUTPUT-2 and so on, and returns that
/// suffix. A rename never replaces a run, so concurrent episodes may share `output_directory`.
std::string publish_run(const std::filesystem::path& run_directory,
                        const std::filesystem::path& output_directory) {
  sync_directory_tree(run_directory);
  for (int number = 1;; ++number) {
    std::string suffix = number == 1 ? "" : fmt::format("-{}", number);
    try {
      rename_durably(run_directory, output_directory.string() + suffix);
      return suffix;
    } catch (const std::filesystem::filesystem_error& error) {
      const std::error_code code = error.code();
      if (code != std::errc::directory_not_empty && code != std::errc::file_exists &&
          code != std::errc::not_a_directory)
        throw;
    }
  }
}

}  // namespace

std::string describe_episode(const EpisodeRequest& request) {
  const LoadedScenario loaded = load_episode_scenario(request, !request.output_directory.empty());
  const Scenario& scenario = loaded.scenario;
  validate_run(scenario, request.options);
  const bool is_handover = request.control == "handover";
  const std::size_t terminal_count = scenario.terminals.sites.size();
  if (is_handover && terminal_count == 0)
    throw InputError("{} has no terminals to hand over", request.scenario_file.string());
  std::size_t max_path_bytes = INT64_MAX;
  if (!request.output_directory.empty()) {
    check_output_replaceable(request.output_directory);
    max_path_bytes = check_action_file_size(
        loaded, is_handover ? sizeof(NodeId) * terminal_count * scenario.terminals.antennas
                            : sizeof(Weight) * count_max_directed_links(scenario));
  }
  return encode_json({{"seed", scenario.seed},
                      {"input_hash", hash_input_files(loaded.bundle)},
                      {"epoch_count", scenario.get_epoch_count()},
                      {"satellite_count", scenario.get_satellite_count()},
                      {"first_terminal", scenario.get_router_count()},
                      {"terminal_count", terminal_count},
                      {"antenna_count", scenario.terminals.antennas},
                      {"has_beams", scenario.beams.has_value()},
                      {"max_terminals_per_satellite",
                       scenario.handover.max_terminals_per_satellite.value_or(terminal_count)},
                      {"max_candidates", estimate_max_candidate_count(scenario)},
                      {"max_links", count_max_directed_links(scenario)},
                      {"max_demands", count_max_demands(scenario)},
                      {"max_path_bytes", max_path_bytes},
                      {"warnings", loaded.warnings}});
}

void run_episode(const EpisodeRequest& request, const std::function<bool()>& is_stopped) {
  const std::filesystem::path& output_directory = request.output_directory;
  const bool is_saved = !output_directory.empty();
  const LoadedScenario loaded = load_episode_scenario(request, is_saved);
  if (hash_input_files(loaded.bundle) != request.input_hash) {
    throw InputError("{} or a file that it names has changed since the environment was created",
                     request.scenario_file.string());
  }
  if (is_saved) check_output_replaceable(output_directory);
  // The inputs are complete only at the end, so the run gets its name then.
  const std::filesystem::path parent =
      is_saved ? absolute(output_directory).parent_path() : std::filesystem::temp_directory_path();
  if (!exists(parent)) create_directories_durably(parent);
  TemporaryDirectory staging(parent);
  std::optional<SyncSuspension> sync_suspension(std::in_place);
  const LocalRunRequest run{
      .output_directory = staging.get_path() / "run",
      .options = request.options,
      .action_file = is_saved ? staging.get_path() / kActionFileName : "/dev/null"};
  if (is_saved) {
    const std::uint32_t value_bytes =
        request.control == "handover" ? sizeof(NodeId) : sizeof(Weight);
    ActionFileHeader header{.value_bytes = value_bytes};
    if (request.control == "paths") header.format_version = ActionFileHeader::kPathVersion;
    write_file_durably(run.action_file, view_bytes(header));
  }
  const auto check_status = [&](const RunStatus& status) {
    // A restart would ask the policy again for actions that it has already given.
    if (status.state == RunState::kRecovering) throw Error("the episode failed: {}", status.reason);
    if (is_stopped() || is_policy_socket_closed()) throw Error("the episode was stopped");
    return true;
  };
  // The statistics of a warm-up have no delays by flow. So the policy steps through a run without
  // one, and a replay produces the output.
  const bool has_warmup = loaded.scenario.output.warmup_ns > 0;
  if (has_warmup) {
    run_locally(load_episode_scenario(request, false), run, check_status);
  } else {
    run_locally(loaded, run, check_status);
  }
  if (!is_saved) return;

  const std::filesystem::path input_directory = staging.get_path() / kInputDirectoryName;
  create_directory(input_directory);
  write_input_files(input_directory, loaded.bundle);
  const LoadedScenario replay = load_replay(request, input_directory, run.action_file);
  if (has_warmup) {
    remove_all(run.output_directory);
    run_locally(replay, {.output_directory = run.output_directory, .options = request.options},
                check_status);
  } else {
    replace_inputs(run.output_directory, replay);
  }
  sync_suspension.reset();
  PolicyMessage message;
  try {
    message.set_values({{"suffix", publish_run(run.output_directory, absolute(output_directory))}});
  } catch (const std::system_error& error) {
    // The rename may have succeeded before the sync failed.
    if (!exists(run.output_directory)) throw;
    staging.keep_directory();
    throw Error("cannot save the episode as {}: {}; it is kept in {}", output_directory.string(),
                error.code().message(), run.output_directory.string());
  }
  message.send_message();
}

}  // namespace orbitwarp
