#include "engine/partition/attachment_table.h"

#include "base/errors.h"

namespace orbitwarp {

void AttachmentTable::attach(Event& packet, ByteView content) {
  if (free_indices_.empty()) {
    free_indices_.push_back(attachments_.size());
    attachments_.emplace_back();
  }
  packet.words[0] = free_indices_.back();
  free_indices_.pop_back();
  get_attachment(packet) = content;
}

void AttachmentTable::export_fragments(const Event& packet, ReceiverIndex receiver,
                                       Outbox& outbox) {
  for (ByteView remaining = get_attachment(packet); !remaining.empty();) {
    Event fragment{.time_ns = packet.time_ns,
                   .node = packet.node,
                   .kind = EventKind::kFragment,
                   .created_ns = packet.created_ns,
                   .key = packet.key};
    fragment.size_bytes =
        remaining.copy(reinterpret_cast<char*>(fragment.words.data()), sizeof fragment.words);
    remaining.remove_prefix(fragment.size_bytes);
    outbox.add(receiver, view_bytes(fragment));
  }
}

void AttachmentTable::import_fragment(const Event& fragment) {
  imported_fragments_[get_arrival_id(fragment)] +=
      view_bytes(fragment.words).substr(0, fragment.size_bytes);
}

void AttachmentTable::attach_fragments(Event& packet) {
  const auto entry = imported_fragments_.extract(get_arrival_id(packet));
  const ByteView content = entry ? entry.mapped() : ByteView();
  if (packet.is_flow_packet() && content.size() != sizeof(PacketHeader)) {
    throw Error("an imported routing header has {} bytes; expected {}", content.size(),
                sizeof(PacketHeader));
  }
  attach(packet, content);
}

}  // namespace orbitwarp
