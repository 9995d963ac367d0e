// Named points at which a test injects a fault.
//
// In `orbitwarp` these functions do nothing. The test program `orbitwarp_failpoints` links the same
// objects with tests/failpoints/failpoint.cpp instead, where a failpoint is active while a file of
// its name exists in the directory $ORBITWARP_FAILPOINTS. Keep calls off the per-event path.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace orbitwarp {

bool is_failpoint_active(std::string_view name);

/// If the failpoint is active, deactivates it and kills the calling process with SIGKILL.
void crash_at_failpoint(std::string_view name);

/// The decimal number in the failpoint's file, if it is active. An empty file holds 0.
std::optional<std::uint64_t> read_failpoint_value(std::string_view name);

/// Blocks while the failpoint is active.
void pause_at_failpoint(std::string_view name);

}  // namespace orbitwarp
