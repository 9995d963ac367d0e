#pragma once

#include <algorithm>
#include <numeric>
#include <span>

namespace orbitwarp {

/// Decides from the owners' computing times whether a new placement within an epoch is worth its
/// cost. The *imbalance* is the greatest of these times over their mean.
class ImbalanceMonitor {
 public:
  /// `computing_s` has one element per owner of the run, for a stage that ended at a cut.
  /// `is_new_placement` is true if that placement was made at an earlier cut, and not yet measured.
  void record_stage(std::span<const double> computing_s, bool is_new_placement) {
    const double max_s = std::ranges::max(computing_s);
    if (max_s < kMinMeasuredS) return;
    const double imbalance = max_s * static_cast<double>(computing_s.size()) /
                             std::reduce(computing_s.begin(), computing_s.end());
    const bool has_failed = is_new_placement && imbalance * kMinGain > imbalance_;
    accepted_imbalance_ = has_failed ? imbalance : std::min(accepted_imbalance_, imbalance);
    imbalance_ = imbalance;
    is_imbalanced_ = imbalance > std::max(kMinImbalance, kMinGain * accepted_imbalance_);
  }

  bool is_imbalanced() const { return is_imbalanced_; }
  /// Follows the end of the measured placement.
  void forget_placement() { is_imbalanced_ = false; }

 private:
  /// A shorter stage is mostly noise.
  static constexpr double kMinMeasuredS = 0.5;
  /// A placement from a short stage is rarely better than this. See
  /// journal/checkpoints-within-epochs.md.
  static constexpr double kMinImbalance = 1.5;
  static constexpr double kMinGain = 1.15;

  double imbalance_ = 1;
  /// What remained after a new placement that gained nothing.
  double accepted_imbalance_ = 1;
  bool is_imbalanced_ = false;
};

}  // namespace orbitwarp
