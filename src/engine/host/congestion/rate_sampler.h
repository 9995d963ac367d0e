#pragma once

#include "engine/host/congestion/bbr_estimators.h"

namespace orbitwarp {

/// Computes the samples of CongestionProfile::needs_rate_samples, as draft-ietf-ccwg-bbr defines
/// them in "Delivery Rate Samples".
class RateSampler : public PooledState {
 public:
  /// `in_flight_count` includes `segment`.
  void record_transmission(TimeNs now_ns, SegmentNumber segment, std::int32_t in_flight_count) {
    deliveries_.record_transmission(now_ns, segment);
    const Flight flight{total_lost_count_, static_cast<std::uint32_t>(in_flight_count),
                        limited_end_ != 0 ? 1U : 0U};
    if (segment == flights_.get_end()) {
      flights_.push_back(flight);
    } else {
      flights_[segment] = flight;
    }
  }

  LossSample record_loss(TimeNs now_ns, SegmentNumber segment) {
    ++total_lost_count_;
    return {describe_flight(segment), now_ns, segment};
  }

  RateSample record_ack(const AckEvent& ack, TimeNs min_rtt_ns) {
    const DeliveryRateSampler::Sample delivery = deliveries_.record_ack(ack);
    if (deliveries_.get_total_delivered() > limited_end_) limited_end_ = 0;
    RateSample sample;
    if (ack.newest_segment != kNoSegment) {
      const std::int32_t count = deliveries_.get_total_delivered() - delivery.prior_delivered;
      sample = {describe_flight(ack.newest_segment), delivery.prior_delivered, count,
                delivery.interval_ns >= min_rtt_ns ? delivery.rate * kSecond : 0};
    }
    flights_.erase_before(ack.outstanding.begin);
    return sample;
  }

  void mark_application_limited(std::int32_t in_flight_count) {
    limited_end_ = std::max<std::int64_t>(deliveries_.get_total_delivered() + in_flight_count, 1);
  }

  void release_memory() {
    deliveries_.release_memory();
    flights_.release_memory();
  }

  void serialize_state(TcpStateArchive& archive) {
    archive(limited_end_, total_lost_count_);
    deliveries_.serialize_state(archive);
    flights_.serialize_state(archive);
  }

 private:
  /// The state at the latest transmission of a segment.
  struct Flight {
    std::uint32_t total_lost_count;
    std::uint32_t in_flight_count : 31;
    std::uint32_t is_application_limited : 1;
  };

  FlightSample describe_flight(SegmentNumber segment) const {
    const Flight flight = flights_[segment];
    return {static_cast<std::int32_t>(flight.in_flight_count),
            static_cast<std::int32_t>(total_lost_count_ - flight.total_lost_count),
            flight.is_application_limited != 0};
  }

  /// Segments are application-limited until more than this many are delivered. 0 if they are not.
  std::int64_t limited_end_ = 0;
  /// Modulo 2^32.
  std::uint32_t total_lost_count_ = 0;
  DeliveryRateSampler deliveries_;
  SegmentWindow<Flight, 1> flights_;
};

}  // namespace orbitwarp
