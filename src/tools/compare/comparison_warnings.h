// The conditions under which the numbers of a comparison could mislead.
#pragma once

#include <string>
#include <vector>

#include "tools/compare/comparison.h"

namespace orbitwarp {

/// Warns of identical variants, a missing warm-up, unequal measured times, and traffic of which
/// much is still in flight.
std::vector<std::string> list_variant_warnings(const std::vector<Variant>& variants);

}  // namespace orbitwarp
