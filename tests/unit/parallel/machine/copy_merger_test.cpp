#include "parallel/machine/copy_merger.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

namespace orbitwarp {
namespace {

constexpr Stage kStageCount = 4;
constexpr std::uint16_t kWorkerCount = 3;
constexpr Promise kStepsPerStage = 6;

/// What any copy sends, apart from its progress. A payload is one unique number.
struct Item {
  FrameKind kind;
  Stage stage;
  std::uint16_t sending_worker;
  std::uint16_t receiving_worker;
  std::uint64_t id;
  /// The first progress that covers it.
  Promise step;
};

MachineProgress get_progress(Promise step) {
  return {step, static_cast<std::uint64_t>(step / kStepsPerStage)};
}

std::vector<Item> draw_items(std::mt19937_64& random) {
  constexpr std::array kKinds = {FrameKind::kEncodedEvents, FrameKind::kEncodedEvents,
                                 FrameKind::kSnapshots,     FrameKind::kWindowTime,
                                 FrameKind::kCutTime,       FrameKind::kPayloadPart};
  std::vector<Item> items;
  for (Promise step = 1; step <= kStageCount * kStepsPerStage; ++step) {
    const auto stage = static_cast<Stage>((step - 1) / kStepsPerStage);
    for (std::uint64_t count = random() % 12; count > 0; --count) {
      Item& item =
          items.emplace_back(kKinds[random() % kKinds.size()], stage, 0, 0, items.size(), step);
      if (item.kind == FrameKind::kSnapshots) item.step = (stage + 1) * kStepsPerStage;
      if (item.kind != FrameKind::kEncodedEvents) continue;
      item.sending_worker = random() % kWorkerCount;
      item.receiving_worker = random() % kWorkerCount;
    }
  }
  return items;
}

auto get_stream(const Item& item) {
  const FrameKind kind = item.kind == FrameKind::kPayloadPart ? FrameKind::kCutTime : item.kind;
  return std::tuple(kind, item.sending_worker, item.receiving_worker);
}

/// The frames of one copy. It interleaves the streams, orders the snapshots and omits promises in
/// its own way.
std::deque<Bytes> draw_frames(std::vector<Item> items, std::mt19937_64& random) {
  std::deque<Bytes> frames;
  for (Promise step = 1; step <= kStageCount * kStepsPerStage; ++step) {
    const auto is_covered = [&](const Item& item) { return item.step <= step; };
    while (std::ranges::any_of(items, is_covered)) {
      auto item = items.begin() + random() % std::min<std::size_t>(items.size(), 20);
      if (item->kind != FrameKind::kSnapshots)
        item = std::ranges::find(items, get_stream(*item), get_stream);
      append_frame(frames.emplace_back(), {item->kind, item->stage, view_bytes(item->id), 0,
                                           item->sending_worker, item->receiving_worker});
      items.erase(item);
    }
    if (random() % 2 == 0 || step == kStageCount * kStepsPerStage)
      append_frame(frames.emplace_back(),
                   {FrameKind::kProgress, 0, view_bytes(get_progress(step))});
  }
  return frames;
}

TEST(CopyMerger, DeliversEachFrameOnceInOrderAndAsSoonAsEitherCopyCoversIt) {
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::vector<Item> items = draw_items(random);
    std::array copies = {draw_frames(items, random), draw_frames(items, random)};
    // This copy dies.
    if (seed % 3 < 2) copies[seed % 3].resize(random() % copies[seed % 3].size());

    std::vector<bool> is_delivered(items.size());
    Promise merged_step = 0;
    const auto visit = [&](const Frame& frame) {
      if (frame.kind == FrameKind::kProgress) {
        const auto progress = ByteReader(frame.payload).read_value<MachineProgress>();
        EXPECT_LT(std::exchange(merged_step, progress.promise), progress.promise);
        EXPECT_EQ(progress, get_progress(merged_step));
        for (const Item& item : items)
          EXPECT_TRUE(item.step > merged_step || is_delivered[item.id]);
        return;
      }
      const Item& item = items.at(ByteReader(frame.payload).read_value<std::uint64_t>());
      EXPECT_FALSE(is_delivered[item.id]);
      is_delivered[item.id] = true;
      for (const Item& earlier : std::span(items).first(item.id)) {
        EXPECT_TRUE(item.kind == FrameKind::kSnapshots || get_stream(earlier) != get_stream(item) ||
                    is_delivered[earlier.id]);
      }
    };
    CopyMerger merger("a and b");
    for (std::uint32_t copy = 0; !copies[0].empty() || !copies[1].empty();) {
      if (copies[copy].empty() || random() % (2 + seed % 40) == 0) copy = 1 - copy;
      if (copies[copy].empty()) continue;
      for_each_frame(copies[copy].front(), [&](const Frame& frame) {
        merger.add_frame(copy, frame, visit);
        if (frame.kind != FrameKind::kProgress) return;
        EXPECT_GE(merged_step, ByteReader(frame.payload).read_value<MachineProgress>().promise);
      });
      copies[copy].pop_front();
    }
    EXPECT_EQ(std::ranges::count(is_delivered, false), 0);
  }
}

TEST(CopyMerger, FindsADifferentFrameWhateverTheLag) {
  constexpr std::uint64_t kFrameCount = 12;
  for (std::uint64_t lag = 0; lag <= kFrameCount; ++lag) {
    for (std::uint64_t wrong_index = 0; wrong_index < kFrameCount; ++wrong_index) {
      CopyMerger merger("a and b");
      const auto add_frame = [&](std::uint32_t copy, std::uint64_t value) {
        merger.add_frame(copy, {FrameKind::kEncodedEvents, 0, view_bytes(value)},
                         [](const Frame&) {});
      };
      const auto add_all_frames = [&] {
        for (std::uint64_t index = 0; index < kFrameCount + lag; ++index) {
          if (index < kFrameCount) add_frame(0, index);
          if (index >= lag) add_frame(1, index - lag == wrong_index ? 99 : index - lag);
        }
      };
      EXPECT_THROW(add_all_frames(), Error) << lag << " " << wrong_index;
    }
  }
}

}  // namespace
}  // namespace orbitwarp
