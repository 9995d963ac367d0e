#include "tools/profile/profile.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "run/directory_lock.h"
#include "tools/compare/run_files.h"

namespace orbitwarp {
namespace {

using Json = nlohmann::ordered_json;

/// Restarts limit a run if they cost this share of its time, and more than its slowest machine.
constexpr double kMinFaultShare = 0.1;

constexpr std::array<std::pair<const char*, PhaseTimes EpochPhases::*>, 5> kEpochPhases = {
    {{"planning", &EpochPhases::planning},
     {"execution", &EpochPhases::execution},
     {"handoff", &EpochPhases::handoff},
     {"checkpoint", &EpochPhases::checkpoint},
     {"commit", &EpochPhases::commit}}};

template <typename Value>
Json describe_optional(const std::optional<Value>& value) {
  return value ? Json(*value) : Json();
}

Json describe_text(const std::string& text) { return text.empty() ? Json() : Json(text); }

Json describe_times(const CategoryTimes& times) {
  Json json;
  for (std::size_t index = 0; index < kTimeCategoryCount; ++index)
    json[kTimeCategoryNames[index]] = round_to_microseconds(std::max(times.seconds[index], 0.0));
  return json;
}

Json describe_phase(const std::optional<PhaseTimes>& times) {
  if (!times) return nullptr;
  return {{"half_s", times->half_s},
          {"p90_s", times->p90_s},
          {"all_s", times->all_s},
          {"last_machine", times->last_machine}};
}

const char* get_start_kind(const RunProfile& profile, std::size_t index) {
  if (index == 0) return "start";
  const bool follows_omitted = index == 1 && profile.omitted_generation_count > 0;
  return profile.generations[index].follows_gap || follows_omitted ||
                 !profile.generations[index - 1].failure.empty()
             ? "restart"
             : "resume";
}

Json describe_dropped_copies(const GenerationProfile& generation) {
  Json list = Json::array();
  for (const auto& [machine, reason, time_s] : generation.dropped_copies)
    list.push_back({{"machine", machine}, {"reason", reason}, {"time_s", time_s}});
  return list;
}

Json describe_generations(const RunProfile& profile) {
  Json list = Json::array();
  for (const GenerationProfile& generation : profile.generations) {
    list.push_back({{"index", list.empty() ? 0 : list.size() + profile.omitted_generation_count},
                    {"kind", get_start_kind(profile, list.size())},
                    {"first_epoch", generation.first_epoch},
                    {"machines", generation.machine_count},
                    {"start_s", generation.start_s},
                    {"loading", describe_phase(generation.loading)},
                    {"planning", describe_phase(generation.planning)},
                    {"end_s", describe_optional(generation.end_s)},
                    {"failure", describe_text(generation.failure)},
                    {"failed_machine", describe_text(generation.failed_machine)},
                    {"lost_s", generation.lost_s},
                    {"follows_gap", generation.follows_gap},
                    {"mirrors", generation.mirrors},
                    {"dropped_copies", describe_dropped_copies(generation)}});
  }
  return list;
}

Json describe_epochs(const RunProfile& profile) {
  Json list = Json::array();
  for (const EpochPhases& epoch : profile.epochs) {
    Json json = {{"epoch", epoch.epoch}, {"generation", epoch.generation}};
    for (const auto& [name, member] : kEpochPhases) json[name] = describe_phase(epoch.*member);
    json["segment_worker_s"] = describe_times(epoch.workers);
    json["limiting_machine"] = describe_text(epoch.limiting_machine);
    json["limiting_cause"] = describe_text(epoch.limiting_cause);
    list.push_back(std::move(json));
  }
  return list;
}

/// For each phase of the epochs: the time from 90% to all, and the machine that caused most of it.
Json describe_tails(const RunProfile& profile) {
  Json json = Json::object();
  if (profile.epochs.empty()) return json;
  for (const auto& [name, member] : kEpochPhases) {
    std::vector<double> tails_s;
    std::map<std::string, std::size_t> last_counts;
    for (const EpochPhases& epoch : profile.epochs) {
      tails_s.push_back(round_to_microseconds((epoch.*member).all_s - (epoch.*member).p90_s));
      ++last_counts[(epoch.*member).last_machine];
    }
    std::ranges::sort(tails_s);
    const auto& [machine, count] =
        *std::ranges::max_element(last_counts, {}, [](const auto& entry) { return entry.second; });
    json[name] = {{"median_s", tails_s[tails_s.size() / 2]},
                  {"max_s", tails_s.back()},
                  {"most_often_last", machine},
                  {"last_count", count}};
  }
  return json;
}

/// The machines that waited least come first.
Json describe_machines(const MachineUsages& machines) {
  std::map<std::string, double> awaited_s;
  std::vector<const MachineUsages::value_type*> order;
  for (const auto& machine : machines) {
    if (machine.second.wall_s > 0) order.push_back(&machine);
    for (const auto& [peer, waiting_s] : machine.second.waiting_by_peer_s)
      awaited_s[peer] += waiting_s;
  }
  std::ranges::stable_sort(order, std::greater(), [](const auto* machine) {
    return machine->second.busiest_worker.get_occupied_s() / machine->second.wall_s;
  });
  Json list = Json::array();
  for (const auto* machine : order) {
    const auto& [name, usage] = *machine;
    const std::optional<double> work_s = get_work_per_event_s(usage);
    list.push_back({{"name", name},
                    {"wall_s", usage.wall_s},
                    {"cores", std::round(100 * usage.core_s / usage.wall_s) / 100},
                    {"packet_events", usage.packet_events},
                    {"ns_per_event", work_s ? Json(1e9 * *work_s) : Json()},
                    {"occupied_s", usage.busiest_worker.get_occupied_s()},
                    {"worker_s", describe_times(usage.workers)},
                    {"busiest_worker_s", describe_times(usage.busiest_worker)},
                    {"waiting_by_peer_s", usage.waiting_by_peer_s},
                    {"awaited_s", awaited_s[name]},
                    {"planner_s", usage.planner_s},
                    {"machine_process_cpu_s", usage.machine_process_cpu_s}});
  }
  return list;
}

/// The events up to the simulated time, without those that a restart has discarded.
std::uint64_t count_useful_events(const RunProfile& profile) {
  const GenerationProfile& last = profile.generations.back();
  std::uint64_t executed_count = 0;
  for (const auto& [name, usage] : profile.machines) executed_count += usage.packet_events;
  for (const auto& [name, mirror_name] : last.mirrors) {
    if (profile.machines.contains(name) && profile.machines.contains(mirror_name)) {
      executed_count -= std::min(profile.machines.at(name).packet_events,
                                 profile.machines.at(mirror_name).packet_events);
    }
  }
  const bool keeps_progress = last.failure.empty() && !profile.has_time_ranges;
  return profile.earlier_packet_events +
         std::max(last.committed_packet_events, keeps_progress ? executed_count : 0);
}

/// The wall time if the useful events were spread evenly over the cores, and nothing else took any.
Json describe_limit(const RunProfile& profile, const MachineUsages& machines) {
  std::vector<double> costs_s;
  double core_s = 0;
  for (const auto& [name, usage] : machines) {
    core_s += usage.core_s;
    if (const std::optional<double> cost_s = get_work_per_event_s(usage))
      costs_s.push_back(*cost_s);
  }
  const std::uint64_t event_count = count_useful_events(profile);
  if (costs_s.empty() || event_count == 0) return nullptr;
  const double core_count = core_s / profile.get_executing_s();
  std::ranges::sort(costs_s);
  const double cost_s = costs_s[(costs_s.size() - 1) / 2];
  return {{"wall_s", static_cast<double>(event_count) * cost_s / core_count},
          {"packet_events", event_count},
          {"ns_per_event", 1e9 * cost_s},
          {"cores", core_count}};
}

double sum_lost_time_s(const RunProfile& profile) {
  double lost_s = profile.omitted_lost_s;
  for (const GenerationProfile& generation : profile.generations) lost_s += generation.lost_s;
  return lost_s;
}

Json describe_bottleneck(const RunProfile& profile, MachineUsages machines) {
  remove_busier_copies(machines, profile.generations.back().mirrors);
  std::optional<Bottleneck> bottleneck = find_bottleneck(machines);
  std::map<std::string, double> lost_by_machine_s;
  double fault_s = 0;
  for (std::size_t index = 1; index < profile.generations.size(); ++index) {
    const GenerationProfile& failed = profile.generations[index - 1];
    if (failed.failure.empty()) continue;
    lost_by_machine_s[failed.failed_machine] += profile.generations[index].lost_s;
    fault_s += profile.generations[index].lost_s;
  }
  if (fault_s > kMinFaultShare * profile.elapsed_s &&
      (!bottleneck || fault_s > bottleneck->excess_s)) {
    const auto& [machine, lost_s] = *std::ranges::max_element(
        lost_by_machine_s, {}, [](const auto& entry) { return entry.second; });
    bottleneck = {machine, "fault",
                  fmt::format("the restarts after its failures cost {:.1f} s", lost_s)};
  }
  if (!bottleneck) return nullptr;
  return {{"machine", describe_text(bottleneck->machine)},
          {"cause", bottleneck->cause},
          {"evidence", bottleneck->evidence}};
}

/// A killed run leaves its writer directory behind, but no longer updates its profile.
bool is_being_written(const std::filesystem::path& run_directory) {
  constexpr std::chrono::seconds kMaxFileAge(10);
  return has_writer_directory(run_directory) &&
         std::ranges::any_of(
             std::array{kProfileFileName, kManifestFileName}, [&](const char* name) {
               const std::filesystem::path path = run_directory / name;
               return exists(path) &&
                      std::chrono::file_clock::now() - last_write_time(path) < kMaxFileAge;
             });
}

/// The totals of run.json, which count stalls as part of the other categories.
void add_run_json_totals(const std::filesystem::path& run_directory, Json& description) {
  const auto add_totals = [&](const nlohmann::json& totals) {
    const auto get_s = [&](const char* key) { return totals.at(key).get<double>(); };
    description["worker_s"] = {{"computing", get_s("events_s")},
                               {"handoff", get_s("handoff_s")},
                               {"output", get_s("output_s") + get_s("checkpoint_s")},
                               {"waiting", get_s("waiting_s")}};
  };
  RunFiles(run_directory).visit_run_json([](const nlohmann::json&) {}, add_totals);
}

}  // namespace

Json describe_profile(const RunStatus& status, const std::optional<RunProfile>& profile) {
  Json json = {{"state", get_state_name(status.state)},
               {"duration_ns", status.duration_ns},
               {"simulated_ns", status.simulated_ns},
               {"committed_ns", status.committed_ns},
               {"restarts", status.restarts}};
  for (const char* key : {"wall_s", "lost_s", "limit", "limited_by", "worker_s"})
    json[key] = nullptr;
  for (const char* key : {"generations", "epochs", "machines"}) json[key] = Json::array();
  json["tails"] = Json::object();
  if (!profile) return json;

  const MachineUsages machines = profile->sum_machine_usages();
  CategoryTimes totals;
  for (const auto& [name, usage] : machines) totals.add_times(usage.workers);
  json.update({{"wall_s", profile->elapsed_s},
               {"lost_s", sum_lost_time_s(*profile)},
               {"limit", describe_limit(*profile, machines)},
               {"limited_by", describe_bottleneck(*profile, machines)},
               {"worker_s", describe_times(totals)},
               {"generations", describe_generations(*profile)},
               {"epochs", describe_epochs(*profile)},
               {"machines", describe_machines(machines)},
               {"tails", describe_tails(*profile)}});
  return json;
}

Json describe_directory_profile(const std::filesystem::path& run_directory) {
  const Manifest manifest = read_manifest(run_directory);
  const std::optional<RunProfile> profile = read_run_profile(run_directory);
  const bool is_running = !manifest.is_finished() && is_being_written(run_directory);
  Json description = describe_profile(
      {.state = is_running ? RunState::kRunning : RunState::kFinished,
       .committed_ns = manifest.committed_ns,
       .simulated_ns = std::max(manifest.committed_ns, profile ? profile->simulated_ns : 0),
       .duration_ns = manifest.duration_ns,
       .restarts = manifest.execution.restarts},
      profile);
  if (!is_running && !manifest.is_finished()) description["state"] = "unfinished";
  if (!profile && manifest.committed_ns > 0) {
    description["wall_s"] = manifest.execution.wall_s;
    add_run_json_totals(run_directory, description);
  }
  return description;
}

}  // namespace orbitwarp
