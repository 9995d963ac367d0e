// The null-message protocol with reductions, on random networks whose workers are threads.
#include <gtest/gtest.h>

#include <deque>
#include <mutex>
#include <random>
#include <set>
#include <thread>

#include "parallel/sync/protocols.h"

namespace orbitwarp {
namespace {

constexpr TimeNs kEndNs = 2 * kSecond;
constexpr PartitionIndex kWorkerCount = 4;
constexpr unsigned kBurstCount = 5;

struct TestEvent {
  TimeNs time_ns;
  PartitionIndex worker;
  unsigned remaining_hops;
  std::uint64_t seed;

  auto operator<=>(const TestEvent&) const = default;
};

struct TestNetwork {
  explicit TestNetwork(unsigned seed) {
    std::mt19937_64 random(seed);
    for (auto& row : delays_ns) {
      for (TimeNs& delay_ns : row) delay_ns = kMicrosecond + random() % 2 * (random() % 5000);
    }
    delays_ns[0][1] = delays_ns[1][0] = kMicrosecond;
    for (unsigned burst = 0; burst < kBurstCount; ++burst) {
      // The first two bursts are at the boundaries of the epoch.
      TimeNs time_ns = burst < 2 ? burst * (kEndNs - 20 * kMicrosecond) : random() % kEndNs;
      for (unsigned count = random() % 20; count > 0; --count, time_ns += random() % 3000) {
        initial_events.insert(
            {time_ns, static_cast<PartitionIndex>(random() % kWorkerCount), 8, random()});
      }
    }
  }

  std::optional<TestEvent> find_successor(const TestEvent& event) const {
    std::mt19937_64 random(event.seed);
    const PartitionIndex receiver = random() % kWorkerCount;
    const TimeNs queue_ns = random() % 4 == 0 ? random() % (10 * kMicrosecond) : 0;
    const TimeNs time_ns = event.time_ns + queue_ns + delays_ns[event.worker][receiver];
    if (event.remaining_hops == 0 || time_ns >= kEndNs) return std::nullopt;
    return TestEvent{time_ns, receiver, event.remaining_hops - 1, random()};
  }

  std::array<std::vector<TestEvent>, kWorkerCount> execute_sequentially() const {
    std::array<std::vector<TestEvent>, kWorkerCount> executed_events;
    for (auto events = initial_events; !events.empty() && events.begin()->time_ns < kEndNs;) {
      const TestEvent event = events.extract(events.begin()).value();
      executed_events[event.worker].push_back(event);
      if (const auto successor = find_successor(event)) events.insert(*successor);
    }
    return executed_events;
  }

  std::array<std::array<TimeNs, kWorkerCount>, kWorkerCount> delays_ns{};
  std::set<TestEvent> initial_events;
  std::mutex mutex;
  std::array<std::set<TestEvent>, kWorkerCount> inboxes;
};

struct TestProcess final : LogicalProcess {
  TestProcess(TestNetwork& test_network, PartitionIndex index)
      : network(test_network), worker(index), queue(network.initial_events) {
    std::erase_if(queue, [&](const TestEvent& event) { return event.worker != worker; });
  }

  void receive_events() override {
    const std::scoped_lock lock(network.mutex);
    queue.merge(network.inboxes[worker]);
  }

  bool execute_until(TimeNs bound_ns) override {
    while (!queue.empty() && queue.begin()->time_ns < bound_ns) {
      executed_events.push_back(queue.extract(queue.begin()).value());
      const auto successor = network.find_successor(executed_events.back());
      if (successor && successor->worker == worker) {
        queue.insert(*successor);
      } else if (successor) {
        const std::scoped_lock lock(network.mutex);
        network.inboxes[successor->worker].insert(*successor);
        earliest_sent_ns = std::min(earliest_sent_ns, successor->time_ns);
      }
    }
    return false;
  }

  TimeNs take_earliest_time_ns() override {
    return std::min(std::exchange(earliest_sent_ns, kInfiniteTime),
                    queue.empty() ? kInfiniteTime : queue.begin()->time_ns);
  }
  std::uint64_t get_received_frame_count() const override { return 0; }
  TimeNs get_batch_interval_ns() const override { return 1 << 10; }

  TestNetwork& network;
  PartitionIndex worker;
  std::set<TestEvent> queue;
  TimeNs earliest_sent_ns = kInfiniteTime;
  std::vector<TestEvent> executed_events;
};

class ReductionScheduleTest : public testing::TestWithParam<unsigned> {};

TEST_P(ReductionScheduleTest, ExecutesTheSequentialOrderAndSkipsIdleTime) {
  TestNetwork network(GetParam());
  const MachineLayout layout{.owner_count = kWorkerCount};
  const MachineBus bus(layout, /*inbox_capacity_bytes=*/4096);
  const SliceGrid slices(0, kEndNs);
  std::array<std::vector<Channel>, kWorkerCount> inputs;
  std::array<std::vector<PartitionIndex>, kWorkerCount> dependents;
  std::array<WorkerPlacement, kWorkerCount> workers;
  for (PartitionIndex worker = 0; worker < kWorkerCount; ++worker) {
    for (PartitionIndex other = 0; other < kWorkerCount; ++other) {
      if (other == worker) continue;
      dependents[worker].push_back(other);
      inputs[worker].push_back({other});
      for (std::size_t slice = 0; slice < slices.get_slice_count(); ++slice)
        inputs[worker].back().lookahead.add_link(slices, slice, network.delays_ns[other][worker]);
    }
    workers[worker] = {.inputs = inputs[worker], .dependents = dependents[worker]};
  }
  const Placement placement{.node_map = {.layout = layout},
                            .slices = slices,
                            .workers = workers,
                            .worker_lookahead_ns = kMicrosecond,
                            .machine_lookahead_ns = GetParam() % 2 ? kMicrosecond : kMillisecond,
                            .global_worker_lookahead_ns = kMicrosecond};
  const auto expected_events = network.execute_sequentially();

  const std::jthread relay([&](const std::stop_token& stop_token) {
    for (const WindowReduction& window = bus.get_window(); !stop_token.stop_requested();) {
      if (window.local_round != window.global_round) bus.publish_window_time(window.local_time_ns);
      std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  });
  std::deque<std::jthread> threads;
  for (PartitionIndex worker = 0; worker < kWorkerCount; ++worker) {
    threads.emplace_back([&, worker] {
      TestProcess process(network, worker);
      Waiter waiter(
          bus.get_notifier(worker), [](bool) { return false; }, [] {});
      // A worker with a core of its own aligns its steps.
      waiter.set_contention(worker == GetParam() % 5 ? 1 : 0);
      const SyncCounts counts =
          run_null_message_protocol({bus, placement, worker, waiter, process, kSecond});
      EXPECT_TRUE(process.executed_events == expected_events[worker]);
      // The epoch has two million lookaheads.
      EXPECT_LT(counts.rounds, 2000 * kBurstCount);
    });
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReductionScheduleTest, testing::Range(0U, 30U));

}  // namespace
}  // namespace orbitwarp
