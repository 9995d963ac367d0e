// The key `start_time_s`. It is applied to the orbital elements and the Earth's rotation angle when
// a scenario is loaded, so all other code counts time from 0.
#pragma once

#include "orbitwarp/types.h"

namespace orbitwarp {

class TableReader;
struct Scenario;

inline constexpr const char* kStartTimeKey = "start_time_s";
/// The value with which the seed decides the start time.
inline constexpr const char* kRandomStartTime = "random";

/// Advances the satellites and the Earth of `scenario` by the start time of `root`, and returns it.
TimeNs apply_start_time(const TableReader& root, Scenario& scenario);

}  // namespace orbitwarp
