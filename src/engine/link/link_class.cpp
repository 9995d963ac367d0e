#include "engine/link/link_class.h"

#include "engine/core/event.h"
#include "model/scenario/serialization_time.h"

namespace orbitwarp {

std::vector<LinkClass> make_link_classes(const Scenario& scenario) {
  std::vector<LinkClass> classes;
  for (const LinkParameters& parameters : list_link_classes(scenario)) {
    classes.push_back(
        {.max_wait_ns = get_serialization_ns(parameters.queue_bytes, parameters.rate_bps),
         .loss_probability = parameters.loss_probability,
         .setup_ns = parameters.setup_ns,
         .hold_during_setup = parameters.hold_during_setup});
  }
  return classes;
}

std::vector<TimeNs> make_serialization_table(const Scenario& scenario) {
  static_assert(kMaxPacketBytes < 1 << kSizeBits);
  std::vector<TimeNs> times_ns;
  for (const LinkParameters& parameters : list_link_classes(scenario)) {
    for (int size_bytes = 0; size_bytes <= kMaxPacketBytes; ++size_bytes)
      times_ns.push_back(get_serialization_ns(size_bytes, parameters.rate_bps));
    times_ns.resize(round_up(times_ns.size(), 1 << kSizeBits));
  }
  return times_ns;
}

}  // namespace orbitwarp
