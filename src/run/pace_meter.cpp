#include "run/pace_meter.h"

#include <algorithm>
#include <utility>

#include "parallel/machine/checkpoint_schedule.h"

namespace orbitwarp {
namespace {

/// The hand-off and the noise dominate a shorter segment.
constexpr double kMinMeasuredS = 1;
/// A shorter segment does not justify the pause of a new generation.
constexpr double kMinSlowS = 4;
/// Any further wait may be a fixed cost of each cut, with which the pace factor would grow in every
/// generation, and the stages would shrink without end.
constexpr double kMaxWallTimePerWork = 8;

/// Without the time that more cuts would not shorten. All machines wait for that of the slowest.
double get_execution_s(const CompleteSegment& segment) {
  using enum TimeCategory;
  double max_fixed_s = 0;
  double max_work_s = 0;
  for (const SegmentShare& share : segment.shares) {
    const CategoryTimes& times = share.usage.busiest_worker;
    const double pause_s = times[kLoading] + times[kPlanning] + times[kHandoff] + times[kDisk];
    max_fixed_s = std::max(max_fixed_s, pause_s + times[kWaitingForCommit]);
    max_work_s = std::max(max_work_s, share.usage.wall_s - pause_s - times.get_waiting_s());
  }
  return std::min(segment.shares.front().usage.wall_s - max_fixed_s,
                  kMaxWallTimePerWork * max_work_s);
}

}  // namespace

PaceMeter::PaceMeter(const MachineJob& job)
    : job_pace_factor_(job.pace_factor),
      cut_interval_s_(get_min_cut_interval_s(job.options)),
      stop_ns_(job.stop_ns),
      end_ns_(job.start_ns) {}

void PaceMeter::record_segment(const CompleteSegment& segment) {
  const SegmentShare& share = segment.shares.front();
  const TimeNs length_ns = share.end_ns - std::exchange(end_ns_, share.end_ns);
  const double wall_s = get_execution_s(segment);
  if (share.predicted_s <= 0 || wall_s < kMinMeasuredS) return last_sample_.reset();
  const double ratio = wall_s / share.predicted_s;
  // The first stages are shorter than the regular ones.
  const double regular_s =
      std::max(wall_s, share.ends_within_epoch ? cut_interval_s_ * ratio / job_pace_factor_ : 0);
  const double remaining_s = wall_s * static_cast<double>(stop_ns_ - end_ns_) / length_ns;
  const double max_s = cut_interval_s_ * kMaxCutIntervalS / kMinCutIntervalS;
  const Sample sample{ratio, wall_s >= kMinSlowS && std::min(regular_s, remaining_s) > max_s};
  // One segment alone may have met a pause.
  if (const std::optional<Sample> previous = std::exchange(last_sample_, sample)) {
    pace_factor_ = std::max(std::min(previous->ratio, ratio), 1.0);
    needs_new_generation_ = previous->is_too_slow && sample.is_too_slow;
  }
}

}  // namespace orbitwarp
