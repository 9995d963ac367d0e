#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "engine/core/snapshot.h"

namespace orbitwarp {
namespace {

TEST(SnapshotParts, LargePayloadsAreJoinedFromPartsInAnyOrder) {
  constexpr std::size_t kLimit = SnapshotWriter::kMaxPayloadBytes;
  std::vector<Bytes> records;
  SnapshotWriter writer([&](NodeId, ByteView record) { records.emplace_back(record); });
  std::map<std::pair<NodeId, SnapshotKind>, Bytes> expected;
  for (const std::size_t size : {kLimit, kLimit + 1, 2 * kLimit}) {
    for (const SnapshotKind kind : {SnapshotKind::kPacketSources, SnapshotKind::kFlowEndpoints}) {
      const NodeId node = expected.size() / 2;
      Bytes& content = expected[{node, kind}] = Bytes(size, static_cast<char>(kind));
      content.front() = 'f';
      content.back() = 'b';
      writer.write_record(node, kind, [&](Bytes& payload) { payload += content; });
    }
  }
  ASSERT_EQ(records.size(), 10U);
  std::ranges::shuffle(records, std::mt19937(1));

  SnapshotAssembler assembler;
  decltype(expected) actual;
  for (const Bytes& bytes : records) {
    for_each_snapshot_record(bytes, [&](const SnapshotRecord& record) {
      const std::optional<Bytes> payload = record.kind == SnapshotKind::kPart
                                               ? assembler.add_part(record)
                                               : Bytes(record.get_payload());
      if (payload) actual[{record.node, record.get_content_kind()}] += *payload;
    });
  }
  EXPECT_TRUE(actual == expected);
}

}  // namespace
}  // namespace orbitwarp
