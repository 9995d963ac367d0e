#include "tools/sweep/sweep_branches.h"

#include <fmt/format.h>

#include <set>

#include "cluster/client/cluster_parent.h"

namespace orbitwarp {
namespace {

/// One level down, so that `compare` does not take it for a variant.
std::string format_warmup_name(std::uint64_t seed) { return fmt::format("warm-ups/seed{}", seed); }

}  // namespace

SweepOverrides::SweepOverrides(const SweepRequest& request)
    : base_overrides_(request.parent ? request.parent->list_model_overrides() : request.overrides),
      common_overrides_(base_overrides_) {
  if (!request.at_ns) return;
  scheduler_.emplace(load_scenario(request.scenario_file, base_overrides_), *request.at_ns);
  const std::vector changes = request.parent ? request.overrides : std::vector<std::string>();
  std::vector<std::string> assignments = changes;
  assignments.insert(assignments.end(), request.variations.begin(), request.variations.end());
  std::ranges::copy(scheduler_->list_prefix_overrides(assignments),
                    std::back_inserter(common_overrides_));
  common_overrides_ = list_overrides(changes);
}

std::vector<std::string> SweepOverrides::list_overrides(
    const std::vector<std::string>& assignments) const {
  std::vector<std::string> overrides = common_overrides_;
  for (const std::string& assignment : assignments)
    overrides.push_back(scheduler_ ? scheduler_->rewrite_override(assignment) : assignment);
  return overrides;
}

std::vector<SweepRun> list_warmups(const SweepRequest& request, std::span<const SweepRun> runs) {
  std::vector<SweepRun> warmups;
  if (!request.at_ns || request.parent) return warmups;
  std::set<std::uint64_t> seeds;
  for (const SweepRun& run : runs) {
    if (!seeds.insert(run.seed).second) continue;
    SweepRun warmup{
        .name = format_warmup_name(run.seed), .seed = run.seed, .overrides = run.base_overrides};
    const Scenario scenario = load_scenario(request.scenario_file, warmup.overrides).scenario;
    warmup.fork_epoch = *request.at_ns / scenario.epoch_ns;
    if (warmup.fork_epoch == 0) continue;
    // A run has no checkpoint at its end, and needs time to measure after its own warm-up.
    const TimeNs duration_ns =
        std::max(warmup.fork_epoch * scenario.epoch_ns, scenario.output.warmup_ns) + 1;
    warmup.overrides.push_back("duration_s=" + format_time_setting(duration_ns));
    warmup.fingerprint = compute_fingerprint(
        create_initial_manifest(load_scenario(request.scenario_file, warmup.overrides)));
    warmups.push_back(std::move(warmup));
  }
  return warmups;
}

RunStart find_sweep_start(const SweepRequest& request, const SweepRun& run,
                          const LoadedScenario& loaded) {
  if (run.fork_epoch > 0) return {.origin = {.fork_epoch = run.fork_epoch}};
  const std::filesystem::path warmup_directory =
      request.output_directory / format_warmup_name(run.seed);
  if (!request.at_ns || (!request.parent && !find_valid_manifest(warmup_directory))) return {};
  DerivedRun branch{loaded, {.parent = request.parent}};
  if (!request.parent)
    branch.start.parent =
        open_parent_run(warmup_directory, request.cluster_file, /*prefers_cluster=*/true);
  const ParentRun& parent = *branch.start.parent;
  derive_inheritance(load_scenario(parent.get_directory(), parent.list_model_overrides()),
                     *request.at_ns, branch);
  if (!branch.restriction.empty())
    fmt::print(stderr, "note: {}: {}\n", run.name, describe_start(branch));
  return branch.start;
}

}  // namespace orbitwarp
