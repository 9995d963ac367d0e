// The variants and the results of the report.
#pragma once

#include "tools/compare/comparison.h"
#include "tools/report/time_series.h"

namespace orbitwarp {

/// The keys of encode_comparison, `metrics`, and the results against `other_baselines`. To stay
/// within about `max_bytes`, it leaves out other baselines, then the last traffic tables, and then
/// metrics of all traffic, with a warning. It never leaves out a variant.
ReportJson encode_tables(const Comparison& comparison, std::size_t max_bytes);

}  // namespace orbitwarp
