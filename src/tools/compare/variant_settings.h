// The settings that decide which runs are one variant.
#pragma once

#include <span>

#include "tools/compare/run_metrics.h"

namespace orbitwarp {

struct LoadedScenario;

/// RunMetrics::settings. A stated default has the same value as an omitted one, except for the
/// options of plugins, which add_plugin_defaults covers.
Settings list_variant_settings(const LoadedScenario& loaded);

/// Gives each run the default of a plugin's option that it omits and another run states.
void add_plugin_defaults(std::span<RunMetrics> runs);

/// Gives files that differ only in their directory one value, and shortens the path that names a
/// policy as far as it stays unique among `runs`. A policy's action files count only if they alone
/// separate two runs.
void normalize_paths(std::span<RunMetrics> runs);

/// If the runs of each seed have one start time, that belongs to the seed and to no variant.
void erase_paired_start_times(std::span<RunMetrics> runs);

}  // namespace orbitwarp
