// A packed frame is a stream of bits: the count, the least value and the width of each field, and
// then each event's offsets from those values, followed by its payload or its remaining route.
#include "engine/event_codec.h"

#include <bit>

#include "base/byte_stream.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kFieldCount = 14;
constexpr unsigned kCountBits = std::bit_width(kMaxEventsPerFrame);
/// Every field is below 2^63.
constexpr unsigned kWidthBits = 6;

struct FieldRange {
  std::uint64_t min = UINT64_MAX;
  std::uint64_t max = 0;
  unsigned width = 0;
};
using FieldRanges = std::array<FieldRange, kFieldCount>;

/// Replaces each field by `transform(value, range)`.
void transform_fields(Event& event, FieldRanges& ranges, auto transform) {
  event.time_ns = transform(event.time_ns, ranges[0]);
  const FlowId flow = transform(event.get_flow(), ranges[1]);
  event.key = make_event_key(flow, transform(event.get_packet(), ranges[2]));
  event.created_ns = transform(event.created_ns, ranges[3]);
  event.node = transform(event.node, ranges[4]);
  event.hop_count = transform(event.hop_count, ranges[5]);
  event.destination = transform(event.destination, ranges[6]);
  event.column = transform(event.column, ranges[7]);
  event.size_bytes = transform(event.size_bytes, ranges[8]);
  event.traffic_table = transform(event.traffic_table, ranges[9]);
  event.has_payload = transform(event.has_payload, ranges[10]);
  event.is_hop_sampled = transform(event.is_hop_sampled, ranges[11]);
  event.is_forwarded = transform(event.is_forwarded, ranges[12]);
  event.is_source_routed = transform(event.is_source_routed, ranges[13]);
}

class BitWriter {
 public:
  /// Appends `value`, which has at most `width` bits, and returns it.
  std::uint64_t code_bits(std::uint64_t value, unsigned width) {
    word_ |= value << bit_count_;
    bit_count_ += width;
    if (bit_count_ >= 64) {
      words_.push_back(word_);
      bit_count_ -= 64;
      word_ = bit_count_ == 0 ? 0 : value >> (width - bit_count_);
    }
    return value;
  }

  Bytes finish() {
    words_.push_back(word_);
    return Bytes(view_range_bytes(words_));
  }

 private:
  std::vector<std::uint64_t> words_;
  std::uint64_t word_ = 0;
  unsigned bit_count_ = 0;
};

class BitReader {
 public:
  explicit BitReader(ByteView bytes) : reader_(bytes) {}

  /// Returns the next `width` bits.
  std::uint64_t code_bits(std::uint64_t /*value*/, unsigned width) {
    if (bit_count_ < width) {
      bits_ |= __uint128_t{reader_.read_value<std::uint64_t>()} << bit_count_;
      bit_count_ += 64;
    }
    const std::uint64_t value = bits_ & ((__uint128_t{1} << width) - 1);
    bits_ >>= width;
    bit_count_ -= width;
    return value;
  }

 private:
  ByteReader reader_;
  __uint128_t bits_ = 0;
  unsigned bit_count_ = 0;
};

void code_ranges(auto& coder, FieldRanges& ranges) {
  for (FieldRange& range : ranges) {
    range.width = coder.code_bits(std::bit_width(range.max - range.min), kWidthBits);
    range.min = coder.code_bits(range.min, coder.code_bits(std::bit_width(range.min), kWidthBits));
  }
}

[[gnu::flatten]] void code_event(auto& coder, FieldRanges& ranges, Event& event) {
  transform_fields(event, ranges, [&](std::uint64_t value, const FieldRange& range) {
    return range.min + coder.code_bits(value - range.min, range.width);
  });
  if (event.has_payload) {
    for (std::int64_t& word : event.payload) word = coder.code_bits(word, 64);
  } else if (event.is_source_routed) {
    for (std::uint32_t hop = event.hop_count, code = 0; code != SourceRoute::kEndCode; ++hop) {
      if (hop >= SourceRoute::kMaxLength) throw Error("a packet's source route has no end");
      code = coder.code_bits(event.route.get_code(hop), 4);
      event.route.set_code(hop, code);
    }
  }
}

}  // namespace

Bytes pack_arrivals(ByteView events) {
  FieldRanges ranges;
  for (ByteReader reader(events); !reader.is_empty();) {
    auto event = reader.read_value<Event>();
    transform_fields(event, ranges, [](std::uint64_t value, FieldRange& range) {
      range.min = std::min(range.min, value);
      range.max = std::max(range.max, value);
      return value;
    });
  }
  BitWriter writer;
  writer.code_bits(events.size() / sizeof(Event), kCountBits);
  code_ranges(writer, ranges);
  for (ByteReader reader(events); !reader.is_empty();) {
    auto event = reader.read_value<Event>();
    code_event(writer, ranges, event);
  }
  return writer.finish();
}

void unpack_arrivals(ByteView packed, const std::function<void(const Event&)>& visit) {
  BitReader reader(packed);
  const std::size_t count = reader.code_bits(0, kCountBits);
  if (count == 0 || count > kMaxEventsPerFrame) {
    throw Error("a frame has {} events; expected 1 to {}", count, kMaxEventsPerFrame);
  }
  FieldRanges ranges;
  code_ranges(reader, ranges);
  for (std::size_t index = 0; index < count; ++index) {
    Event event{.kind = EventKind::kArrival};
    code_event(reader, ranges, event);
    if ((event.time_ns | event.created_ns) < 0) throw Error("a packet has a negative time");
    if (event.has_payload && event.is_source_routed)
      throw Error("a packet has both a payload and a source route");
    visit(event);
  }
}

}  // namespace orbitwarp
