// The order of the flows whose events reach a node in the same nanosecond.
#pragma once

#include "model/scenario/scenario.h"
#include "model/scenario/table_reader.h"

namespace orbitwarp {

inline constexpr const char* kShuffleTiesKey = "shuffle_ties";

/// Returns Scenario::shuffled_ties_ns for the flows of `scenario`. A time that it returns depends
/// on no flow that starts later, so a branch may change those.
TimeNs read_shuffled_ties_ns(const TableReader& root, const Scenario& scenario);

}  // namespace orbitwarp
