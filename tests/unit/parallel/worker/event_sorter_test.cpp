#include "parallel/worker/event_sorter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/bytes.h"

namespace orbitwarp {
namespace {

/// Each packet follows its fragments.
using Arrival = std::vector<Event>;

std::vector<Arrival> draw_arrivals(std::mt19937_64& random) {
  const std::uint64_t flow_count = 1 + random() % 300;
  std::vector<Arrival> arrivals(1 + random() % 400);
  for (NodeId node = 0; Arrival & arrival : arrivals) {
    Event event{.time_ns = static_cast<TimeNs>(random() % 3),
                .node = node++,
                .kind = EventKind::kFragment,
                .key = make_packet_key(random() % flow_count, random() % 4)};
    const std::uint64_t fragment_count = random() % 8 == 0 ? 1 + random() % 20 : 0;
    for (; arrival.size() < fragment_count; ++event.words.back()) arrival.push_back(event);
    event.kind = fragment_count > 0 ? EventKind::kControlPacket : EventKind::kUdpPacket;
    arrival.push_back(event);
  }
  return arrivals;
}

std::vector<Event> shuffle_arrivals(std::vector<Arrival> arrivals, std::mt19937_64& random) {
  std::ranges::shuffle(arrivals, random);
  std::vector<Event> events;
  for (Arrival& arrival : arrivals) {
    if (arrival.back().has_attachment()) arrival.back().words.front() = random();
    events.insert(events.end(), arrival.begin(), arrival.end());
  }
  return events;
}

TEST(EventSorter, GivesTheSameBytesForEveryOrderAndKeepsTheFragmentsBeforeTheirPacket) {
  EventSorter sorter;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::vector<Arrival> arrivals = draw_arrivals(random);
    const Bytes first(view_range_bytes(sorter.sort_events(shuffle_arrivals(arrivals, random))));
    const auto events = sorter.sort_events(shuffle_arrivals(arrivals, random));
    EXPECT_TRUE(view_range_bytes(events) == first);
    std::vector<Bytes> bytes_by_node(arrivals.size());
    for (const Event& event : events) bytes_by_node[event.node] += view_bytes(event);
    for (std::size_t node = 0; node < arrivals.size(); ++node)
      EXPECT_TRUE(bytes_by_node[node] == view_range_bytes(arrivals[node]));
  }
}

}  // namespace
}  // namespace orbitwarp
