// The settings that decide which runs are one variant.
#pragma once

#include <span>

#include "study/run_metrics.h"

namespace orbitwarp {

struct LoadedScenario;

/// RunMetrics::settings. A stated default has the same value as an omitted one, except for the
/// options of plugins, which a comparison does not load.
Settings list_variant_settings(const LoadedScenario& loaded);

/// Gives files that differ only in their directory one value, and shortens the path that names a
/// policy as far as it stays unique among `runs`.
void normalize_paths(std::span<RunMetrics> runs);

}  // namespace orbitwarp
