#include "base/failpoint.h"

namespace orbitwarp {

bool is_failpoint_active(std::string_view /*name*/) { return false; }

void crash_at_failpoint(std::string_view /*name*/) {}

std::optional<std::uint64_t> read_failpoint_value(std::string_view /*name*/) {
  return std::nullopt;
}

void pause_at_failpoint(std::string_view /*name*/) {}

}  // namespace orbitwarp
