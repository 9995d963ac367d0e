#include <gtest/gtest.h>

#include <random>

#include "base/byte_stream.h"
#include "base/hash.h"
#include "results/statistics/statistics_codec.h"
#include "results/trace/record_hash.h"
#include "results/trace/row_cursor.h"
#include "results/trace/row_sort.h"
#include "results/trace/row_writer.h"
#include "results/trace/topology_blocks.h"

namespace orbitwarp {
namespace {

constexpr FlowId kFlowCount = 50;
constexpr NodeId kNodeCount = 300;

Scenario make_catalog() {
  Scenario catalog{.duration_ns = kSecond};
  catalog.shells = {{.name = "shell", .planes = 1, .satellites_per_plane = kNodeCount}};
  catalog.terminals.sites.resize(2);
  catalog.satellites.resize(kNodeCount);
  catalog.flows.resize(kFlowCount, {.source = kNodeCount, .destination = kNodeCount + 1});
  catalog.traffic.resize(1);
  return catalog;
}

/// Sorted paths of four hops, with times of every bit width.
std::vector<HopRecord> make_hops(std::size_t count, std::mt19937_64& random) {
  const auto draw_time = [&] { return static_cast<TimeNs>(random() >> (random() % 64)); };
  std::vector<HopRecord> hops;
  HopRecord hop;
  for (std::size_t index = 0; index < count; ++index) {
    hop = {index / 4,
           random() % 4 == 0 ? draw_time() : hop.arrive_ns,
           draw_time(),
           draw_time(),
           static_cast<FlowId>(index * kFlowCount / count),
           hop.to_node,
           static_cast<NodeId>(random() % kNodeCount),
           1200,
           static_cast<std::uint8_t>(index % 4)};
    hops.push_back(hop);
  }
  return hops;
}

Bytes encode_hops(std::span<HopRecord> hops) {
  Bytes trace;
  RowWriter<HopRecord> writer(0, [&](ByteView block) { trace.append(block); });
  writer.write_rows(RowSorter<HopRecord>().sort_rows(hops));
  writer.flush();
  return trace;
}

std::vector<std::uint64_t> read_hop_hashes(ByteView trace, FlowRange flows = {},
                                           std::size_t memory_limit_bytes = 1 << 30) {
  const auto file = create_temporary_trace_file();
  write_all(file->descriptor.get(), trace, "the trace");
  const Scenario catalog = make_catalog();
  std::vector<std::uint64_t> hashes;
  RowCursor<HopRecord> rows(catalog, list_file_blocks(file), flows, memory_limit_bytes);
  for (; rows.has_row(); rows.advance()) hashes.push_back(hash_record(rows.get_row()));
  return hashes;
}

TEST(TraceFormatTest, MergesShuffledRowsWithAndWithoutSpilling) {
  std::mt19937_64 random(1);
  std::vector<HopRecord> hops = make_hops(100'000, random);
  std::vector<std::uint64_t> expected(hops.size());
  std::ranges::transform(hops, expected.begin(), [](const auto& hop) { return hash_record(hop); });
  std::ranges::shuffle(hops, random);
  Bytes trace;
  for (std::size_t first = 0; first < hops.size(); first += 20'000) {
    trace += encode_hops(std::span(hops).subspan(first, 20'000));
  }
  EXPECT_EQ(read_hop_hashes(trace), expected);
  EXPECT_EQ(read_hop_hashes(trace, {}, 1), expected);
  EXPECT_EQ(read_hop_hashes(trace, {40, 41}), std::vector(&expected[80'000], &expected[82'000]));
}

TEST(TraceFormatTest, RejectsEveryFlippedBitAndTruncation) {
  std::mt19937_64 random(2);
  std::vector<HopRecord> hops = make_hops(8, random);
  const Bytes trace = encode_hops(hops);
  for (std::size_t bit = 0; bit < 8 * trace.size(); ++bit) {
    Bytes corrupt = trace;
    corrupt[bit / 8] ^= 1 << (bit % 8);
    EXPECT_THROW(read_hop_hashes(corrupt), Error) << bit;
  }
  for (std::size_t size = 1; size < trace.size(); ++size) {
    EXPECT_THROW(read_hop_hashes(trace.substr(0, size)), Error) << size;
  }
}

/// Changes one byte of the only page of `block`, and recomputes the checksums.
Bytes mutate_page(ByteView block, std::mt19937_64& random) {
  ByteReader reader(block);
  auto header = reader.read_value<BlockHeader>();
  Bytes page(reader.read_bytes(block.size() - sizeof header - sizeof(PageEntry)));
  auto entry = reader.read_value<PageEntry>();
  page[random() % page.size()] = random();
  entry.checksum = hash_bytes(page);
  header.directory_checksum = hash_bytes(view_bytes(entry));
  header.header_checksum =
      hash_bytes(view_bytes(header).substr(0, offsetof(BlockHeader, header_checksum)));
  return Bytes(view_bytes(header)).append(page).append(view_bytes(entry));
}

void expect_decode_or_error(ByteView block,
                            const std::function<void(const BlockLocation&)>& decode) {
  constexpr int kTrialCount = 1000;
  std::mt19937_64 random(5);
  const auto file = create_temporary_trace_file();
  for (int trial = 0; trial < kTrialCount; ++trial) {
    write_all(file->descriptor.get(), mutate_page(block, random), "the trace");
  }
  int rejected_count = 0;
  for (const BlockLocation& mutated : list_file_blocks(file)) {
    try {
      decode(mutated);
    } catch (const Error&) {
      ++rejected_count;
    }
  }
  EXPECT_GT(rejected_count, 0);
  EXPECT_LT(rejected_count, kTrialCount);
}

TEST(TraceFormatTest, MutatedPagesDecodeOrThrowError) {
  const Scenario catalog = make_catalog();
  std::mt19937_64 random(6);
  std::vector<HopRecord> hops = make_hops(200, random);
  expect_decode_or_error(encode_hops(hops), [&](const BlockLocation& block) {
    for (RowCursor<HopRecord> rows(catalog, {&block, 1}, {}); rows.has_row(); rows.advance()) {
      ASSERT_LT(rows.get_row().to_node, catalog.get_node_count());
    }
  });
  expect_decode_or_error(encode_catalog_block(catalog), decode_catalog_block);
  expect_decode_or_error(encode_link_block(0, std::vector<LinkEnds>{{0, 1}, {0, 200}, {70, 299}}),
                         [&](const BlockLocation& block) { decode_link_block(block, catalog); });
  std::vector<LinkRecord> links(50);
  expect_decode_or_error(encode_link_counter_block(0, std::vector<LinkCounters>(100, {1200, 1, 9})),
                         [&](const BlockLocation& block) { add_link_counter_block(block, links); });
}

// No checksum precedes this decoder, so the mutations reach the column decoder.
TEST(TraceFormatTest, MutatedStatisticsDecodeOrThrowError) {
  std::mt19937_64 random(3);
  StatisticsEncoder encoder;
  TableStatistics table;
  for (FlowId flow = 0; flow < kFlowCount; ++flow) {
    encoder.add_flow(flow, {.packets_created = random() % 4});
    table.histograms[0].add_duration(random() % kSecond);
  }
  encoder.add_table(0, table);
  const Bytes encoded = encoder.finish_object();
  int rejected_count = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    Bytes mutated = encoded;
    for (int count = 0; count <= trial % 3; ++count) mutated[random() % mutated.size()] = random();
    Statistics statistics(make_catalog());
    try {
      merge_encoded_statistics(mutated, statistics);
    } catch (const Error&) {
      ++rejected_count;
    }
  }
  EXPECT_GT(rejected_count, 1000);
}

TEST(HistogramTest, QuantilesAreWithinOneBucketOfExactValues) {
  std::mt19937_64 random(4);
  std::vector<std::uint64_t> durations(1000);
  Histogram histogram;
  for (std::uint64_t& duration : durations) {
    duration = random() >> (1 + random() % 63);
    histogram.add_duration(duration);
  }
  std::ranges::sort(durations);
  for (unsigned per_mille = 1; per_mille <= 1000; ++per_mille) {
    const double expected = durations[per_mille - 1];
    EXPECT_NEAR(histogram.compute_quantile_ns(per_mille), expected, expected / 256);
  }
}

}  // namespace
}  // namespace orbitwarp
