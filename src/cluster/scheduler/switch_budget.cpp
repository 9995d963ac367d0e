#include "cluster/scheduler/switch_budget.h"

#include <algorithm>
#include <cmath>

namespace orbitwarp {
namespace {

constexpr double kMinHoldS = 12;
constexpr int kMaxFailureCount = 5;
/// Which nodes are noisy, and for how long, changes within minutes.
constexpr double kFailureLifetimeS = 60;
/// A standby shares the cores with the run, which loses about this share of that time.
constexpr double kPreparationCostShare = 0.5;
/// Until one is measured.
constexpr double kExpectedPauseS = 2;
/// Which nodes are slow changes within minutes, so later savings do not count.
constexpr double kHorizonS = 120;
/// A switch must save this many times its cost.
constexpr double kMinSavingRatio = 2;
/// The share of its wall time that a run may waste. One whose switches have all paid may exceed
/// that, for this many times the cost.
constexpr double kMaxWastedShare = 0.03;
constexpr double kMinUrgentSavingRatio = 5;
/// A lesser speedup is within the noise of the rates.
constexpr double kMinProvenSpeedup = 1.05;

}  // namespace

double SwitchBudget::get_hold_s() const { return std::ldexp(kMinHoldS, failure_count_); }

double SwitchBudget::get_severe_hold_s() const {
  return std::ldexp(kMinHoldS / 2, severe_failure_count_);
}

bool SwitchBudget::is_affordable(double speedup, double age_s, double remaining_s) const {
  if (std::isinf(remaining_s)) return false;
  const double saving_s = std::min(remaining_s, kHorizonS) * (1 - 1 / speedup);
  if (failure_count_ == 0 && wasted_s_ < cost_s_ && saving_s >= kMinUrgentSavingRatio * cost_s_)
    return true;
  // Without the switch, the noise would either last or end, which would gain as much.
  const double expected_remaining_s = (remaining_s + remaining_s / speedup) / 2;
  return saving_s >= kMinSavingRatio * cost_s_ &&
         wasted_s_ + cost_s_ <= kMaxWastedShare * (age_s + expected_remaining_s);
}

bool SwitchBudget::is_proven(double speedup) { return speedup >= kMinProvenSpeedup; }

bool SwitchBudget::is_negligible(double remaining_s) const {
  return cost_s_ <= kMaxWastedShare * remaining_s;
}

void SwitchBudget::record_startup(double startup_s) {
  cost_s_ = kPreparationCostShare * startup_s + kExpectedPauseS;
}

void SwitchBudget::record_switch(double preparation_s, double pause_s) {
  cost_s_ = kPreparationCostShare * preparation_s + pause_s;
  wasted_s_ += cost_s_;
}

void SwitchBudget::record_abandonment(double preparation_s) {
  wasted_s_ += kPreparationCostShare * preparation_s;
}

void SwitchBudget::advance_time(double age_s) {
  age_s_ = age_s;
  if (age_s - decay_start_s_ < kFailureLifetimeS) return;
  decay_start_s_ = age_s;
  for (int* count : {&failure_count_, &severe_failure_count_}) *count = std::max(*count - 1, 0);
}

void SwitchBudget::record_undo() {
  decay_start_s_ = age_s_;
  wasted_s_ += 2 * cost_s_;
  failure_count_ = std::min(failure_count_ + 1, kMaxFailureCount);
}

void SwitchBudget::record_result(double speedup, double duration_s, bool was_severe) {
  const bool has_succeeded = is_proven(speedup);
  const auto update_count = [&](int& count) {
    count = std::clamp(count + (has_succeeded ? -1 : 1), 0, kMaxFailureCount);
  };
  if (!has_succeeded) decay_start_s_ = age_s_;
  update_count(failure_count_);
  if (was_severe) update_count(severe_failure_count_);
  // Slowness that has lasted through the hold time and the trial can be expected to last as long
  // again.
  if (has_succeeded)
    wasted_s_ = std::max(wasted_s_ - (speedup - 1) * (kMinHoldS + 2 * duration_s), 0.0);
}

}  // namespace orbitwarp
