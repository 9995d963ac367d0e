#include "results/trace_reassembly.h"

#include <netinet/tcp.h>

#include "base/errors.h"
#include "results/run_reader.h"

namespace orbitwarp {
namespace {

/// The segments of one flow. Its transfers share one sequence space.
class Reassembler {
 public:
  void add_segment(const PacketRecord& packet, const TcpHeaderRecord& header) {
    const auto offset_bytes = static_cast<std::int32_t>(header.sequence_number - next_sequence_);
    if (offset_bytes < 0) return;
    ReceivedSegment& segment = segments_[next_sequence_ + offset_bytes];
    segment = {.flow = packet.flow,
               .payload_bytes = static_cast<std::uint32_t>(packet.size_bytes - kTcpHeaderBytes),
               .has_fin = (header.flags & TH_FIN) != 0,
               .arrival_ns = std::min(segment.arrival_ns, packet.ended_ns)};
  }

  /// No segment that is added afterwards may have arrived before `time_ns`.
  void release_segments(TimeNs time_ns, const SegmentVisitor& visit_segment) {
    while (!segments_.empty()) {
      auto& [sequence, segment] = *segments_.begin();
      if (sequence != next_sequence_ || segment.arrival_ns > time_ns) return;
      segment.release_ns = release_ns_ = std::max(release_ns_, segment.arrival_ns);
      visit_segment(segment);
      // A FIN and the SYN of the next transfer count as one byte each.
      next_sequence_ += segment.payload_bytes + (segment.has_fin ? 2 : 0);
      segments_.erase(segments_.begin());
    }
  }

  void visit_remaining_segments(const SegmentVisitor& visit_segment) {
    release_segments(kInfiniteTime, visit_segment);
    for (const auto& [sequence, segment] : segments_) visit_segment(segment);
  }

 private:
  /// The first SYN has sequence number 0.
  std::uint64_t next_sequence_ = 1;
  TimeNs release_ns_ = 0;
  /// By sequence number: the segments that have not been released.
  std::map<std::uint64_t, ReceivedSegment> segments_;
};

}  // namespace

void visit_received_segments(const RunReader& reader, FlowRange flows, Epoch end_epoch,
                             const SegmentVisitor& visit_segment) {
  auto packets = reader.read_rows<PacketRecord>({0, end_epoch}, flows);
  auto headers = reader.read_rows<TcpHeaderRecord>({0, end_epoch}, flows);
  while (packets.has_row()) {
    const FlowId flow = packets.get_row().flow;
    Reassembler reassembler;
    // The packets of one direction are stored in the order of their creation.
    for (; packets.has_row() && packets.get_row().flow == flow;
         packets.advance(), headers.advance()) {
      const PacketRecord& packet = packets.get_row();
      if (!headers.has_row() || get_row_key(headers.get_row()) != get_row_key(packet))
        throw Error("packet {} of flow {} has no saved TCP header", packet.packet, flow);
      if (packet.outcome != Outcome::kDelivered || packet.size_bytes <= kTcpHeaderBytes) continue;
      reassembler.add_segment(packet, headers.get_row());
      reassembler.release_segments(packet.created_ns, visit_segment);
    }
    reassembler.visit_remaining_segments(visit_segment);
  }
}

}  // namespace orbitwarp
