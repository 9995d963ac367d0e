#pragma once

#include <string>

namespace orbitwarp {

/// The message of the exception that is being handled, or its type if it has none. For code that
/// calls a plugin, which can throw any type.
std::string describe_current_exception();

}  // namespace orbitwarp
