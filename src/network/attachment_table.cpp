#include "network/attachment_table.h"

namespace orbitwarp {

Bytes& AttachmentTable::get_attachment(const Event& packet) {
  const std::size_t slot = queue_.get_slot(packet);
  if (slot >= attachments_.size()) attachments_.resize(slot + 1);
  return attachments_[slot];
}

void AttachmentTable::export_fragments(const Event& packet, ReceiverIndex receiver,
                                       Outbox& outbox) {
  for (ByteView remaining = get_attachment(packet); !remaining.empty();) {
    Event fragment{.time_ns = packet.time_ns,
                   .key = packet.key,
                   .created_ns = packet.created_ns,
                   .node = packet.node,
                   .kind = EventKind::kFragment,
                   .has_attachment = true};
    fragment.size_bytes =
        remaining.copy(reinterpret_cast<char*>(fragment.payload.data()), sizeof fragment.payload);
    remaining.remove_prefix(fragment.size_bytes);
    outbox.add(receiver, view_bytes(fragment));
  }
}

void AttachmentTable::import_fragment(const Event& fragment) {
  imported_fragments_[get_arrival_id(fragment)] +=
      view_bytes(fragment.payload).substr(0, fragment.size_bytes);
}

void AttachmentTable::attach_fragments(const Event& packet) {
  const auto entry = imported_fragments_.extract(get_arrival_id(packet));
  get_attachment(packet) = entry ? std::move(entry.mapped()) : Bytes();
}

}  // namespace orbitwarp
