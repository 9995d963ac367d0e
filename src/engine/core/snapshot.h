// The state of nodes at one time, as a sequence of records keyed by node. Handover,
// migration, replication and checkpoints all move these records, in any order.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <tuple>
#include <utility>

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
  /// A SnapshotPartHeader, and a part of the payload of a larger record.
  kPart,
  // `2 * flow + direction` of one endpoint of a divided router, and its share of the payload of
  // kPacketSources or kFlowEndpoints.
  kSinglePacketSource = 16,
  kSingleFlowEndpoint,
  /// Only within an epoch. It names its queue in the same way as a kTransmitter.
  kSetupBacklog = 32,
  kAccessLink = 48,
  /// The state of CoDel for a queue, or for one of its flow queues. It names the queue in the same
  /// way as a kTransmitter.
  kSubqueue,
};

constexpr bool is_single_endpoint(SnapshotKind kind) {
  return kind == SnapshotKind::kSinglePacketSource || kind == SnapshotKind::kSingleFlowEndpoint;
}

struct SnapshotHeader {
  NodeId node : 24;
  SnapshotKind kind : 8;
  std::uint32_t payload_bytes;
};
static_assert(sizeof(SnapshotHeader) == 8);

struct SnapshotPartHeader {
  /// Of the whole record.
  SnapshotKind kind : 8;
  std::uint64_t payload_bytes : 56;
  std::uint64_t offset : 36;
  /// 0 unless is_single_endpoint.
  std::uint64_t endpoint_id : 28;
};
static_assert(sizeof(SnapshotPartHeader) == 16);

struct SnapshotRecord {
  NodeId node;
  SnapshotKind kind;
  /// The header and the payload.
  ByteView bytes;

  ByteView get_payload() const { return bytes.substr(sizeof(SnapshotHeader)); }
  /// `kind`, or for a part that of the whole record.
  SnapshotKind get_content_kind() const {
    return kind == SnapshotKind::kPart
               ? ByteReader(get_payload()).read_value<SnapshotPartHeader>().kind
               : kind;
  }
  /// Empty unless the record, or the whole of a part, has the state of a single endpoint.
  std::optional<std::uint32_t> find_endpoint_id() const {
    if (!is_single_endpoint(get_content_kind())) return std::nullopt;
    ByteReader reader(get_payload());
    return kind == SnapshotKind::kPart
               ? static_cast<std::uint32_t>(reader.read_value<SnapshotPartHeader>().endpoint_id)
               : reader.read_value<std::uint32_t>();
  }
};

/// Frames records and passes each to a sink.
class SnapshotWriter {
 public:
  using Sink = std::function<void(NodeId node, ByteView record)>;

  /// A larger payload is written in parts, so that each record fits an inbox and a frame. A node
  /// has at most one such payload of each kind and endpoint.
  static constexpr std::size_t kMaxPayloadBytes = 4 << 20;

  explicit SnapshotWriter(Sink sink) : sink_(std::move(sink)) {}

  void write_record(const SnapshotRecord& record) { sink_(record.node, record.bytes); }

  /// `append_payload(Bytes&)` appends the payload of the record.
  template <typename AppendPayload>
  void write_record(NodeId node, SnapshotKind kind, AppendPayload append_payload) {
    record_.resize(sizeof(SnapshotHeader));
    append_payload(record_);
    if (record_.size() - sizeof(SnapshotHeader) > kMaxPayloadBytes) [[unlikely]] {
      return write_parts(node, kind);
    }
    finish_record(node, kind);
  }

 private:
  void write_parts(NodeId node, SnapshotKind kind) {
    const Bytes record = std::exchange(record_, {});
    const ByteView payload = ByteView(record).substr(sizeof(SnapshotHeader));
    const std::uint32_t endpoint_id =
        is_single_endpoint(kind) ? ByteReader(payload).read_value<std::uint32_t>() : 0;
    for (std::uint64_t offset = 0; offset < payload.size(); offset += kMaxPayloadBytes) {
      record_.resize(sizeof(SnapshotHeader));
      append_value(record_, SnapshotPartHeader{kind, payload.size(), offset, endpoint_id});
      record_ += payload.substr(offset, kMaxPayloadBytes);
      finish_record(node, SnapshotKind::kPart);
    }
  }

  void finish_record(NodeId node, SnapshotKind kind) {
    const SnapshotHeader header{node, kind,
                                static_cast<std::uint32_t>(record_.size() - sizeof header)};
    std::memcpy(record_.data(), &header, sizeof header);
    sink_(node, record_);
  }

  Sink sink_;
  Bytes record_;
};

/// Joins records of kind kPart, which may arrive in any order.
class SnapshotAssembler {
 public:
  /// Returns the payload of the whole record if `part` completes it.
  std::optional<Bytes> add_part(const SnapshotRecord& part) {
    ByteReader reader(part.get_payload());
    const auto header = reader.read_value<SnapshotPartHeader>();
    const ByteView content = reader.get_remaining();
    const Key key(part.node, SnapshotKind{header.kind}, std::uint64_t{header.endpoint_id});
    auto& [payload, received_bytes] = payloads_[key];
    payload.resize(header.payload_bytes);
    payload.replace(header.offset, content.size(), content);
    received_bytes += content.size();
    if (received_bytes < payload.size()) return std::nullopt;
    return std::move(payloads_.extract(key).mapped().first);
  }

 private:
  /// The node, the kind and the endpoint.
  using Key = std::tuple<NodeId, SnapshotKind, std::uint64_t>;

  /// Each with the number of its bytes that have arrived.
  std::map<Key, std::pair<Bytes, std::size_t>> payloads_;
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
