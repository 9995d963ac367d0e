// The cores on which the calling thread may run.
#pragma once

#include <sched.h>

#include "base/errors.h"

namespace orbitwarp {

inline cpu_set_t get_thread_affinity() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) != 0) throw_system_error("sched_getaffinity");
  return cores;
}

inline void set_thread_affinity(const cpu_set_t& cores) {
  if (sched_setaffinity(0, sizeof cores, &cores) != 0) throw_system_error("sched_setaffinity");
}

/// Keeps only `count` cores, from the one that has `index` among those of the current affinity.
inline void pin_thread(unsigned index, unsigned count = 1) {
  cpu_set_t cores = get_thread_affinity();
  for (unsigned core = 0, rank = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && rank++ - index >= count) CPU_CLR(core, &cores);
  }
  set_thread_affinity(cores);
}

}  // namespace orbitwarp
