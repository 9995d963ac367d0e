#include "run/profile/run_profiler.h"

#include <algorithm>

#include "base/storage/json_fields.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxGenerationCount = 32;
constexpr std::size_t kMaxPeerCount = 8;
constexpr std::size_t kMaxFailureBytes = 200;
/// Several heartbeats.
constexpr double kMinSilenceS = 0.5;

/// When the workers could start, or else when the generation gave up.
double get_ready_s(const GenerationProfile& generation, double elapsed_s) {
  return generation.planning ? generation.planning->all_s : generation.end_s.value_or(elapsed_s);
}

void update_lost_time(RunProfile& profile, double elapsed_s) {
  if (profile.generations.size() < 2) return;
  const GenerationProfile& previous = profile.generations.end()[-2];
  GenerationProfile& last = profile.generations.back();
  last.lost_s = std::max(get_ready_s(last, elapsed_s) -
                             previous.saved_work_s.value_or(get_ready_s(previous, elapsed_s)),
                         0.0);
}

/// A failure's message can quote bytes that are not UTF-8, which JSON cannot hold.
std::string shorten_message(const std::string& message) {
  return nlohmann::json::parse(encode_json(message.substr(0, kMaxFailureBytes)));
}

}  // namespace

void RunProfiler::start_generation(const MachineJob& job, const std::optional<RunProfile>& stored) {
  const std::scoped_lock lock(mutex_);
  const bool follows_gap = profile_.generations.empty() && stored && !stored->generations.empty();
  if (follows_gap) {
    profile_ = *stored;
    origin_clock_s_ -= stored->elapsed_s;
    GenerationProfile& last = profile_.generations.back();
    needs_alignment_ = last.name == job.generation;
    if (needs_alignment_) return;
    last.end_s = last.end_s.value_or(stored->elapsed_s);
  }
  needs_alignment_ = false;
  if (!profile_.generations.empty()) archive_generation();
  // A recomputation repeats committed epochs.
  if (job.first_epoch == 0) profile_.earlier_packet_events = 0;
  profile_.generations.push_back({.name = job.generation,
                                  .first_epoch = job.first_epoch,
                                  .machine_count = static_cast<std::uint32_t>(job.machines.size()),
                                  .start_s = get_elapsed_s(),
                                  .follows_gap = follows_gap});
  for (const MachineInfo& machine : job.machines) {
    if (machine.mirror) profile_.generations.back().mirrors[machine.name] = machine.mirror->name;
  }
}

void RunProfiler::archive_generation() {
  update_lost_time(profile_, get_elapsed_s());
  profile_.earlier_packet_events += profile_.generations.back().committed_packet_events;
  profile_.earlier_wall_s = profile_.get_executing_s();
  profile_.earlier_machines = profile_.sum_machine_usages();
  for (auto& [name, usage] : profile_.earlier_machines) usage.keep_top_peers(kMaxPeerCount);
  profile_.machines.clear();
  silent_machine_.clear();
  if (profile_.generations.size() < kMaxGenerationCount) return;
  ++profile_.omitted_generation_count;
  profile_.omitted_lost_s += profile_.generations[1].lost_s;
  profile_.generations.erase(profile_.generations.begin() + 1);
}

void RunProfiler::record_progress(const Execution& execution) {
  const std::vector<MachineMeasurement> machines = execution.list_measurements();
  const std::vector<DroppedCopy> dropped_copies = execution.list_dropped_copies();
  RunStatus status;
  execution.update_status(status);
  const std::scoped_lock lock(mutex_);
  if (needs_alignment_) align_adopted_clock(machines);
  if (needs_alignment_) return;
  if (status.simulated_ns > 0) profile_.simulated_ns = status.simulated_ns;
  profile_.has_time_ranges = status.mode == ExecutionMode::kTimeRanges;
  std::map<std::string, double> loaded_times_s;
  std::map<std::string, double> planned_times_s;
  double max_silence_s = kMinSilenceS;
  silent_machine_.clear();
  for (const MachineMeasurement& machine : machines) {
    // After a failure, a machine process reports no usage.
    if (MachineUsage& usage = profile_.machines[machine.name]; machine.usage.wall_s >= usage.wall_s)
      usage = machine.usage;
    if (machine.loaded_s) loaded_times_s[machine.name] = get_run_time_s(*machine.loaded_s);
    if (machine.planned_s) planned_times_s[machine.name] = get_run_time_s(*machine.planned_s);
    if (machine.silence_s <= max_silence_s) continue;
    max_silence_s = machine.silence_s;
    silent_machine_ = machine.name;
  }
  GenerationProfile& generation = profile_.generations.back();
  for (const auto& [name, reason, clock_s] : dropped_copies) {
    // A leader that adopts the generation drops a missing copy again.
    if (std::ranges::count(generation.dropped_copies, name, &DroppedCopy::machine) == 0)
      generation.dropped_copies.push_back({name, shorten_message(reason), get_run_time_s(clock_s)});
  }
  const auto set_phase = [&](std::optional<PhaseTimes>& phase, const auto& times_s) {
    if (!phase && !machines.empty() && times_s.size() == machines.size())
      phase = summarize_phase(times_s);
  };
  set_phase(generation.loading, loaded_times_s);
  set_phase(generation.planning, planned_times_s);
}

void RunProfiler::align_adopted_clock(const std::vector<MachineMeasurement>& machines) {
  for (const MachineMeasurement& machine : machines) {
    const auto stored = profile_.machines.find(machine.name);
    if (stored == profile_.machines.end() || machine.usage.wall_s <= stored->second.wall_s)
      continue;
    // The machine's own clock ran through the change of the leader.
    origin_clock_s_ = convert_to_clock_s(SteadyClock::now()) -
                      (profile_.elapsed_s + machine.usage.wall_s - stored->second.wall_s);
    needs_alignment_ = false;
    return;
  }
}

void RunProfiler::record_commit(std::span<const CompleteSegment> segments,
                                const std::map<std::string, SteadyClock::time_point>& save_times) {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, double> save_times_s;
  for (const auto& [machine, time] : save_times)
    save_times_s[machine] = get_run_time_s(convert_to_clock_s(time));
  const PhaseTimes commit = summarize_phase(save_times_s);
  for (const CompleteSegment& segment : segments) record_segment(segment, commit);
  profile_.simulated_ns = std::max(profile_.simulated_ns, segments.back().shares.front().end_ns);
}

void RunProfiler::record_segment(const CompleteSegment& segment, const PhaseTimes& commit) {
  const auto summarize_shares = [&](const auto& get_clock_s) {
    std::map<std::string, double> times_s;
    for (const SegmentShare& share : segment.shares)
      times_s[share.node_name] = get_run_time_s(get_clock_s(share));
    return summarize_phase(times_s);
  };
  EpochPhases phases{
      .generation = static_cast<std::uint32_t>(profile_.omitted_generation_count +
                                               profile_.generations.size() - 1),
      .checkpoint = summarize_shares([](const SegmentShare& share) { return share.written_s; }),
      .commit = commit};
  GenerationProfile& generation = profile_.generations.back();
  MachineUsages usages;
  for (const SegmentShare& share : segment.shares) {
    generation.committed_packet_events += share.packet_events;
    phases.workers.add_times(share.usage.workers);
    usages[share.node_name] = share.usage;
  }
  generation.saved_work_s =
      summarize_shares([](const SegmentShare& share) { return share.executed_s; }).all_s;
  if (const std::optional<Bottleneck> bottleneck = find_bottleneck(usages)) {
    phases.limiting_machine = bottleneck->machine;
    phases.limiting_cause = bottleneck->cause;
  }

  const SegmentShare& first = segment.shares.front();
  std::erase_if(profile_.epochs,
                [&](const EpochPhases& stored) { return stored.epoch >= first.first_epoch; });
  for (std::size_t index = 0; index < first.epoch_times.size(); ++index) {
    const auto summarize_member = [&](double EpochTimes::*member) {
      return summarize_shares(
          [&](const SegmentShare& share) { return share.epoch_times.at(index).*member; });
    };
    phases.epoch = first.epoch_times[index].epoch;
    phases.planning = summarize_member(&EpochTimes::planned_s);
    phases.execution = summarize_member(&EpochTimes::executed_s);
    phases.handoff = summarize_member(&EpochTimes::handed_off_s);
    profile_.epochs.push_back(phases);
  }
}

void RunProfiler::end_generation(const std::optional<MachineFailed>& failure) {
  const std::scoped_lock lock(mutex_);
  if (profile_.generations.empty() || profile_.generations.back().end_s) return;
  GenerationProfile& generation = profile_.generations.back();
  generation.end_s = get_elapsed_s();
  if (!failure) return;
  generation.failure = shorten_message(failure->message);
  // A broken connection is reported by the machine that survived.
  const bool blames_peer =
      failure->kind == MachineFailed::Kind::kPeerLost && !silent_machine_.empty();
  generation.failed_machine = blames_peer ? silent_machine_ : failure->node_name;
}

std::optional<RunProfile> RunProfiler::get_profile() const {
  const std::scoped_lock lock(mutex_);
  if (profile_.generations.empty()) return std::nullopt;
  RunProfile profile = profile_;
  profile.elapsed_s = get_elapsed_s();
  update_lost_time(profile, profile.elapsed_s);
  for (auto& [name, usage] : profile.machines) usage.keep_top_peers(kMaxPeerCount);
  return profile;
}

}  // namespace orbitwarp
