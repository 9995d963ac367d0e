// The distributions of the report.
#pragma once

#include "tools/compare/comparison.h"
#include "tools/report/time_series.h"

namespace orbitwarp {

/// For the first `traffic_count` elements of RunMetrics::traffic: the name, and the quantiles of
/// `delay` and `rtt`, or null without samples. Like a metric of the comparison, each quantile is
/// the mean of that quantile over the runs of `variant`.
ReportJson encode_distributions(const Variant& variant, std::size_t traffic_count);

}  // namespace orbitwarp
