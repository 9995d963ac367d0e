#include "parallel/worker/event_codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "base/errors.h"
#include "engine/host/tcp/tcp_header.h"

namespace orbitwarp {
namespace {

/// Each field keeps at most `variable_bits` random low bits, and has ones above them.
Event draw_arrival(std::mt19937_64& random, unsigned variable_bits) {
  const auto draw_bits = [&] { return random() | UINT64_MAX << variable_bits; };
  Event event{.kind = static_cast<EventKind>(draw_bits() % 8)};
  event.time_ns = draw_bits() % kInfiniteTime;
  event.key = draw_bits();
  event.created_ns = draw_bits() % kInfiniteTime;
  event.node = draw_bits();
  event.hop_count = draw_bits();
  event.set_destination(draw_bits());
  event.has_source_route = draw_bits() % 2 == 0;
  event.has_routing_header = draw_bits() % 2 == 0;
  event.is_hop_sampled = draw_bits() % 2 == 0;
  event.is_forwarded = draw_bits() % 2 == 0;
  event.size_bytes = draw_bits();
  event.words = {random(), random(), random(), random()};
  return event;
}

std::vector<Event> draw_arrivals(std::mt19937_64& random, std::size_t count) {
  const unsigned variable_bits = random() % 64;
  std::vector<Event> events(count);
  for (Event& event : events) event = draw_arrival(random, variable_bits);
  return events;
}

void ignore_events(std::span<const Event> /*events*/) {}

Bytes encode_frame(const std::vector<Event>& events, EventEncoder& encoder) {
  Bytes frame;
  encoder.encode_events(events, frame);
  return frame;
}

Bytes encode_first_frame(const std::vector<Event>& events) {
  EventEncoder encoder;
  return encode_frame(events, encoder);
}

std::vector<Event> decode_frame(ByteView frame, EventDecoder& decoder) {
  std::vector<Event> events;
  decoder.decode_events(
      frame, [](const Event&) {},
      [&](std::span<const Event> batch) {
        events.insert(events.end(), batch.begin(), batch.end());
      });
  return events;
}

std::vector<Event> decode_first_frame(ByteView frame) {
  EventDecoder decoder;
  return decode_frame(frame, decoder);
}

/// The second frame finds the contexts of the first.
bool survives_round_trip(std::vector<Event> events) {
  EventEncoder encoder;
  EventDecoder decoder;
  for (int frame = 0; frame < 2; ++frame) {
    if (view_range_bytes(decode_frame(encode_frame(events, encoder), decoder)) !=
        view_range_bytes(events))
      return false;
    for (Event& event : events) event.key += 2;
  }
  return true;
}

TEST(EventCodec, ValidatesAFlowOnceAndSendsItsLaterPacketsInEightBytes) {
  EventEncoder encoder;
  EventDecoder decoder;
  std::mt19937_64 random(1);
  std::vector<Event> events(100, draw_arrival(random, 40));
  for (std::size_t index = 0; index < events.size(); ++index) {
    events[index].key = 2 * index;
    events[index].created_ns = index * kMillisecond;
    events[index].time_ns = (index + 20) * kMillisecond + random() % kMillisecond;
  }
  const Bytes frame = encode_frame(events, encoder);
  EXPECT_LE(frame.size(), sizeof(Event) + 8 * events.size());
  int validation_count = 0;
  const auto count_validation = [&](const Event&) { ++validation_count; };
  decoder.decode_events(frame, count_validation, ignore_events);
  EXPECT_EQ(validation_count, 1);
  ++events.back().destination_high;
  decoder.decode_events(encode_frame(events, encoder), count_validation, ignore_events);
  EXPECT_EQ(validation_count, 2);
}

TEST(EventCodec, ValidatesAChangedRouteButNotAChangedPayload) {
  for (std::size_t word = 0; word < 4; ++word) {
    std::vector events(2, Event{.has_source_route = true, .kind = EventKind::kTcpPacket});
    events.back().words.at(word) = 1ULL << 63;
    int validation_count = 0;
    EventDecoder().decode_events(
        encode_first_frame(events), [&](const Event&) { ++validation_count; }, ignore_events);
    EXPECT_EQ(validation_count, word == 0 ? 2 : 1);
  }
}

/// Data segments or ACKs of one flow, a few milliseconds apart, whose clock passes 2^16 ms.
std::vector<Event> make_tcp_packets(bool are_acks, EventKind kind) {
  std::vector<Event> events(200);
  for (std::size_t index = 0; index < events.size(); ++index) {
    const TimeNs time_ns = 65 * kSecond + static_cast<TimeNs>(index * 7 / 2) * kMillisecond;
    TcpHeader header{.segment = (are_acks ? 2 : 1) * index};
    are_acks ? header.set_echo(to_timestamp_ms(time_ns), time_ns) : header.set_timestamp(time_ns);
    events[index] =
        Event{.has_source_route = true, .kind = kind, .key = 2 * index + (are_acks ? 1 : 0)};
    events[index].set_payload(header);
  }
  return events;
}

TEST(EventCodec, SendsTheUsualChangeOfATcpHeaderInOneByte) {
  for (const bool are_acks : {false, true}) {
    const std::vector<Event> events = make_tcp_packets(are_acks, EventKind::kTcpPacket);
    // The others are the context index and the control byte.
    EXPECT_LE(encode_first_frame(events).size(), sizeof(Event) + 3 * events.size());
    EXPECT_TRUE(survives_round_trip(events));
  }
}

TEST(EventCodec, ValidatesARouteThatChangesLikeATcpHeader) {
  for (const EventKind kind : {EventKind::kTcpPacket, EventKind::kUdpPacket}) {
    const std::vector<Event> events = make_tcp_packets(false, kind);
    std::size_t validation_count = 0;
    EventDecoder().decode_events(
        encode_first_frame(events), [&](const Event&) { ++validation_count; }, ignore_events);
    EXPECT_EQ(validation_count, kind == EventKind::kTcpPacket ? 1 : events.size());
  }
}

RC_GTEST_PROP(EventCodec, RoundTripKeepsEveryField, (std::uint32_t seed)) {
  std::mt19937_64 random(seed);
  for (const std::size_t count : {1, 2, 50})
    RC_ASSERT(survives_round_trip(draw_arrivals(random, count)));
}

TEST(EventCodec, RoundTripKeepsAPacketIdThatCarriesIntoItsHighHalf) {
  std::vector<Event> events(8);
  for (std::size_t index = 0; index < events.size(); ++index)
    events[index].key = make_packet_key(5, (PacketId{1} << 32) - 4 + index);
  EXPECT_TRUE(survives_round_trip(events));
}

TEST(EventCodec, RoundTripKeepsTheLargestFrame) {
  std::mt19937_64 random(1);
  EXPECT_TRUE(survives_round_trip(draw_arrivals(random, kMaxEventsPerFrame)));
}

RC_GTEST_PROP(EventCodec, RefusesATruncatedFrame, (std::uint32_t seed)) {
  std::mt19937_64 random(seed);
  const Bytes encoded = encode_first_frame(draw_arrivals(random, 10));

  const std::size_t size_bytes = random() % encoded.size();
  RC_ASSERT_THROWS_AS(decode_first_frame(encoded.substr(0, size_bytes)), Error);
}

RC_GTEST_PROP(EventCodec, MutatedFrameIsRefusedOrGivesEncodableEvents, (std::uint32_t seed)) {
  std::mt19937_64 random(seed);
  const Bytes encoded = encode_first_frame(draw_arrivals(random, 1 + random() % 8));
  for (int mutation = 0; mutation < 50; ++mutation) {
    Bytes mutated = encoded;
    do {
      mutated[random() % mutated.size()] ^= 1 << random() % 8;
    } while (random() % 4 != 0);
    std::vector<Event> events;
    try {
      events = decode_first_frame(mutated);
    } catch (const Error&) {
      continue;
    }
    RC_ASSERT(!events.empty());
    RC_ASSERT(events.size() <= kMaxEventsPerFrame);
    RC_ASSERT(survives_round_trip(events));
  }
}

}  // namespace
}  // namespace orbitwarp
