#include "results/summary/run_json.h"

#include "results/summary/json_ratio.h"

namespace orbitwarp {
namespace {

using Json = nlohmann::ordered_json;

Json describe_lookahead(TimeNs lookahead_ns) {
  return lookahead_ns < kInfiniteTime ? Json(lookahead_ns) : Json();
}

/// The values that add up over epochs.
Json describe_profile_sums(const EpochProfile& profile) {
  Json json = {{"migrated_satellites", profile.migrated_satellites},
               {"rounds", profile.rounds},
               {"machine_rounds", profile.machine_rounds},
               {"null_messages", profile.null_messages},
               {"executed_events", profile.owner_events},
               {"halo_events", profile.halo_events}};
  for (std::size_t phase = 0; phase < EpochProfile::kPhaseNames.size(); ++phase) {
    json[EpochProfile::kPhaseNames[phase]] = profile.phase_microseconds[phase] / 1e6;
  }
  return json;
}

Json describe_profile(Epoch epoch, const EpochProfile& profile) {
  const Json worker_lookahead = describe_lookahead(profile.worker_lookahead_ns);
  const Json machine_lookahead = describe_lookahead(profile.machine_lookahead_ns);
  const double mean_load = profile.owner_events / std::max<double>(profile.workers, 1);
  Json json = {
      {"epoch", epoch},
      {"workers", profile.workers},
      {"halo_workers", profile.halo_workers},
      {"lookahead_ns", machine_lookahead.is_null() ? worker_lookahead : machine_lookahead},
      {"worker_lookahead_ns", worker_lookahead},
      {"machine_lookahead_ns", machine_lookahead},
      {"load_imbalance", describe_ratio(profile.busiest_owner_events, mean_load)},
      {"time_imbalance", describe_ratio(profile.busiest_owner_microseconds * profile.workers,
                                        profile.owner_microseconds)},
      {"split_routers", profile.split_routers},
      {"machine_load_imbalance", describe_ratio(profile.busiest_machine_events * profile.machines,
                                                profile.machines > 0 ? profile.owner_events : 0)},
      {"load_over_least_possible",
       describe_ratio(profile.busiest_owner_events,
                      std::max<double>(mean_load, profile.busiest_router_events))},
      {"halo_share",
       describe_ratio(profile.halo_events, profile.owner_events + profile.halo_events)}};
  json.update(describe_profile_sums(profile));
  return json;
}

}  // namespace

Bytes format_epoch_profile(Epoch epoch, const EpochProfile& profile) {
  return describe_profile(epoch, profile).dump();
}

Bytes format_run_totals(const RunInfo& info, std::span<const EpochProfile> profiles,
                        std::uint64_t packet_events) {
  EpochProfile sums;
  for (EpochProfile profile : profiles) {
    // merge() keeps the greater round counts.
    profile.rounds += sums.rounds;
    profile.machine_rounds += sums.machine_rounds;
    sums.merge(profile);
  }
  const double work_ratio = 1 + sums.halo_events / std::max<double>(sums.owner_events, 1) +
                            info.discarded_packet_events / std::max<double>(packet_events, 1);
  const bool is_replicated = std::ranges::any_of(profiles, [](const EpochProfile& profile) {
    return profile.halo_events > 0 && profile.machine_lookahead_ns >= kInfiniteTime;
  });
  const ExecutionMode mode =
      std::max(info.mode, is_replicated ? ExecutionMode::kReplicated : ExecutionMode::kPartitioned);
  Json json = {{"format_version", kRunJsonFormatVersion},
               {"mode", get_mode_name(mode)},
               {"work_ratio", work_ratio},
               {"machine_lookahead_ns", describe_lookahead(sums.machine_lookahead_ns)},
               {"processes", info.processes},
               {"machines", info.machines},
               {"mirrors", info.mirrors},
               {"wall_s", info.wall_s},
               {"restarts", info.restarts}};
  json.update(describe_profile_sums(sums));
  json["epochs"] = Json::array();
  return json.dump(2) + '\n';
}

void write_run_json(const RunInfo& info, std::span<const EpochProfile> profiles,
                    std::uint64_t packet_events, const ByteSink& sink) {
  const Bytes text = format_run_totals(info, profiles, packet_events);
  const std::size_t epochs_offset = text.rfind(']');
  sink(ByteView(text).substr(0, epochs_offset));
  // Each epoch is formatted by itself, on one line: a tree of 100,000 epochs would take 200 MB.
  for (Epoch epoch = 0; epoch < profiles.size(); ++epoch)
    sink((epoch == 0 ? "\n    " : ",\n    ") + format_epoch_profile(epoch, profiles[epoch]));
  sink(ByteView(text).substr(epochs_offset));
}

}  // namespace orbitwarp
