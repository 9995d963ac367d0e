// The load on transmitters, from the saved link counters.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "results/summary/run_reader.h"

namespace orbitwarp {

struct TransmitterId {
  NodeId from_node = 0;
  /// kNoNode for a downlink that terminals share.
  NodeId to_node = 0;
  /// With `[beams]`, the cell of such a downlink.
  CellId cell = kNoCell;

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares with 0
  auto operator<=>(const TransmitterId&) const = default;
};

/// The transmitter that serves one direction of a link.
TransmitterId get_transmitter_id(const Scenario& catalog, const LinkRecord& link, NodeId sender);

/// Such as "Paris (1590) -> main-3-7 (73)", "main-3-7 (73) shared downlink" or
/// "main-3-7 (73) downlink to cell 885010".
std::string format_transmitter(const Scenario& catalog, TransmitterId id);

/// One transmitter in one epoch.
struct TransmitterRecord {
  TransmitterId id;
  /// For a shared downlink, whose links may differ, the nominal rate.
  std::int64_t rate_bps = 0;
  LinkCounters counters;
  double utilization = 0;
};

/// The transmitters that sent, dropped or delayed a packet in `epoch`, sorted by id.
std::vector<TransmitterRecord> list_transmitters(const Scenario& catalog, Epoch epoch,
                                                 std::span<const LinkRecord> links);

/// One transmitter in all committed epochs.
struct TransmitterTotals {
  TransmitterId id;
  std::uint64_t drops = 0;
  /// From the first to the last epoch with a drop.
  EpochRange drop_epochs;
  TimeNs max_queue_ns = 0;
  double peak_utilization = 0;
  /// The first epoch with `max_queue_ns`, and the first with `peak_utilization`.
  Epoch max_queue_epoch = 0;
  Epoch peak_epoch = 0;
  /// In `peak_epoch`.
  std::int64_t rate_bps = 0;
};

/// The transmitters with traffic in `epochs`, sorted by decreasing drops and then by decreasing
/// queue. Of a large run, only the `max_count` with the most drops and as many with the longest
/// queues.
std::vector<TransmitterTotals> rank_transmitters(const RunReader& reader, unsigned thread_count,
                                                 EpochRange epochs,
                                                 std::size_t max_count = 1 << 15);

}  // namespace orbitwarp
