// Checks the options in a scenario file against those that a scheme declares.
#pragma once

#include <string>

#include "model/scenario/scenario.h"
#include "orbitwarp/scheme.h"

namespace orbitwarp {

/// `value` as a scenario file spells it.
std::string format_option_value(const OptionValue& value);

/// The type and range of `option`, such as "float from 0 to 1".
std::string format_option_type(const OptionDescription& option);

/// The values of `table`, completed with the defaults of `scheme`. Throws InputError for an unknown
/// key, a wrong type or a value out of range.
SchemeOptions resolve_options(const SchemeDescription& scheme, const OptionTable& table);

}  // namespace orbitwarp
