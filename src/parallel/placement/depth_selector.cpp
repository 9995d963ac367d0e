#include "parallel/placement/depth_selector.h"

#include <algorithm>
#include <numeric>

namespace orbitwarp {
namespace {

/// The noise of shared machines changes within minutes, so a level that lost is tried again after
/// this many epochs, if the present one's times favor it.
constexpr std::uint64_t kMaxMeasurementAge = 24;
/// Another level moves satellites between workers, so it must be this much faster.
constexpr double kMinSpeedup = 1.05;
/// About 10 bytes at 165 MB/s.
constexpr double kPacketTransferS = 60e-9;

double count_rounds_per_second(const DepthEstimate& estimate) {
  return static_cast<double>(kSecond) / static_cast<double>(estimate.lookahead_ns);
}

}  // namespace

double DepthSelector::predict_time_s(const DepthEstimate& estimate) const {
  ExecutionModel model = model_;
  model.event_rate = estimate.event_rate;
  model.lookahead_ns = estimate.lookahead_ns;
  double computing_s = model.predict_computing_s();
  double waiting_s = model.predict_waiting_s();
  if (!measurements_.empty()) {
    const Measurement& measurement = measurements_.at(
        measurements_.contains(estimate.level) ? estimate.level : last_measured_level_);
    computing_s = measurement.event_s * estimate.event_rate;
    waiting_s = measurement.round_s * count_rounds_per_second(estimate);
  }
  return std::max(computing_s * estimate.slowdown, estimate.input_rate_pps * kPacketTransferS) +
         waiting_s;
}

void DepthSelector::select_level(std::span<const DepthEstimate> estimates) {
  const auto best = std::ranges::min_element(estimates, {}, [&](const DepthEstimate& estimate) {
    return predict_time_s(estimate) * (estimate.level == selected_level_ ? 1 : kMinSpeedup);
  });
  selected_level_ = best->level;
}

void DepthSelector::add_timing(const DepthEstimate& estimate, const EpochTiming& timing) {
  const Measurement latest{timing.computing_s / estimate.slowdown / estimate.event_rate,
                           timing.waiting_s / count_rounds_per_second(estimate),
                           ++measurement_count_};
  Measurement& mean = measurements_.try_emplace(estimate.level, latest).first->second;
  mean = {std::midpoint(mean.event_s, latest.event_s), std::midpoint(mean.round_s, latest.round_s),
          latest.ordinal};
  last_measured_level_ = estimate.level;
  std::erase_if(measurements_, [&](const auto& entry) {
    return entry.second.ordinal + kMaxMeasurementAge < measurement_count_;
  });
}

}  // namespace orbitwarp
