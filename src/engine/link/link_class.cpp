#include "engine/link/link_class.h"

#include "engine/core/event.h"

namespace orbitwarp {

std::vector<LinkClass> make_link_classes(const Scenario& scenario) {
  std::vector<LinkClass> classes;
  const std::vector<QueueSettings> queues = list_queue_settings(scenario);
  for (const LinkParameters& parameters : list_link_classes(scenario)) {
    classes.push_back(
        {.max_wait_ns = get_serialization_ns(parameters.queue_bytes, parameters.rate_bps),
         .loss_probability = parameters.loss_probability,
         .setup_ns = parameters.setup_ns,
         .hold_during_setup = parameters.hold_during_setup,
         .queue_bytes = parameters.queue_bytes,
         .queue = queues[classes.size()]});
  }
  return classes;
}

std::vector<QueueParameters> make_queue_table(const Scenario& scenario) {
  static_assert(kMaxPacketBytes < 1 << kSizeBits);
  std::vector<QueueParameters> table;
  for (const LinkParameters& parameters : list_link_classes(scenario)) {
    const TimeNs max_wait_ns = get_serialization_ns(parameters.queue_bytes, parameters.rate_bps);
    for (int size_bytes = 0; size_bytes <= kMaxPacketBytes; ++size_bytes)
      table.push_back(make_queue_parameters(size_bytes, parameters.rate_bps, max_wait_ns));
    table.resize(round_up(table.size(), 1 << kSizeBits));
  }
  return table;
}

}  // namespace orbitwarp
