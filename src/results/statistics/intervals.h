// The measured totals of each traffic table in each *interval*: a fixed number of epochs.
#pragma once

#include <vector>

#include "model/scenario/scenario.h"
#include "results/statistics/statistics_codec.h"

namespace orbitwarp {

/// 1, unless the run has so many epochs and tables that their histograms would be a burden.
Epoch get_epochs_per_interval(const Scenario& scenario);

struct IntervalTotals {
  explicit IntervalTotals(std::size_t metric_count = 0)
      : metrics(metric_count), histograms(TableStatistics::kHistogramCount + metric_count) {}

  /// That of the metric with this index, which is empty unless its kind is kDuration.
  Histogram& get_durations(std::size_t metric) {
    return histograms[TableStatistics::kHistogramCount + metric];
  }
  const Histogram& get_durations(std::size_t metric) const {
    return histograms[TableStatistics::kHistogramCount + metric];
  }

  /// Adds all of `other` but its application's metrics.
  void add_packets(const IntervalTotals& other);

  TableCounts::DropCounts packets_dropped{};
  std::uint64_t packets_reordered = 0;
  /// The payload that first arrived, and the parts of it that TableCounts calls late. Modulo 2^64.
  std::uint64_t arrived_bytes = 0;
  std::uint64_t bytes_after_table_stop = 0;
  std::uint64_t bytes_after_last_stop = 0;
  std::vector<MetricSum> metrics;
  /// Those of TableStatistics, and one for each metric. They are stored with a quarter of their
  /// buckets, and without their extremes.
  std::vector<Histogram> histograms;
};

/// Adds `totals` to the counters of `table` in the interval of `epoch`.
void encode_interval_totals(const Scenario& scenario, Epoch epoch, std::size_t table,
                            const IntervalTotals& totals, StatisticsEncoder& encoder);

/// By table, the sums of the intervals whose first measured epoch is in [first_epoch, end_epoch).
std::vector<IntervalTotals> sum_intervals(const Scenario& scenario, const Statistics& statistics,
                                          Epoch first_epoch, Epoch end_epoch);

/// The indices of Statistics::flow_metrics.
class FlowMetricLayout {
 public:
  explicit FlowMetricLayout(const Scenario& scenario);

  /// `flow` belongs to `table`.
  std::uint64_t get_index(std::size_t table, FlowId flow, std::size_t metric) const {
    return offsets_[table] + flow * metric_counts_[table] + metric;
  }
  MetricSum get_sum(const Statistics& statistics, std::size_t table, FlowId flow,
                    std::size_t metric) const {
    const std::uint64_t index = get_index(table, flow, metric);
    return index < statistics.flow_metrics.size() ? statistics.flow_metrics[index] : MetricSum();
  }

 private:
  /// By table. An offset wraps around.
  std::vector<std::uint64_t> offsets_;
  std::vector<std::uint64_t> metric_counts_;
};

/// The mean for kDuration. Empty if the kind is not kTotal and the weight is 0.
std::optional<double> compute_metric_value(MetricKind kind, const MetricSum& sum);

}  // namespace orbitwarp
