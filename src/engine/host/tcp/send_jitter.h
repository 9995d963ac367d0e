#pragma once

#include <algorithm>

#include "base/random.h"
#include "engine/host/tcp/tcp_output.h"

namespace orbitwarp {

/// The varying time that a host takes to send the packets of one endpoint. It keeps their order.
class SendJitter {
 public:
  static constexpr RandomPurpose kPurpose = RandomPurpose::kSendJitter;

  /// `endpoint_id` is `2 * flow + direction`.
  static std::uint64_t draw_bits(std::uint64_t seed, std::uint32_t endpoint_id, TimeNs now_ns) {
    return draw_random_bits(seed, kPurpose, endpoint_id, now_ns)[0];
  }

  /// The send time of the packets that TCP emits during `call`. It is in the same nominal epoch, so
  /// that no unsent packet is part of a checkpoint.
  TimeNs draw_send_ns(const TcpCall& call, TimeNs send_jitter_ns) {
    const TimeNs now_ns = call.now_ns;
    const TimeNs max_delay_ns = std::min(send_jitter_ns, (call.epoch_end_ns - now_ns) >> 1);
    if (max_delay_ns <= 1) return now_ns;
    // At least 1 ns, or a packet could overtake one that is due at `now_ns`.
    const TimeNs delay_ns = std::max<TimeNs>(to_bounded_integer(call.jitter_bits, max_delay_ns), 1);
    last_send_ns_ = std::max(last_send_ns_, now_ns + delay_ns);
    return last_send_ns_;
  }

 private:
  TimeNs last_send_ns_ = 0;
};

}  // namespace orbitwarp
