// A frame holds a FramePrefix, the context index of each event, and the difference of each event
// from the successor of its context. A difference is a control byte, the changes of the time and of
// the packet's age, and at most one of these: a *TCP step*, which is a byte with the usual changes
// of a TcpHeader, or the lengths and changes of all 32-bit lanes.
#include "parallel/worker/event_codec.h"

#include <bit>

#include "base/byte_stream.h"
#include "base/prefetch.h"
#include "engine/host/tcp/tcp_header.h"

namespace orbitwarp {
namespace {

struct FramePrefix {
  std::uint16_t event_count;
  std::uint16_t new_context_count;
};

/// Events are decoded in batches of this size.
constexpr std::size_t kBatchSize = 32;
// In the control byte.
constexpr std::uint64_t kHasLanes = 1 << 6;
constexpr unsigned kTcpStepBit = 7;
/// The bytes of a value, by its length code.
constexpr std::array<std::uint8_t, 8> kWordLengths = {0, 1, 2, 3, 4, 5, 6, 8};
constexpr std::array<std::uint8_t, 4> kLaneLengths = {0, 1, 2, 4};
/// All of an event but its two times. The first lane is the low half of the packet id.
constexpr std::array<std::uint8_t, 13> kLanes = {6, 7, 2, 3, 4, 8, 9, 10, 11, 12, 13, 14, 15};
static_assert(offsetof(Event, key) == 24 && offsetof(Event, words) == 32);
/// The lanes before Event::words.
constexpr unsigned kHeaderLaneCount = 5;
constexpr unsigned kLaneCodeBytes = (2 * kLanes.size() + 7) / 8;
constexpr std::size_t kMaxEventBytes = sizeof(std::uint32_t) + 2 + kLaneCodeBytes + sizeof(Event);

using Lanes = std::array<std::uint32_t, sizeof(Event) / sizeof(std::uint32_t)>;

std::uint64_t encode_zigzag(std::int64_t value) {
  return static_cast<std::uint64_t>(value) << 1 ^ value >> 63;
}
std::uint64_t decode_zigzag(std::uint64_t value) { return value >> 1 ^ -(value & 1); }
/// Free of branches.
unsigned count_bytes(std::uint64_t value) {
  return (std::bit_width(value | 1) + 6 + (value != 0 ? 1 : 0)) / 8;
}

/// `created_ns` shares a lane with the destination, so it is cleared.
Lanes get_lanes(const Event& event) {
  constexpr std::uint32_t kDestinationMask = (1 << 14) - 1;
  auto lanes = std::bit_cast<Lanes>(event);
  lanes[4] &= kDestinationMask;
  return lanes;
}

std::uint64_t get_age_ns(const Event& event) {
  return static_cast<std::uint64_t>(event.time_ns) - event.created_ns;
}

/// The key of the next packet. Like every difference, its low lane wraps without a carry.
std::uint64_t predict_key(const Event& context) {
  return (context.key & ~std::uint64_t{UINT32_MAX}) | static_cast<std::uint32_t>(context.key + 2);
}

/// May write up to 8 bytes.
void write_integer(char*& cursor, std::uint64_t value, unsigned size_bytes) {
  std::memcpy(cursor, &value, sizeof value);
  cursor += size_bytes;
}

/// May read up to 8 bytes.
std::uint64_t read_integer(const char*& cursor, unsigned size_bytes) {
  std::uint64_t value = 0;
  std::memcpy(&value, std::exchange(cursor, cursor + size_bytes), sizeof value);
  return value & ~(UINT64_MAX << 4 * size_bytes << 4 * size_bytes);
}

/// The words of an event that hold the start of a TcpHeader, as one integer.
using TcpFields = __uint128_t;
constexpr std::size_t kFirstTcpWord = 1;
static_assert(sizeof(TcpHeader) == sizeof(Event::words) - kFirstTcpWord * sizeof(std::uint64_t));
/// The position of TcpHeader::segment. A wrong one would cost only bytes.
constexpr unsigned kSegmentShift = 3;
/// The low bits of a step advance the segment, and the others the milliseconds.
constexpr unsigned kSegmentStepBits = 2;
constexpr unsigned kSegmentStepMask = (1 << kSegmentStepBits) - 1;

TcpFields get_tcp_fields(const Event& event) {
  return TcpFields{event.words[kFirstTcpWord + 1]} << 64 | event.words[kFirstTcpWord];
}

/// The position of the echo in an ACK, and of the timestamp in a packet from the flow's source.
unsigned get_clock_shift(const Event& event) {
  return 8 * (event.key % 2 == 1 ? offsetof(TcpHeader, echo_ms) : offsetof(TcpHeader, blocks));
}

/// The only step that can turn the fields of `context` into those of `event`.
std::uint8_t find_tcp_step(const Event& context, const Event& event) {
  const TcpFields change = get_tcp_fields(event) - get_tcp_fields(context);
  return (change >> kSegmentShift & kSegmentStepMask) | change >> get_clock_shift(context)
                                                                      << kSegmentStepBits;
}

TcpFields apply_tcp_step(const Event& context, std::uint8_t step) {
  return get_tcp_fields(context) + ((step & kSegmentStepMask) << kSegmentShift) +
         (TcpFields{step} >> kSegmentStepBits << get_clock_shift(context));
}

[[gnu::noinline]] char* encode_lanes(const Event& context, const Event& event, char* cursor) {
  auto expected = get_lanes(context);
  expected[kLanes.front()] += 2;
  const auto actual = get_lanes(event);
  char* const code_position = std::exchange(cursor, cursor + kLaneCodeBytes);
  std::uint32_t codes = 0;
  for (std::size_t index = 0; index < kLanes.size(); ++index) {
    const std::uint64_t change =
        encode_zigzag(static_cast<std::int32_t>(actual[kLanes[index]] - expected[kLanes[index]]));
    const unsigned code = std::min(count_bytes(change), 3U);
    codes |= code << 2 * index;
    write_integer(cursor, change, kLaneLengths[code]);
  }
  std::memcpy(code_position, &codes, kLaneCodeBytes);
  return cursor;
}

/// True if `event` has the next packet id after `context`, and differs otherwise only in its times
/// and by `tcp_step`.
bool is_successor(const Event& context, const Event& event, std::uint8_t tcp_step) {
  const std::uint64_t changed_bits =
      (event.key ^ predict_key(context)) | (event.get_word(1) ^ context.get_word(1)) |
      (event.destination_high ^ context.destination_high) |
      (event.words.front() ^ context.words.front()) | (event.words.back() ^ context.words.back());
  return (changed_bits | (get_tcp_fields(event) ^ apply_tcp_step(context, tcp_step))) == 0;
}

/// Packets with and without a TCP step alternate unpredictably, so no branch tells them apart.
void encode_difference(const Event& context, const Event& event, char*& cursor) {
  const std::uint64_t time_change =
      encode_zigzag(static_cast<std::uint64_t>(event.time_ns) - context.time_ns);
  const std::uint64_t age_change = encode_zigzag(get_age_ns(event) - get_age_ns(context));
  const unsigned time_code = std::min(count_bytes(time_change), 7U);
  const unsigned age_code = std::min(count_bytes(age_change), 7U);
  const std::uint8_t tcp_step = find_tcp_step(context, event);
  char& control = *cursor++;
  write_integer(cursor, time_change, kWordLengths[time_code]);
  write_integer(cursor, age_change, kWordLengths[age_code]);
  const unsigned codes = time_code | age_code << 3;
  if (!is_successor(context, event, tcp_step)) [[unlikely]] {
    control = static_cast<char>(codes | kHasLanes);
    cursor = encode_lanes(context, event, cursor);
    return;
  }
  const unsigned step_bytes = tcp_step != 0 ? 1 : 0;
  control = static_cast<char>(codes | step_bytes << kTcpStepBit);
  write_integer(cursor, tcp_step, step_bytes);
}

/// Returns true if more than the first lane and the payload changed.
[[gnu::noinline]] bool apply_lanes(const char*& cursor, Event& event) {
  const std::uint64_t created_ns = event.created_ns;
  const std::uint64_t codes = read_integer(cursor, kLaneCodeBytes);
  Lanes lanes = get_lanes(event);
  for (std::size_t index = 0; index < kLanes.size(); ++index) {
    lanes[kLanes[index]] +=
        decode_zigzag(read_integer(cursor, kLaneLengths[codes >> 2 * index & 3]));
  }
  event = std::bit_cast<Event>(lanes);
  event.created_ns = created_ns;
  const unsigned validated_lane_count = kHeaderLaneCount + 2 * event.get_route_word_count();
  return codes % (1U << 2 * validated_lane_count) >> 2 != 0;
}

/// Reads at most kMaxEventBytes. Returns true if more than the times, the first lane and the
/// payload may have changed.
bool apply_difference(const char*& cursor, Event& event) {
  const std::uint64_t control = read_integer(cursor, 1);
  const std::uint64_t time_ns =
      event.time_ns + decode_zigzag(read_integer(cursor, kWordLengths[control & 7]));
  const std::uint64_t age_ns =
      get_age_ns(event) + decode_zigzag(read_integer(cursor, kWordLengths[control >> 3 & 7]));
  event.time_ns = static_cast<TimeNs>(time_ns);
  event.created_ns = time_ns - age_ns;
  if (static_cast<TimeNs>(time_ns | (time_ns - age_ns)) < 0)
    throw Error("a packet has a negative time");
  event.key = predict_key(event);
  if ((control & kHasLanes) != 0) [[unlikely]]
    return apply_lanes(cursor, event);
  const std::uint64_t step_bytes = control >> kTcpStepBit;
  const TcpFields fields = apply_tcp_step(event, read_integer(cursor, step_bytes));
  event.words[kFirstTcpWord] = fields;
  event.words[kFirstTcpWord + 1] = fields >> 64;
  return step_bytes * event.get_route_word_count() > kFirstTcpWord;
}

/// Never 0. Two flows with the same hash share a context, which costs only bytes.
std::uint32_t hash_context(const Event& event) {
  const std::uint64_t key = make_packet_key(event.get_flow(), 2 * event.node + event.key % 2);
  const __uint128_t product = __uint128_t{key} * 0x9E3779B97F4A7C15;
  return (product >> 32 ^ product >> 64) | 1U << 31;
}

/// Appends what `encode(index, cursor)` writes for each index below `count`: at most
/// kMaxEventBytes each.
void append_encoded(Bytes& output, std::size_t count, auto encode) {
  constexpr std::size_t kBlockLength = 128;
  std::array<char, kBlockLength * kMaxEventBytes + sizeof(std::uint64_t)> block;
  for (std::size_t index = 0; index < count;) {
    char* cursor = block.data();
    for (const std::size_t end = std::min(index + kBlockLength, count); index < end; ++index)
      encode(index, cursor);
    output.append(block.data(), cursor - block.data());
  }
}

}  // namespace

[[gnu::flatten]] void EventEncoder::encode_events(std::span<const Event> events, Bytes& output) {
  const std::size_t old_context_count = contexts_.size();
  std::array<std::uint32_t, kMaxEventsPerFrame> indices;
  // Most slots and contexts are outside the cache, and most frames are short, so each step covers
  // the whole frame.
  for (std::size_t index = 0; index < events.size(); ++index) {
    indices[index] = hash_context(events[index]);
    prefetch(&slots_[indices[index] & (slots_.size() - 1)]);
  }
  for (std::uint32_t& index : std::span(indices).first(events.size())) {
    index = find_context(index);
    prefetch(&contexts_[index]);
  }

  append_value(output,
               FramePrefix{static_cast<std::uint16_t>(events.size()),
                           static_cast<std::uint16_t>(contexts_.size() - old_context_count)});
  const unsigned index_bytes = count_bytes(contexts_.size());
  append_encoded(output, events.size(), [&](std::size_t index, char*& cursor) {
    write_integer(cursor, indices[index], index_bytes);
  });
  Event* const contexts = contexts_.data();
  append_encoded(output, events.size(), [&](std::size_t index, char*& cursor) {
    Event& context = contexts[indices[index]];
    encode_difference(context, events[index], cursor);
    context = events[index];
  });
}

EventEncoder::Slot& EventEncoder::find_slot(std::uint32_t hash) {
  for (std::size_t position = hash;; ++position) {
    Slot& slot = slots_[position & (slots_.size() - 1)];
    if (slot.hash == hash || slot.hash == 0) return slot;
  }
}

std::uint32_t EventEncoder::find_context(std::uint32_t hash) {
  const Slot& slot = find_slot(hash);
  return slot.hash == hash ? slot.context : add_context(hash);
}

[[gnu::noinline]] std::uint32_t EventEncoder::add_context(std::uint32_t hash) {
  // Few lookups then need a second probe, whose branch is mispredicted.
  constexpr std::size_t kMinSlotsPerContext = 4;
  find_slot(hash) = {hash, static_cast<std::uint32_t>(contexts_.size())};
  contexts_.emplace_back();
  if (slots_.size() < kMinSlotsPerContext * contexts_.size()) {
    for (const Slot& slot : std::exchange(slots_, PooledVector<Slot>(2 * slots_.size()))) {
      if (slot.hash != 0) find_slot(slot.hash) = slot;
    }
  }
  return contexts_.size() - 1;
}

[[gnu::flatten]] void EventDecoder::decode_events(ByteView frame, const Validate& validate,
                                                  const Visit& visit) {
  ByteReader reader(frame);
  const auto [event_count, new_context_count] = reader.read_value<FramePrefix>();
  if (event_count == 0 || event_count > kMaxEventsPerFrame) {
    throw Error("a frame has {} events; expected 1 to {}", event_count, kMaxEventsPerFrame);
  }
  std::size_t used_context_count = contexts_.size();
  contexts_.resize(contexts_.size() + new_context_count);
  // With this padding, one check per event keeps all reads within the buffer.
  padded_frame_.assign(reader.get_remaining());
  const std::size_t size_bytes = padded_frame_.size();
  padded_frame_.resize(size_bytes + kMaxEventBytes + sizeof(std::uint64_t));
  const char* cursor = padded_frame_.data();
  const auto check_cursor = [&, end = cursor + size_bytes] {
    if (cursor > end) throw Error("a frame of {} bytes ends within an event", frame.size());
  };
  const unsigned index_bytes = count_bytes(contexts_.size());
  std::array<std::uint32_t, kMaxEventsPerFrame> indices;
  for (std::uint32_t& index : std::span(indices).first(event_count)) {
    index = read_integer(cursor, index_bytes);
    check_cursor();
    if (index >= contexts_.size()) throw Error("a frame names unknown context {}", index);
    prefetch(&contexts_[index]);
  }
  Event* const contexts = contexts_.data();
  std::array<Event, kBatchSize> batch;
  for (std::size_t first = 0; first < event_count; first += kBatchSize) {
    const std::size_t count = std::min(kBatchSize, event_count - first);
    for (std::size_t index = first; index < first + count; ++index) {
      const bool is_new = indices[index] >= used_context_count;
      used_context_count += indices[index] == used_context_count ? 1 : 0;
      Event& event = contexts[indices[index]];
      const bool needs_validation = apply_difference(cursor, event) || is_new;
      check_cursor();
      if (needs_validation) validate(event);
      batch[index - first] = event;
    }
    visit(std::span(batch).first(count));
  }
  if (used_context_count != contexts_.size()) throw Error("a frame declares unused contexts");
}

}  // namespace orbitwarp
