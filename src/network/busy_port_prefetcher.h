#pragma once

#include <array>

#include "network/next_hop_selector.h"

namespace orbitwarp {

/// A further stage of the event pipeline. Once the planned transmitter of a packet is in the cache,
/// it starts loading the input of the forwarder if the packet will find that transmitter busy.
class BusyPortPrefetcher {
 public:
  /// Must not outlive the epoch.
  BusyPortPrefetcher(const NextHopSelector& next_hops, NodeId router_count)
      : next_hops_(next_hops), router_count_(router_count) {}

  /// `planned` is null, or is being prefetched.
  void add_event(const Event& event, const Transmitter* planned) {
    Hop& hop = hops_[event_count_++ % hops_.size()];
    if (hop.planned->busy_until_ns > hop.time_ns && hop.node < router_count_)
      next_hops_.prefetch_forwarder_input(hop.node, hop.column);
    // The dummy event of the calendar is at its destination, and its transmitter may not exist.
    const std::array choices = {&kIdleTransmitter, planned};
    const int has_hop =
        static_cast<int>(planned != nullptr) & static_cast<int>(event.node != event.destination);
    hop = {choices[has_hop], event.time_ns, event.node, event.column};
  }

 private:
  static constexpr Transmitter kIdleTransmitter{};

  struct Hop {
    const Transmitter* planned = &kIdleTransmitter;
    TimeNs time_ns = 0;
    NodeId node = 0;
    std::uint32_t column = 0;
  };

  const NextHopSelector& next_hops_;
  NodeId router_count_;
  std::array<Hop, 8> hops_;
  std::size_t event_count_ = 0;
};

}  // namespace orbitwarp
