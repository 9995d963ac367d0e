#include "engine/host/application/application_context.h"

#include "base/errors.h"
#include "base/random.h"

namespace orbitwarp {

RandomStream ScenarioApplicationContext::create_random_stream(std::uint32_t index) const {
  return {flow_.scenario.seed, static_cast<std::uint32_t>(RandomPurpose::kApplication), index,
          flow_.flow};
}

TimeNs ScenarioApplicationContext::draw_pause_end_ns(std::uint32_t index, TimeNs start_ns) const {
  if (start_ns < 0) throw Error("draw_pause_end_ns: start_ns is {}, expected at least 0", start_ns);
  if (start_ns >= get_stop_ns()) return kInfiniteTime;
  const TimeNs end_ns =
      orbitwarp::draw_pause_end_ns(flow_.scenario, flow_.table, flow_.flow, index, start_ns + 1);
  return end_ns < get_stop_ns() ? end_ns : kInfiniteTime;
}

}  // namespace orbitwarp
