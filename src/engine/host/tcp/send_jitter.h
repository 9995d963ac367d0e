#pragma once

#include <algorithm>

#include "base/random.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

/// The varying time that a host takes to send the packets of one endpoint. It keeps their order.
class SendJitter {
 public:
  /// The send time of the packets that TCP emits at `now_ns`. It is in the same nominal epoch, so
  /// that no unsent packet is part of a checkpoint. `endpoint_id` is `2 * flow + direction`.
  /// `drawn_bits`, unless null, are the random bits for that endpoint and time.
  TimeNs draw_send_ns(const Scenario& scenario, const TcpSettings& settings,
                      std::uint32_t endpoint_id, TimeNs now_ns,
                      const std::uint64_t* drawn_bits = nullptr) {
    const TimeNs remaining_ns = scenario.epoch_ns - now_ns % scenario.epoch_ns;
    const TimeNs max_delay_ns = std::min(settings.send_jitter_ns, remaining_ns / 2);
    if (max_delay_ns <= 1) return now_ns;
    const std::uint64_t bits =
        drawn_bits != nullptr
            ? *drawn_bits
            : draw_random_bits(scenario.seed, RandomPurpose::kSendJitter, endpoint_id, now_ns)[0];
    // At least 1 ns, or a packet could overtake one that is due at `now_ns`.
    return add_delay(now_ns, max_delay_ns, bits);
  }

  /// draw_send_ns if `max_delay_ns` is above 1, and at most half of the rest of the epoch.
  TimeNs add_delay(TimeNs now_ns, TimeNs max_delay_ns, std::uint64_t bits) {
    const TimeNs delay_ns = std::max<TimeNs>(to_bounded_integer(bits, max_delay_ns), 1);
    return last_send_ns_ = std::max(last_send_ns_, now_ns + delay_ns);
  }

 private:
  TimeNs last_send_ns_ = 0;
};

}  // namespace orbitwarp
