#include "results/statistics/intervals.h"

#include <numeric>

#include "base/errors.h"
#include "base/tcp_records.h"
#include "model/scenario/limits.h"

namespace orbitwarp {
namespace {

/// The most pairs of an interval and a table. The stored keys depend on it.
constexpr std::uint64_t kMaxIntervalTableCount = 512;
constexpr std::size_t kMergedBucketCount = 4;

// A key is `(first_epoch * kTableCount + table) * kSlotCount + slot`, with the first epoch of its
// interval. So it stays valid in a branch that has more tables or longer intervals. Slots below
// kPageSlotCount are the following ones. Each further page holds the buckets of one histogram.
constexpr std::uint64_t kTableCount = 1024;
static_assert(kMaxTables <= kTableCount);
constexpr std::uint64_t kPageSlotCount = 4096;
constexpr std::uint64_t kSlotCount = 64 * kPageSlotCount;
enum Slot : std::uint16_t {
  kReordered,
  kArrivedBytes,
  kBytesAfterTableStop,
  kBytesAfterLastStop,
  kFirstDrop = 64,
  kFirstHistogramSum = 128,
  kFirstMetricAmount = 192,
  kFirstMetricWeight = 256,
};
static_assert(Histogram::kMaxBucketCount <= kMergedBucketCount * kPageSlotCount);

/// Calls `visit(slot, value)` for each member of `totals` other than the buckets.
void for_each_scalar(auto& totals, auto visit) {
  visit(kReordered, totals.packets_reordered);
  visit(kArrivedBytes, totals.arrived_bytes);
  visit(kBytesAfterTableStop, totals.bytes_after_table_stop);
  visit(kBytesAfterLastStop, totals.bytes_after_last_stop);
  for (std::size_t index = 0; index < totals.packets_dropped.size(); ++index)
    visit(kFirstDrop + index, totals.packets_dropped[index]);
  for (std::size_t index = 0; index < totals.histograms.size(); ++index)
    visit(kFirstHistogramSum + index, totals.histograms[index].summary.sum_ns);
  for (std::size_t index = 0; index < totals.metrics.size(); ++index) {
    visit(kFirstMetricAmount + index, totals.metrics[index].amount);
    visit(kFirstMetricWeight + index, totals.metrics[index].weight);
  }
}

/// Spreads the count of each stored bucket, which the first of its buckets holds, over all of them.
void restore_histogram(Histogram& histogram) {
  for (std::size_t first = 0; first < histogram.counts.size(); first += kMergedBucketCount) {
    const std::uint64_t count = std::exchange(histogram.counts[first], 0);
    if (count == 0) continue;
    const auto count_before = [&](std::size_t part) {
      return (count * part + kMergedBucketCount / 2) / kMergedBucketCount;
    };
    for (std::size_t part = 0; part < kMergedBucketCount; ++part)
      histogram.add_to_bucket(first + part, count_before(part + 1) - count_before(part));
    histogram.summary.merge({0, Histogram::get_bucket_start_ns(first),
                             Histogram::get_bucket_start_ns(first + kMergedBucketCount) - 1});
  }
}

}  // namespace

void IntervalTotals::add_packets(const IntervalTotals& other) {
  std::ranges::transform(packets_dropped, other.packets_dropped, packets_dropped.begin(),
                         std::plus());
  packets_reordered += other.packets_reordered;
  arrived_bytes += other.arrived_bytes;
  bytes_after_table_stop += other.bytes_after_table_stop;
  bytes_after_last_stop += other.bytes_after_last_stop;
  for (std::size_t index = 0; index < TableStatistics::kHistogramCount; ++index)
    histograms[index].merge(other.histograms[index]);
}

Epoch get_epochs_per_interval(const Scenario& scenario) {
  const std::uint64_t pair_count =
      std::uint64_t{scenario.get_epoch_count()} * scenario.traffic.size();
  for (Epoch power = 1;; power *= 10) {
    for (const Epoch factor : {1, 2, 4}) {
      if (pair_count <= kMaxIntervalTableCount * factor * power) return factor * power;
    }
  }
}

void encode_interval_totals(const Scenario& scenario, Epoch epoch, std::size_t table,
                            const IntervalTotals& totals, StatisticsEncoder& encoder) {
  const std::uint64_t first_key =
      ((epoch - epoch % get_epochs_per_interval(scenario)) * kTableCount + table) * kSlotCount;
  for_each_scalar(totals, [&](std::uint64_t slot, __int128_t value) {
    encoder.add_interval_counter(first_key + slot, value);
  });
  std::uint64_t page_key = first_key;
  for (const Histogram& histogram : totals.histograms) {
    page_key += kPageSlotCount;
    const std::span counts(histogram.counts);
    for (std::size_t merged = Histogram::get_bucket(histogram.summary.min_ns) / kMergedBucketCount;
         merged * kMergedBucketCount < counts.size(); ++merged) {
      const std::span rest = counts.subspan(merged * kMergedBucketCount);
      const std::span parts = rest.first(std::min(rest.size(), kMergedBucketCount));
      encoder.add_interval_counter(page_key + merged, std::reduce(parts.begin(), parts.end()));
    }
  }
}

std::vector<IntervalTotals> sum_intervals(const Scenario& scenario, const Statistics& statistics,
                                          Epoch first_epoch, Epoch end_epoch) {
  std::vector<IntervalTotals> tables;
  tables.reserve(scenario.traffic.size());
  for (const TrafficTable& table : scenario.traffic)
    tables.emplace_back(table.get_metrics().size());
  if (tables.empty()) return tables;
  const Epoch epochs_per_interval = get_epochs_per_interval(scenario);
  for (const auto& counter : statistics.interval_counters) {
    const std::uint64_t epoch = std::max<std::uint64_t>(
        counter.first / kSlotCount / kTableCount / epochs_per_interval * epochs_per_interval,
        scenario.get_warmup_epoch_count());
    if (epoch < first_epoch || epoch >= end_epoch) continue;
    const std::uint64_t table = counter.first / kSlotCount % kTableCount;
    const std::uint64_t page = counter.first % kSlotCount / kPageSlotCount;
    const std::uint64_t offset = counter.first % kPageSlotCount;
    if (table >= tables.size() || page > tables[table].histograms.size())
      throw Error("the statistics have the unknown interval counter {}", counter.first);
    IntervalTotals& totals = tables[table];
    if (page > 0) {
      totals.histograms[page - 1].add_to_bucket(offset * kMergedBucketCount, counter.second);
      continue;
    }
    for_each_scalar(totals, [&](std::uint64_t slot, auto& value) {
      if (slot == offset) value += counter.second;
    });
  }
  for (IntervalTotals& totals : tables) std::ranges::for_each(totals.histograms, restore_histogram);
  return tables;
}

FlowMetricLayout::FlowMetricLayout(const Scenario& scenario) {
  std::uint64_t index = 0;
  for (const TrafficTable& table : scenario.traffic) {
    const std::uint64_t metric_count = metric_counts_.emplace_back(table.get_metrics().size());
    offsets_.push_back(index - table.first_flow * metric_count);
    index += table.flow_count * metric_count;
  }
}

std::optional<double> compute_metric_value(MetricKind kind, const MetricSum& sum) {
  const auto amount = static_cast<double>(sum.amount);
  if (kind == MetricKind::kTotal) return amount / kMetricScale;
  if (sum.weight == 0) return std::nullopt;
  return amount / static_cast<double>(sum.weight);
}

}  // namespace orbitwarp
