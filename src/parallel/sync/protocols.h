// The two conservative protocols, explained in docs/synchronization.md.
#pragma once

#include <bit>

#include "parallel/placement/logical_process.h"
#include "parallel/placement/placement.h"
#include "parallel/sync/machine_bus.h"

namespace orbitwarp {

/// One worker during one epoch.
struct SyncContext {
  const MachineBus& bus;
  const Placement& placement;
  PartitionIndex worker;
  Waiter& waiter;
  LogicalProcess& process;
  /// Under null messages, a worker wakes all that wait for it at the multiples of this time, and
  /// leads no owner of its machine by more than five such intervals. It may be kInfiniteTime.
  TimeNs wakeup_interval_ns;
  /// A power of two. Under null messages, a replica may hold its events for the owners until it
  /// passes a multiple of this time, or ends the epoch.
  TimeNs holding_interval_ns = 1;
  /// For a worker with a core of its own, under null messages. With more steps, the events of one
  /// travel to other machines during the next.
  TimeNs steps_per_lookahead = 2;
  /// A multiple of get_max_step_unit_ns. Under null messages, the worker ends a step at each
  /// multiple of this time, and exports events only there, at horizons and at the ends of the
  /// stage. With 0, every step exports.
  TimeNs export_interval_ns = 0;
};

/// Keeps the reported progress moving, and lets a cut take effect soon.
inline constexpr TimeNs kMaxStepNs = 20 * kMillisecond;

/// Under null messages, the steps of each worker end at multiples of a power of two of at most
/// this.
constexpr TimeNs get_max_step_unit_ns(TimeNs machine_lookahead_ns) {
  return std::bit_floor<std::uint64_t>(machine_lookahead_ns / 64);
}

/// The end of the epoch, or its cut.
inline TimeNs get_stage_end_ns(const SyncContext& context) {
  return std::min(context.placement.slices.get_end_ns(), context.process.get_cut_ns());
}

struct SyncCounts {
  std::uint64_t rounds = 0;
  /// Promises made to other workers, with or without events.
  std::uint64_t promises = 0;
};

// Each executes all of the worker's events of the epoch. The process must have sent the packets
// that were queued across the boundary. All workers that depend on each other must use the same
// protocol. If the epoch is cut, each stops there, and returns once the process has received all
// events that others sent before the cut.

/// Chandy-Misra-Bryant: executes up to the least safe time of the neighbors' promises.
SyncCounts run_null_message_protocol(const SyncContext& context);

/// YAWNS: executes up to the safe time of the earliest event anywhere, found by a reduction.
SyncCounts run_window_protocol(const SyncContext& context);

}  // namespace orbitwarp
