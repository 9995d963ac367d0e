#pragma once

#include <map>
#include <numeric>
#include <tuple>
#include <vector>

#include "engine/core/event.h"
#include "engine/core/outbox.h"
#include "orbitwarp/distributed.h"

namespace orbitwarp {

/// The bytes of packets that do not fit their Event: the content of a control packet, or the
/// routing header of a TCP packet. The first of Event::words is the index into this table. An
/// attachment crosses to another partition as events of kind kFragment, which precede their packet.
class AttachmentTable {
 public:
  /// Gives `packet` a new attachment.
  void attach(Event& packet, ByteView content);
  /// The result is valid until the next call of attach.
  Bytes& get_attachment(const Event& packet) { return attachments_[packet.words[0]]; }
  /// Takes each packet that ends or leaves the partition.
  void release(const Event& packet) {
    if (packet.has_attachment()) [[unlikely]] {
      free_indices_.push_back(packet.words[0]);
    }
  }

  PacketHeader get_routing_header(const Event& packet) {
    PacketHeader header{};
    if (!packet.has_routing_header) return header;
    const ByteView bytes =
        packet.has_attachment() ? get_attachment(packet) : view_bytes(packet.words);
    std::memcpy(&header, bytes.data(), sizeof header);
    return header;
  }
  void set_routing_header(Event& packet, const PacketHeader& header) {
    const bool has_header = std::reduce(header.begin(), header.end(), 0U, std::bit_or()) != 0;
    if (!has_header && !packet.has_routing_header) return;
    release(packet);
    packet.has_routing_header = has_header;
    if (!has_header) return;
    packet.has_source_route = false;
    if (packet.has_attachment()) return attach(packet, view_bytes(header));
    std::memcpy(&packet.words, &header, sizeof header);
  }

  void export_fragments(const Event& packet, ReceiverIndex receiver, Outbox& outbox);
  void import_fragment(const Event& fragment);
  /// Gives `packet` the fragments that preceded it.
  void attach_fragments(Event& packet);

 private:
  /// The time, key and node of an arrival.
  using ArrivalId = std::tuple<TimeNs, std::uint64_t, NodeId>;
  static ArrivalId get_arrival_id(const Event& event) {
    return {event.time_ns, event.key, NodeId{event.node}};
  }

  std::vector<Bytes> attachments_;
  std::vector<std::uint32_t> free_indices_;
  /// A frame can end between the fragments of a packet, and frames of other senders can follow it.
  std::map<ArrivalId, Bytes> imported_fragments_;
};

}  // namespace orbitwarp
