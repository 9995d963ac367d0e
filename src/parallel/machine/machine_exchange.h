#pragma once

#include <algorithm>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "base/compression.h"
#include "base/serialization.h"
#include "parallel/placement/node_map.h"
#include "parallel/sync/frame.h"

namespace orbitwarp {

/// Carries messages between the planner threads of two machines.
class MessageTransport {
 public:
  virtual ~MessageTransport() = default;

  /// Does not wait for the receiver, which is `frame.machine`.
  virtual void send_message(const Frame& frame) = 0;
  /// Blocks until the payload of that message has arrived.
  virtual Bytes receive_message(FrameKind kind, Epoch epoch, MachineIndex sender) = 0;
};

/// What the planner threads exchange in each epoch. Values for all machines follow a tree whose
/// root is the first machine, so no machine exchanges them with more than kMaxChildCount + 1
/// others. All machines must make the same calls in the same order.
class MachineExchange {
 public:
  static constexpr std::uint32_t kMaxChildCount = 8;

  MachineExchange(const MachineLayout& layout, MessageTransport& transport);

  /// Replaces `value` by that of the first machine.
  template <typename Value>
  void broadcast_value(FrameKind kind, Epoch epoch, Value& value) {
    const Bytes payload = broadcast_payload(kind, epoch, is_root() ? encode_value(value) : Bytes());
    if (!is_root()) value = decode_value<Value>(payload);
  }

  /// Returns the values by machine on the first machine, and none on the others.
  template <typename Value>
  std::vector<Value> gather_values(FrameKind kind, Epoch epoch, const Value& value) {
    return decode_values<Value>(gather_payloads(kind, epoch, encode_value(value)));
  }

  /// Returns the values by machine on every machine.
  template <typename Value>
  std::vector<Value> share_values(FrameKind kind, Epoch epoch, const Value& value) {
    return decode_values<Value>(share_payloads(kind, epoch, encode_value(value)));
  }

  /// Returns the values of `peers`, each of which must list this machine in turn.
  template <typename Value>
  std::vector<Value> exchange_with_peers(FrameKind kind, Epoch epoch, const Value& value,
                                         std::span<const MachineIndex> peers) {
    return decode_values<Value>(exchange_payloads(kind, epoch, encode_value(value), peers));
  }

  /// Sends each other machine its element of `values`, and calls `visit` with the one from each.
  template <typename Value>
  void exchange_with_all(FrameKind kind, Stage stage, std::vector<Value> values,
                         const std::function<void(const Value&)>& visit) {
    // In one order, all machines would send to the same one at once.
    for (MachineIndex offset = 1; offset < layout_.machine_count; ++offset) {
      const MachineIndex peer = (layout_.machine + offset) % layout_.machine_count;
      send_payload(kind, stage, encode_value(std::exchange(values.at(peer), {})), peer);
    }
    for (MachineIndex offset = layout_.machine_count - 1; offset > 0; --offset) {
      const MachineIndex peer = (layout_.machine + offset) % layout_.machine_count;
      visit(decode_value<Value>(transport_.receive_message(kind, stage, peer)));
    }
  }

 private:
  static Bytes encode_value(const auto& value) { return compress_bytes(serialize_values(value)); }
  template <typename Value>
  static Value decode_value(ByteView payload) {
    Value value{};
    deserialize_values(decompress_bytes(payload), value);
    return value;
  }
  template <typename Value>
  static std::vector<Value> decode_values(const std::vector<Bytes>& payloads) {
    std::vector<Value> values(payloads.size());
    std::ranges::transform(payloads, values.begin(), decode_value<Value>);
    return values;
  }

  bool is_root() const { return layout_.machine == 0; }
  MachineIndex get_parent() const { return (layout_.machine - 1) / kMaxChildCount; }
  void send_payload(FrameKind kind, Epoch epoch, ByteView payload, MachineIndex receiver);
  Bytes broadcast_payload(FrameKind kind, Epoch epoch, Bytes payload);
  std::vector<Bytes> gather_payloads(FrameKind kind, Epoch epoch, Bytes payload);
  std::vector<Bytes> share_payloads(FrameKind kind, Epoch epoch, Bytes payload);
  std::vector<Bytes> exchange_payloads(FrameKind kind, Epoch epoch, ByteView payload,
                                       std::span<const MachineIndex> peers);

  MachineLayout layout_;
  MessageTransport& transport_;
  std::vector<MachineIndex> children_;
};

}  // namespace orbitwarp
