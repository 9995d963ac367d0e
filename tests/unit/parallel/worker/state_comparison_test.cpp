#include "parallel/worker/state_comparison.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "engine/core/snapshot.h"
#include "engine/core/stored_event.h"
#include "parallel/worker/checkpoint_format.h"
#include "results/trace/records.h"

namespace orbitwarp {
namespace {

constexpr Epoch kEpoch = 3;
constexpr FlowId kFlow = 7;
constexpr PacketId kPacketInFlight = 20;

/// Only kPacket records and the first byte of kPart records are parsed, so an event serves as the
/// payload of every kind.
Bytes make_record(NodeId node, SnapshotKind kind, TimeNs time_ns) {
  Bytes bytes;
  SnapshotWriter([&](NodeId, ByteView record) {
    bytes = record;
  }).write_record(node, kind, [&](Bytes& payload) {
    append_value(payload,
                 StoredEvent{.time_ns = time_ns, .key = make_packet_key(kFlow, kPacketInFlight)});
  });
  return bytes;
}

struct State {
  std::vector<Bytes> records = {make_record(1, SnapshotKind::kPacket, 1),
                                make_record(1, SnapshotKind::kPacket, 2),
                                make_record(0, SnapshotKind::kTransmitter, 1)};
  Bytes planner = "planner";
  std::vector<std::uint64_t> highest_keys;

  Bytes encode_checkpoint() const {
    Bytes checkpoint = encode_checkpoint_header({kEpoch});
    for (const Bytes& record : records)
      checkpoint += encode_checkpoint_chunk(CheckpointChunkKind::kSnapshots, record);
    return checkpoint + encode_checkpoint_chunk(CheckpointChunkKind::kPlanner, planner) +
           encode_checkpoint_chunk(CheckpointChunkKind::kHighestPackets,
                                   view_range_bytes(highest_keys));
  }
  std::uint64_t compute_digest() const {
    return hash_canonical_records(std::accumulate(records.begin(), records.end(), Bytes()));
  }
};

bool are_equal(const State& first, const State& second) {
  return have_equal_states(kEpoch, first.encode_checkpoint(), second.encode_checkpoint());
}

TEST(StateComparison, IgnoresTheOrderOfRecords) {
  State reversed;
  std::ranges::reverse(reversed.records);
  EXPECT_TRUE(are_equal(State(), reversed));
  EXPECT_EQ(State().compute_digest(), reversed.compute_digest());
}

TEST(StateComparison, CoversEveryKindOfRecordButTheDetachedHistories) {
  // Kinds that are yet to be defined are covered too.
  for (int value = 0; value < 16; ++value) {
    const auto kind = static_cast<SnapshotKind>(value);
    State first;
    State second;
    first.records.push_back(make_record(5, kind, 100));
    const bool expects_equality = kind == SnapshotKind::kFlowEndpoints;
    EXPECT_EQ(are_equal(first, second), expects_equality) << value;
    second.records.push_back(make_record(5, kind, 101));
    EXPECT_EQ(are_equal(first, second), expects_equality) << value;
    EXPECT_EQ(first.compute_digest() == second.compute_digest(), expects_equality) << value;
  }
}

TEST(StateComparison, CoversThePlanner) {
  EXPECT_FALSE(are_equal(State(), State{.planner = "Planner"}));
}

TEST(StateComparison, CoversTheHighestPacketOnlyWhereItMakesOneReordered) {
  const auto make_state = [](FlowId flow, PacketId highest_packet) {
    return State{.highest_keys = {make_packet_key(flow, highest_packet)}};
  };
  EXPECT_TRUE(are_equal(State(), make_state(kFlow + 1, 1000)));
  EXPECT_TRUE(are_equal(State(), make_state(kFlow, kPacketInFlight - 2)));
  EXPECT_FALSE(are_equal(State(), make_state(kFlow, kPacketInFlight + 2)));
  // The echo of the packet in flight has the next id.
  EXPECT_TRUE(are_equal(State(), make_state(kFlow, kPacketInFlight - 1)));
  EXPECT_FALSE(are_equal(State(), make_state(kFlow, kPacketInFlight + 3)));
}

}  // namespace
}  // namespace orbitwarp
