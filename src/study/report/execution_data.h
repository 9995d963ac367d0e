// The part of the report's data that comes from run.json.
#pragma once

#include "scenario/scenario.h"
#include "study/report/time_series.h"
#include "study/run_metrics.h"

namespace orbitwarp {

/// The layout of the run, and its lookahead, balance and time breakdown over time. The phases are
/// percentages of their sum. `mode` and `work_ratio` are null if run.json lacks them.
ReportJson encode_execution(const RunMetrics& run, const Scenario& catalog);

}  // namespace orbitwarp
