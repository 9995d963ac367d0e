#include "parallel/placement/depth_selector.h"

#include <algorithm>
#include <cmath>

namespace orbitwarp {
namespace {

// Wall times.
/// A shorter measurement is mostly noise.
constexpr double kMinMeasuredS = 1.5;
constexpr double kHalfLifeS = 30;
/// The noise of shared machines changes within minutes, so a level that lost may be tried again.
constexpr double kMaxMeasurementAgeS = 600;

// The speedups that a level needs.
/// Over the present one, since a change places the epoch again, and again over level 0.
constexpr double kMinSpeedup = 1.05;
/// Over level 0, until both are measured or the present halo has measured faster. On real machines,
/// halos have lost unless waiting took most of the time.
constexpr double kMinUnverifiedSpeedup = 1.4;

/// About 10 bytes at 165 MB/s.
constexpr double kPacketTransferS = 60e-9;

}  // namespace

bool DepthSelector::is_measured(std::size_t level) const {
  const Measurement& measurement = measurements_[level];
  return measurement.computing_s + measurement.waiting_s >= kMinMeasuredS &&
         wall_s_ - measurement.end_s < kMaxMeasurementAgeS;
}

double DepthSelector::predict_time_s(const DepthEstimate& estimate) const {
  ExecutionModel model = model_;
  model.event_rate = estimate.event_rate;
  model.lookahead_ns = estimate.lookahead_ns;
  double computing_s = model.predict_computing_s();
  double waiting_s = model.predict_waiting_s();
  // The nearest measured level decides, and of two the higher.
  for (std::size_t index = 0; index < 2 * measurements_.size(); ++index) {
    const std::size_t level =
        index % 2 == 0 ? estimate.level + index / 2 : estimate.level - index / 2;
    if (level >= measurements_.size() || !is_measured(level)) continue;
    const Measurement& measurement = measurements_[level];
    computing_s = measurement.computing_s / measurement.event_count * estimate.event_rate;
    waiting_s = measurement.waiting_s / measurement.round_count * kSecond /
                static_cast<double>(estimate.lookahead_ns);
    break;
  }
  return std::max(computing_s * estimate.slowdown, estimate.input_rate_pps * kPacketTransferS) +
         waiting_s;
}

void DepthSelector::select_level() {
  const auto is_compared = [&](std::size_t level) { return is_measured(0) && is_measured(level); };
  const bool has_halo_won = is_compared(level_) && kMinSpeedup * predict_time_s(get_estimate()) <
                                                       predict_time_s(estimates_.front());
  const auto get_score = [&](const DepthEstimate& estimate) {
    const double time_s = predict_time_s(estimate) * (estimate.level == level_ ? 1 : kMinSpeedup);
    if (estimate.level == 0) return time_s;
    return time_s *
           (has_halo_won || is_compared(estimate.level) ? kMinSpeedup : kMinUnverifiedSpeedup);
  };
  level_ = std::ranges::min_element(estimates_, {}, get_score)->level;
}

void DepthSelector::set_estimates(std::vector<DepthEstimate> estimates) {
  estimates_ = std::move(estimates);
  if (!measurements_.empty()) return;
  measurements_.resize(estimates_.size());
  select_level();
}

void DepthSelector::add_timing(const DepthEstimate& estimate, const EpochTiming& timing) {
  Measurement& sums = measurements_[estimate.level];
  wall_s_ += timing.computing_s + timing.waiting_s;
  const double decay = std::exp2((sums.end_s - wall_s_) / kHalfLifeS);
  sums = {decay * sums.computing_s + timing.computing_s, decay * sums.waiting_s + timing.waiting_s,
          decay * sums.event_count + (timing.event_count + 1) * estimate.slowdown,
          decay * sums.round_count +
              static_cast<double>(timing.duration_ns) / static_cast<double>(estimate.lookahead_ns),
          wall_s_};
  if (is_measured(level_)) select_level();
}

}  // namespace orbitwarp
