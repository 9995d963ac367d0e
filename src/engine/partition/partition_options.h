#pragma once

#include <algorithm>
#include <cstdint>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// Constant during a generation.
struct PartitionOptions {
  /// False if another process records the output of the same nodes.
  bool records_output = true;
  /// See PacketEndBuffer.
  std::size_t max_buffered_ends = 1;
  /// All workers of a run record their ends at the multiples of this within an epoch.
  TimeNs recording_interval_ns = kInfiniteTime;
  /// See LoadSampler.
  std::uint64_t load_sample_period = 1;
  /// For the passes over the sources and over the packets' ends.
  unsigned max_thread_count = 1;
  /// Only for `plugin test` on one process: an agent's object outlasts an epoch boundary, so its
  /// undeclared members are not reset.
  bool retains_agents = false;

  unsigned choose_thread_count(std::size_t packet_count) const {
    // A millisecond or more of work, which outweighs starting a thread.
    constexpr std::size_t kMinPacketsPerThread = 1 << 16;
    return std::clamp<std::size_t>(packet_count / kMinPacketsPerThread, 1, max_thread_count);
  }
};

}  // namespace orbitwarp
