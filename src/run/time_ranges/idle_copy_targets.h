#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

namespace orbitwarp {

/// Distributes copies over the machines that run no range. Receiving a copy stalls a machine's
/// workers: see journal/time-ranges.md.
class IdleCopyTargets {
 public:
  void set_idle_machines(std::set<std::string> names) { idle_names_ = std::move(names); }

  /// Returns a machine other than `holder` that has capacity, which release_target frees.
  std::optional<std::string> acquire_target(const std::string& holder) {
    std::optional<std::string> target;
    for (const std::string& name : idle_names_) {
      const Usage& usage = usages_[name];
      if (name == holder || usage.active_count == kMaxActiveCount) continue;
      if (!target || usage.get_rank() < usages_[*target].get_rank()) target = name;
    }
    if (target) ++usages_[*target].active_count;
    return target;
  }

  void release_target(const std::string& name, bool has_stored) {
    --usages_[name].active_count;
    usages_[name].stored_count += has_stored ? 1 : -1;
  }

 private:
  static constexpr int kMaxActiveCount = 2;

  struct Usage {
    int active_count = 0;
    /// Less the failed copies. A machine with a fast network completes more.
    int stored_count = 0;

    std::pair<int, int> get_rank() const { return {active_count, -stored_count}; }
  };

  std::set<std::string> idle_names_;
  std::map<std::string, Usage> usages_;
};

}  // namespace orbitwarp
