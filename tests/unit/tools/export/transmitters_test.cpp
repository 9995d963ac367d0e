#include "tools/export/transmitters.h"

#include <gtest/gtest.h>

#include <random>

#include "base/storage/object_file.h"
#include "base/temporary_directory.h"
#include "model/scenario/loader.h"
#include "run/run_directory.h"

namespace orbitwarp {
namespace {

constexpr ByteView kScenario = R"(
duration_s = 20
epoch_s = 1
shells = [{planes = 1, satellites_per_plane = 100, altitude_km = 1000, inclination_deg = 0}]
)";

/// A run whose satellites form a chain with random counters, and the totals of its transmitters.
std::map<TransmitterId, LinkCounters> write_random_run(const std::filesystem::path& path) {
  write_file_durably(path / "scenario.toml", kScenario);
  const LoadedScenario loaded = load_scenario(path / "scenario.toml");
  std::vector<LinkEnds> links;
  for (NodeId node = 1; node < loaded.scenario.get_satellite_count(); ++node)
    links.push_back({node - 1, node});
  std::mt19937 random(1);
  std::map<TransmitterId, LinkCounters> totals;
  Bytes trace = encode_catalog_block(loaded.scenario);
  for (Epoch epoch = 0; epoch < loaded.scenario.get_epoch_count(); ++epoch) {
    std::vector<LinkCounters> counters(2 * links.size());
    for (std::size_t index = 0; index < counters.size(); ++index) {
      LinkCounters& counter = counters[index];
      counter.bytes = 1 + random() % 1000;
      counter.drops = random() % 8 == 0 ? random() % 100'000 : 0;
      counter.max_queue_ns = static_cast<TimeNs>(random() % kSecond);
      const auto [node_a, node_b] = links[index / 2];
      LinkCounters& total =
          totals[index % 2 == 0 ? TransmitterId{node_a, node_b} : TransmitterId{node_b, node_a}];
      total.drops += counter.drops;
      total.max_queue_ns = std::max(total.max_queue_ns, counter.max_queue_ns);
    }
    trace += encode_link_block(epoch, links) + encode_link_counter_block(epoch, counters);
  }
  Manifest manifest = create_initial_manifest(loaded);
  manifest.committed_ns = manifest.duration_ns;
  std::filesystem::create_directory(path / kObjectDirectoryName);
  manifest.segments = {{.end_epoch = loaded.scenario.get_epoch_count(),
                        .traces = {write_object(path / kObjectDirectoryName, "0.trace", trace)}}};
  write_manifest(path, manifest);
  return totals;
}

TEST(RankTransmitters, ALimitedRankingHasTheLeadersWithTheirWholeTotals) {
  constexpr std::size_t kMaxCount = 10;
  const TemporaryDirectory directory;
  const std::map<TransmitterId, LinkCounters> totals = write_random_run(directory.get_path());
  const std::vector<TransmitterTotals> ranked =
      rank_transmitters(RunReader(directory.get_path()), /*thread_count=*/3,
                        {0, RunReader(directory.get_path()).get_epoch_count()}, kMaxCount);
  EXPECT_LE(ranked.size(), 2 * kMaxCount);
  for (const auto& [id, total] : totals) {
    std::size_t drop_rank = 0;
    std::size_t queue_rank = 0;
    for (const auto& [other_id, other] : totals) {
      drop_rank += other.drops > total.drops ? 1 : 0;
      queue_rank += other.max_queue_ns > total.max_queue_ns ? 1 : 0;
    }
    const auto entry = std::ranges::find(ranked, id, &TransmitterTotals::id);
    ASSERT_EQ(entry != ranked.end(), std::min(drop_rank, queue_rank) < kMaxCount);
    if (entry == ranked.end()) continue;
    EXPECT_EQ(entry->drops, total.drops);
    EXPECT_EQ(entry->max_queue_ns, total.max_queue_ns);
  }
}

}  // namespace
}  // namespace orbitwarp
