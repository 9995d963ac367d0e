#include "results/summary/trace_reassembly.h"

#include <netinet/tcp.h>

#include "base/errors.h"
#include "results/summary/run_reader.h"

namespace orbitwarp {
namespace {

/// The saved TCP packets of one direction with their headers, by flow and time of creation.
class DirectionCursor {
 public:
  DirectionCursor(const RunReader& reader, FlowRange flows, Epoch end_epoch, unsigned direction)
      : packets_(reader.read_rows<PacketRecord>({0, end_epoch}, flows)),
        headers_(reader.read_rows<TcpHeaderRecord>({0, end_epoch}, flows)),
        direction_(direction) {}

  /// Visits the next packets of `flow` that were created before `end_ns`.
  void visit_packets(FlowId flow, TimeNs end_ns, auto visit_packet) {
    for (; packets_.has_row() && packets_.get_row().flow == flow;
         packets_.advance(), headers_.advance()) {
      const PacketRecord& packet = packets_.get_row();
      if (!headers_.has_row() || get_row_key(headers_.get_row()) != get_row_key(packet))
        throw Error("packet {} of flow {} has no saved TCP header", packet.packet, flow);
      if (packet.packet % 2 != direction_) continue;
      if (packet.created_ns >= end_ns) return;
      visit_packet(packet, headers_.get_row());
    }
  }

 private:
  RowCursor<PacketRecord> packets_;
  RowCursor<TcpHeaderRecord> headers_;
  unsigned direction_;
};

/// Takes the packets of one flow in the order of their creation. Its transfers share one sequence
/// space.
class Reassembler {
 public:
  explicit Reassembler(const SegmentVisitor& visit_segment) : visit_segment_(visit_segment) {}

  void add_segment(const PacketRecord& packet, const TcpHeaderRecord& header) {
    const std::int32_t offset_bytes = get_offset_bytes(header.sequence_number);
    if (packet.outcome != Outcome::kDelivered || packet.size_bytes <= kTcpHeaderBytes ||
        offset_bytes < 0)
      return;
    copies_[{next_sequence_ + offset_bytes, packet.ended_ns}] = {
        .flow = packet.flow,
        .payload_bytes = static_cast<std::uint32_t>(packet.size_bytes - kTcpHeaderBytes),
        .has_fin = (header.flags & TH_FIN) != 0,
        .arrival_ns = packet.ended_ns};
  }

  void add_ack(const PacketRecord& packet, const TcpHeaderRecord& header) {
    while (has_next_segment() && get_offset_bytes(header.acknowledgment_number) > 0)
      release_segment(packet.created_ns);
    if (get_offset_bytes(header.acknowledgment_number) == 0) request_ns_ = packet.created_ns;
  }

  void visit_remaining_segments() {
    while (has_next_segment()) release_segment(kInfiniteTime);
    while (!copies_.empty()) take_first_segment();
  }

 private:
  std::int32_t get_offset_bytes(std::uint32_t sequence_number) const {
    return static_cast<std::int32_t>(sequence_number - next_sequence_);
  }

  bool has_next_segment() const {
    return !copies_.empty() && copies_.begin()->first.first == next_sequence_;
  }

  /// The receiver had accepted the next segment by `ack_ns`.
  void release_segment(TimeNs ack_ns) {
    // PAWS discarded a copy if an ACK still requested it, and another one arrived in time.
    const auto end = copies_.upper_bound({next_sequence_, ack_ns});
    while (std::distance(copies_.begin(), end) > 1 &&
           copies_.begin()->second.arrival_ns <= request_ns_)
      copies_.erase(copies_.begin());
    ReceivedSegment& segment = copies_.begin()->second;
    segment.release_ns = release_ns_ = std::max(release_ns_, segment.arrival_ns);
    // A FIN and the SYN of the next transfer count as one byte each.
    next_sequence_ += segment.payload_bytes + (segment.has_fin ? 2 : 0);
    request_ns_ = 0;
    take_first_segment();
  }

  void take_first_segment() {
    const auto& [key, segment] = *copies_.begin();
    visit_segment_(segment);
    copies_.erase(copies_.begin(), copies_.upper_bound({key.first, kInfiniteTime}));
  }

  const SegmentVisitor& visit_segment_;
  /// The first SYN has sequence number 0.
  std::uint64_t next_sequence_ = 1;
  /// The creation of the last ACK that requested `next_sequence_`.
  TimeNs request_ns_ = 0;
  TimeNs release_ns_ = 0;
  /// By sequence number and arrival: the copies of the segments that have not been released.
  std::map<std::pair<std::uint64_t, TimeNs>, ReceivedSegment> copies_;
};

}  // namespace

void visit_received_segments(const RunReader& reader, FlowRange flows, Epoch end_epoch,
                             const SegmentVisitor& visit_segment) {
  DirectionCursor segments(reader, flows, end_epoch, 0);
  DirectionCursor acks(reader, flows, end_epoch, 1);
  for (FlowId flow = flows.first; flow < flows.end; ++flow) {
    Reassembler reassembler(visit_segment);
    const auto add_ack = std::bind_front(&Reassembler::add_ack, &reassembler);
    segments.visit_packets(flow, kInfiniteTime, [&](const auto& packet, const auto& header) {
      acks.visit_packets(flow, packet.created_ns, add_ack);
      reassembler.add_segment(packet, header);
    });
    acks.visit_packets(flow, kInfiniteTime, add_ack);
    reassembler.visit_remaining_segments();
  }
}

}  // namespace orbitwarp
