#include "model/plan/links/delay_fitter.h"

#include <algorithm>

#include "base/prefetch.h"

namespace orbitwarp {

DelayFitter::DelayFitter(const EpochGeometry& geometry)
    : geometry_(geometry),
      satellite_count_(geometry.get_scenario().get_satellite_count()),
      epoch_ns_(geometry.get_scenario().epoch_ns),
      is_resolved_(geometry.get_scenario().get_node_count()) {
  constexpr double kMaxTurnRad = 1;
  const double epoch_s = convert_to_seconds(epoch_ns_);
  double scale = kLightNsPerKm * kLightNsPerKm;
  for (double& coefficient_scale : coefficient_scales_) {
    coefficient_scale = scale;
    scale *= 4 / epoch_s;
  }
  for (NodeId node = 0; node < is_resolved_.size(); ++node) {
    const MotionBounds bounds = geometry.get_ephemeris().get_motion_bounds(node);
    is_resolved_[node] = bounds.max_angular_rate_rad_per_s * epoch_s <= kMaxTurnRad;
  }
}

void DelayFitter::fit_delays(std::span<Link> links) const {
  const auto first_terrestrial =
      std::ranges::lower_bound(links, satellite_count_, {}, &Link::node_a);
  fit_satellite_links({links.begin(), first_terrestrial});
  for (Link& link : std::span(first_terrestrial, links.end())) {
    const TimeNs delay_ns =
        geometry_.get_scenario().find_terrestrial_link(link.node_a, link.node_b)->delay_ns;
    link.midpoint_delay_ns = delay_ns;
    link.curve = {.constant = static_cast<double>(delay_ns) * static_cast<double>(delay_ns)};
  }
}

void DelayFitter::fit_satellite_links(std::span<Link> links) const {
  // Links are in satellite order, so their sites are scattered in memory.
  constexpr std::size_t kPrefetchDistance = 16;
  for (std::size_t index = 0; index < links.size(); ++index) {
    const Link& upcoming = links[std::min(index + kPrefetchDistance, links.size() - 1)];
    prefetch_bytes(view_bytes(geometry_.get_samples(upcoming.node_a)));
    if (upcoming.node_b >= satellite_count_) {
      prefetch_bytes(view_bytes(geometry_.get_ephemeris().get_site_track(upcoming.node_b)));
    }
    fit_link(links[index]);
  }
}

inline void DelayFitter::fit_link(Link& link) const {
  SquaredDistances samples = sample_squared_distances(link.node_a, link.node_b);
  if (const TimeNs access_ns = geometry_.get_scenario().get_access_delay_ns(link.node_b);
      access_ns > 0) {
    for (double& sample : samples) {
      const double distance_km = std::sqrt(sample) + access_ns / kLightNsPerKm;
      sample = distance_km * distance_km;
    }
  }
  link.midpoint_delay_ns = convert_to_delay_ns(std::sqrt(samples[kMidpointSample]));
  link.curve = interpolate_samples(samples);
  if (!is_resolved_[link.node_a] || !is_resolved_[link.node_b] ||
      !is_accurate(link.curve, samples)) {
    link.curve = DelayCurve();
  }
}

inline DelayFitter::SquaredDistances DelayFitter::sample_squared_distances(
    NodeId satellite, NodeId other_node) const {
  const auto measure_samples =
      [&positions = geometry_.get_samples(satellite)](const auto& get_other_position) {
        SquaredDistances samples;
        for (std::size_t sample = 0; sample < kSampleCount; ++sample) {
          samples[sample] = get_squared_length(positions[sample] - get_other_position(sample));
        }
        return samples;
      };
  if (other_node < satellite_count_) {
    return measure_samples(
        [&](std::size_t sample) { return geometry_.get_samples(other_node)[sample]; });
  }
  const SiteTrack& track = geometry_.get_ephemeris().get_site_track(other_node);
  if (!track.is_moving()) {
    return measure_samples(
        [position = track.get_pose(0).position](std::size_t) { return position; });
  }
  return measure_samples([&](std::size_t sample) {
    return track.get_pose(geometry_.get_start_ns() + geometry_.get_sample_offset_ns(sample))
        .position;
  });
}

inline DelayCurve DelayFitter::interpolate_samples(const SquaredDistances& samples) const {
  // Newton's forward differences, each divided by the factorial of its order.
  const std::array steps = {samples[1] - samples[0], samples[2] - samples[1],
                            samples[3] - samples[2], samples[4] - samples[3]};
  const double first = steps[0];
  const double second = (steps[1] - steps[0]) * (1.0 / 2);
  const double third = (steps[2] - 2 * steps[1] + steps[0]) * (1.0 / 6);
  const double fourth = ((steps[3] - steps[0]) - 3 * (steps[2] - steps[1])) * (1.0 / 24);
  return {.constant = coefficient_scales_[0] * samples[0],
          .linear = coefficient_scales_[1] * (first - second + 2 * third - 6 * fourth),
          .quadratic = coefficient_scales_[2] * (second - 3 * third + 11 * fourth),
          .cubic = static_cast<float>(coefficient_scales_[3] * (third - 6 * fourth)),
          .quartic = static_cast<float>(coefficient_scales_[4] * fourth)};
}

inline bool DelayFitter::is_accurate(const DelayCurve& curve,
                                     const SquaredDistances& samples) const {
  // Rounding a delay to whole nanoseconds adds 0.5.
  constexpr double kToleranceNs = 4.5;
  // Covers a peak of the error that is not exactly at a check sample.
  constexpr double kSafetyFactor = 1.1;
  double residual = 0;
  for (std::size_t sample = kEndSample + 1; sample < kSampleCount; ++sample) {
    const double fitted =
        curve.get_squared_delay(convert_to_seconds(geometry_.get_sample_offset_ns(sample)));
    residual = std::max(residual, std::abs(fitted - coefficient_scales_[0] * samples[sample]));
  }
  const double epoch_s = convert_to_seconds(epoch_ns_);
  const double rounding_error = std::numeric_limits<float>::epsilon() * epoch_s * epoch_s *
                                epoch_s *
                                (std::abs(curve.cubic) + std::abs(curve.quartic) * epoch_s);
  // An error in the squared delay changes the delay by that error over twice the delay.
  const double required_delay_ns =
      (kSafetyFactor * residual + rounding_error) * (0.5 / kToleranceNs);
  return required_delay_ns <= kMicrosecond ||
         required_delay_ns <= curve.get_min_delay_ns(0, epoch_ns_);
}

}  // namespace orbitwarp
