#include "base/available_memory.h"

#include <algorithm>
#include <fstream>
#include <string>

#include "base/cgroup_limits.h"
#include "base/errors.h"

namespace orbitwarp {

std::uint64_t get_available_memory_bytes() {
  std::ifstream meminfo("/proc/meminfo");
  for (std::string word; meminfo >> word && word != "MemAvailable:";) continue;
  std::uint64_t available_kib = 0;
  if (!(meminfo >> available_kib)) throw Error("cannot read MemAvailable from /proc/meminfo");
  return std::min(available_kib * 1024, read_cgroup_limits().memory_bytes);
}

}  // namespace orbitwarp
