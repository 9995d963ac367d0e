// The send times of UDP and ping flows.
#pragma once

#include <array>
#include <cstdint>

#include "model/scenario/scenario.h"

namespace orbitwarp {

/// The numeric values are stored in checkpoints.
enum class PacketSpacing : std::uint32_t { kExponential, kEven, kNoisyPeriods };

/// The position of a flow in its arrival process. Trivially copyable and free of padding.
struct ArrivalState {
  /// Send time of the next packet, or kInfiniteTime after the last one. Never decreases. Times
  /// before the duration depend on neither the duration nor the epoch length.
  TimeNs next_ns = kInfiniteTime;
  /// The number of packets before that one.
  std::uint64_t packet_count = 0;
  FlowId flow = 0;
  PacketSpacing spacing = PacketSpacing::kExponential;
  /// The mean time between packets; for `on_off`, while the flow is on, and with `load`, in
  /// the current step.
  double mean_gap_ns = 0;
  /// The earlier of the flow's stop time and the end of its current on period or load step.
  TimeNs limit_ns = 0;
  /// The number of on periods drawn.
  std::uint64_t period_count = 0;
};
static_assert(sizeof(ArrivalState) == 48);

ArrivalState start_arrivals(const Scenario& scenario, FlowId flow);

/// Advances `state` by one packet. This scalar form defines the send times: the sequential
/// simulator uses it, and the two functions below must agree with it.
void advance_arrivals(const Scenario& scenario, ArrivalState& state);

using SendTimes = std::array<TimeNs, 128>;

/// Advances `state` over some of its packets before `end_ns`, of which there must be one. Returns
/// their number, and their times in `times_ns`. Several times as fast as advance_arrivals.
std::size_t draw_send_times(const Scenario& scenario, ArrivalState& state, TimeNs end_ns,
                            SendTimes& times_ns);

/// Advances `state` to its first packet at or after `time_ns`.
void skip_arrivals(const Scenario& scenario, ArrivalState& state, TimeNs time_ns);

}  // namespace orbitwarp
