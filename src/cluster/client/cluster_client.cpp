#include "cluster/client/cluster_client.h"

#include <sstream>

#include "base/nonce.h"
#include "cluster/client/leader_connection.h"
#include "cluster/client/run_fetch.h"
#include "cluster/protocol/input_bundle_codec.h"
#include "model/estimate/output_advice.h"
#include "model/estimate/route_profile.h"
#include "run/run_directory.h"

namespace orbitwarp {
namespace {

constexpr std::uint32_t kRunsPerPage = 1000;
/// The tags are in the run's record, which every commit rewrites.
constexpr std::size_t kMaxSettingBytes = 200;

/// The machines do not choose the replicated mode if they could divide more memory than this. Such
/// a run has far too many events to gain from executing all of them on every machine.
constexpr std::uint64_t kMaxReplicatedMemoryBytes = 2'000'000'000;
constexpr double kMaxShallowHaloMs = 8;

/// A run as the leader sees it.
struct SizedRun {
  RouteProfile routes;
  RunDemand demand;
  ExecutionOptions execution;
};

RunDemand create_demand(const Scenario& scenario, const RunEstimate& estimate,
                        const RunOptions& options) {
  const std::uint32_t useful_count = count_useful_processes(scenario, estimate);
  const std::uint32_t process_count =
      options.process_count.value_or(useful_count) / options.machine_count.value_or(1);
  // A deep halo may hold the state of the whole network, like the replicated mode.
  const ExecutionOptions& execution = options.execution;
  const bool has_deep_halo =
      execution.halo_ms > kMaxShallowHaloMs && execution.halo_ms < kCompleteHaloMs;
  // The demand is linear in the process count, and at most the estimate for fewer processes.
  const std::uint64_t process_memory_bytes = estimate.get_process_memory_bytes(process_count);
  return {options.process_count,
          options.machine_count,
          useful_count,
          estimate.cluster_disk_bytes,
          estimate.get_memory_bytes(process_count) - process_count * process_memory_bytes,
          process_memory_bytes,
          estimate.packet_events * kSecond / static_cast<double>(scenario.duration_ns),
          has_deep_halo ? std::nullopt : execution.get_forced_replication(),
          resolve_time_ranges(scenario, options),
          estimate.checkpoint_bytes,
          estimate.divisible_memory_bytes,
          options.uses_mirrors};
}

SizedRun size_run(const Scenario& scenario, RunOptions options) {
  RouteProfile routes = measure_profile_without_plugins(scenario);
  const RunEstimate estimate = estimate_run(scenario, routes);
  options.execution.may_replicate = estimate.divisible_memory_bytes <= kMaxReplicatedMemoryBytes;
  options.execution.may_idle_owners = !options.process_count;
  return {std::move(routes), create_demand(scenario, estimate, options), options.execution};
}

/// Returns `call()`. If the leader refuses `run` only for its output, adds settings that would fit.
auto call_with_output_advice(LeaderConnection& leader, const Scenario& scenario,
                             const SizedRun& run, const auto& call) {
  const auto has_room = [&](std::uint64_t disk_bytes) {
    RunDemand demand = run.demand;
    demand.disk_bytes = disk_bytes;
    try {
      leader.call_leader(CheckLayoutRequest{demand, /*requires_fit=*/true});
      return true;
    } catch (const InputError&) {
      return false;
    }
  };
  try {
    return call();
  } catch (const InputError& error) {
    if (has_room(run.demand.disk_bytes) || !has_room(0)) throw;
    throw InputError(
        "{}. {}", error.what(),
        suggest_smaller_output(scenario, run.routes, has_room, &RunEstimate::cluster_disk_bytes));
  }
}

}  // namespace

ClusterClient::ClusterClient(const std::filesystem::path& cluster_file,
                             std::function<bool()> is_interrupted)
    : leader_(std::make_unique<LeaderConnection>(cluster_file, std::move(is_interrupted))) {}

ClusterClient::~ClusterClient() = default;

SubmittedRun ClusterClient::submit_run(const LoadedScenario& loaded, const RunOptions& options,
                                       RunTags tags, const std::string& idempotency_key,
                                       const RunStart& start) {
  const Scenario& scenario = loaded.scenario;
  validate_run(scenario, options);
  // A request would carry U+FFFD for each invalid byte, so that different keys became equal.
  if (nlohmann::json::parse(encode_json(idempotency_key)) != idempotency_key)
    throw InputError("--key: expected UTF-8 text");
  const Bytes bundle = encode_input_bundle(loaded.bundle);
  if (bundle.size() > kMaxMessageBytes) {
    throw InputError("the scenario's files have {} bytes; the upload limit is {}", bundle.size(),
                     kMaxMessageBytes);
  }
  const SizedRun run = size_run(scenario, options);
  tags.seed = scenario.seed;
  tags.settings.erase("seed");
  for (auto& [key, value] : tags.settings) {
    if (value.size() > kMaxSettingBytes) value.replace(kMaxSettingBytes, value.size(), "...");
  }
  std::optional<std::uint64_t> deleted_run_count;
  if (!idempotency_key.empty())
    deleted_run_count = leader_->call_leader(CountDeletedRunsRequest{idempotency_key});
  Manifest manifest = create_initial_manifest(loaded);
  manifest.keep_epochs = choose_keep_epochs(scenario, options);
  manifest.origin = start.origin;
  SubmitRunRequest request{
      idempotency_key.empty() ? std::to_string(generate_nonce()) : idempotency_key,
      scenario.name,
      run.demand,
      run.execution,
      scenario.get_epoch_count(),
      std::move(manifest),
      std::move(tags),
      deleted_run_count};
  if (start.parent && !start.parent->get_run_id().empty())
    request.parent = {start.parent->get_run_id(), start.inheritance, scenario.epoch_ns};
  return {call_with_output_advice(*leader_, scenario, run,
                                  [&] { return leader_->call_leader(request, bundle); }),
          run.demand};
}

std::optional<std::string> ClusterClient::check_layout(const RunDemand& demand) {
  return leader_->call_leader(CheckLayoutRequest{demand});
}

void ClusterClient::check_run_fits(const Scenario& scenario, const RunOptions& options) {
  const SizedRun run = size_run(scenario, options);
  call_with_output_advice(*leader_, scenario, run, [&] {
    leader_->call_leader(CheckLayoutRequest{run.demand, /*requires_fit=*/true});
  });
}

RunStatus ClusterClient::get_run_status(const std::string& run_id) {
  return leader_->query_statuses({run_id}).at(0);
}

std::vector<RunStatus> ClusterClient::list_runs(const RunFilter& filter) {
  std::vector<RunStatus> statuses;
  RunStatusRequest request{
      .filter = filter, .max_count = kRunsPerPage, .includes_unfinished = false};
  for (bool has_more = true; has_more;) {
    std::vector<RunStatus> page = leader_->query_statuses(request);
    has_more = page.size() == request.max_count;
    if (has_more) request.end_run_id = page.front().id;
    std::move(page.rbegin(), page.rend(), std::back_inserter(statuses));
  }
  std::ranges::reverse(statuses);
  return statuses;
}

std::vector<RunStatus> ClusterClient::list_recent_runs(const RunFilter& filter) {
  return leader_->query_statuses({.filter = filter});
}

std::vector<RunStatus> ClusterClient::find_runs(const std::vector<std::string>& run_ids) {
  if (run_ids.empty()) return {};
  return leader_->query_statuses({.run_ids = run_ids});
}

RunStatus ClusterClient::wait_for_run(const std::string& run_id, const StatusObserver& observer) {
  for (RunStatus status{.id = run_id};;) {
    try {
      status = leader_->query_statuses({.run_id = run_id, .waits_for_end = true}).at(0);
    } catch (const UnavailableError& error) {
      status.state = RunState::kHalted;
      status.reason = error.what();
    } catch (const InputError& error) {
      // The id is valid, so the cause is a later event, such as a deletion.
      throw Error("cannot wait for run {} any longer: {}", run_id, error.what());
    }
    if (!observer(status) || status.has_ended()) return status;
  }
}

TimeNs ClusterClient::fetch_run(const std::string& run_id,
                                const std::filesystem::path& output_directory, FetchMode mode,
                                bool includes_checkpoints) {
  get_run_status(run_id);  // An unknown run must not create the directory.
  return download_run(*leader_, run_id, output_directory, mode, includes_checkpoints);
}

bool ClusterClient::cancel_run(const std::string& run_id, const RunFilter& filter) {
  return leader_->call_leader(CancelRunRequest{run_id, /*deletes_data=*/false, filter});
}

bool ClusterClient::delete_run(const std::string& run_id, const RunFilter& filter) {
  return leader_->call_leader(CancelRunRequest{run_id, /*deletes_data=*/true, filter});
}

std::optional<RunProfile> ClusterClient::find_run_profile(const std::string& run_id) {
  return leader_->call_leader(RunProfileRequest{run_id});
}

std::string ClusterClient::collect_logs(const std::string& run_id) {
  std::string text;
  for (const auto& [node_name, log] : leader_->call_leader(CollectLogsRequest{run_id})) {
    std::istringstream lines(log);
    for (std::string line; std::getline(lines, line);)
      text += fmt::format("{}: {}\n", node_name, line);
  }
  return text;
}

}  // namespace orbitwarp
