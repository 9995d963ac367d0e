#pragma once

#include "engine/host/congestion/rate_sampler.h"
#include "engine/host/tcp/flow_settings.h"
#include "engine/host/tcp/loss_recovery.h"

namespace orbitwarp {

/// Connects a transfer to the algorithm of a CongestionScheme. It adds pacing and rate samples,
/// validates the algorithm's results, and names the flow in its errors.
class SchemeControl final : public CongestionControl,
                            public LossObserver,
                            private CongestionConnection {
 public:
  /// `seed` differs for each transfer.
  SchemeControl(FlowContext context, std::uint64_t seed)
      : table_(context.table), flow_(context.flow), scenario_(context.scenario), seed_(seed) {}

  /// Precedes all other calls. `recovery` must outlive this object.
  void create_algorithm(LossRecovery& recovery);

  void finish_handshake(TimeNs now_ns, TimeNs rtt_ns, std::int32_t window) override;
  TimeNs handle_transmission(TimeNs now_ns, SegmentNumber segment) override;
  void handle_ack(const AckEvent& ack) override;
  void begin_reduction(TimeNs now_ns, CongestionSignal signal) override;
  void handle_reordering_timeout(std::int32_t in_flight_count) override;
  void end_reduction() override;
  void handle_timeout(TimeNs now_ns, std::int32_t in_flight_count, std::int32_t lost_count,
                      bool is_new_congestion) override;
  void undo_reduction() override;
  void handle_handover(const HandoverNotice& notice) override;
  bool is_in_slow_start() const override;
  void end_idle_period(TimeNs now_ns, TimeNs idle_ns, std::int64_t timeout_count) override;
  void handle_application_limit(std::int32_t in_flight_count) override;
  void announce_deliveries(std::int32_t count) override { announced_count_ = count; }
  void record_loss(TimeNs now_ns, SegmentNumber segment) override;

  void prefetch_algorithm() const {
    prefetch_lines<0, 3>(algorithm_.get());
    if (sampler_) prefetch_lines<0, 3>(sampler_.get());
  }
  void release_memory() {
    if (sampler_) sampler_->release_memory();
  }
  void transfer_state(TcpStateArchive& archive);

 private:
  FlowId get_flow() const override { return flow_; }
  bool is_persistent() const override { return table_.application.has_value(); }
  bool uses_sack() const override { return table_.tcp.sack; }
  std::int32_t get_segment_bytes() const override;
  RandomStream create_random_stream(std::uint32_t index) const override;
  TimeNs get_smoothed_rtt_ns() const override { return recovery_->get_rtt().get_smoothed_rtt_ns(); }
  TimeNs get_min_rtt_ns() const override { return recovery_->get_rtt().get_min_rtt_ns(); }
  std::int32_t get_in_flight_count() const override {
    return recovery_->get_scoreboard().get_in_flight_count();
  }
  std::int64_t get_total_delivered_count() const override {
    return total_delivered_count_ + announced_count_;
  }
  double get_pacing_rate() const override { return segments_per_s_; }
  void set_pacing_rate(double segments_per_s) override;
  void mark_application_limited() override;

  /// Runs `call`, and adopts the algorithm's window. `function_name` is for errors.
  void call_algorithm(const char* function_name, const auto& call);
  [[noreturn]] void rethrow_algorithm_exception(const char* function_name) const;

  std::unique_ptr<CongestionControl> algorithm_;
  /// Null unless the profile needs rate samples.
  std::unique_ptr<RateSampler> sampler_;
  const LossRecovery* recovery_ = nullptr;
  double segments_per_s_ = 0;
  std::int64_t total_delivered_count_ = 0;
  const TrafficTable& table_;
  FlowId flow_;
  /// The deliveries of the current ACK until handle_ack, and otherwise 0.
  std::int32_t announced_count_ = 0;
  const Scenario& scenario_;
  std::uint64_t seed_;
};

}  // namespace orbitwarp
