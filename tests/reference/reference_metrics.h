#pragma once

#include <fmt/os.h>

#include <map>

#include "base/tcp_records.h"
#include "model/scenario/scenario.h"

namespace orbitwarp::reference {

/// Sums what the applications record after the warm-up.
class ApplicationMetrics {
 public:
  explicit ApplicationMetrics(const Scenario& scenario) : scenario_(scenario) {}

  void add_records(FlowId flow, TimeNs now_ns, const std::vector<MetricRecord>& records) {
    if (now_ns < scenario_.output.warmup_ns) return;
    for (const MetricRecord& record : records) {
      auto& [amount, weight] = sums_[{flow, record.metric}];
      amount += record.amount;
      weight += record.weight;
    }
  }

  /// One line with a flow, a column of flow_metrics.csv and its value, for each sum that has one.
  void write_values(const std::filesystem::path& path) const {
    auto file = fmt::output_file(path.string());
    for (const auto& [key, sum] : sums_) {
      const auto& [name, label, kind, goal] =
          scenario_.traffic[scenario_.flows[key.first].table].get_metrics()[key.second];
      const double divisor = kind == MetricKind::kTotal ? kMetricScale : sum.second;
      if (divisor == 0) continue;
      file.print("{},{}{},{}\n", key.first, name, kind == MetricKind::kDuration ? "_mean_ms" : "",
                 sum.first / divisor);
    }
  }

 private:
  const Scenario& scenario_;
  /// By flow and metric: the amounts and the weights.
  std::map<std::pair<FlowId, std::uint32_t>, std::pair<double, double>> sums_;
};

}  // namespace orbitwarp::reference
