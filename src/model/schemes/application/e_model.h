// The E-model of ITU-T G.107, with its default values for all but the delay, the codec and the
// loss.
#pragma once

#include <algorithm>
#include <cmath>

#include "orbitwarp/math.h"

namespace orbitwarp::e_model {

struct Conditions {
  /// From mouth to ear: T and Ta, and half of Tr.
  double delay_ms = 0;
  /// Ppl and BurstR.
  double loss_percent = 0;
  double burst_ratio = 1;
  /// Ie and Bpl.
  double codec_impairment = 0;
  double loss_robustness = 4.3;
};

/// Ro, which also is Roe, and Is.
inline constexpr double kSignalToNoiseRating = 94.769;
inline constexpr double kSimultaneousImpairment = 1.414;

/// Idte, with a talker echo loudness rating of 65 dB.
inline double compute_talker_echo_impairment(double delay_ms) {
  const double weighted_rating =
      65 - 40 * math::log((1 + delay_ms / 10) / (1 + delay_ms / 150)) / std::numbers::ln10 +
      6 * math::exp(-0.3 * delay_ms * delay_ms);
  const double half_margin = (kSignalToNoiseRating - 80 - 2.5 * (weighted_rating - 14)) / 2;
  return (half_margin + std::sqrt(half_margin * half_margin + 100) - 1) *
         (1 - math::exp(-delay_ms));
}

/// Idle, with a weighted echo path loss of 110 dB.
inline double compute_listener_echo_impairment(double delay_ms) {
  const double half_margin =
      (kSignalToNoiseRating - 10.5 * (110 + 7) / std::sqrt(std::sqrt(2 * delay_ms + 1))) / 2;
  return half_margin + std::sqrt(half_margin * half_margin + 169);
}

/// Idd.
inline double compute_absolute_delay_impairment(double delay_ms) {
  if (delay_ms <= 100) return 0;
  const auto soften = [](double x) { return math::pow(1 + math::pow(x, 6), 1.0 / 6); };
  const double doubling_count = math::log(delay_ms / 100) / std::numbers::ln2;
  return 25 * (soften(doubling_count) - 3 * soften(doubling_count / 3) + 2);
}

/// R.
inline double compute_rating(const Conditions& call) {
  const double equipment_impairment =
      call.codec_impairment + (95 - call.codec_impairment) * call.loss_percent /
                                  (call.loss_percent / call.burst_ratio + call.loss_robustness);
  return kSignalToNoiseRating - kSimultaneousImpairment -
         compute_talker_echo_impairment(call.delay_ms) -
         compute_listener_echo_impairment(call.delay_ms) -
         compute_absolute_delay_impairment(call.delay_ms) - equipment_impairment;
}

/// The mean opinion score of annex B, from 1 to 4.5.
inline double convert_to_mos(double rating) {
  const double r = std::clamp(rating, 0.0, 100.0);
  return std::max(1 + 0.035 * r + 7e-6 * r * (r - 60) * (100 - r), 1.0);
}

}  // namespace orbitwarp::e_model
