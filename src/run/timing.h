// The timeouts of failure detection. They affect progress, never a result, and no clock is ever
// compared with that of another machine.
#pragma once

#include "base/concurrency.h"

namespace orbitwarp {

/// A process or node that has sent nothing for this long is *unresponsive*, and its runs are
/// halted.
inline constexpr Milliseconds kHeartbeatTimeout = 1500ms;
/// The runs of a node whose daemon has not answered for this long replay without it. The daemon has
/// a higher CPU priority than the workers, so load does not delay it as it does them.
inline constexpr Milliseconds kUnreachableTimeout = 3s;
/// After this long a process or node is *lost*: its runs replay, and output of which it held the
/// last copy is recomputed.
inline constexpr Milliseconds kLossTimeout = 10s;

inline double get_elapsed_s(SteadyClock::time_point start_time) {
  return std::chrono::duration<double>(SteadyClock::now() - start_time).count();
}

inline double convert_to_clock_s(SteadyClock::time_point time) {
  return std::chrono::duration<double>(time.time_since_epoch()).count();
}

inline bool has_elapsed(SteadyClock::time_point start_time, Milliseconds duration) {
  return SteadyClock::now() - start_time >= duration;
}

}  // namespace orbitwarp
