// Lets the planner thread end a stage while the workers execute it. docs/checkpoints.md has the
// safety argument.
#pragma once

#include <algorithm>
#include <atomic>
#include <span>

#include "parallel/sync/machine_bus.h"

namespace orbitwarp {

/// The latest time to which a worker has asked to advance.
struct alignas(kCacheLineBytes) TimeClaim {
  std::atomic<TimeNs> time_ns = 0;
};

inline TimeNs get_latest_claim_ns(std::span<const TimeClaim> claims) {
  TimeNs latest_ns = 0;
  for (const TimeClaim& claim : claims) latest_ns = std::max(latest_ns, claim.time_ns.load());
  return latest_ns;
}

/// The end of one stage, in shared memory.
///
/// A worker publishes its claim and then reads the limit. The planner publishes a limit and then
/// reads the claims. With sequentially consistent atomics, one of them sees the other.
class alignas(kCacheLineBytes) StageEnd {
 public:
  /// Precedes the publication of the stage. `limit_ns` acts like that of set_limit.
  void reset(TimeNs end_ns, TimeNs limit_ns) {
    end_ns_ = end_ns;
    limit_ns_ = limit_ns;
  }

  /// It can still decrease, but only to a time that no worker has reached.
  TimeNs get_end_ns() const { return end_ns_; }

  /// Returns `time_ns`, or the end of the stage if that is earlier. The worker may advance to the
  /// result.
  TimeNs claim_time_ns(TimeClaim& claim, TimeNs time_ns, Waiter& waiter) const {
    const TimeNs earlier_ns = claim.time_ns.load(std::memory_order_relaxed);
    if (time_ns > earlier_ns) claim.time_ns = time_ns;
    waiter.wait_until(kPlanTopic, [&] { return std::min(time_ns, get_end_ns()) < limit_ns_; });
    const TimeNs end_ns = get_end_ns();
    if (time_ns <= end_ns) return time_ns;
    claim.time_ns = end_ns;
    return end_ns;
  }

  /// Makes the workers wait before `limit_ns`, and returns the earliest time at which the stage can
  /// end. release_limit must follow.
  TimeNs set_limit(TimeNs limit_ns, std::span<const TimeClaim> claims) {
    limit_ns_ = limit_ns;
    return std::max(limit_ns, get_latest_claim_ns(claims) + 1);
  }

  /// `end_ns` is at least the result of set_limit. The caller must then notify kPlanTopic.
  void release_limit(TimeNs end_ns) {
    end_ns_ = std::min(end_ns, get_end_ns());
    limit_ns_ = kInfiniteTime;
  }

 private:
  std::atomic<TimeNs> end_ns_ = 0;
  std::atomic<TimeNs> limit_ns_ = kInfiniteTime;
};

}  // namespace orbitwarp
