#include "run/disk_check.h"

#include "base/errors.h"
#include "base/magnitude.h"
#include "model/estimate/output_advice.h"
#include "model/estimate/route_profile.h"

namespace orbitwarp {

void check_output_fits(const Scenario& scenario, const std::filesystem::path& directory) {
  // The estimate that needs no plan is at most this many times too low: it assumes 8 hops.
  constexpr double kRoughEstimateFactor = 4;
  // A smaller run reaches a full disk within seconds, and has the least accurate estimate.
  constexpr double kMinRefusedBytes = 100e6;
  const std::filesystem::space_info space = std::filesystem::space(directory);
  // Some file systems report no size.
  if (space.capacity == 0) return;
  const double max_bytes = std::max(kDiskEstimateFactor * space.available, kMinRefusedBytes);
  if (kRoughEstimateFactor * estimate_run(scenario).disk_bytes <= max_bytes) return;
  const RouteProfile routes = measure_profile_without_plugins(scenario);
  const double disk_bytes = estimate_run(scenario, routes).disk_bytes;
  if (disk_bytes <= max_bytes) return;
  const auto has_room = [&](std::uint64_t size_bytes) { return size_bytes <= space.available; };
  throw InputError("the output needs about {}B, but {} has {}B free. {}",
                   format_magnitude(disk_bytes), directory.string(),
                   format_magnitude(space.available),
                   suggest_smaller_output(scenario, routes, has_room));
}

}  // namespace orbitwarp
