// The state of nodes at an epoch boundary, as a sequence of records keyed by node. Handover,
// migration, replication and checkpoints all move these records, in any order.
#pragma once

#include <functional>

#include "base/byte_stream.h"
#include "orbitwarp/types.h"

namespace orbitwarp {

/// The numeric values are stored in checkpoints.
enum class SnapshotKind : std::uint8_t {
  kPacketSources,
  kFlowEndpoints,
  kTransmitter,
  kForwardingState,
  kPacket,
  kControlPacket,
  kRouterAgent,
};

struct SnapshotHeader {
  NodeId node : 24;
  SnapshotKind kind : 8;
  std::uint32_t payload_bytes;
};
static_assert(sizeof(SnapshotHeader) == 8);

struct SnapshotRecord {
  NodeId node;
  SnapshotKind kind;
  /// The header and the payload.
  ByteView bytes;

  ByteView get_payload() const { return bytes.substr(sizeof(SnapshotHeader)); }
};

/// Frames records and passes each to a sink.
class SnapshotWriter {
 public:
  using Sink = std::function<void(NodeId node, ByteView record)>;

  explicit SnapshotWriter(Sink sink) : sink_(std::move(sink)) {}

  void write_record(const SnapshotRecord& record) { sink_(record.node, record.bytes); }

  /// `append_payload(Bytes&)` appends the payload of the record.
  template <typename AppendPayload>
  void write_record(NodeId node, SnapshotKind kind, AppendPayload append_payload) {
    record_.resize(sizeof(SnapshotHeader));
    append_payload(record_);
    const SnapshotHeader header{node, kind,
                                static_cast<std::uint32_t>(record_.size() - sizeof header)};
    std::memcpy(record_.data(), &header, sizeof header);
    sink_(node, record_);
  }

 private:
  Sink sink_;
  Bytes record_;
};

/// True for a site that stays in its worker, and whose records nothing else needs.
using KeepsSite = std::function<bool(NodeId site)>;

/// Calls `visit(SnapshotRecord)` for each record in `records`.
template <typename Visit>
void for_each_snapshot_record(ByteView records, Visit visit) {
  for (ByteReader reader(records); !reader.is_empty();) {
    const auto header = ByteReader(reader).read_value<SnapshotHeader>();
    visit(SnapshotRecord{header.node, header.kind,
                         reader.read_bytes(sizeof header + header.payload_bytes)});
  }
}

}  // namespace orbitwarp
