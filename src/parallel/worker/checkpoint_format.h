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
};

/// `epoch` is the one that starts from the checkpoint.
Bytes encode_checkpoint_header(Epoch epoch);
Bytes encode_checkpoint_chunk(CheckpointChunkKind kind, ByteView content);

/// Calls `visit` with the content of each chunk of `kind`. Throws Error if `object` is corrupt, or
/// belongs to another format version or epoch, or to a later model version.
void for_each_checkpoint_chunk(ByteView object, Epoch epoch, CheckpointChunkKind kind,
                               const std::function<void(ByteView)>& visit);
/// The same contents, decompressed on all cores.
std::vector<Bytes> read_checkpoint_chunks(ByteView object, Epoch epoch, CheckpointChunkKind kind);

}  // namespace orbitwarp
