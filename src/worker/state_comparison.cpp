#include "worker/state_comparison.h"

#include <algorithm>
#include <array>

#include "base/grouped_values.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "engine/snapshot.h"
#include "engine/stored_event.h"
#include "results/records.h"
#include "worker/checkpoint_format.h"

namespace orbitwarp {
namespace {

template <typename Visit>
void for_each_canonical_record(ByteView records, Visit visit) {
  for_each_snapshot_record(records, [&](const SnapshotRecord& record) {
    if (record.kind != SnapshotKind::kFlowEndpoints) visit(record);
  });
}

Bytes concatenate_chunks(ByteView checkpoint, Epoch epoch, CheckpointChunkKind kind) {
  Bytes content;
  for_each_checkpoint_chunk(checkpoint, epoch, kind, [&](ByteView chunk) { content += chunk; });
  return content;
}

/// The highest event key that each endpoint has received.
class HighestPackets {
 public:
  explicit HighestPackets(ByteView keys) {
    for (ByteReader reader(keys); !reader.is_empty();) {
      const auto key = reader.read_value<std::uint64_t>();
      if (get_endpoint(key) >= keys_.size()) keys_.resize(2 * get_endpoint(key) + 1);
      keys_[get_endpoint(key)] = key;
    }
  }

  bool is_reordered(std::uint64_t key) const {
    return get_endpoint(key) < keys_.size() && key < keys_[get_endpoint(key)];
  }

 private:
  static std::size_t get_endpoint(std::uint64_t key) {
    return 2 * (key >> kPacketIdBits) + key % 2;
  }

  std::vector<std::uint64_t> keys_;
};

Bytes encode_canonical_state(ByteView checkpoint, Epoch epoch) {
  const Bytes snapshots = concatenate_chunks(checkpoint, epoch, CheckpointChunkKind::kSnapshots);
  const HighestPackets highest(
      concatenate_chunks(checkpoint, epoch, CheckpointChunkKind::kHighestPackets));
  NodeId node_count = 0;
  for_each_canonical_record(snapshots, [&](const SnapshotRecord& record) {
    node_count = std::max(node_count, record.node + 1);
  });
  auto records = group_values<SnapshotRecord>(node_count, [&](auto emit) {
    for_each_canonical_record(snapshots,
                              [&](const SnapshotRecord& record) { emit(record.node, record); });
  });
  for (NodeId node = 0; node < node_count; ++node) {
    std::ranges::sort(records.values.begin() + records.offsets[node],
                      records.values.begin() + records.offsets[node + 1], {},
                      &SnapshotRecord::bytes);
  }

  const Bytes planner_state = concatenate_chunks(checkpoint, epoch, CheckpointChunkKind::kPlanner);
  Bytes state;
  state.reserve(planner_state.size() + snapshots.size() + 2 * records.values.size());
  append_value(state, planner_state.size());
  state += planner_state;
  for (const SnapshotRecord& record : records.values) {
    state += record.bytes;
    if (record.kind != SnapshotKind::kPacket) continue;
    const std::uint64_t key = ByteReader(record.get_payload()).read_value<StoredEvent>().key;
    append_value(state, highest.is_reordered(key));
    append_value(state, highest.is_reordered(key | 1));
  }
  return state;
}

}  // namespace

std::uint64_t hash_canonical_records(ByteView records) {
  std::uint64_t digest = 0;
  for_each_canonical_record(
      records, [&](const SnapshotRecord& record) { digest += hash_bytes(record.bytes); });
  return digest;
}

bool have_equal_states(Epoch epoch, ByteView first_checkpoint, ByteView second_checkpoint) {
  const std::array checkpoints = {first_checkpoint, second_checkpoint};
  std::array<Bytes, 2> states;
  run_in_parallel(states.size(), states.size(), [&](std::size_t index, unsigned) {
    states[index] = encode_canonical_state(checkpoints[index], epoch);
  });
  return states[0] == states[1];
}

}  // namespace orbitwarp
