// The runs of a sweep with `--at-s`, which branch from a common state.
#pragma once

#include <span>

#include "run/branching/branch_rules.h"
#include "tools/sweep/sweep_plan.h"
#include "tools/sweep/sweep_request.h"

namespace orbitwarp {

/// Turns the `--set` and `--vary` arguments of a sweep into the overrides of its runs.
class SweepOverrides {
 public:
  explicit SweepOverrides(const SweepRequest& request);

  /// Those that act from time 0, also in a sweep of branches.
  const std::vector<std::string>& get_base_overrides() const { return base_overrides_; }
  /// Those that all variants have. They start with the base overrides.
  const std::vector<std::string>& get_common_overrides() const { return common_overrides_; }
  /// The common overrides, and one for each of a variant's `assignments`.
  std::vector<std::string> list_overrides(const std::vector<std::string>& assignments) const;

 private:
  std::vector<std::string> base_overrides_;
  std::vector<std::string> common_overrides_;
  std::optional<OverrideScheduler> scheduler_;
};

/// One for each seed of `runs`, unless the sweep has a parent or no branches.
std::vector<SweepRun> list_warmups(const SweepRequest& request, std::span<const SweepRun> runs);

/// `loaded` is the scenario of `run`. A branch needs its warm-up to have ended.
RunStart find_sweep_start(const SweepRequest& request, const SweepRun& run,
                          const LoadedScenario& loaded);

}  // namespace orbitwarp
