#include "parallel/machine/machine_exchange.h"

#include <cereal/types/map.hpp>

namespace orbitwarp {

MachineExchange::MachineExchange(const MachineLayout& layout, MessageTransport& transport)
    : layout_(layout), transport_(transport) {
  const MachineIndex first_child = layout.machine * kMaxChildCount + 1;
  const MachineIndex end_child = std::min(first_child + kMaxChildCount, layout.machine_count);
  for (MachineIndex child = first_child; child < end_child; ++child) children_.push_back(child);
}

void MachineExchange::send_payload(FrameKind kind, Epoch epoch, ByteView payload,
                                   MachineIndex receiver) {
  transport_.send_message({kind, epoch, payload, static_cast<std::uint16_t>(receiver)});
}

Bytes MachineExchange::broadcast_payload(FrameKind kind, Epoch epoch, Bytes payload) {
  if (!is_root()) payload = transport_.receive_message(kind, epoch, get_parent());
  for (const MachineIndex child : children_) send_payload(kind, epoch, payload, child);
  return payload;
}

std::vector<Bytes> MachineExchange::gather_payloads(FrameKind kind, Epoch epoch, Bytes payload) {
  std::map<MachineIndex, Bytes> subtree_payloads;
  subtree_payloads[layout_.machine] = std::move(payload);
  for (const MachineIndex child : children_) {
    std::map<MachineIndex, Bytes> child_payloads;
    deserialize_values(transport_.receive_message(kind, epoch, child), child_payloads);
    subtree_payloads.merge(child_payloads);
  }
  if (!is_root()) {
    send_payload(kind, epoch, serialize_values(subtree_payloads), get_parent());
    return {};
  }
  std::vector<Bytes> payloads(layout_.machine_count);
  for (MachineIndex machine = 0; machine < payloads.size(); ++machine)
    payloads[machine] = std::move(subtree_payloads.at(machine));
  return payloads;
}

std::vector<Bytes> MachineExchange::share_payloads(FrameKind kind, Epoch epoch, Bytes payload) {
  std::vector<Bytes> payloads = gather_payloads(kind, epoch, std::move(payload));
  deserialize_values(broadcast_payload(kind, epoch, serialize_values(payloads)), payloads);
  return payloads;
}

std::vector<Bytes> MachineExchange::exchange_payloads(FrameKind kind, Epoch epoch, ByteView payload,
                                                      std::span<const MachineIndex> peers) {
  for (const MachineIndex peer : peers) send_payload(kind, epoch, payload, peer);
  std::vector<Bytes> payloads(peers.size());
  std::ranges::transform(peers, payloads.begin(), [&](MachineIndex peer) {
    return transport_.receive_message(kind, epoch, peer);
  });
  return payloads;
}

}  // namespace orbitwarp
