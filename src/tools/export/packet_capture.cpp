#include "tools/export/packet_capture.h"

#include <netinet/ip.h>
#include <netinet/ip_icmp.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <queue>

#include "base/byte_stream.h"

namespace orbitwarp {
namespace {

/// Node `n` has the address 10.0.0.0 + n.
constexpr std::uint32_t kFirstAddress = 10 << 24;
/// Of the flow's source and of its destination. No protocol is registered for either.
constexpr std::array<std::uint16_t, 2> kPorts = {49152, 49153};
constexpr std::size_t kFlushBytes = 1 << 16;

struct PcapFileHeader {
  /// Nanosecond timestamps.
  std::uint32_t magic = 0xa1b23c4d;
  std::uint16_t major_version = 2;
  std::uint16_t minor_version = 4;
  std::uint64_t reserved = 0;
  std::uint32_t snapshot_length = 65535;
  /// LINKTYPE_RAW: a packet starts with its IP header.
  std::uint32_t link_type = 101;
};

struct CapturedPacket {
  PacketRecord record;
  /// Only for a TCP flow.
  TcpHeaderRecord tcp_header;

  bool operator>(const CapturedPacket& other) const {
    return std::pair(record.created_ns, record.packet) >
           std::pair(other.record.created_ns, other.record.packet);
  }
};

/// The packets from one end of a flow, with their TCP headers, in the order of their ids.
class SenderCursor {
 public:
  SenderCursor(const RunReader& reader, const ExportFilter& filter, unsigned direction)
      : catalog_(reader.get_catalog()),
        filter_(filter),
        direction_(direction),
        packets_(reader.read_rows<PacketRecord>(filter.get_epochs(reader), filter.get_flows())),
        headers_(reader.read_rows<TcpHeaderRecord>(filter.get_epochs(reader), filter.get_flows())) {
    skip_other_packets();
  }

  bool has_packet() const { return packets_.has_row(); }
  const PacketRecord& get_packet() const { return packets_.get_row(); }

  CapturedPacket take_packet() {
    CapturedPacket packet{.record = get_packet()};
    if (catalog_.traffic[catalog_.flows[packet.record.flow].table].protocol == Protocol::kTcp)
      packet.tcp_header = find_tcp_header();
    packets_.advance();
    skip_other_packets();
    return packet;
  }

 private:
  const TcpHeaderRecord& find_tcp_header() {
    const PacketRecord& packet = get_packet();
    while (headers_.has_row() && headers_.get_row().packet < packet.packet) headers_.advance();
    if (!headers_.has_row() || headers_.get_row().packet != packet.packet) {
      throw Error("packet {} of flow {} has no saved TCP header", packet.packet, packet.flow);
    }
    return headers_.get_row();
  }

  void skip_other_packets() {
    while (has_packet() && (get_packet().packet % 2 != direction_ ||
                            !filter_.includes_time(get_packet().ended_ns))) {
      packets_.advance();
    }
  }

  const Scenario& catalog_;
  const ExportFilter& filter_;
  unsigned direction_;
  RowCursor<PacketRecord> packets_;
  RowCursor<TcpHeaderRecord> headers_;
};

/// RFC 1071, in network byte order. Payloads are zeros, so they add nothing to it.
std::uint16_t compute_checksum(const auto&... headers) {
  std::uint32_t sum = 0;
  for (ByteReader reader : {ByteReader(view_bytes(headers))...}) {
    while (!reader.is_empty()) sum += reader.read_value<std::uint16_t>();
  }
  while (sum > 0xffff) sum = (sum & 0xffff) + (sum >> 16);
  return ~sum;
}

std::uint16_t get_ip_payload_bytes(const iphdr& ip) { return ntohs(ip.tot_len) - sizeof ip; }

std::uint16_t compute_transport_checksum(const iphdr& ip, const auto& header) {
  return compute_checksum(ip.saddr, ip.daddr, htons(ip.protocol), htons(get_ip_payload_bytes(ip)),
                          header);
}

iphdr make_ip_header(const Flow& flow, Protocol protocol, const PacketRecord& packet) {
  constexpr std::array kIpProtocols = {IPPROTO_UDP, IPPROTO_ICMP, IPPROTO_TCP};
  iphdr ip{};
  ip.version = 4;
  ip.ihl = sizeof ip / 4;
  ip.tot_len = htons(packet.size_bytes);
  ip.id = htons(static_cast<std::uint16_t>(packet.packet));
  ip.ttl = MAXTTL;
  ip.protocol = kIpProtocols[static_cast<std::size_t>(protocol)];
  ip.saddr = htonl(kFirstAddress + get_packet_source(flow, packet.packet));
  ip.daddr = htonl(kFirstAddress + get_packet_destination(flow, packet.packet));
  ip.check = compute_checksum(ip);
  return ip;
}

udphdr make_udp_header(const iphdr& ip, PacketId packet) {
  udphdr udp{};
  udp.uh_sport = htons(kPorts[packet % 2]);
  udp.uh_dport = htons(kPorts[1 - packet % 2]);
  udp.uh_ulen = htons(get_ip_payload_bytes(ip));
  udp.uh_sum = compute_transport_checksum(ip, udp);
  if (udp.uh_sum == 0) udp.uh_sum = 0xffff;
  return udp;
}

icmphdr make_icmp_header(const PacketRecord& packet) {
  icmphdr icmp{};
  icmp.type = packet.packet % 2 == 0 ? ICMP_ECHO : ICMP_ECHOREPLY;
  icmp.un.echo.id = htons(static_cast<std::uint16_t>(packet.flow));
  icmp.un.echo.sequence = htons(static_cast<std::uint16_t>(packet.packet / 2));
  icmp.checksum = compute_checksum(icmp);
  return icmp;
}

tcphdr make_tcp_header(const iphdr& ip, const TcpHeaderRecord& record) {
  tcphdr tcp{};
  tcp.th_sport = htons(kPorts[record.packet % 2]);
  tcp.th_dport = htons(kPorts[1 - record.packet % 2]);
  tcp.th_seq = htonl(record.sequence_number);
  tcp.th_ack = htonl(record.acknowledgment_number);
  tcp.th_off = sizeof tcp / 4;
  tcp.th_flags = record.flags;
  tcp.th_win = TCP_MAXWIN;
  tcp.th_sum = compute_transport_checksum(ip, tcp);
  return tcp;
}

void append_packet(const Scenario& catalog, const CapturedPacket& captured, Bytes& output) {
  const PacketRecord& packet = captured.record;
  const Flow& flow = catalog.flows[packet.flow];
  const Protocol protocol = catalog.traffic[flow.table].protocol;
  append_value<std::uint32_t>(output, packet.created_ns / kSecond);
  append_value<std::uint32_t>(output, packet.created_ns % kSecond);
  // The captured length and the original one.
  append_value<std::array<std::uint32_t, 2>>(output, {packet.size_bytes, packet.size_bytes});

  const std::size_t end_offset = output.size() + packet.size_bytes;
  const iphdr ip = make_ip_header(flow, protocol, packet);
  append_value(output, ip);
  switch (protocol) {
    case Protocol::kUdp:
      append_value(output, make_udp_header(ip, packet.packet));
      break;
    case Protocol::kPing:
      append_value(output, make_icmp_header(packet));
      break;
    case Protocol::kTcp:
      append_value(output, make_tcp_header(ip, captured.tcp_header));
      break;
  }
  output.resize(end_offset);
}

}  // namespace

void write_packet_capture(const RunReader& reader, const ExportFilter& filter,
                          const ByteSink& sink) {
  const Scenario& catalog = reader.get_catalog();
  const TrafficTable& table = catalog.traffic[catalog.flows[*filter.flow].table];
  if (table.application && table.protocol == Protocol::kTcp) {
    throw InputError(
        "flow {} belongs to the application '{}', whose TCP headers are not saved; export its "
        "packets instead",
        *filter.flow, table.application->name.value);
  }
  const bool is_ping = table.protocol == Protocol::kPing;
  SenderCursor source(reader, filter, 0);
  SenderCursor destination(reader, filter, 1);
  Bytes output;
  append_value(output, PcapFileHeader{});
  // The source's ids order its packets by creation. An echo has the id of its request plus 1, so
  // echoes are reordered with their requests, but none precedes a request with a lower id.
  std::priority_queue<CapturedPacket, std::vector<CapturedPacket>, std::greater<>> replies;
  const auto may_reply_be_next = [&] {
    if (!source.has_packet()) return true;
    const PacketRecord& reply = destination.get_packet();
    return is_ping ? reply.packet < source.get_packet().packet
                   : reply.created_ns < source.get_packet().created_ns;
  };
  while (source.has_packet() || destination.has_packet() || !replies.empty()) {
    while (destination.has_packet() && may_reply_be_next()) replies.push(destination.take_packet());
    if (source.has_packet() &&
        (replies.empty() || source.get_packet().created_ns <= replies.top().record.created_ns)) {
      append_packet(catalog, source.take_packet(), output);
    } else {
      append_packet(catalog, replies.top(), output);
      replies.pop();
    }
    if (output.size() >= kFlushBytes) sink(std::exchange(output, {}));
  }
  sink(output);
}

}  // namespace orbitwarp
