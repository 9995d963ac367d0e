#include "engine/host/congestion/bbr_estimators.h"

#include <cmath>

namespace orbitwarp {
namespace {

constexpr std::int64_t kAggregationPeriodRounds = 5;

constexpr std::int32_t kMinPolicerIntervalRounds = 4;
constexpr std::int32_t kMaxPolicerIntervalRounds = 16;
constexpr std::int32_t kPolicedRounds = 48;
/// Lost per delivered segment.
constexpr double kMinPolicerLossRatio = 0.195;
constexpr double kPolicerRateTolerance = 0.125;

}  // namespace

void DeliveryRateSampler::record_transmission(TimeNs now_ns, SegmentNumber segment) {
  if (segments_.get_size() == 0) current_.sent_ns = current_.delivered_ns = now_ns;
  if (segment == segments_.get_end()) {
    segments_.push_back(current_);
  } else {
    segments_[segment] = current_;
  }
}

DeliveryRateSampler::Sample DeliveryRateSampler::record_ack(const AckEvent& ack) {
  Sample sample;
  current_.total_delivered += ack.delivered_count;
  if (ack.delivered_count > 0) current_.delivered_ns = ack.now_ns;
  if (ack.newest_segment != kNoSegment) {
    const Progress& prior = segments_[ack.newest_segment];
    current_.sent_ns = ack.newest_sent_ns;
    const TimeNs interval_ns =
        std::max(current_.sent_ns - prior.sent_ns, current_.delivered_ns - prior.delivered_ns);
    sample = {prior.total_delivered,
              static_cast<double>(current_.total_delivered - prior.total_delivered) / interval_ns,
              interval_ns};
  }
  segments_.erase_before(ack.outstanding.begin);
  return sample;
}

void DeliveryRateSampler::serialize_state(TcpStateArchive& archive) {
  archive(current_);
  segments_.serialize_state(archive);
}

void BandwidthFilter::add_sample(std::int64_t round, double rate) {
  if (round > round_) {
    round_ = std::max(round_, round - kRoundCount);
    while (round_ < round) round_maxima_[++round_ % kRoundCount] = 0;
    maximum_ = *std::max_element(round_maxima_.begin(), round_maxima_.end());
  }
  double& round_maximum = round_maxima_[round % kRoundCount];
  round_maximum = std::max(round_maximum, rate);
  maximum_ = std::max(maximum_, rate);
}

void BandwidthFilter::serialize_state(TcpStateArchive& archive) {
  for (double& round_maximum : round_maxima_) archive(round_maximum);
  archive(maximum_, round_);
}

void AckAggregationFilter::record_ack(const AckEvent& ack, std::int64_t round, double bandwidth,
                                      std::int32_t window) {
  if (round / kAggregationPeriodRounds != period_) {
    period_ = round / kAggregationPeriodRounds;
    maxima_ = {0, maxima_[0]};
  }
  auto expected_count = static_cast<std::int64_t>(bandwidth * (ack.now_ns - burst_start_ns_));
  if (burst_count_ <= expected_count) {
    burst_start_ns_ = ack.now_ns;
    burst_count_ = expected_count = 0;
  }
  burst_count_ += ack.delivered_count;
  const std::int32_t excess_count = std::min<std::int64_t>(burst_count_ - expected_count, window);
  maxima_[0] = std::max(maxima_[0], excess_count);
}

bool PolicerDetector::count_round(bool is_probing_bandwidth) {
  if (is_policed_ ? !is_probing_bandwidth : interval_start_ns_ == kInfiniteTime) return false;
  ++round_count_;
  const bool has_expired = round_count_ >= kPolicedRounds;
  if (has_expired || (!is_policed_ && round_count_ > kMaxPolicerIntervalRounds)) *this = {};
  return has_expired;
}

void PolicerDetector::record_segments(TimeNs now_ns, std::int32_t delivered_count,
                                      std::int32_t lost_count) {
  delivered_count_ += delivered_count;
  lost_count_ += lost_count;
  // An interval starts and ends with a loss, when a policer's token bucket would be empty.
  if (is_policed_ || lost_count == 0) return;
  if (interval_start_ns_ == kInfiniteTime) return start_interval(now_ns);
  if (round_count_ < kMinPolicerIntervalRounds ||
      lost_count_ < kMinPolicerLossRatio * delivered_count_) {
    return;
  }
  const double rate = static_cast<double>(delivered_count_) / (now_ns - interval_start_ns_);
  is_policed_ = std::abs(rate - rate_) <= kPolicerRateTolerance * rate_;
  rate_ = is_policed_ ? (rate + rate_) / 2 : rate;
  start_interval(now_ns);
}

void PolicerDetector::serialize_state(TcpStateArchive& archive) {
  archive(interval_start_ns_, delivered_count_, lost_count_, rate_, round_count_, is_policed_);
}

void PolicerDetector::start_interval(TimeNs now_ns) {
  interval_start_ns_ = now_ns;
  delivered_count_ = 0;
  lost_count_ = 0;
  round_count_ = 0;
}

}  // namespace orbitwarp
