// Replaces src/base/concurrency.cpp. Each Thread is a coroutine that runs until it waits, and the
// clock jumps to the next deadline, so a seed determines every interleaving.
#pragma once

#include <cstdint>

#include "base/concurrency.h"

namespace orbitwarp {

/// The threads of one simulated machine. A new thread joins the group of its creator.
struct ThreadGroup {
  /// None of its threads runs before this time.
  SteadyClock::time_point resume_time;
};

/// Restarts the clock and the random numbers. No Thread may exist.
void reset_simulation(std::uint64_t seed);

/// Moves the calling thread to `group`, which may be null, and returns its previous group.
ThreadGroup* enter_thread_group(ThreadGroup* group);

/// Uniform in [0, count).
std::uint64_t draw_index(std::uint64_t count);

inline Milliseconds draw_duration(Milliseconds limit) {
  return Milliseconds(draw_index(limit.count()));
}

void sleep_for(SteadyClock::duration duration);

}  // namespace orbitwarp
