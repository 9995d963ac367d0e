#include "tools/report/distribution_data.h"

#include <algorithm>
#include <vector>

#include "results/statistics/intervals.h"
#include "results/summary/run_snapshot.h"

namespace orbitwarp {
namespace {

constexpr unsigned kAllSamples = 1'000'000'000;

/// The shares of the samples above each point, of kAllSamples: every percent, then nine points per
/// power of ten, then 0.
const std::vector<unsigned>& get_shares_above() {
  static const std::vector<unsigned> kShares = [] {
    std::vector<unsigned> shares = {kAllSamples};
    for (unsigned step = kAllSamples / 100; step > 0; step /= 10) {
      while (shares.back() > step) shares.push_back(shares.back() - step);
    }
    shares.push_back(0);
    return shares;
  }();
  return kShares;
}

class QuantileMeans {
 public:
  void add_run(const Histogram& histogram) {
    const std::uint64_t sample_count = histogram.count_durations();
    if (sample_count == 0) return;
    max_sample_count_ = std::max<double>(max_sample_count_, sample_count);
    for (std::size_t i = 0; i < means_ms_.size(); ++i) {
      const double quantile_ns =
          histogram.compute_quantile_ns(kAllSamples - get_shares_above()[i], kAllSamples);
      means_ms_[i] += {quantile_ns, kMillisecond};
    }
  }

  /// Leaves out the shares that are less than one sample, since they all equal the maximum.
  ReportJson encode() const {
    ReportJson json;
    if (max_sample_count_ == 0) return json;
    for (std::size_t i = 0; i < means_ms_.size(); ++i) {
      const double percent = 100.0 * get_shares_above()[i] / kAllSamples;
      if (percent > 0 && percent < std::min(1.0, 100 / max_sample_count_)) continue;
      json["time_ms"].push_back(means_ms_[i].encode());
      json["percent_above"].push_back(percent);
    }
    return json;
  }

 private:
  std::vector<Ratio> means_ms_ = std::vector<Ratio>(get_shares_above().size());
  double max_sample_count_ = 0;
};

struct TrafficQuantiles {
  QuantileMeans delay;
  QuantileMeans rtt;

  void add_run(const TableStatistics& table) {
    delay.add_run(table.histograms[TableStatistics::kDelay]);
    rtt.add_run(table.histograms[TableStatistics::kRtt]);
  }
};

/// With an interval, only the histograms are set.
std::vector<TableStatistics> read_table_statistics(const RunMetrics& run) {
  const std::shared_ptr<const RunSnapshot> snapshot = run.files->open_snapshot();
  if (!run.interval) return snapshot->statistics.tables;
  std::vector<TableStatistics> tables;
  for (const IntervalTotals& totals :
       sum_intervals(snapshot->reader.get_catalog(), snapshot->statistics, run.interval->first,
                     run.interval->end)) {
    std::copy_n(totals.histograms.begin(), TableStatistics::kHistogramCount,
                tables.emplace_back().histograms.begin());
  }
  return tables;
}

}  // namespace

ReportJson encode_distributions(const Variant& variant, std::size_t traffic_count) {
  std::vector<TrafficQuantiles> quantiles(traffic_count);
  for (const RunMetrics& run : variant.runs) {
    const std::vector<TableStatistics> tables = read_table_statistics(run);
    TableStatistics all_traffic;
    for (const TableStatistics& table : tables) all_traffic.merge(table);
    for (std::size_t i = 0; i < traffic_count; ++i) {
      quantiles[i].add_run(i == 0 ? all_traffic : tables.at(i - 1));
    }
  }
  ReportJson json = ReportJson::array();
  for (std::size_t i = 0; i < traffic_count; ++i) {
    json.push_back({{"name", variant.runs.front().traffic[i].name},
                    {"delay", quantiles[i].delay.encode()},
                    {"rtt", quantiles[i].rtt.encode()}});
  }
  return json;
}

}  // namespace orbitwarp
