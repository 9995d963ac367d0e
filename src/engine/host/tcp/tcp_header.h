// The header of a TCP packet. Sequence numbers count segments from 0 in each transfer.
#pragma once

#include <array>
#include <cstdint>
#include <type_traits>

#include "base/tcp_records.h"
#include "base/word_access.h"
#include "orbitwarp/congestion_events.h"

namespace orbitwarp {

enum class TcpPacketKind : std::uint64_t {
  kSyn,
  kSynAck,
  kData,
  /// The last segment of a transfer of known size. It carries the FIN flag. On an application's
  /// connection it is the last segment of a message, without that flag.
  kLastData,
  kAck,
  /// An ACK whose first block reports a segment that arrived twice (RFC 2883).
  kDsack,
  /// The previous two with the flag ECE (RFC 3168).
  kEceAck,
  kEceDsack,
};

inline constexpr unsigned kMaxSackBlocks = 3;
inline constexpr unsigned kEchoBits = 16;
inline constexpr unsigned kSackOffsetBits = 20;
static_assert(kMaxWindowSegments == (1 << kSackOffsetBits) - 1);

/// The clock of the timestamp option (RFC 7323). The longest run needs 30 bits.
constexpr std::int32_t to_timestamp_ms(TimeNs time_ns) { return time_ns / kMillisecond; }

/// True if the low kEchoBits bits of `timestamp_ms` do not identify it at `time_ns`.
constexpr bool is_long_echo(std::int32_t timestamp_ms, TimeNs time_ns) {
  return time_ns >= (timestamp_ms + TimeNs{1 << kEchoBits}) * kMillisecond;
}

/// It travels inside the 64-byte event, so it is trivial, free of padding and 24 bytes long.
struct [[gnu::packed]] TcpHeader : WordAccess<TcpHeader> {
  /// Offsets from `segment`. An unused block is empty, or holds the high bits of the echo.
  struct [[gnu::packed]] Block {
    std::uint64_t begin_offset : kSackOffsetBits;
    std::uint64_t end_offset : kSackOffsetBits;
  };

  TcpPacketKind kind : 3;
  /// The number of a data segment, or the next segment that the sender of an ACK expects.
  std::uint64_t segment : 37;
  /// The low bits of the transfer's index within its flow.
  std::uint16_t transfer;
  /// The low bits of the timestamp that the flow's destination echoes.
  std::uint16_t echo_ms;
  /// Packets from the flow's source have no blocks, and store their timestamp here.
  std::array<Block, kMaxSackBlocks> blocks;

  /// Sets all fields. The blocks and the echo become 0.
  void assign(TcpPacketKind new_kind, std::uint64_t new_transfer, SegmentNumber new_segment) {
    set_word(0, static_cast<std::uint64_t>(new_kind) | new_segment << kSegmentShift |
                    new_transfer << kTransferShift);
    set_word(1, 0);
    set_word(2, 0);
  }

  SegmentNumber get_segment() const {
    return (get_word(0) % (1ULL << kTransferShift)) >> kSegmentShift;
  }
  /// True for an ACK without SACK blocks and without a long echo.
  bool is_cumulative_ack() const {
    return kind == TcpPacketKind::kAck && (get_word(1) >> kBlocksShift | get_word(2)) == 0;
  }

  std::int32_t get_timestamp_ms() const {
    return (get_word(1) >> kBlocksShift) % (1U << kTimestampBits);
  }
  /// Requires that the blocks are 0.
  void set_timestamp(TimeNs now_ns) {
    set_word(1, get_word(1) | std::int64_t{to_timestamp_ms(now_ns)} << kBlocksShift);
  }
  /// Follows the SACK blocks, and requires that the echo is 0. The packet is created at
  /// `latest_send_ns` or earlier. If the low bits would be ambiguous then, the high bits replace
  /// the last block, as offsets in the wrong order.
  void set_echo(std::int32_t timestamp_ms, TimeNs latest_send_ns) {
    const std::uint64_t low_bits = static_cast<std::uint16_t>(timestamp_ms);
    set_word(0, get_word(0) | low_bits << (64 - kBlocksShift));
    set_word(1, get_word(1) | low_bits >> kBlocksShift);
    if (!is_long_echo(timestamp_ms, latest_send_ns)) [[likely]] {
      return;
    }
    blocks.back().begin_offset = kMaxWindowSegments;
    blocks.back().end_offset = timestamp_ms >> kEchoBits;
  }
  /// `sent_ns` is the time at which the packet was created.
  std::int32_t get_echoed_timestamp_ms(TimeNs sent_ns) const {
    if (const SegmentRange last = get_offsets(kMaxSackBlocks - 1); last.begin > last.end)
      return static_cast<std::int32_t>(last.end) << kEchoBits | echo_ms;
    return expand_echo(sent_ns);
  }

  // A data segment of an application has an ACK and a tag where an ACK has its blocks.
  bool has_attached_ack() const { return (get_word(1) >> kHasAckShift & 1) != 0; }
  /// How far the attached ACK is beyond `segment`, modulo 2^kAttachedAckBits.
  std::int32_t get_attached_ack_offset(SegmentNumber segment) const {
    return ((get_word(1) >> kAttachedAckShift) - segment) % (1U << kAttachedAckBits);
  }
  std::int32_t get_attached_echo_ms(TimeNs sent_ns) const { return expand_echo(sent_ns); }
  /// Requires an echo that is not long.
  void attach_ack(SegmentNumber next_expected, std::int32_t timestamp_ms) {
    const std::uint64_t low_bits = next_expected % (1 << kAttachedAckBits);
    set_word(1, get_word(1) | low_bits << kAttachedAckShift | 1ULL << kHasAckShift);
    set_echo(timestamp_ms, 0);
  }
  std::uint64_t get_tag() const { return get_word(2); }
  /// Turns a segment of kind kData into the last one of a message.
  void end_message(std::uint64_t tag) {
    set_word(0, get_word(0) | static_cast<std::uint64_t>(TcpPacketKind::kLastData));
    set_word(2, tag);
  }

  // Explicit congestion notification (RFC 3168).
  bool is_data() const { return kind == TcpPacketKind::kData || kind == TcpPacketKind::kLastData; }
  /// True for a packet with the codepoint ECT or CE, which a queue may mark instead of dropping it.
  bool is_ecn_capable() const { return is_data() && (get_word(1) & kEcnBit) != 0; }
  /// Sets the codepoint CE. Requires is_ecn_capable.
  void mark_congestion() { set_word(1, get_word(1) | kCeBit); }
  /// Sets ECT on a data segment, or makes a SYN or a SYN-ACK an ECN-setup packet.
  void enable_ecn() { set_word(1, get_word(1) | kEcnBit); }
  /// Only for a SYN or a SYN-ACK.
  bool is_ecn_setup() const { return (get_word(1) & kEcnBit) != 0; }
  // The next six are only for a data segment.
  bool has_mark_or_cwr_flag() const { return (get_word(1) & (kCeBit | kCwrBit)) != 0; }
  bool has_congestion_mark() const { return (get_word(1) & kCeBit) != 0; }
  bool has_cwr_flag() const { return (get_word(1) & kCwrBit) != 0; }
  void set_cwr_flag() { set_word(1, get_word(1) | kCwrBit); }
  bool has_attached_ece_flag() const { return (get_word(1) & kAttachedEceBit) != 0; }
  void attach_ece_flag() { set_word(1, get_word(1) | kAttachedEceBit); }

  bool has_ece_flag() const { return kind >= TcpPacketKind::kEceAck; }
  /// Only for an ACK, after set_duplicate_segment.
  void set_ece_flag() { set_word(0, get_word(0) | kEceKindBit); }

  bool has_dsack() const {
    return kind == TcpPacketKind::kDsack || kind == TcpPacketKind::kEceDsack;
  }
  unsigned get_first_sack_index() const { return has_dsack() ? 1 : 0; }
  SegmentRange get_sack_block(unsigned index) const {
    const SegmentRange offsets = get_offsets(index);
    return {get_segment() + offsets.begin, get_segment() + offsets.end};
  }
  void set_sack_block(unsigned index, SegmentRange range) {
    blocks[index].begin_offset = range.begin - get_segment();
    blocks[index].end_offset = range.end - get_segment();
  }

  /// The segment that a DSACK reports, or kNoSegment. It can lie on either side of `segment`, so
  /// its offset is stored as the difference of the first block's offsets.
  SegmentNumber get_duplicate_segment() const {
    if (!has_dsack()) return kNoSegment;
    return get_segment() + get_sack_block(0).end - get_sack_block(0).begin;
  }
  /// Requires that `duplicate` is within kMaxWindowSegments of `segment`.
  void set_duplicate_segment(SegmentNumber duplicate) {
    kind = TcpPacketKind::kDsack;
    const std::int64_t offset = duplicate - get_segment();
    blocks[0].begin_offset = offset < 0 ? -offset : 0;
    blocks[0].end_offset = offset < 0 ? 0 : offset;
  }

 private:
  // The first bits of `segment` and `transfer` in word 0, and of `blocks` in word 1.
  static constexpr int kSegmentShift = 3;
  static constexpr int kTransferShift = 40;
  static constexpr int kBlocksShift = 8;
  // The rest of word 1 in a packet without SACK blocks.
  static constexpr int kTimestampBits = 30;
  static constexpr std::uint64_t kCeBit = 1ULL << (kBlocksShift + kTimestampBits);
  static constexpr std::uint64_t kCwrBit = kCeBit << 1;
  static constexpr int kAttachedAckShift = kBlocksShift + kTimestampBits + 2;
  static constexpr int kAttachedAckBits = kSackOffsetBits + 1;
  static constexpr std::uint64_t kAttachedEceBit = 1ULL << (kAttachedAckShift + kAttachedAckBits);
  static constexpr int kHasAckShift = kAttachedAckShift + kAttachedAckBits + 1;
  static constexpr std::uint64_t kEcnBit = 1ULL << (kHasAckShift + 1);
  /// The difference between the kinds of ACK with and without ECE.
  static constexpr std::uint64_t kEceKindBit = 2;

  std::int32_t expand_echo(TimeNs sent_ns) const {
    const std::int32_t sent_ms = to_timestamp_ms(sent_ns);
    return sent_ms - static_cast<std::uint16_t>(sent_ms - echo_ms);
  }

  SegmentRange get_offsets(unsigned block_index) const {
    const __uint128_t words = __uint128_t{get_word(2)} << 64 | get_word(1);
    const SegmentNumber bits = words >> (kBlocksShift + 2 * kSackOffsetBits * block_index);
    return {bits & kMaxWindowSegments, bits >> kSackOffsetBits & kMaxWindowSegments};
  }
};
static_assert(sizeof(TcpHeader) == 24);
static_assert(std::is_trivial_v<TcpHeader> && std::has_unique_object_representations_v<TcpHeader>);

}  // namespace orbitwarp
