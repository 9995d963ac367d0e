// run.json and stats/, which follow from the manifest and the objects of a run.
#pragma once

#include "base/files.h"
#include "results/summary/run_snapshot.h"

namespace orbitwarp {

/// Passes the content of a file to its argument.
using ContentWriter = std::function<void(const ByteSink&)>;

/// Calls `visit_file` with the path of each file within the run directory. stats/summary.json is
/// the last, so that a stored one implies that the others are of the same commit or a later one.
void visit_derived_files(
    const RunSnapshot& run, const RunInfo& info,
    const std::function<void(const std::filesystem::path&, const ContentWriter&)>& visit_file);

}  // namespace orbitwarp
