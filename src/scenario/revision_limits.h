// A revision is a route table that is planned within an epoch, because a failure is detected or
// ends. These functions bound their number.
#pragma once

#include "scenario/scenario.h"

namespace orbitwarp {

/// The least time from the start of an epoch to its revision `number`, which counts from 1. It is
/// a whole epoch or more for a number above the scenario's limit.
TimeNs get_min_revision_offset_ns(const Scenario& scenario, std::size_t number);

/// An upper bound of the revisions in any one epoch of the run.
std::size_t bound_revision_count(const Scenario& scenario);

}  // namespace orbitwarp
