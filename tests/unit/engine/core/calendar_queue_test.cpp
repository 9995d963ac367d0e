#include "engine/core/calendar_queue.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/errors.h"
#include "unit/engine/core/calendar_execution.h"

namespace orbitwarp {
namespace {

using EventOrder = std::tuple<TimeNs, std::uint32_t, std::uint64_t>;
EventOrder get_order(const Event& event) {
  return {event.time_ns, hash_node(event.node), event.key};
}

RC_GTEST_PROP(CalendarQueue, ExecutesInTheOrderOfAnOrderedSet, (std::uint32_t seed)) {
  std::mt19937_64 random(seed);
  // Delays from 1 ns to beyond the ring, so that ties, late events and distant events all occur.
  const auto draw_delay_ns = [&] {
    return static_cast<TimeNs>(1 + random() % (1 << random() % 30));
  };
  const std::vector kernels = list_supported_kernels();
  CalendarQueue queue(*kernels[seed % kernels.size()]);
  TimeNs clock_ns = draw_delay_ns();
  queue.reset(clock_ns, 1 << random() % 28);
  std::set<EventOrder> expected;
  const auto add_event = [&](TimeNs time_ns) {
    const Event event{.time_ns = time_ns,
                      .node = static_cast<NodeId>(random() % 4),
                      .kind = random() % 3 == 0 ? EventKind::kTcpTimer : EventKind::kUdpPacket,
                      .key = random()};
    expected.insert(get_order(event));
    queue.schedule(event);
  };

  for (int round = 0; round < 10; ++round) {
    for (int count = 0; count < 200; ++count) add_event(clock_ns + draw_delay_ns() - 1);
    RC_ASSERT(queue.get_next_time_ns() == std::get<TimeNs>(*expected.begin()));
    clock_ns += draw_delay_ns();
    execute_until(queue, clock_ns, [&](const Event& event) {
      RC_ASSERT(get_order(event) == expected.extract(expected.begin()).value());
      RC_ASSERT(event.time_ns < clock_ns);
      if (random() % 2 == 0) add_event(event.time_ns + draw_delay_ns());
    });
    RC_ASSERT(expected.lower_bound({clock_ns, 0, 0}) == expected.begin());
  }
}

TEST(CalendarQueue, ExecutesEveryNodeAtTheLastNanosecondOfABucket) {
  constexpr NodeId kNodeCount = 20000;
  CalendarQueue queue;
  for (NodeId node = 0; node < kNodeCount; ++node)
    queue.schedule(Event{.time_ns = 2 * queue.get_bucket_ns() - 1, .node = node});
  std::vector<EventOrder> executed;
  execute_until(queue, kSecond, [&](const Event& event) { executed.push_back(get_order(event)); });
  EXPECT_EQ(executed.size(), kNodeCount);
  EXPECT_TRUE(std::ranges::is_sorted(executed));
}

TEST(CalendarQueue, RefusesAnEventBeforeTheClock) {
  CalendarQueue queue;
  execute_until(queue, kSecond, [](const Event&) {});
  queue.schedule(Event{.time_ns = kSecond});
  for (const TimeNs time_ns : {kSecond - 1, kMillisecond}) {
    EXPECT_THAT([&] { queue.schedule(Event{.time_ns = time_ns}); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("causality violation")));
  }
}

}  // namespace
}  // namespace orbitwarp
