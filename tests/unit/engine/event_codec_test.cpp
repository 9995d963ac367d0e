#include "engine/event_codec.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <random>

#include "base/errors.h"

namespace orbitwarp {
namespace {

/// Each field keeps at most `variable_bits` random low bits, and has ones above them.
Event draw_arrival(std::mt19937_64& random, unsigned variable_bits) {
  const auto draw_bits = [&] { return random() | UINT64_MAX << variable_bits; };
  Event event{.kind = EventKind::kArrival};
  event.time_ns = draw_bits() % kInfiniteTime;
  event.key = draw_bits();
  event.created_ns = draw_bits() % kInfiniteTime;
  event.node = draw_bits();
  event.hop_count = draw_bits();
  event.destination = draw_bits();
  event.column = draw_bits();
  event.has_payload = draw_bits() % 2 == 0;
  event.is_hop_sampled = draw_bits() % 2 == 0;
  event.is_forwarded = draw_bits() % 2 == 0;
  event.size_bytes = draw_bits();
  event.traffic_table = draw_bits();
  event.is_source_routed = !event.has_payload && draw_bits() % 2 == 0;
  event.payload = {static_cast<std::int64_t>(random()), static_cast<std::int64_t>(random()),
                   static_cast<std::int64_t>(random())};
  if (event.is_source_routed) {
    event.hop_count %= SourceRoute::kMaxLength;
    event.route.set_code(SourceRoute::kMaxLength - 1, SourceRoute::kEndCode);
  }
  return event;
}

std::vector<Event> draw_arrivals(std::mt19937_64& random, std::size_t count) {
  const unsigned variable_bits = random() % 64;
  std::vector<Event> events(count);
  for (Event& event : events) event = draw_arrival(random, variable_bits);
  return events;
}

/// All that a receiver may read of `events`.
std::vector<std::int64_t> list_values(const std::vector<Event>& events) {
  std::vector<std::int64_t> values;
  const auto add_values = [&](auto... fields) { (values.push_back(fields), ...); };
  for (const Event& event : events) {
    add_values(event.time_ns, event.key, event.created_ns, event.node, event.hop_count,
               event.destination, static_cast<int>(event.kind), event.column, event.has_payload,
               event.is_hop_sampled, event.is_forwarded, event.size_bytes, event.traffic_table,
               event.is_source_routed);
    if (event.has_payload) std::apply(add_values, event.payload);
    for (std::uint32_t hop = event.hop_count; event.is_source_routed; ++hop) {
      add_values(event.route.get_code(hop));
      if (values.back() == SourceRoute::kEndCode) break;
    }
  }
  return values;
}

std::vector<Event> unpack_all(ByteView packed) {
  std::vector<Event> events;
  unpack_arrivals(packed, [&](const Event& event) { events.push_back(event); });
  return events;
}

bool survives_round_trip(const std::vector<Event>& events) {
  return list_values(unpack_all(pack_arrivals(view_range_bytes(events)))) == list_values(events);
}

RC_GTEST_PROP(EventCodec, RoundTripKeepsEveryField, (std::uint32_t seed)) {
  std::mt19937_64 random(seed);
  for (const std::size_t count : {1, 2, 50})
    RC_ASSERT(survives_round_trip(draw_arrivals(random, count)));
}

TEST(EventCodec, RoundTripKeepsTheLargestFrame) {
  std::mt19937_64 random(1);
  EXPECT_TRUE(survives_round_trip(draw_arrivals(random, kMaxEventsPerFrame)));
}

RC_GTEST_PROP(EventCodec, RefusesATruncatedFrame, (std::uint32_t seed)) {
  std::mt19937_64 random(seed);
  const Bytes packed = pack_arrivals(view_range_bytes(draw_arrivals(random, 10)));
  // The last word may hold only padding.
  const std::size_t size_bytes = random() % (packed.size() - sizeof(std::uint64_t));
  RC_ASSERT_THROWS_AS(unpack_all(packed.substr(0, size_bytes)), Error);
}

RC_GTEST_PROP(EventCodec, MutatedFrameIsRefusedOrGivesPackableEvents, (std::uint32_t seed)) {
  std::mt19937_64 random(seed);
  const Bytes packed = pack_arrivals(view_range_bytes(draw_arrivals(random, 1 + random() % 8)));
  for (int mutation = 0; mutation < 50; ++mutation) {
    Bytes mutated = packed;
    do {
      mutated[random() % mutated.size()] ^= 1 << random() % 8;
    } while (random() % 4 != 0);
    std::vector<Event> events;
    try {
      events = unpack_all(mutated);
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
