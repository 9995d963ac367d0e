#include "network/link_class.h"

#include <algorithm>

namespace orbitwarp {
namespace {

TimeNs get_serialization_ns(std::int64_t size_bytes, std::int64_t rate_bps) {
  const __int128_t bit_nanoseconds = __int128_t{size_bytes} * 8 * kSecond;
  return static_cast<TimeNs>(
      std::min<__int128_t>((bit_nanoseconds + rate_bps - 1) / rate_bps, kInfiniteTime));
}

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
