// Which machine limits a run in an interval of wall time, and why.
#pragma once

#include <optional>

#include "parallel/machine/machine_usage.h"

namespace orbitwarp {

/// By machine name.
using MachineUsages = std::map<std::string, MachineUsage>;

struct Bottleneck {
  std::string machine;
  /// One of the causes that docs/profiling.md lists.
  std::string cause;
  /// A sentence with the figures that show the cause.
  std::string evidence;
  /// How much longer its busiest worker was occupied than that of the typical other machine.
  double excess_s = 0;
};

/// The machine whose busiest worker waits least is the one that the others wait for. Its cause is
/// the category in which it differs most from them. Returns nothing before the first measurement.
std::optional<Bottleneck> find_bottleneck(const MachineUsages& machines);

/// The work of `usage` per packet event, without stalls. Absent without events.
std::optional<double> get_work_per_event_s(const MachineUsage& usage);

/// Of two copies of a machine, the others wait only for the faster. `mirrors` has the pairs.
void remove_busier_copies(MachineUsages& machines,
                          const std::map<std::string, std::string>& mirrors);

}  // namespace orbitwarp
