// The stored order and the columns of each table with rows per flow. A RowCodec predicts each row
// of a page from the rows before it. code_row takes a ColumnEncoder or a ColumnDecoder.
#pragma once

#include <array>
#include <cstdint>

#include "results/trace/records.h"
#include "results/trace/trace_block.h"

namespace orbitwarp {

/// Each specialization has kKind, kColumnCount, code_row, and get_sequence, which orders the rows
/// of one flow.
template <typename Row>
class RowCodec;

template <typename Row>
__uint128_t get_row_key(const Row& row) {
  return __uint128_t{row.flow} << 64 | RowCodec<Row>::get_sequence(row);
}

template <typename Row>
bool is_row_before(const Row& left, const Row& right) {
  return get_row_key(left) < get_row_key(right);
}

/// Does not store `last_node` of a delivered packet, which is its destination.
template <>
class RowCodec<PacketRecord> {
 public:
  static constexpr BlockKind kKind = BlockKind::kPackets;
  enum {
    kIsSuccessor,
    kFlow,
    kFirstPacket,
    kFirstCreated,
    kFirstDelay,
    kPacket,
    kCreated,
    kDelay,
    kSize,
    kHopCount,
    kOutcome,
    kLastNode,
    kColumnCount
  };

  static std::uint64_t get_sequence(const PacketRecord& row) { return row.packet; }

  void code_row(auto& coder, auto& row) {
    const PacketRecord& previous = previous_;
    if (coder.code_flag(kIsSuccessor, is_successor(row, previous))) {
      coder.code_known(row, previous);
      coder.code_known(row.packet, previous.packet + 2);
      code_times(coder, row, previous);
      previous_.packet = row.packet;
      previous_.created_ns = row.created_ns;
      previous_.ended_ns = row.ended_ns;
    } else {
      by_direction_[previous.packet % 2] = previous;
      coder.code_offset(kFlow, row.flow, previous.flow);
      if (row.flow == previous.flow) {
        coder.code_offset(kPacket, row.packet, previous.packet);
        code_times(coder, row, by_direction_[row.packet % 2]);
      } else {
        coder.code_difference(kFirstPacket, row.packet, first_packet_);
        coder.code_difference(kFirstCreated, row.created_ns, first_created_ns_);
        coder.code_offset(kFirstDelay, row.ended_ns, row.created_ns);
        first_packet_ = row.packet;
        first_created_ns_ = row.created_ns;
      }
      code_attributes(coder, row, by_direction_[row.packet % 2]);
      previous_ = row;
    }
  }

 private:
  /// True if `row` is the next packet of the same sender, and differs only in its times.
  static bool is_successor(const PacketRecord& row, const PacketRecord& previous) {
    // With `==`, GCC compares neighboring fields through the stack, which stalls the processor.
    return ((row.flow ^ previous.flow) | (row.packet ^ (previous.packet + 2)) |
            (row.last_node ^ previous.last_node) | (row.size_bytes ^ previous.size_bytes) |
            (row.hop_count ^ previous.hop_count) |
            (static_cast<unsigned>(row.outcome) ^ static_cast<unsigned>(previous.outcome))) == 0;
  }

  static void code_times(auto& coder, auto& row, const PacketRecord& previous) {
    coder.code_offset(kCreated, row.created_ns, previous.created_ns);
    coder.code_difference(
        kDelay, row.ended_ns,
        static_cast<std::uint64_t>(row.created_ns) + previous.ended_ns - previous.created_ns);
  }

  void code_attributes(auto& coder, auto& row, const PacketRecord& previous) {
    coder.code_difference(kSize, row.size_bytes, previous.size_bytes);
    coder.code_difference(kHopCount, row.hop_count, previous.hop_count);
    coder.code_offset(kOutcome, row.outcome);
    if (row.outcome == Outcome::kDelivered) return;
    coder.code_difference(kLastNode, row.last_node, drop_node_);
    drop_node_ = row.last_node;
  }

  PacketRecord previous_;
  /// The last row of each direction. That of `previous_` is updated only when it is needed.
  std::array<PacketRecord, 2> by_direction_{};
  /// From the first row of the last flow.
  PacketId first_packet_ = 0;
  TimeNs first_created_ns_ = 0;
  NodeId drop_node_ = 0;
};

template <>
class RowCodec<HopRecord> {
 public:
  static constexpr BlockKind kKind = BlockKind::kHops;
  enum {
    kIsContinuation,
    kFlow,
    kFirstPacket,
    kPacket,
    kHop,
    kFromNode,
    kSize,
    kEnqueue,
    kToNode,
    kSend,
    kPropagation,
    kPropagationChange,
    kColumnCount
  };

  static std::uint64_t get_sequence(const HopRecord& row) { return row.packet << 8 | row.hop; }

  void code_row(auto& coder, auto& row) {
    if (coder.code_flag(kIsContinuation, is_continuation(row))) {
      coder.code_known(row.flow, previous_.flow);
      coder.code_known(row.packet, previous_.packet);
      coder.code_known(row.size_bytes, previous_.size_bytes);
      coder.code_known(row.hop, previous_.hop + 1);
      coder.code_known(row.from_node, previous_.to_node);
      coder.code_known(row.enqueue_ns, previous_.arrive_ns);
    } else {
      code_origin(coder, row);
    }
    code_transmission(coder, row);
    previous_ = row;
  }

 private:
  /// The last hop from a node.
  struct Transmission {
    NodeId from_node = kNoNode;
    NodeId to_node = 0;
    std::uint64_t sojourn_ns = 0;
    std::uint64_t propagation_ns = 0;
  };

  bool is_continuation(const HopRecord& row) const {
    return row.packet == previous_.packet && row.hop == previous_.hop + 1 &&
           row.flow == previous_.flow && row.from_node == previous_.to_node &&
           row.enqueue_ns == previous_.arrive_ns && row.size_bytes == previous_.size_bytes;
  }

  void code_origin(auto& coder, auto& row) {
    coder.code_offset(kFlow, row.flow, previous_.flow);
    coder.code_difference(row.flow == previous_.flow ? kPacket : kFirstPacket, row.packet,
                          previous_.packet);
    coder.code_difference(kHop, row.hop, origin_hop_);
    coder.code_difference(kFromNode, row.from_node, origin_node_);
    coder.code_difference(kSize, row.size_bytes, previous_.size_bytes);
    coder.code_difference(kEnqueue, row.enqueue_ns, previous_.enqueue_ns);
    origin_hop_ = row.hop;
    origin_node_ = row.from_node;
  }

  void code_transmission(auto& coder, auto& row) {
    Transmission& last = transmissions_[row.from_node % transmissions_.size()];
    if (last.from_node == row.from_node) {
      coder.code_difference(kToNode, row.to_node, last.to_node);
      coder.code_difference(kSend, row.send_ns, row.enqueue_ns + last.sojourn_ns);
      coder.code_difference(kPropagationChange, row.arrive_ns, row.send_ns + last.propagation_ns);
    } else {
      coder.code_difference(kToNode, row.to_node, row.from_node);
      coder.code_difference(kSend, row.send_ns, row.enqueue_ns + sojourn_ns_);
      coder.code_offset(kPropagation, row.arrive_ns, row.send_ns);
    }
    const auto send_ns = static_cast<std::uint64_t>(row.send_ns);
    sojourn_ns_ = send_ns - row.enqueue_ns;
    last = {row.from_node, row.to_node, sojourn_ns_, row.arrive_ns - send_ns};
  }

  HopRecord previous_;
  /// `send_ns - enqueue_ns` of the last row.
  std::uint64_t sojourn_ns_ = 0;
  /// From the last row that was no continuation.
  std::uint8_t origin_hop_ = 0;
  NodeId origin_node_ = 0;
  /// A direct-mapped cache. Packets of one flow mostly repeat one path.
  std::array<Transmission, 251> transmissions_{};
};

/// Stores each of `kFields` as the difference from the previous row.
template <typename Row, auto... kFields>
class DifferenceCodec {
 public:
  static constexpr std::size_t kColumnCount = sizeof...(kFields);

  void code_row(auto& coder, auto& row) {
    std::size_t column = 0;
    (coder.code_difference(column++, row.*kFields, previous_.*kFields), ...);
    previous_ = row;
  }

 private:
  Row previous_;
};

template <>
class RowCodec<RttRecord> : public DifferenceCodec<RttRecord, &RttRecord::flow, &RttRecord::packet,
                                                   &RttRecord::sent_ns, &RttRecord::rtt_ns> {
 public:
  static constexpr BlockKind kKind = BlockKind::kRtt;
  static std::uint64_t get_sequence(const RttRecord& row) { return row.packet; }
};

template <>
class RowCodec<TcpSampleRecord>
    : public DifferenceCodec<TcpSampleRecord, &TcpSampleRecord::flow, &TcpSampleRecord::time_ns,
                             &TcpSampleRecord::cwnd_bytes, &TcpSampleRecord::smoothed_rtt_ns,
                             &TcpSampleRecord::acked_bytes> {
 public:
  static constexpr BlockKind kKind = BlockKind::kTcpSamples;
  static std::uint64_t get_sequence(const TcpSampleRecord& row) { return row.time_ns; }
};

template <>
class RowCodec<TransferRecord>
    : public DifferenceCodec<TransferRecord, &TransferRecord::flow, &TransferRecord::transfer,
                             &TransferRecord::started_ns, &TransferRecord::finished_ns,
                             &TransferRecord::bytes, &TransferRecord::retransmissions> {
 public:
  static constexpr BlockKind kKind = BlockKind::kTransfers;
  static std::uint64_t get_sequence(const TransferRecord& row) { return row.transfer; }
};

/// Several rows may have the same flow and interval. Readers add them.
template <>
class RowCodec<SeriesRecord>
    : public DifferenceCodec<SeriesRecord, &SeriesRecord::flow, &SeriesRecord::interval,
                             &SeriesRecord::packets_delivered, &SeriesRecord::packets_dropped,
                             &SeriesRecord::bytes_delivered, &SeriesRecord::delay_sum_ns> {
 public:
  static constexpr BlockKind kKind = BlockKind::kSeries;
  static std::uint64_t get_sequence(const SeriesRecord& row) { return row.interval; }
};

template <>
class RowCodec<TcpHeaderRecord> {
 public:
  static constexpr BlockKind kKind = BlockKind::kTcpHeaders;
  enum { kFlow, kPacket, kSequenceNumber, kAcknowledgmentNumber, kFlags, kColumnCount };

  static std::uint64_t get_sequence(const TcpHeaderRecord& row) { return row.packet; }

  void code_row(auto& coder, auto& row) {
    coder.code_offset(kFlow, row.flow, flow_);
    coder.code_difference(kPacket, row.packet, packet_ + 1);
    flow_ = row.flow;
    packet_ = row.packet;
    Direction& last = by_direction_[row.packet % 2];
    last.sequence_number.code_next(coder, kSequenceNumber, row.sequence_number);
    last.acknowledgment_number.code_next(coder, kAcknowledgmentNumber, row.acknowledgment_number);
    coder.code_difference(kFlags, row.flags, last.flags);
    last.flags = row.flags;
  }

 private:
  /// Predicts that a number grows as it did last time.
  struct Progression {
    std::uint32_t value = 0;
    std::uint32_t step = 0;

    void code_next(auto& coder, std::size_t column, auto& next) {
      coder.code_difference(column, next, value + step);
      step = next - value;
      value = next;
    }
  };
  struct Direction {
    Progression sequence_number;
    Progression acknowledgment_number;
    std::uint8_t flags = 0;
  };

  FlowId flow_ = 0;
  PacketId packet_ = 0;
  std::array<Direction, 2> by_direction_{};
};

}  // namespace orbitwarp
