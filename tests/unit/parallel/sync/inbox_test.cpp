#include "parallel/sync/inbox.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace orbitwarp {
namespace {

TEST(Inbox, KeepsTheOrderOfEachSenderWhileFull) {
  constexpr std::uint16_t kSenderCount = 3;
  constexpr Epoch kFrameCount = 2000;
  Arena arena(1 << 20);
  Inbox inbox(arena, 16 << 10);
  const auto make_payload = [](Epoch index) { return Bytes(index % 97, static_cast<char>(index)); };
  std::vector<std::jthread> senders;
  senders.reserve(kSenderCount);
  for (std::uint16_t sender = 0; sender < kSenderCount; ++sender) {
    senders.emplace_back([&, sender] {
      for (Epoch index = 0; index < kFrameCount; ++index) {
        while (!inbox.try_send({FrameKind::kEvents, index, make_payload(index), sender})) {
          std::this_thread::yield();
        }
      }
    });
  }
  std::vector<Epoch> received_counts(kSenderCount);
  while (received_counts != std::vector(kSenderCount, kFrameCount)) {
    inbox.receive([&](const Frame& frame) {
      EXPECT_EQ(frame.stage, received_counts[frame.machine]++);
      EXPECT_EQ(frame.payload, make_payload(frame.stage));
    });
  }
  EXPECT_TRUE(inbox.is_empty());
}

TEST(Inbox, RefusesAFrameThatCanNeverFit) {
  Arena arena(1 << 20);
  Inbox inbox(arena, 1024);
  EXPECT_THROW(inbox.try_send({FrameKind::kEvents, 0, Bytes(1024, 'x')}), Error);
}

TEST(Frames, AreVisitedOnlyWhenComplete) {
  Bytes stream;
  append_frame(stream, {FrameKind::kEvents, 7, "first"});
  const std::size_t first_size = stream.size();
  append_frame(stream, {FrameKind::kSnapshots, 8, "second"});
  for (std::size_t size = 0; size < stream.size(); ++size) {
    EXPECT_EQ(for_each_frame(ByteView(stream).substr(0, size), [](const Frame&) {}),
              size < first_size ? 0 : first_size);
  }
}

TEST(Frames, HaveASizeLimit) {
  const FrameHeader header{.payload_bytes = UINT32_MAX};
  EXPECT_THROW(for_each_frame(view_bytes(header), [](const Frame&) {}), Error);
}

}  // namespace
}  // namespace orbitwarp
