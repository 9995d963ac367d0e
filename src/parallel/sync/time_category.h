#pragma once

#include <array>
#include <cstdint>

namespace orbitwarp {

/// What a worker's wall time is spent on. docs/profiling.md defines each.
enum class TimeCategory : std::uint8_t {
  kLoading,
  kPlanning,
  kComputing,
  kReplicating,
  kHandoff,
  kOutput,
  kSending,
  kDisk,
  kWaitingForWorkers,
  kWaitingForMachines,
  kWaitingForCommit,
  // A thread cannot see these two. UsageMeter subtracts them from the others.
  kPreempted,
  kStalled,
};

inline constexpr std::array kTimeCategoryNames = {"loading",
                                                  "planning",
                                                  "computing",
                                                  "replicating",
                                                  "handoff",
                                                  "output",
                                                  "sending",
                                                  "disk",
                                                  "waiting_for_workers",
                                                  "waiting_for_machines",
                                                  "waiting_for_commit",
                                                  "preempted",
                                                  "stalled"};
inline constexpr std::size_t kTimeCategoryCount = kTimeCategoryNames.size();

}  // namespace orbitwarp
