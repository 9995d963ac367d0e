#pragma once

#include <vector>

#include "sync/machine_bus.h"
#include "worker/checkpoint_format.h"

namespace orbitwarp {

/// Buffers a worker's share of a checkpoint, so that compressing it does not delay the hand-off.
class CheckpointWriter {
 public:
  void add_record(ByteView record) {
    constexpr std::size_t kChunkBytes = 1 << 20;
    if (chunks_.empty() || chunks_.back().size() >= kChunkBytes) chunks_.emplace_back();
    chunks_.back().append(record);
  }

  /// `epoch` ends at the checkpoint.
  void send_to_collector(const MachineBus& bus, Epoch epoch) {
    for (const Bytes& chunk : std::exchange(chunks_, {})) {
      bus.send_to_collector({FrameKind::kCheckpointChunk, epoch,
                             encode_checkpoint_chunk(CheckpointChunkKind::kSnapshots, chunk)});
    }
  }

 private:
  std::vector<Bytes> chunks_;
};

}  // namespace orbitwarp
