#include "model/scenario/start_time.h"

#include "base/random.h"
#include "model/orbit/earth.h"
#include "model/orbit/kepler_orbit.h"
#include "model/scenario/table_reader.h"

namespace orbitwarp {
namespace {

constexpr TimeNs kMaxStartTimeNs = 1'000'000'000 * kSecond;
/// One day: a whole turn of the Earth, and about 15 low orbits.
constexpr TimeNs kRandomRangeNs = 86'400 * kSecond;

TimeNs read_start_time(const TableReader& root, std::uint64_t seed) {
  if (!root.has_string(kStartTimeKey))
    return root.read_time(kStartTimeKey, {0, kMaxStartTimeNs}, 0);
  const std::string value = root.read_string(kStartTimeKey).value;
  if (value != kRandomStartTime) {
    root.reject_key(kStartTimeKey, "expected a number of seconds or \"{}\", found {}",
                    kRandomStartTime, quote_string(value));
  }
  // Whole milliseconds, so that the printed value gives the same run.
  const std::uint64_t bits = draw_random_bits(seed, RandomPurpose::kStartTime, 0, 0)[0];
  return kMillisecond *
         static_cast<TimeNs>(to_bounded_integer(bits, kRandomRangeNs / kMillisecond));
}

}  // namespace

TimeNs apply_start_time(const TableReader& root, Scenario& scenario) {
  const TimeNs time_ns = read_start_time(root, scenario.seed);
  // Removing whole turns from an angle would change the last bits of its sine.
  if (time_ns == 0) return 0;
  for (OrbitalElements& elements : scenario.satellites)
    elements = advance_elements(elements, scenario.has_j2_drift, time_ns);
  scenario.earth_rotation_angle_deg =
      advance_angle_deg(scenario.earth_rotation_angle_deg, kEarthRotationRadPerS, time_ns);
  return time_ns;
}

}  // namespace orbitwarp
