#include "network/link_class.h"

#include <algorithm>

#include "scenario/serialization_time.h"

namespace orbitwarp {
namespace {

LinkClass make_link_class(const LinkParameters& parameters) {
  LinkClass link_class{
      .max_wait_ns = get_serialization_ns(parameters.queue_bytes, parameters.rate_bps),
      .loss_probability = parameters.loss_probability,
      .setup_ns = parameters.setup_ns,
      .hold_during_setup = parameters.hold_during_setup};
  for (int size_bytes = 0; size_bytes <= kMaxPacketBytes; ++size_bytes) {
    link_class.serialization_ns.push_back(get_serialization_ns(size_bytes, parameters.rate_bps));
  }
  return link_class;
}

}  // namespace

LinkClasses make_link_classes(const Scenario& scenario) {
  LinkClasses classes;
  std::ranges::transform(list_link_classes(scenario), classes.begin(), make_link_class);
  return classes;
}

}  // namespace orbitwarp
