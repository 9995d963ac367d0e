#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "engine/calendar_queue.h"
#include "engine/outbox.h"

namespace orbitwarp {

/// The bytes of packets that do not fit their Event: the content of a control packet, or the
/// routing header of a packet with a payload. They cross to another partition as events of kind
/// kFragment, which precede their packet.
class AttachmentTable {
 public:
  explicit AttachmentTable(const CalendarQueue& queue) : queue_(queue) {}

  /// `packet` is in the pool of the queue. The result is valid until the next call, and has an
  /// unspecified value unless `packet.has_attachment`.
  Bytes& get_attachment(const Event& packet);

  void export_fragments(const Event& packet, ReceiverIndex receiver, Outbox& outbox);
  void import_fragment(const Event& fragment);
  /// Gives `packet` the fragments that preceded it.
  void attach_fragments(const Event& packet);

 private:
  /// The time, key and node of an arrival.
  using ArrivalId = std::tuple<TimeNs, std::uint64_t, NodeId>;
  static ArrivalId get_arrival_id(const Event& event) {
    return {event.time_ns, event.key, NodeId{event.node}};
  }

  const CalendarQueue& queue_;
  /// By slot of the pool.
  std::vector<Bytes> attachments_;
  /// A frame can end between the fragments of a packet, and frames of other senders can follow it.
  std::map<ArrivalId, Bytes> imported_fragments_;
};

}  // namespace orbitwarp
