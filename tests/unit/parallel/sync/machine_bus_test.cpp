#include "parallel/sync/machine_bus.h"

#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "parallel/sync/frame_assembler.h"

namespace orbitwarp {
namespace {

TEST(MachineBus, ReportsLargerThanTheInboxReachTheCollectorWhole) {
  constexpr std::size_t kCapacityBytes = 4096;
  constexpr std::array<std::size_t, 5> kSizes = {0, 1024, 1025, 2048, 5 * kCapacityBytes + 1};
  const MachineBus bus({.owner_count = 2}, kCapacityBytes);
  std::array<std::vector<Bytes>, 2> expected;
  std::vector<std::jthread> workers;
  for (PartitionIndex worker = 0; worker < expected.size(); ++worker) {
    for (const std::size_t size : kSizes) {
      Bytes& payload = expected[worker].emplace_back(size, '\0');
      std::iota(payload.begin(), payload.end(), worker);
    }
    workers.emplace_back([&, worker] {
      for (const Bytes& payload : expected[worker])
        bus.send_to_collector(worker, {FrameKind::kEpochReport, 7, payload});
    });
  }
  FrameAssembler assembler;
  std::array<std::vector<Bytes>, 2> received;
  while (received[0].size() + received[1].size() < 2 * kSizes.size()) {
    bus.get_collector_inbox().receive([&](const Frame& part) {
      assembler.add_frame(part, [&](const Frame& frame) {
        EXPECT_EQ(frame.kind, FrameKind::kEpochReport);
        received[frame.sending_worker].emplace_back(frame.payload);
      });
    });
  }
  EXPECT_EQ(received, expected);
}

}  // namespace
}  // namespace orbitwarp
