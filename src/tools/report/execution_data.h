// The part of the report's data that comes from run.json.
#pragma once

#include "model/scenario/scenario.h"
#include "tools/compare/run_metrics.h"
#include "tools/report/time_series.h"

namespace orbitwarp {

/// The layout of the run, and its lookahead, balance and time breakdown over time. The phases are
/// percentages of their sum. `mode` and `work_ratio` are null if run.json lacks them. `profile` is
/// the text of `orbitwarp profile`, or null.
ReportJson encode_execution(const RunMetrics& run, const Scenario& catalog);

}  // namespace orbitwarp
