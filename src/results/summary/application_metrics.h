// The metrics of applications and the delivery gaps, in the files of stats/.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/bytes.h"
#include "results/statistics/intervals.h"

namespace orbitwarp {

/// It exists only if a table has an application or `delivery_gaps`.
inline constexpr const char* kFlowMetricsFileName = "flow_metrics.csv";

/// The name of the single value that a flow has for `metric`.
std::string get_flow_metric_key(const MetricDescription& metric);
std::string get_flow_metric_label(const MetricDescription& metric);

/// The key `application` of a traffic table in summary.json. Requires an application.
nlohmann::ordered_json describe_application(const TrafficTable& table,
                                            const IntervalTotals& totals);

/// The content of kFlowMetricsFileName up to `end_ns`, or nothing if the run has no such file.
Bytes format_flow_metrics(const Scenario& catalog, const Statistics& statistics, TimeNs end_ns);

}  // namespace orbitwarp
