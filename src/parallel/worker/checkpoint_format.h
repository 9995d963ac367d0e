// The content of a checkpoint object: a header, then compressed chunks. See docs/formats.md.
#pragma once

#include <functional>
#include <vector>

#include "base/bytes.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// The numeric values are stored.
enum class CheckpointChunkKind : std::uint8_t {
  /// Snapshot records.
  kSnapshots,
  /// The state of the planner. One object of a checkpoint has one such chunk.
  kPlanner,
  /// Only from a time range: the results of PartitionSimulator::detach_histories.
  kHighestPackets,
  /// Only within an epoch: what one machine has added to the totals of the EpochContext.
  kEpochTotals,
  /// Optional, in the object with kPlanner: LoadMeter::encode_flow_rates. It affects no result.
  kFlowRates,
};

/// The time of a checkpoint.
struct CheckpointPosition {
  /// The epoch that starts or continues from it.
  Epoch epoch = 0;
  /// Since the start of that epoch.
  TimeNs offset_ns = 0;
};

Bytes encode_checkpoint_header(CheckpointPosition position);
Bytes encode_checkpoint_chunk(CheckpointChunkKind kind, ByteView content);

/// Calls `visit` with the content of each chunk of `kind`. Throws Error if `object` is corrupt, or
/// belongs to another position, or to a later format or model version.
void for_each_checkpoint_chunk(ByteView object, CheckpointPosition position,
                               CheckpointChunkKind kind,
                               const std::function<void(ByteView)>& visit);
/// The same contents, decompressed on all cores.
std::vector<Bytes> read_checkpoint_chunks(ByteView object, CheckpointPosition position,
                                          CheckpointChunkKind kind);

}  // namespace orbitwarp
