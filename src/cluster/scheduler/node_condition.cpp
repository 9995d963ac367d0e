#include "cluster/scheduler/node_condition.h"

#include <fmt/format.h>

#include <cmath>
#include <vector>

namespace orbitwarp {
namespace {

/// The width of a class, as a share of a run's wall time.
constexpr double kDelayClassWidth = 0.03;
/// A stall stops all machines of a run, but a slower machine only gets less of its work.
constexpr double kSlowdownWeight = 0.25;
/// The least values for which a node is named as slow.
constexpr double kMinSlowStallShare = 0.1;
constexpr double kMinSlowSlowdown = 1.5;
/// The hypervisor takes less from all nodes of one host alike.
constexpr double kMinPausedShare = 0.3;

}  // namespace

double NodeCondition::get_delay() const {
  return compute_stall_delay(stall_share) + kSlowdownWeight * (slowdown - 1) +
         excess_round_trip_s * kSecond / kTypicalLookaheadNs;
}

int NodeCondition::get_delay_class() const {
  return static_cast<int>(std::lround(get_delay() / kDelayClassWidth));
}

NodeCondition NodeCondition::exclude_contention() const {
  const double paused_share = stall_share - preempted_share;
  if (!is_measured || paused_share < kMinPausedShare) return {};
  return {.stall_share = paused_share, .is_measured = true};
}

std::string NodeCondition::describe_slowness() const {
  std::vector<std::string> reasons;
  if (is_unresponsive)
    reasons.emplace_back("it did not answer a probe in time");
  else if (stall_share >= kMinSlowStallShare)
    reasons.push_back(fmt::format("its cores stall {:.0f}% of the time", 100 * stall_share));
  if (slowdown >= kMinSlowSlowdown)
    reasons.push_back(fmt::format("it computes {:.1f} times as long as the median node", slowdown));
  if (excess_round_trip_tail_s > 0) {
    reasons.push_back(fmt::format(
        "a tenth of its round trips are over {:.1f} ms longer than those of the median node",
        1e3 * excess_round_trip_tail_s));
  } else if (excess_round_trip_s > 0) {
    reasons.push_back(fmt::format("its round trip is {:.1f} ms longer than that of the median node",
                                  1e3 * excess_round_trip_s));
  }
  return fmt::to_string(fmt::join(reasons, "; "));
}

}  // namespace orbitwarp
