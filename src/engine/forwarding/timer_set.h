#pragma once

#include <map>
#include <set>
#include <utility>

#include "orbitwarp/distributed.h"

namespace orbitwarp {

/// The pending timers of one router agent.
class TimerSet {
 public:
  void set_timer(TimerId timer, TimeNs expiry_ns) {
    cancel_timer(timer);
    expiries_ns_.emplace(timer, expiry_ns);
    order_.emplace(expiry_ns, timer);
  }

  void cancel_timer(TimerId timer) {
    if (const auto entry = expiries_ns_.extract(timer)) order_.erase({entry.mapped(), timer});
  }

  TimeNs get_next_expiry_ns() const {
    return order_.empty() ? kInfiniteTime : order_.begin()->first;
  }

  /// Removes the earliest timer, ties to the lowest id.
  TimerId take_next_timer() {
    const TimerId timer = order_.begin()->second;
    cancel_timer(timer);
    return timer;
  }

  void declare_state(StateArchive& archive) { archive(expiries_ns_, order_); }

 private:
  std::map<TimerId, TimeNs> expiries_ns_;
  std::set<std::pair<TimeNs, TimerId>> order_;
};

}  // namespace orbitwarp
