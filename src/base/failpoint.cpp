#include "base/failpoint.h"

namespace orbitwarp {

bool is_failpoint_active(std::string_view /*name*/) { return false; }

void crash_at_failpoint(std::string_view /*name*/) {}

void pause_at_failpoint(std::string_view /*name*/) {}

}  // namespace orbitwarp
