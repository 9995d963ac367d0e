// A frame holds a FramePrefix, the context index of each event, and the difference of each event
// from the successor of its context. A difference is a control byte, the changes of the time and of
// the packet's age and, if any other field changed, the lengths and changes of its 32-bit lanes.
#include "engine/event_codec.h"

#include <bit>

#include "base/byte_stream.h"
#include "base/prefetch.h"

namespace orbitwarp {
namespace {

struct FramePrefix {
  std::uint16_t event_count;
  std::uint16_t new_context_count;
};

constexpr std::size_t kPrefetchDistance = 12;
constexpr std::uint64_t kHasLanes = 1 << 6;
/// The bytes of a value, by its length code.
constexpr std::array<std::uint8_t, 8> kWordLengths = {0, 1, 2, 3, 4, 5, 6, 8};
constexpr std::array<std::uint8_t, 4> kLaneLengths = {0, 1, 2, 4};
/// All of an event but its two times. The first lane is the low half of the packet id.
constexpr std::array<std::uint8_t, 13> kLanes = {6, 7, 2, 3, 4, 8, 9, 10, 11, 12, 13, 14, 15};
static_assert(offsetof(Event, key) == 24 && offsetof(Event, words) == 32);
/// The lanes before Event::words.
constexpr unsigned kHeaderLaneCount = 5;
constexpr unsigned kLaneCodeBytes = (2 * kLanes.size() + 7) / 8;
constexpr std::size_t kMaxEventBytes = sizeof(std::uint32_t) + 1 + kLaneCodeBytes + sizeof(Event);

using Lanes = std::array<std::uint32_t, sizeof(Event) / sizeof(std::uint32_t)>;

std::uint64_t encode_zigzag(std::int64_t value) {
  return static_cast<std::uint64_t>(value) << 1 ^ value >> 63;
}
std::uint64_t decode_zigzag(std::uint64_t value) { return value >> 1 ^ -(value & 1); }
unsigned count_bytes(std::uint64_t value) { return (std::bit_width(value) + 7) / 8; }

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

/// May write up to 8 bytes.
void write_integer(char*& cursor, std::uint64_t value, unsigned size_bytes) {
  std::memcpy(cursor, &value, sizeof value);
  cursor += size_bytes;
}

std::uint64_t read_integer(ByteReader& reader, unsigned size_bytes) {
  std::uint64_t value = 0;
  if (reader.get_remaining().size() < sizeof value) [[unlikely]] {
    reader.read_bytes(size_bytes).copy(reinterpret_cast<char*>(&value), size_bytes);
    return value;
  }
  std::memcpy(&value, reader.read_bytes(size_bytes).data(), sizeof value);
  return value & ~(UINT64_MAX << 4 * size_bytes << 4 * size_bytes);
}

void encode_difference(Event context, const Event& event, char*& cursor) {
  const std::uint64_t time_change =
      encode_zigzag(static_cast<std::uint64_t>(event.time_ns) - context.time_ns);
  const std::uint64_t age_change = encode_zigzag(get_age_ns(event) - get_age_ns(context));
  const unsigned time_code = std::min(count_bytes(time_change), 7U);
  const unsigned age_code = std::min(count_bytes(age_change), 7U);
  auto expected = get_lanes(context);
  expected[kLanes.front()] += 2;
  const auto actual = get_lanes(event);
  std::uint32_t changed_bits = 0;
#pragma GCC unroll 12
  for (const std::size_t lane : kLanes) changed_bits |= actual[lane] ^ expected[lane];

  write_integer(cursor, time_code | age_code << 3 | (changed_bits != 0 ? kHasLanes : 0), 1);
  write_integer(cursor, time_change, kWordLengths[time_code]);
  write_integer(cursor, age_change, kWordLengths[age_code]);
  if (changed_bits == 0) return;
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
}

/// Returns true if more than the times, the first lane and the payload changed.
bool apply_difference(ByteReader& reader, Event& event) {
  const std::uint64_t control = read_integer(reader, 1);
  const std::uint64_t time_ns =
      event.time_ns + decode_zigzag(read_integer(reader, kWordLengths[control & 7]));
  const std::uint64_t age_ns =
      get_age_ns(event) + decode_zigzag(read_integer(reader, kWordLengths[control >> 3 & 7]));
  event.time_ns = static_cast<TimeNs>(time_ns);
  event.created_ns = time_ns - age_ns;
  if (static_cast<TimeNs>(time_ns | (time_ns - age_ns)) < 0)
    throw Error("a packet has a negative time");
  event.key = (event.key & ~std::uint64_t{UINT32_MAX}) | static_cast<std::uint32_t>(event.key + 2);
  if ((control & kHasLanes) == 0) return false;
  const std::uint64_t codes = read_integer(reader, kLaneCodeBytes);
  Lanes lanes = get_lanes(event);
  for (std::size_t index = 0; index < kLanes.size(); ++index) {
    lanes[kLanes[index]] +=
        decode_zigzag(read_integer(reader, kLaneLengths[codes >> 2 * index & 3]));
  }
  event = std::bit_cast<Event>(lanes);
  event.created_ns = time_ns - age_ns;
  const unsigned validated_lane_count = kHeaderLaneCount + 2 * event.route_word_count;
  return codes % (1U << 2 * validated_lane_count) >> 2 != 0;
}

}  // namespace

void EventEncoder::encode_events(ByteView events, Bytes& output) {
  const std::size_t event_count = events.size() / sizeof(Event);
  const std::size_t old_context_count = contexts_.size();
  std::array<std::uint32_t, kMaxEventsPerFrame> indices;
  ByteReader reader(events);
  for (std::uint32_t& index : std::span(indices).first(event_count)) {
    const auto event = reader.read_value<Event>();
    const std::uint64_t key = make_packet_key(event.get_flow(), 2 * event.node + event.key % 2);
    index = context_indices_.try_emplace(key, context_indices_.size()).first->second;
  }
  contexts_.resize(context_indices_.size());

  append_value(output,
               FramePrefix{static_cast<std::uint16_t>(event_count),
                           static_cast<std::uint16_t>(contexts_.size() - old_context_count)});
  const std::size_t offset = output.size();
  output.resize(offset + kMaxEventBytes * event_count + sizeof(std::uint64_t));
  char* cursor = output.data() + offset;
  const unsigned index_bytes = count_bytes(contexts_.size());
  for (const std::uint32_t index : std::span(indices).first(event_count))
    write_integer(cursor, index, index_bytes);
  reader = ByteReader(events);
  for (std::size_t index = 0; index < event_count; ++index) {
    prefetch(&contexts_[indices[std::min(index + kPrefetchDistance, event_count - 1)]]);
    const auto event = reader.read_value<Event>();
    encode_difference(std::exchange(contexts_[indices[index]], event), event, cursor);
  }
  output.resize(cursor - output.data());
}

[[gnu::flatten]] void EventDecoder::decode_events(ByteView frame, const Visit& validate,
                                                  const Visit& visit) {
  ByteReader reader(frame);
  const auto [event_count, new_context_count] = reader.read_value<FramePrefix>();
  if (event_count == 0 || event_count > kMaxEventsPerFrame) {
    throw Error("a frame has {} events; expected 1 to {}", event_count, kMaxEventsPerFrame);
  }
  std::size_t used_context_count = contexts_.size();
  contexts_.resize(contexts_.size() + new_context_count);
  const unsigned index_bytes = count_bytes(contexts_.size());
  std::array<std::uint32_t, kMaxEventsPerFrame> indices;
  for (std::uint32_t& index : std::span(indices).first(event_count)) {
    index = read_integer(reader, index_bytes);
    if (index >= contexts_.size()) throw Error("a frame names unknown context {}", index);
  }
  for (std::size_t index = 0; index < event_count; ++index) {
    prefetch(
        &contexts_[indices[std::min<std::size_t>(index + kPrefetchDistance, event_count - 1)]]);
    const bool is_new = indices[index] >= used_context_count;
    used_context_count += indices[index] == used_context_count ? 1 : 0;
    Event& event = contexts_[indices[index]];
    if (apply_difference(reader, event) || is_new) validate(event);
    visit(event);
  }
  if (used_context_count != contexts_.size()) throw Error("a frame declares unused contexts");
}

}  // namespace orbitwarp
