#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/arena.h"
#include "scenario/scenario.h"

namespace orbitwarp {

enum LinkClassIndex : std::uint8_t {
  kLaser,
  kGatewayUplink,
  kGatewayDownlink,
  kTerminalUplink,
  kTerminalDownlink,
  kLinkClassCount,
};

/// The parameters that all transmitters of one kind share.
struct alignas(kCacheLineBytes) LinkClass {
  /// By packet size, which spares each hop a division.
  std::vector<TimeNs> serialization_ns;
  /// The serialization time of a full queue.
  TimeNs max_wait_ns = 0;
  double loss_probability = 0;
  TimeNs setup_ns = 0;
  bool hold_during_setup = true;
};

using LinkClasses = std::array<LinkClass, kLinkClassCount>;

LinkClasses make_link_classes(const Scenario& scenario);

}  // namespace orbitwarp
