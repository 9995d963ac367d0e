#include "parallel/worker/state_comparison.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <future>

#include "base/grouped_values.h"
#include "base/hash.h"
#include "base/parallel.h"
#include "engine/core/snapshot.h"
#include "engine/core/stored_event.h"
#include "parallel/worker/checkpoint_format.h"
#include "results/trace/records.h"

namespace orbitwarp {
namespace {

template <typename Visit>
void for_each_canonical_record(ByteView records, Visit visit) {
  for_each_snapshot_record(records, [&](const SnapshotRecord& record) {
    const SnapshotKind kind = record.get_content_kind();
    if (kind != SnapshotKind::kFlowEndpoints && kind != SnapshotKind::kSingleFlowEndpoint)
      visit(record);
  });
}

Bytes concatenate_chunks(ByteView checkpoint, Epoch epoch, CheckpointChunkKind kind) {
  Bytes content;
  for_each_checkpoint_chunk(checkpoint, {epoch}, kind, [&](ByteView chunk) { content += chunk; });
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

struct CanonicalState {
  CanonicalState(ByteView checkpoint, Epoch epoch)
      : planner_state(concatenate_chunks(checkpoint, epoch, CheckpointChunkKind::kPlanner)),
        highest_packets(
            concatenate_chunks(checkpoint, epoch, CheckpointChunkKind::kHighestPackets)),
        chunks(read_checkpoint_chunks(checkpoint, {epoch}, CheckpointChunkKind::kSnapshots)) {
    const auto enumerate_records = [&](auto emit) {
      for (const Bytes& chunk : chunks)
        for_each_canonical_record(chunk,
                                  [&](const auto& record) { emit(record.node, record.bytes); });
    };
    enumerate_records([&](NodeId node, ByteView) { node_count = std::max(node_count, node + 1); });
    records = group_values<ByteView>(node_count, enumerate_records);
  }

  std::span<const ByteView> sort_records(NodeId node) {
    const auto group =
        std::span(records.values).subspan(records.offsets[node], records[node].size());
    std::ranges::sort(group);
    return group;
  }

  /// Whether the packet in `record`, if any, and its echo would count as reordered.
  std::array<bool, 2> predict_reordering(ByteView record) const {
    ByteReader reader(record);
    if (reader.read_value<SnapshotHeader>().kind != SnapshotKind::kPacket) return {};
    const std::uint64_t key = reader.read_value<StoredEvent>().key;
    return {highest_packets.is_reordered(key), highest_packets.is_reordered(key | 1)};
  }

  Bytes planner_state;
  HighestPackets highest_packets;
  std::vector<Bytes> chunks;
  NodeId node_count = 0;
  /// By node. They point into `chunks`.
  GroupedValues<ByteView> records;
};

}  // namespace

std::uint64_t hash_canonical_records(ByteView records) {
  std::uint64_t digest = 0;
  for_each_canonical_record(
      records, [&](const SnapshotRecord& record) { digest += hash_bytes(record.bytes); });
  return digest;
}

bool have_equal_states(Epoch epoch, ByteView first_checkpoint, ByteView second_checkpoint) {
  auto decoding =
      std::async(std::launch::async, [&] { return CanonicalState(second_checkpoint, epoch); });
  CanonicalState first(first_checkpoint, epoch);
  CanonicalState second = decoding.get();
  if (first.planner_state != second.planner_state || first.node_count != second.node_count)
    return false;
  const auto are_equal = [&](ByteView record, ByteView other) {
    return record == other && first.predict_reordering(record) == second.predict_reordering(other);
  };
  std::atomic<bool> is_equal = true;
  run_in_chunks(first.node_count, [&](NodeId node) {
    if (!std::ranges::equal(first.sort_records(node), second.sort_records(node), are_equal))
      is_equal = false;
  });
  return is_equal;
}

}  // namespace orbitwarp
