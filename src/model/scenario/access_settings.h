// The settings of ground links that docs/access-link.md describes.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "orbitwarp/types.h"
#include "orbitwarp/vector3.h"

namespace orbitwarp {

class DelayTrace;
class RateTrace;

/// Indexes the directions of a ground link, in the order of its counters.
enum LinkDirectionIndex : std::uint8_t { kDownlink, kUplink };

template <typename Value>
using ByDirection = std::array<Value, 2>;

/// The direction from `sender` to `receiver`. A satellite has a lower id than every site.
constexpr LinkDirectionIndex get_direction(NodeId sender, NodeId receiver) {
  return sender < receiver ? kDownlink : kUplink;
}

/// A distribution. Its quantile function is linear between the rows, and constant beyond them.
struct QuantileTable {
  struct Row {
    double quantile = 0;
    double value = 0;
  };

  /// The quantiles increase, and the values do not decrease.
  std::vector<Row> rows;

  bool is_empty() const { return rows.empty(); }
  double get_value(double quantile) const {
    const auto next = std::ranges::upper_bound(rows, quantile, {}, &Row::quantile);
    if (next == rows.begin()) return next->value;
    const Row& row = *std::prev(next);
    if (next == rows.end()) return row.value;
    return std::min(next->value, row.value + (next->value - row.value) * (quantile - row.quantile) /
                                                 (next->quantile - row.quantile));
  }
};

/// A two-state Markov chain in continuous time.
struct BurstLoss {
  TimeNs mean_gap_ns = 0;
  TimeNs mean_length_ns = 0;
  /// During a burst.
  double loss_probability = 1;
};

struct FrameSchedule {
  TimeNs frame_ns = kMillisecond;
  TimeNs grant_delay_ns = 0;
  /// `uplink.shared_mbps` or `downlink.peak_mbps`.
  std::optional<std::int64_t> limit_bps;

  /// A terminal makes no new request while its last packet leaves this long from now, or later.
  TimeNs get_horizon_ns() const { return 2 * frame_ns + grant_delay_ns; }
  /// The start of the capacity that a request in the frame of `time_ns` can get.
  TimeNs get_grant_ns(TimeNs time_ns) const {
    return (time_ns / frame_ns + 1) * frame_ns + grant_delay_ns;
  }
};

/// The table `uplink` or `downlink` of the gateways or the terminals.
struct DirectionSettings {
  /// In nanoseconds. If empty, an interruption lasts for SiteTable::setup_ns.
  QuantileTable interruption_lengths;
  std::optional<std::int64_t> interruption_buffer_bytes;
  double interruption_loss_probability = 0;
  /// In parts per million. If empty, the rate is the nominal one.
  QuantileTable rate_factors;
  std::optional<BurstLoss> burst_loss;
  std::optional<FrameSchedule> schedule;

  bool has_rules() const {
    return !interruption_lengths.is_empty() || interruption_buffer_bytes ||
           interruption_loss_probability > 0 || !rate_factors.is_empty() || burst_loss || schedule;
  }
};

struct AccessSettings {
  ByDirection<DirectionSettings> directions;
  bool interrupts_every_epoch = false;
  double handover_failure_probability = 0;
  /// What a failed handover adds to the interruption.
  TimeNs handover_recovery_ns = 0;

  bool has_rules() const {
    return interrupts_every_epoch || handover_failure_probability > 0 ||
           std::ranges::any_of(directions, &DirectionSettings::has_rules);
  }
  bool has_shared_uplink() const {
    const std::optional<FrameSchedule>& schedule = directions[kUplink].schedule;
    return schedule && schedule->limit_bps;
  }
  bool has_burst_loss() const {
    return directions[kDownlink].burst_loss || directions[kUplink].burst_loss;
  }
};

/// A `[[fades]]` table.
struct Fade {
  /// A unit vector.
  Vector3 centre;
  /// See sphere::convert_to_squared_chord.
  double max_squared_chord = 0;
  TimeNs start_ns = 0;
  TimeNs stop_ns = kInfiniteTime;
  ByDirection<std::uint32_t> rate_ppm{};
};

/// What the `[[traces]]` tables give one terminal. Any of the pointers may be null.
struct TerminalTraces {
  NodeId terminal = 0;
  ByDirection<std::shared_ptr<const RateTrace>> rates{};
  ByDirection<std::shared_ptr<const DelayTrace>> delays{};
};

}  // namespace orbitwarp
