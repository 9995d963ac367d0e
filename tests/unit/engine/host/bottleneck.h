#pragma once

#include "unit/engine/host/test_network.h"

namespace orbitwarp {

/// Segments delivered per second in [begin_ns, end_ns).
inline double measure_rate(TestNetwork& network, TimeNs begin_ns, TimeNs end_ns) {
  network.run_until(begin_ns);
  const std::uint64_t prior_bytes = network.get_output().goodput_bytes;
  network.run_until(end_ns);
  const double bytes = network.get_output().goodput_bytes - prior_bytes;
  return bytes / kSegmentBytes * kSecond / (end_ns - begin_ns);
}

/// 1,000 segments per second, an RTT of 50 ms and an unlimited queue.
struct Bottleneck {
  TimeNs service_ns = kMillisecond;
  TimeNs busy_until_ns = 0;
  TimeNs max_queue_ns = 0;

  TimeNs operator()(const SentPacket& packet) {
    if (!packet.has_payload()) return 25 * kMillisecond;
    busy_until_ns = std::max(busy_until_ns, packet.time_ns) + service_ns;
    max_queue_ns = std::max(max_queue_ns, busy_until_ns - packet.time_ns);
    return busy_until_ns - packet.time_ns + 25 * kMillisecond;
  }
};

}  // namespace orbitwarp
