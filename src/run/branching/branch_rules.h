// Which keys a branch may change. See docs/branching.md.
#pragma once

#include "run/branching/parent_run.h"

namespace orbitwarp {

/// Rewrites the overrides of a branch so that those of the schemes and samples act from its time
/// on.
class OverrideScheduler {
 public:
  OverrideScheduler(const LoadedScenario& parent, TimeNs at_ns);

  /// `assignment` is `KEY=VALUE`.
  std::string rewrite_override(const std::string& assignment) const;
  /// The override that adds a `[[schedule]]` table, if any of `assignments` needs it. It must
  /// precede them.
  std::vector<std::string> list_prefix_overrides(const std::vector<std::string>& assignments) const;

 private:
  TimeNs at_ns_;
  /// The index of the added table.
  std::size_t table_index_ = 0;
};

/// `time_ns` as a value of a scenario's key in seconds.
std::string format_time_setting(TimeNs time_ns);

/// Sets the inheritance and the restriction of `branch`. Throws InputError, with the key and the
/// reason, unless it is known to equal `parent` before `at_ns`.
void derive_inheritance(const LoadedScenario& parent, TimeNs at_ns, DerivedRun& branch);

/// Throws InputError unless `parent` has saved `at_ns`. The default is its committed time.
TimeNs resolve_branch_time(const ParentRun& parent, std::optional<TimeNs> at_ns);

/// The run that continues `parent` from `at_ns` on, with the `KEY=VALUE` `changes`.
DerivedRun plan_branch(std::shared_ptr<const ParentRun> parent, std::optional<TimeNs> at_ns,
                       const std::vector<std::string>& changes);

}  // namespace orbitwarp
