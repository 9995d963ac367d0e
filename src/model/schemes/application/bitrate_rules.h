// How a video client chooses the bitrate of its next segment. Bitrates are in Mbit/s, and times in
// seconds.
#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "orbitwarp/math.h"
#include "orbitwarp/state_archive.h"

namespace orbitwarp {

/// The throughput and the latency of downloads. Each is the less favorable of two moving averages.
class DownloadEstimate {
 public:
  double get_throughput_mbps() const { return throughput_mbps_; }
  double get_latency_s() const { return latency_s_; }

  /// A throughput sample has the weight of its `download_s`, and a latency that of `segment_s`.
  void add_download(double megabits, double latency_s, double download_s, double segment_s) {
    const double sample_mbps = megabits / download_s;
    throughput_mbps_ =
        std::min(throughputs_[0].add_sample(sample_mbps, download_s / kShortHalfLifeS),
                 throughputs_[1].add_sample(sample_mbps, download_s / kLongHalfLifeS));
    latency_s_ = std::max(latencies_[0].add_sample(latency_s, segment_s / kShortHalfLifeS),
                          latencies_[1].add_sample(latency_s, segment_s / kLongHalfLifeS));
  }

 private:
  static constexpr double kShortHalfLifeS = 3;
  static constexpr double kLongHalfLifeS = 8;

  struct MovingAverage {
    double sum = 0;
    double weight = 0;

    /// Returns the new average.
    double add_sample(double value, double half_life_count) {
      const double gain = 1 - math::pow(0.5, half_life_count);
      sum += gain * (value - sum);
      weight += gain * (1 - weight);
      return sum / weight;
    }
  };

  std::array<MovingAverage, 2> throughputs_{};
  std::array<MovingAverage, 2> latencies_{};
  double throughput_mbps_ = 0;
  double latency_s_ = 0;
};

/// What a client knows before a request other than the first of a video.
struct PlayerState {
  const DownloadEstimate& estimate;
  double buffer_s;
  std::uint32_t previous_level;
  std::uint32_t downloaded_count;
  std::uint32_t remaining_count;
};

/// A *level* is an index into the ladder.
class BitrateRules {
 public:
  BitrateRules(std::vector<double> ladder_mbps, double segment_s, double max_buffer_s)
      : ladder_mbps_(std::move(ladder_mbps)), segment_s_(segment_s), max_buffer_s_(max_buffer_s) {
    for (const double mbps : ladder_mbps_)
      utilities_.push_back(math::log(mbps / ladder_mbps_[0]) + kStallWeight);
  }

  const std::vector<double>& get_ladder_mbps() const { return ladder_mbps_; }

  /// BOLA (Spiteri, Urgaonkar and Sitaraman, 2016). Its target buffer is smaller near both ends of
  /// the video, and it rises to at most one level above the sustainable one.
  std::uint32_t choose_by_buffer(const PlayerState& player) const {
    const double nearer_end_count = std::min(player.downloaded_count, player.remaining_count);
    const double target_s =
        std::min(max_buffer_s_, segment_s_ * std::max(nearer_end_count / 2, 3.0));
    const double seconds_per_utility = (target_s - segment_s_) / utilities_.back();
    const auto compute_score = [&](std::uint32_t level) {
      return (seconds_per_utility * utilities_[level] - player.buffer_s) / ladder_mbps_[level];
    };
    std::uint32_t best_level = 0;
    for (std::uint32_t level = 1; level < ladder_mbps_.size(); ++level) {
      if (compute_score(level) > compute_score(best_level)) best_level = level;
    }
    const std::uint32_t ceiling = find_sustainable_level(player.estimate, 1) + 1;
    return std::min(best_level, std::max(player.previous_level, ceiling));
  }

  /// The highest level that 90% of the throughput sustains, and whose download takes at most a
  /// share of the buffer. That share falls from 90% to 50% during the first segments.
  std::uint32_t choose_by_throughput(const PlayerState& player) const {
    constexpr double kSafetyFactor = 0.9;
    const DownloadEstimate& estimate = player.estimate;
    const double buffer_share = std::max(math::pow(kSafetyFactor, player.downloaded_count), 0.5);
    const double max_megabits = buffer_share * (player.buffer_s - estimate.get_latency_s()) *
                                estimate.get_throughput_mbps();
    return std::min(find_sustainable_level(estimate, kSafetyFactor), find_level(max_megabits));
  }

 private:
  /// The product of gamma and p in the paper.
  static constexpr double kStallWeight = 5;

  /// The highest level whose segments have at most `megabits`, or else 0.
  std::uint32_t find_level(double megabits) const {
    return std::upper_bound(ladder_mbps_.begin() + 1, ladder_mbps_.end(), megabits / segment_s_) -
           ladder_mbps_.begin() - 1;
  }
  /// The highest level whose segments arrive as fast as they play.
  std::uint32_t find_sustainable_level(const DownloadEstimate& estimate, double share) const {
    return find_level(share * estimate.get_throughput_mbps() *
                      (segment_s_ - estimate.get_latency_s()));
  }

  std::vector<double> ladder_mbps_;
  /// With kStallWeight.
  std::vector<double> utilities_;
  double segment_s_;
  double max_buffer_s_;
};

}  // namespace orbitwarp
