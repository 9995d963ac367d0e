// Attributes the saved drops of a run to nodes and transmitters. journal/explain.md has the rules.
#pragma once

#include <optional>
#include <vector>

#include "tools/explain/downtime_index.h"
#include "tools/export/transmitters.h"

namespace orbitwarp {

struct DropLocation {
  Outcome reason = Outcome::kQueueFull;
  NodeId node = 0;
  /// Empty if no transmitter causes `reason`, or if several of the node's may have.
  std::optional<TransmitterId> transmitter;
  /// For kNoRoute: the packet's source or destination, if it had no link.
  std::optional<NodeId> unlinked_site;
  /// True for packets from the flow's destination: acknowledgments and echoes.
  bool is_reverse = false;
  /// The failure or outage that caused the drops.
  std::optional<DowntimeId> downtime;

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares with 0
  auto operator<=>(const DropLocation&) const = default;
};

struct DropTotals {
  std::uint64_t packet_count = 0;
  /// The packets whose transmitter was chosen among several by the route of their flow.
  std::uint64_t inferred_count = 0;
  TimeNs first_ns = kInfiniteTime;
  TimeNs last_ns = 0;

  void merge(const DropTotals& other);
};

/// True if the packet had chosen a transmitter when it was dropped.
bool is_transmitter_drop(Outcome reason);

/// Covers the dropped packets of `epochs` and `flows` that have a record. Sorted by decreasing
/// count.
std::vector<std::pair<DropLocation, DropTotals>> locate_drops(const RunReader& reader,
                                                              EpochRange epochs, FlowRange flows,
                                                              const DowntimeIndex& downtimes);

}  // namespace orbitwarp
