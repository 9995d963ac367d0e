// What a CongestionConnection tells the algorithm of a scheme.
#include <gtest/gtest.h>

#include "orbitwarp/cubic.h"
#include "unit/engine/host/bottleneck.h"

namespace orbitwarp {
namespace {

/// Compares the total of deliveries in the calls that precede handle_ack with its own sum.
class DeliveryChecker : public Cubic {
 public:
  DeliveryChecker(const CongestionConnection& connection, int& check_count)
      : Cubic(false), connection_(connection), check_count_(check_count) {}

  void handle_lost_segment(const LossSample& loss) override { record_total(loss.now_ns); }
  void begin_reduction(TimeNs now_ns, CongestionSignal signal) override {
    record_total(now_ns);
    Cubic::begin_reduction(now_ns, signal);
  }
  void handle_ack(const AckEvent& ack) override {
    const std::int64_t prior_count = delivered_count_;
    delivered_count_ += ack.delivered_count;
    EXPECT_EQ(connection_.get_total_delivered_count(), delivered_count_);
    for (const auto& [time_ns, count] : std::exchange(totals_, {})) {
      // A timer has caused the calls of an earlier time.
      EXPECT_EQ(count, time_ns == ack.now_ns ? delivered_count_ : prior_count);
      check_count_ += time_ns == ack.now_ns ? 1 : 0;
    }
    Cubic::handle_ack(ack);
  }

 private:
  void record_total(TimeNs now_ns) {
    totals_.emplace_back(now_ns, connection_.get_total_delivered_count());
  }

  const CongestionConnection& connection_;
  int& check_count_;
  std::int64_t delivered_count_ = 0;
  std::vector<std::pair<TimeNs, std::int64_t>> totals_;
};

struct CheckingScheme : CongestionScheme {
  std::unique_ptr<CongestionControl> create_control(
      CongestionConnection& connection) const override {
    return std::make_unique<DeliveryChecker>(connection, check_count);
  }

  mutable int check_count = 0;
};

TEST(SchemeControl, TotalOfDeliveriesIncludesTheAckThatRevealsALoss) {
  for (const bool needs_rate_samples : {false, true}) {
    const auto scheme = std::make_shared<CheckingScheme>();
    Scenario scenario = make_tcp_scenario({});
    scenario.traffic[0].congestion = {.instance = scheme,
                                      .profile = {.needs_rate_samples = needs_rate_samples}};
    Bottleneck bottleneck;
    int segment_count = 0;
    TestNetwork network(scenario, [&](const SentPacket& packet) -> std::optional<TimeNs> {
      if (packet.has_payload() && ++segment_count % 100 == 0) return std::nullopt;
      return bottleneck(packet);
    });
    network.run_until(10 * kSecond);
    EXPECT_GT(scheme->check_count, 5);
  }
}

}  // namespace
}  // namespace orbitwarp
