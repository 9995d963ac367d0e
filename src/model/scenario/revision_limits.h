// A revision is a set of routes that is planned within an epoch, because a failure is detected or
// ends. These functions bound their number and their memory.
#pragma once

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// The most revisions of an epoch that get a route table. It changes no result.
std::size_t get_revision_table_limit(const Scenario& scenario);

/// An upper bound of the revisions in any one epoch of the run.
std::size_t bound_revision_count(const Scenario& scenario);

/// Model version 3 had at most get_revision_table_limit revisions in an epoch, and spread the
/// second half of them evenly over it. False if that delayed none in `scenario`.
bool may_have_deferred_revisions(const Scenario& scenario);

}  // namespace orbitwarp
