#include "run/profile/machine_recorder.h"

#include <algorithm>

namespace orbitwarp {
namespace {

/// The most by which the rates of two machines' steady clocks differ.
constexpr double kMaxClockDrift = 1e-3;
constexpr double kUsageSpacingS = 1;

}  // namespace

void MachineRecorder::record_clock(double machine_clock_s) {
  const double offset_s = convert_to_clock_s(SteadyClock::now()) - machine_clock_s;
  const double drift_s = kMaxClockDrift * get_elapsed_s(report_time_);
  clock_offset_s_ = std::min(offset_s, clock_offset_s_.value_or(offset_s) + drift_s);
  report_time_ = SteadyClock::now();
}

void MachineRecorder::record_usage(const MachineUsage& usage) {
  if (usage.wall_s <= usage_.wall_s) return;
  if (usage_.packet_events == 0 && usage.packet_events > 0) {
    // The start-up says nothing about what limits the epochs.
    earlier_usages_ = {usage_};
    segment_usage_ = usage_;
    startup_s_ = usage_.wall_s;
  }
  usage_ = usage;
  if (usage.wall_s >= earlier_usages_.back().wall_s + kUsageSpacingS)
    earlier_usages_.push_back(usage);
  while (earlier_usages_.size() > 1 &&
         earlier_usages_[1].wall_s <= usage.wall_s - kRecentUsageWindowS)
    earlier_usages_.pop_front();
}

void MachineRecorder::record_heartbeat(const Heartbeat& heartbeat) {
  record_clock(heartbeat.clock_s);
  record_usage(heartbeat.usage);
  is_standing_by_ = heartbeat.is_standing_by;
  if (heartbeat.loaded_s) loaded_s_ = *heartbeat.loaded_s + *clock_offset_s_;
  if (heartbeat.planned_s) planned_s_ = *heartbeat.planned_s + *clock_offset_s_;
}

void MachineRecorder::record_segment(SegmentWritten& segment) {
  record_clock(segment.written_s);
  record_usage(segment.usage);
  segment.usage = segment.usage.subtract_usage(std::exchange(segment_usage_, segment.usage));
  planned_s_ = segment.planned_s + *clock_offset_s_;
  segment.executed_s += *clock_offset_s_;
  segment.written_s += *clock_offset_s_;
  for (EpochTimes& times : segment.epoch_times) {
    for (double* time_s : {&times.planned_s, &times.executed_s, &times.handed_off_s})
      *time_s += *clock_offset_s_;
  }
}

MachineMeasurement MachineRecorder::get_measurement(const std::string& name) const {
  return {.name = name,
          .usage = usage_,
          .recent_usage = usage_.subtract_usage(earlier_usages_.front()),
          .loaded_s = loaded_s_,
          .planned_s = planned_s_,
          .startup_s = startup_s_,
          .silence_s = get_elapsed_s(report_time_),
          .is_standing_by = is_standing_by_};
}

}  // namespace orbitwarp
