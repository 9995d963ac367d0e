// The text of run.json, in the parts that write_run_json joins.
#pragma once

#include "results/summary/summary_files.h"

namespace orbitwarp {

/// run.json with an empty array `epochs`. `profiles` has an element per committed epoch.
Bytes format_run_totals(const RunInfo& info, std::span<const EpochProfile> profiles,
                        std::uint64_t packet_events);

/// One element of `epochs`, on one line.
Bytes format_epoch_profile(Epoch epoch, const EpochProfile& profile);

}  // namespace orbitwarp
