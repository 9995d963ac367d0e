// A section is one page of sparse rows: an index, a mask of the row's 64-bit words that differ from
// their defaults, and those words.
#include "results/statistics/statistics_codec.h"

#include <tsl/robin_map.h>

#include <mutex>
#include <ranges>

#include "base/byte_stream.h"
#include "base/parallel.h"
#include "base/prefetch.h"
#include "orbitwarp/application_profile.h"
#include "results/statistics/flow_hash.h"

namespace orbitwarp {
namespace {

constexpr std::uint32_t kMagic = 0x5453574f;  // "OWST"
constexpr std::uint32_t kFormatVersion = 5;

enum {
  kEpochs,
  kProfiles,
  kFlows,
  kTableCounts,
  kHistogramSummaries,
  kHistogramBuckets,
  kDelayEnds,
  kIntervalCounters,
  kFlowMetrics,
  kDeliverySpans
};
enum { kIndexColumn, kMaskColumn, kFirstWordColumn };

/// The words of a row, by section. Later versions store these numbers.
constexpr std::array<std::size_t, 6> kVersion1WordCounts = {14, 18, 14, 9, 4, 1};

template <typename Row>
using Words = std::array<std::uint64_t, sizeof(Row) / 8>;

template <typename Row>
constexpr std::uint8_t kWordCount = std::tuple_size_v<Words<Row>>;

constexpr std::array kWordCounts = {kWordCount<EpochStatistics>, kWordCount<EpochProfile>,
                                    kWordCount<FlowStatistics>,  kWordCount<TableCounts>,
                                    kWordCount<DurationSummary>, kWordCount<std::uint64_t>,
                                    kWordCount<DelayEnds>,       kWordCount<__int128_t>,
                                    kWordCount<MetricSum>,       kWordCount<DeliverySpan>};

/// By the index of a stored word: its index in TableCounts. A stored row has nine drop reasons in
/// each DropCounts, and the counts of later reasons at its end.
constexpr auto kTableWordIndices = [] {
  constexpr std::size_t kReasonCount = std::tuple_size_v<TableCounts::DropCounts>;
  constexpr std::size_t kFirstLateReason = 9;
  Words<TableCounts> indices{};
  std::size_t count = 0;
  for (std::size_t word = 0; word < indices.size(); ++word) {
    if (word >= 2 * kReasonCount || word % kReasonCount < kFirstLateReason) indices[count++] = word;
  }
  for (std::size_t reason = kFirstLateReason; reason < kReasonCount; ++reason) {
    indices[count++] = reason;
    indices[count++] = kReasonCount + reason;
  }
  return indices;
}();

Words<TableCounts> encode_table_counts(const TableCounts& counts) {
  const auto words = std::bit_cast<Words<TableCounts>>(counts);
  Words<TableCounts> stored;
  for (std::size_t word = 0; word < words.size(); ++word)
    stored[word] = words[kTableWordIndices[word]];
  return stored;
}

TableCounts decode_table_counts(const Words<TableCounts>& stored) {
  Words<TableCounts> words;
  for (std::size_t word = 0; word < words.size(); ++word)
    words[kTableWordIndices[word]] = stored[word];
  return std::bit_cast<TableCounts>(words);
}

/// Decodes the sections of an object in their stored order.
class SectionReader {
 public:
  explicit SectionReader(ByteReader& reader) : reader_(reader) {
    if (reader_.read_value<std::uint32_t>() != kMagic) throw Error("not a statistics object");
    version_ = reader_.read_value<std::uint32_t>();
    if (version_ < 1 || version_ > kFormatVersion) {
      throw Error("the statistics have format version {}, and this release reads versions 1 to {}",
                  version_, kFormatVersion);
    }
  }

  std::uint32_t get_version() const { return version_; }

  /// Returns the next page, and the number of words of its rows.
  std::pair<ColumnDecoder, std::size_t> read_page() {
    const auto [page, word_count] = read_encoded_page();
    return {ColumnDecoder(Bytes(page), kFirstWordColumn + word_count), word_count};
  }

  bool has_section() const {
    // The last sections of versions 3 and 4 served their goodput, and are skipped.
    constexpr std::array<std::size_t, kFormatVersion> kSectionCounts = {6, 7, 8, 9,
                                                                        kWordCounts.size()};
    return section_ < kSectionCounts[version_ - 1];
  }

  void skip_sections() {
    while (has_section()) read_encoded_page();
  }

 private:
  std::pair<ByteView, std::size_t> read_encoded_page() {
    const std::size_t word_count =
        version_ == 1 ? kVersion1WordCounts[section_] : reader_.read_value<std::uint8_t>();
    if ((version_ >= 5 || section_ <= kDelayEnds) && word_count > kWordCounts[section_]) {
      throw Error("section {} of the statistics has rows of {} words, expected at most {}",
                  section_, word_count, kWordCounts[section_]);
    }
    ++section_;
    return {reader_.read_bytes(reader_.read_value<std::uint64_t>()), word_count};
  }

  ByteReader& reader_;
  std::uint32_t version_ = 0;
  std::size_t section_ = 0;
};

template <typename Row>
void append_row(ColumnEncoder& section, std::size_t index, const Row& row) {
  static_assert(std::has_unique_object_representations_v<Row>);
  static constexpr auto kDefaults = std::bit_cast<Words<Row>>(Row{});
  const auto words = std::bit_cast<Words<Row>>(row);
  std::uint64_t mask = 0;
#pragma GCC unroll 32
  for (std::size_t word = 0; word < std::tuple_size_v<Words<Row>>; ++word) {
    if (words[word] == kDefaults[word]) continue;
    mask |= 1ULL << word;
    section.append_value(kFirstWordColumn + word, words[word]);
  }
  if (mask == 0) return;
  section.append_value(kIndexColumn, index);
  section.append_value(kMaskColumn, mask);
}

/// Reads the next row into `row`, which holds the defaults, and returns its index.
template <typename Row>
std::size_t read_row(ColumnDecoder& section, std::size_t word_count, std::size_t index_count,
                     Row& row) {
  const std::size_t index = section.read_value(kIndexColumn);
  if (index >= index_count) {
    throw Error("the statistics have index {}, expected one below {}", index, index_count);
  }
  for (std::uint64_t mask = section.read_value(kMaskColumn) & ((1ULL << word_count) - 1); mask != 0;
       mask &= mask - 1) {
    const std::size_t word = std::countr_zero(mask);
    const std::uint64_t value = section.read_value(kFirstWordColumn + word);
    std::memcpy(reinterpret_cast<char*>(&row) + word * sizeof value, &value, sizeof value);
  }
  return index;
}

/// Calls `merge_row(index, row)` for each row of the next section.
template <typename Row>
void read_section(SectionReader& reader, std::size_t index_count, auto merge_row) {
  auto [section, word_count] = reader.read_page();
  while (section.count_remaining_values(kIndexColumn) > 0) {
    Row row{};
    const std::size_t index = read_row(section, word_count, index_count, row);
    merge_row(index, row);
  }
}

/// The locks of a Statistics into which several threads merge.
class MergeLocks {
 public:
  /// With one mutex for all rows, the threads would take turns.
  explicit MergeLocks(unsigned thread_count) : row_mutexes_(thread_count > 1 ? 1 << 14 : 1) {}

  /// For the sections that merge_section takes.
  std::mutex& get_row_mutex(std::size_t index) {
    return row_mutexes_[index & (row_mutexes_.size() - 1)];
  }
  std::mutex& get_common_mutex() { return common_mutex_; }

 private:
  std::vector<std::mutex> row_mutexes_;
  std::mutex common_mutex_;
};

/// Decodes a batch of rows while their totals are prefetched.
template <typename Row, typename Allocator>
void merge_section(SectionReader& reader, std::vector<Row, Allocator>& totals, MergeLocks& locks) {
  constexpr std::size_t kBatchSize = 32;
  auto [section, word_count] = reader.read_page();
  std::vector<std::pair<std::size_t, Row>> batch;
  while (const std::size_t row_count = section.count_remaining_values(kIndexColumn)) {
    batch.assign(std::min(row_count, kBatchSize), {});
    for (auto& [index, row] : batch) {
      index = read_row(section, word_count, totals.size(), row);
      prefetch_bytes(view_bytes(totals[index]));
      prefetch_for_writing(&locks.get_row_mutex(index));
    }
    for (const auto& [index, row] : batch) {
      const std::scoped_lock lock(locks.get_row_mutex(index));
      totals[index].merge(row);
    }
  }
}

void merge_table_sections(SectionReader& reader, std::vector<TableStatistics>& tables) {
  constexpr std::size_t kPerTable = TableStatistics::kHistogramCount;
  const auto get_histogram = [&](std::size_t index) -> Histogram& {
    return tables[index / kPerTable].histograms[index % kPerTable];
  };
  read_section<Words<TableCounts>>(reader, tables.size(),
                                   [&](std::size_t table, const Words<TableCounts>& stored) {
                                     tables[table].counts.merge(decode_table_counts(stored));
                                   });
  read_section<DurationSummary>(reader, tables.size() * kPerTable,
                                [&](std::size_t index, const DurationSummary& summary) {
                                  get_histogram(index).summary.merge(summary);
                                });
  read_section<std::uint64_t>(reader, tables.size() * kPerTable * Histogram::kMaxBucketCount,
                              [&](std::size_t index, std::uint64_t count) {
                                get_histogram(index / Histogram::kMaxBucketCount)
                                    .add_to_bucket(index % Histogram::kMaxBucketCount, count);
                              });
}

/// The sections that follow kDelayEnds from version 5 on. `mutex` guards `statistics`.
void merge_sparse_sections(SectionReader& reader, Statistics& statistics, std::mutex& mutex) {
  const std::scoped_lock lock(mutex);
  read_section<__int128_t>(reader, SIZE_MAX, [&](std::size_t key, __int128_t value) {
    statistics.interval_counters[key] += value;
  });
  LargeVector<MetricSum>& sums = statistics.flow_metrics;
  read_section<MetricSum>(reader, statistics.flows.size() * kMaxApplicationMetrics,
                          [&](std::size_t index, const MetricSum& sum) {
                            if (index >= sums.size()) sums.resize(index + 1, MetricSum());
                            sums[index].merge(sum);
                          });
  read_section<DeliverySpan>(reader, 2 * statistics.flows.size(),
                             [&](std::size_t index, const DeliverySpan& span) {
                               statistics.delivery_spans.emplace_back(index, span);
                             });
}

}  // namespace

StatisticsEncoder::StatisticsEncoder() {
  for (const std::size_t word_count : kWordCounts)
    sections_.emplace_back(kFirstWordColumn + word_count);
}

void StatisticsEncoder::add_epoch(Epoch epoch, const EpochStatistics& statistics) {
  append_row(sections_[kEpochs], epoch, statistics);
}

void StatisticsEncoder::add_profile(Epoch epoch, const EpochProfile& profile) {
  append_row(sections_[kProfiles], epoch, profile);
}

void StatisticsEncoder::add_flow(FlowId flow, const FlowStatistics& statistics) {
  append_row(sections_[kFlows], flow, statistics);
  if (flow >= has_flow_row_.size()) has_flow_row_.resize(std::bit_ceil(std::size_t{flow} + 1));
  distinct_flow_count_ += has_flow_row_[flow] ? 0 : 1;
  has_flow_row_[flow] = true;
  constexpr std::size_t kMinRowCount = 1 << 16;
  constexpr std::size_t kMaxRowsPerFlow = 8;
  if (++flow_row_count_ >= std::max(kMinRowCount, kMaxRowsPerFlow * distinct_flow_count_))
    coalesce_flow_rows();
}

void StatisticsEncoder::coalesce_flow_rows() {
  Bytes page;
  sections_[kFlows].finish_page(page);
  ColumnDecoder rows(std::move(page), kFirstWordColumn + kWordCounts[kFlows]);
  tsl::robin_map<FlowId, std::uint32_t, FlowHash> sum_indices;
  sum_indices.reserve(distinct_flow_count_);
  std::vector<std::pair<FlowId, FlowStatistics>> sums;
  sums.reserve(distinct_flow_count_);
  while (rows.count_remaining_values(kIndexColumn) > 0) {
    FlowStatistics row;
    const std::size_t flow = read_row(rows, kWordCounts[kFlows], SIZE_MAX, row);
    const auto [entry, is_new] = sum_indices.try_emplace(flow, sums.size());
    if (is_new) {
      sums.emplace_back(flow, row);
    } else {
      sums[entry->second].second.merge(row);
    }
  }
  for (const auto& [flow, sum] : sums) append_row(sections_[kFlows], flow, sum);
  flow_row_count_ = sums.size();
}

void StatisticsEncoder::add_table(std::size_t table, const TableStatistics& statistics) {
  append_row(sections_[kTableCounts], table, encode_table_counts(statistics.counts));
  std::size_t index = table * TableStatistics::kHistogramCount;
  for (const Histogram& histogram : statistics.histograms) {
    append_row(sections_[kHistogramSummaries], index, histogram.summary);
    for (std::size_t bucket = Histogram::get_bucket(histogram.summary.min_ns);
         bucket < histogram.counts.size(); ++bucket) {
      append_row(sections_[kHistogramBuckets], index * Histogram::kMaxBucketCount + bucket,
                 histogram.counts[bucket]);
    }
    ++index;
  }
}

void StatisticsEncoder::add_delay_ends(std::size_t index, const DelayEnds& ends) {
  append_row(sections_[kDelayEnds], index, ends);
}

void StatisticsEncoder::add_interval_counter(std::uint64_t key, __int128_t value) {
  append_row(sections_[kIntervalCounters], key, value);
}

void StatisticsEncoder::add_flow_metric(std::size_t index, const MetricSum& sum) {
  append_row(sections_[kFlowMetrics], index, sum);
}

void StatisticsEncoder::add_delivery_span(std::size_t index, const DeliverySpan& span) {
  append_row(sections_[kDeliverySpans], index, span);
}

Bytes StatisticsEncoder::finish_object() {
  flow_row_count_ = distinct_flow_count_ = 0;
  has_flow_row_.clear();
  Bytes encoded;
  append_value(encoded, kMagic);
  append_value(encoded, kFormatVersion);
  for (std::size_t section = 0; section < sections_.size(); ++section) {
    append_value(encoded, kWordCounts[section]);
    const std::size_t size_offset = encoded.size();
    std::uint64_t page_size = 0;
    append_value(encoded, page_size);
    sections_[section].finish_page(encoded);
    page_size = encoded.size() - size_offset - sizeof page_size;
    encoded.replace(size_offset, sizeof page_size, view_bytes(page_size));
  }
  return encoded;
}

using DelayEndRows = std::vector<std::pair<std::size_t, DelayEnds>>;

/// Merges the first object of `encoded`. Returns the rows that must be merged in the order of time.
static DelayEndRows merge_object(ByteView encoded, Statistics& statistics, MergeLocks& locks) {
  ByteReader bytes(encoded);
  SectionReader reader(bytes);
  merge_section(reader, statistics.epochs, locks);
  merge_section(reader, statistics.profiles, locks);
  merge_section(reader, statistics.flows, locks);
  std::mutex& mutex = locks.get_common_mutex();
  std::unique_lock lock(mutex);
  if (reader.get_version() == 1) statistics.has_tcp_counts = false;
  merge_table_sections(reader, statistics.tables);
  lock.unlock();
  DelayEndRows rows;
  if (!reader.has_section()) return rows;
  read_section<DelayEnds>(
      reader, 2 * statistics.flows.size(),
      [&](std::size_t index, const DelayEnds& ends) { rows.emplace_back(index, ends); });
  if (reader.get_version() >= 5) merge_sparse_sections(reader, statistics, mutex);
  return rows;
}

void merge_encoded_statistics(ByteView encoded, Statistics& statistics) {
  merge_encoded_statistics({&encoded, 1}, statistics, 1);
}

void merge_encoded_statistics(std::span<const ByteView> parts, Statistics& statistics,
                              unsigned thread_count) {
  // About half a millisecond of work, which outweighs starting a thread.
  constexpr std::size_t kMinBytesPerThread = 1 << 17;
  std::size_t total_bytes = 0;
  std::vector<ByteView> objects;
  for (const ByteView part : parts) {
    total_bytes += part.size();
    ByteReader bytes(part);
    do {
      objects.push_back(bytes.get_remaining());
      SectionReader(bytes).skip_sections();
    } while (!bytes.is_empty());
  }
  thread_count = std::min<std::size_t>(thread_count, 1 + total_bytes / kMinBytesPerThread);
  MergeLocks locks(thread_count);
  std::vector<DelayEndRows> delay_ends(objects.size());
  run_in_parallel(objects.size(), thread_count, [&](std::size_t index, unsigned) {
    delay_ends[index] = merge_object(objects[index], statistics, locks);
  });
  if (std::ranges::all_of(delay_ends, std::ranges::empty)) return;
  statistics.delay_ends.resize(2 * statistics.flows.size());
  const std::size_t flows_per_task = statistics.flows.size() / thread_count + 1;
  run_in_parallel(thread_count, thread_count, [&](std::size_t task, unsigned) {
    for (const auto& [index, ends] : std::views::join(delay_ends)) {
      if (index / 2 - task * flows_per_task < flows_per_task)
        statistics.append_delay_ends(index, ends);
    }
  });
}

}  // namespace orbitwarp
