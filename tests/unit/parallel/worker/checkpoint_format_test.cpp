#include "parallel/worker/checkpoint_format.h"

#include <gtest/gtest.h>

#include "engine/core/snapshot.h"
#include "parallel/sync/frame.h"

namespace orbitwarp {
namespace {

constexpr Epoch kEpoch = 5;
constexpr CheckpointPosition kPosition{kEpoch, 70};

Bytes make_snapshot_records() {
  Bytes records;
  SnapshotWriter writer([&](NodeId, ByteView record) { records.append(record); });
  for (NodeId node = 0; node < 4; ++node) {
    writer.write_record(node, SnapshotKind::kPacket,
                        [&](Bytes& payload) { payload.append(9 * node, 'p'); });
  }
  return records;
}

Bytes make_checkpoint() {
  return encode_checkpoint_header(kPosition) +
         encode_checkpoint_chunk(CheckpointChunkKind::kPlanner, "planner") +
         encode_checkpoint_chunk(CheckpointChunkKind::kSnapshots, make_snapshot_records());
}

Bytes read_snapshots(ByteView checkpoint, CheckpointPosition position = kPosition) {
  Bytes records;
  for_each_checkpoint_chunk(checkpoint, position, CheckpointChunkKind::kSnapshots,
                            [&](ByteView content) { records.append(content); });
  return records;
}

/// Decodes every truncation and every single-bit change of `input`, and returns how many threw
/// Error. Any other exception, or a sanitizer report, fails the test.
std::size_t count_refused_mutations(const Bytes& input,
                                    const std::function<void(ByteView)>& decode) {
  std::size_t refused_count = 0;
  for (std::size_t bit = 0; bit < 8 * input.size(); ++bit) {
    Bytes changed = input;
    changed[bit / 8] ^= 1 << bit % 8;
    for (const Bytes& mutation : {changed, input.substr(0, bit / 8)}) {
      try {
        decode(mutation);
      } catch (const Error&) {
        ++refused_count;
      }
    }
  }
  return refused_count;
}

TEST(CheckpointFormat, ReturnsTheChunksOfOneKind) {
  EXPECT_EQ(read_snapshots(make_checkpoint()), make_snapshot_records());
}

TEST(CheckpointFormat, RefusesAnotherTime) {
  EXPECT_THROW(read_snapshots(make_checkpoint(), {kEpoch + 1, kPosition.offset_ns}), Error);
  EXPECT_THROW(read_snapshots(make_checkpoint(), {kEpoch, 0}), Error);
}

TEST(Decoders, SurviveMutatedInput) {
  EXPECT_GT(
      count_refused_mutations(make_checkpoint(), [](ByteView input) { read_snapshots(input); }), 0);
  Bytes stream;
  append_frame(stream, {FrameKind::kSnapshots, kEpoch, make_snapshot_records()});
  EXPECT_GT(count_refused_mutations(stream,
                                    [](ByteView input) {
                                      for_each_frame(input, [](const Frame& frame) {
                                        for_each_snapshot_record(
                                            frame.payload, [&](const SnapshotRecord& record) {
                                              EXPECT_LE(record.bytes.end(), frame.payload.end());
                                            });
                                      });
                                    }),
            0);
}

}  // namespace
}  // namespace orbitwarp
