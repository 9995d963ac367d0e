// A link class is a set of link directions whose transmitters have the same parameters.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "model/scenario/scenario.h"

namespace orbitwarp {

using LinkClassIndex = std::uint8_t;
inline constexpr std::size_t kMaxLinkClasses = 256;

struct LinkParameters {
  std::int64_t rate_bps = 0;
  std::int64_t queue_bytes = 0;
  double loss_probability = 0;
  TimeNs setup_ns = 0;
  bool hold_during_setup = true;
  /// `rate_bps` relative to the nominal rate of the link.
  std::uint32_t rate_ppm = kNominalRatePpm;
};

/// The properties of one ground link in one epoch that its classes do not give.
struct LinkConditions {
  ByDirection<TimeNs> setup_ns{};
  /// The mean over the epoch: relative to the class, or with a trace to the nominal rate.
  ByDirection<std::uint32_t> rate_ppm{kNominalRatePpm, kNominalRatePpm};
  ByDirection<bool> has_rate_trace{};
  /// A fade starts or stops within the epoch.
  bool has_rate_change = false;
  /// Explicit, so that the hash of a plan covers no indeterminate bytes.
  std::array<std::uint8_t, 5> padding{};
};

inline constexpr std::int64_t kMinDefaultQueueBytes = 150'000;

/// `stated_bytes`, or by default the greater of kMinDefaultQueueBytes and 12 ms at `rate_bps`.
std::int64_t get_queue_bytes(std::optional<std::int64_t> stated_bytes, std::int64_t rate_bps);

/// Indexed by LinkClassIndex.
std::vector<LinkParameters> list_link_classes(const Scenario& scenario);

/// Indexed by LinkClassIndex.
std::vector<QueueSettings> list_queue_settings(const Scenario& scenario);
/// False if all queues are drop-tail.
bool has_queue_disciplines(const Scenario& scenario);

/// The nominal class of one direction of a link, which follows from the two ends.
LinkClassIndex find_link_class(const Scenario& scenario, NodeId from_node, NodeId to_node);

/// The class of a ground link of `nominal_class` at element `step` of SiteTable::rate_steps.
LinkClassIndex find_rate_step_class(const Scenario& scenario, LinkClassIndex nominal_class,
                                    std::size_t step);

/// Rounds down.
inline std::int64_t scale_by_ppm(std::int64_t value, std::uint32_t rate_ppm) {
  return value / kNominalRatePpm * rate_ppm + value % kNominalRatePpm * rate_ppm / kNominalRatePpm;
}

/// The rate of a link whose transmitter has `nominal_bps`. At least 1.
inline std::int64_t scale_rate_bps(std::int64_t nominal_bps, std::uint32_t rate_ppm) {
  return std::max<std::int64_t>(1, scale_by_ppm(nominal_bps, rate_ppm));
}

/// The parameters of a link whose class has `parameters`, and whose cell's downlink has `cell_bps`.
/// `stated_bytes` is `terminals.queue_bytes`.
LinkParameters apply_cell_rate(LinkParameters parameters, std::int64_t cell_bps,
                               std::optional<std::int64_t> stated_bytes);

/// Slows `parameters` down to `rate_ppm`. On a downlink to a terminal, the queue shrinks too.
inline LinkParameters apply_rate_factor(LinkParameters parameters, std::uint32_t rate_ppm,
                                        bool is_to_terminal) {
  parameters.rate_bps = scale_rate_bps(parameters.rate_bps, rate_ppm);
  if (is_to_terminal) parameters.queue_bytes = scale_by_ppm(parameters.queue_bytes, rate_ppm);
  return parameters;
}

/// The nominal `uplink.shared_mbps` or `downlink.peak_mbps` of a scheduled direction, which for a
/// downlink without one is the rate of a whole beam. `cell_bps` is read only with `[beams]`.
std::int64_t get_limit_bps(const Scenario& scenario, LinkDirectionIndex direction,
                           std::int64_t cell_bps);

/// The nominal class of a direction of the terminals' links.
LinkClassIndex get_terminal_class(LinkDirectionIndex direction);

/// One element of list_link_classes().
LinkParameters get_link_parameters(const Scenario& scenario, std::size_t link_class);

}  // namespace orbitwarp
