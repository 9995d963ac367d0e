#include "parallel/machine/checkpoint_schedule.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/arena.h"
#include "base/failpoint.h"
#include "base/random.h"

namespace orbitwarp {
namespace {

/// Even a job that soon fails again then makes progress, and its load is measured early.
constexpr double kFirstCutIntervalS = 2;
/// Between kMinCutIntervalS and kMaxCutIntervalS, the workers pause for this share of the time.
constexpr double kPauseShare = 0.025;

}  // namespace

CheckpointSchedule::CheckpointSchedule(const MachineJob& job)
    : job_(job), seed_(job.cut_seed ? job.cut_seed : read_failpoint_value("seeded_cuts")) {}

/// A commit rewrites the manifest and the statistics of all earlier epochs. The interval grows with
/// that cost, so that commits take a bounded share of the time. See journal/long-runs.md.
double CheckpointSchedule::get_boundary_interval_s(Epoch epoch) const {
  constexpr Epoch kUnlimitedEpochCount = 500;
  constexpr double kSecondsPerEpoch = 10e-6;
  return std::max(job_.options.checkpoint_interval_s,
                  (epoch - std::min(epoch, kUnlimitedEpochCount)) * kSecondsPerEpoch);
}

bool CheckpointSchedule::decide_boundary(Epoch epoch, bool is_requested, double predicted_s) {
  if (epoch + 1 == job_.end_epoch) return true;
  if (job_.is_episode()) return false;
  if (job_.is_time_range() && (epoch + 1) % job_.range_boundaries.segment_epochs != 0) return false;
  // The first epochs are planned before any time has passed, and committed time should move at
  // once.
  const Epoch initial_count = job_.is_time_range() ? 1 : kInitialSegmentCount;
  predicted_since_decision_s_ += job_.pace_factor * std::max(predicted_s, kMinPredictedEpochS);
  const double elapsed_s =
      job_.has_mirrors() ? predicted_since_decision_s_ : time_since_decision_.get_elapsed_s();
  const bool is_due = epoch < job_.first_epoch + initial_count ||
                      (is_requested && !job_.has_mirrors()) ||
                      epoch + 1 == job_.origin.fork_epoch ||
                      (job_.is_time_range() && job_.range_boundaries.is_required(epoch + 1)) ||
                      elapsed_s >= get_boundary_interval_s(epoch);
  if (!is_due) return false;
  time_since_decision_.restart();
  predicted_since_decision_s_ = 0;
  return true;
}

bool CheckpointSchedule::is_cut_due(Epoch epoch) const {
  if (is_failpoint_active("frequent_cuts")) return true;
  // Only the front needs cuts, and RangeExecution requests them.
  if (job_.is_time_range()) return false;
  return time_since_checkpoint_.get_elapsed_s() >=
         std::max(get_cut_interval_s(), kBoundaryMargin * get_boundary_interval_s(epoch));
}

double CheckpointSchedule::get_cut_interval_s() const {
  if (!has_checkpoint_) return kFirstCutIntervalS;
  return std::clamp(pause_s_ / kPauseShare, kMinCutIntervalS, kMaxCutIntervalS);
}

void CheckpointSchedule::record_progress() {
  if (std::exchange(is_paused_, false)) pause_s_ = time_since_checkpoint_.get_elapsed_s();
}

void CheckpointSchedule::record_checkpoint(bool is_cut) {
  has_checkpoint_ = true;
  is_paused_ = is_cut;
  time_since_checkpoint_.restart();
  if (is_cut && job_.options.checkpoint_interval_s > kMinCutIntervalS)
    time_since_decision_.restart();
}

TimeNs CheckpointSchedule::plan_cut_ns(Epoch epoch, TimeNs start_ns, TimeNs end_ns, double pace) {
  if (seed_) return draw_cut_ns(start_ns, end_ns);
  if (!job_.has_mirrors()) return kInfiniteTime;
  // A new placement must wait for a planned cut, so the second one follows soon too.
  const bool is_early = start_ns <= first_cut_ns_.value_or(start_ns);
  const double interval_s = std::max(is_early ? kFirstCutIntervalS : kMinCutIntervalS,
                                     kBoundaryMargin * get_boundary_interval_s(epoch));
  const TimeNs length_ns = end_ns - start_ns;
  const double stage_count =
      std::round(job_.pace_factor * pace * static_cast<double>(length_ns) / kSecond / interval_s);
  const TimeNs cut_ns =
      stage_count < 2 ? kInfiniteTime : start_ns + static_cast<TimeNs>(length_ns / stage_count);
  if (!first_cut_ns_) first_cut_ns_ = cut_ns < end_ns ? cut_ns : start_ns;
  return cut_ns;
}

TimeNs CheckpointSchedule::draw_cut_ns(TimeNs start_ns, TimeNs end_ns) const {
  const auto bits = draw_random_bits(*seed_, RandomPurpose::kPartition, 0, start_ns);
  const TimeNs length_ns = end_ns - start_ns;
  TimeNs offset_ns = length_ns;
  switch (bits[0] % 5) {
    case 0:
      offset_ns = to_bounded_integer(bits[1], length_ns);
      break;
    case 1:
    case 2:
      // Set-ups and route updates follow the start of an epoch.
      offset_ns = to_bounded_integer(bits[1], length_ns) >> (bits[0] >> 8) % 12;
      break;
    case 3:
      // Failures, flows and timers tend to start at round times.
      offset_ns =
          round_up(start_ns + 1 + to_bounded_integer(bits[1], length_ns), 100 * kMillisecond) -
          start_ns;
      break;
    default:
      break;
  }
  return offset_ns > 0 && offset_ns < length_ns ? start_ns + offset_ns : kInfiniteTime;
}

bool CheckpointSchedule::decide_new_placement(TimeNs cut_ns, bool is_placement_outdated) const {
  if (!seed_) return is_placement_outdated;
  return draw_random_bits(*seed_, RandomPurpose::kPartition, 1, cut_ns)[0] % 2 == 0;
}

}  // namespace orbitwarp
