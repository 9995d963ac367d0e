#pragma once

#include <vector>

#include "parallel/sync/machine_bus.h"
#include "parallel/worker/checkpoint_format.h"
#include "parallel/worker/state_comparison.h"

namespace orbitwarp {

/// Buffers a worker's share of a checkpoint, so that compressing it does not delay the hand-off.
class CheckpointWriter {
 public:
  void add_record(ByteView record) {
    constexpr std::size_t kChunkBytes = 1 << 20;
    if (chunks_.empty() || chunks_.back().size() >= kChunkBytes) chunks_.emplace_back();
    chunks_.back().append(record);
  }

  /// Makes the next checkpoint one that have_equal_states can compare.
  void set_highest_packets(std::vector<std::uint64_t> keys) { highest_keys_ = std::move(keys); }

  /// `epoch` ends at the checkpoint. Returns this worker's share of the state digest, if it is
  /// comparable.
  std::uint64_t send_to_collector(const MachineBus& bus, PartitionIndex worker, Epoch epoch) {
    const auto send_chunk = [&](CheckpointChunkKind kind, ByteView content) {
      bus.send_to_collector(
          worker, {FrameKind::kCheckpointChunk, epoch, encode_checkpoint_chunk(kind, content)});
    };
    const auto highest_keys = std::exchange(highest_keys_, std::nullopt);
    if (highest_keys)
      send_chunk(CheckpointChunkKind::kHighestPackets, view_range_bytes(*highest_keys));
    std::uint64_t digest = 0;
    for (const Bytes& chunk : std::exchange(chunks_, {})) {
      if (highest_keys) digest += hash_canonical_records(chunk);
      send_chunk(CheckpointChunkKind::kSnapshots, chunk);
    }
    return digest;
  }

 private:
  std::vector<Bytes> chunks_;
  std::optional<std::vector<std::uint64_t>> highest_keys_;
};

}  // namespace orbitwarp
