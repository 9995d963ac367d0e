// The send times of UDP and ping flows.
#pragma once

#include <cstdint>
#include <span>

#include "scenario/scenario.h"

namespace orbitwarp {

/// The position of a flow in its arrival process. Trivially copyable and free of padding.
struct ArrivalState {
  /// Send time of the next packet, or kInfiniteTime after the last one. Never decreases. Times
  /// before the duration depend on neither the duration nor the epoch length.
  TimeNs next_ns = kInfiniteTime;
  /// The number of packets before that one.
  std::uint64_t packet_count = 0;
  FlowId flow = 0;
  /// 0 or 1.
  std::uint32_t is_periodic = 0;
  /// The mean time between packets; for `on_off`, while the flow is on.
  double mean_gap_ns = 0;
  /// The earlier of the flow's stop time and the end of its current on period.
  TimeNs limit_ns = 0;
  /// The number of on periods drawn.
  std::uint64_t period_count = 0;
};
static_assert(sizeof(ArrivalState) == 48);

ArrivalState start_arrivals(const Scenario& scenario, FlowId flow);

/// Advances `state` to its first packet at or after `time_ns`, several times as fast as
/// advance_arrivals would.
void skip_arrivals(const Scenario& scenario, ArrivalState& state, TimeNs time_ns);

/// Advances `states[index]` by one packet for each of the distinct `indices`.
void advance_arrivals(const Scenario& scenario, std::span<ArrivalState> states,
                      std::span<const std::uint32_t> indices);

}  // namespace orbitwarp
