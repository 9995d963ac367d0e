#include <gtest/gtest.h>

#include "base/storage/object_file.h"
#include "base/temporary_directory.h"
#include "base/version.h"
#include "results/summary/run_reader.h"

namespace orbitwarp {
namespace {

TEST(RunReaderCache, AlternatingBetweenLargeSegmentsReadsEachIndexOnce) {
  constexpr std::size_t kBlockCount = 270'000;
  const TemporaryDirectory directory;
  const std::filesystem::path object_directory = directory.get_path() / kObjectDirectoryName;
  std::filesystem::create_directory(object_directory);
  const Scenario catalog{.duration_ns = 2 * kSecond, .epoch_ns = kSecond};
  Manifest manifest{.model_version = kModelVersion, .duration_ns = catalog.duration_ns};
  manifest.committed_ns = catalog.duration_ns;
  for (const Epoch epoch : {0, 1}) {
    const Bytes block = encode_link_block(epoch, std::vector<LinkEnds>{{0, 1}});
    Bytes trace = epoch == 0 ? encode_catalog_block(catalog) : block;
    for (std::size_t count = 0; epoch == 0 && count < kBlockCount; ++count) trace += block;
    Segment& segment = manifest.segments.emplace_back();
    segment.first_epoch = epoch;
    segment.end_epoch = epoch + 1;
    segment.traces = {write_object(object_directory, fmt::format("{}.trace", epoch), trace)};
  }
  write_manifest(directory.get_path(), manifest);

  const RunReader reader(directory.get_path());
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(reader.list_blocks(BlockKind::kLinks, {0, 1}).size(), kBlockCount);
    EXPECT_EQ(reader.list_blocks(BlockKind::kLinks, {1, 2}).size(), 1U);
    // Reading an index again would now fail.
    std::filesystem::remove_all(object_directory);
  }
}

}  // namespace
}  // namespace orbitwarp
