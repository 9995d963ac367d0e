#include "engine/host/congestion/scheme_control.h"

#include <cmath>

#include "base/random.h"
#include "model/plan/registry/scheme_registry.h"
#include "model/scenario/limits.h"

namespace orbitwarp {
namespace {

[[noreturn, gnu::noinline]] void reject_window(std::int32_t window) {
  throw Error("the window is {} segments, expected at least 1", window);
}

}  // namespace

[[gnu::noinline]] void SchemeControl::rethrow_algorithm_exception(const char* function_name) const {
  rethrow_scheme_exception(SchemeKind::kCongestion, table_.congestion->name.value,
                           fmt::format("flow {}, {}", flow_, function_name));
}

void SchemeControl::call_algorithm(const char* function_name, const auto& call) {
  try {
    call();
    if (algorithm_->get_window() < 1) reject_window(algorithm_->get_window());
  } catch (...) {
    rethrow_algorithm_exception(function_name);
  }
  window_ = std::min(algorithm_->get_window(), kMaxWindowSegments);
}

void SchemeControl::create_algorithm(LossRecovery& recovery) {
  recovery_ = &recovery;
  recovery.set_loss_observer(*this);
  if (table_.congestion->profile.needs_rate_samples) sampler_ = std::make_unique<RateSampler>();
  call_algorithm("create_control", [&] {
    algorithm_ = table_.congestion->instance->create_control(*this);
    if (!algorithm_) throw Error("the result is null");
  });
}

void SchemeControl::finish_handshake(TimeNs now_ns, TimeNs rtt_ns, std::int32_t window) {
  call_algorithm("finish_handshake", [&] { algorithm_->finish_handshake(now_ns, rtt_ns, window); });
}

TimeNs SchemeControl::handle_transmission(TimeNs now_ns, SegmentNumber segment) {
  if (sampler_) sampler_->record_transmission(now_ns, segment, get_in_flight_count());
  TimeNs next_send_ns = 0;
  call_algorithm("handle_transmission",
                 [&] { next_send_ns = algorithm_->handle_transmission(now_ns, segment); });
  if (segments_per_s_ > 0) {
    const auto pause_ns =
        static_cast<TimeNs>(std::min<double>(kSecond / segments_per_s_, kMaxDurationNs));
    next_send_ns = std::max(next_send_ns, now_ns + pause_ns);
  }
  return std::min(next_send_ns, kInfiniteTime);
}

void SchemeControl::handle_ack(const AckEvent& ack) {
  total_delivered_count_ += ack.delivered_count;
  announced_count_ = 0;
  if (!sampler_) return call_algorithm("handle_ack", [&] { algorithm_->handle_ack(ack); });
  const RateSample sample = sampler_->record_ack(ack, get_min_rtt_ns());
  if (!ack.has_unsent_data && ack.in_flight_count < window_ &&
      recovery_->get_scoreboard().get_lost_count() == 0)
    mark_application_limited();
  call_algorithm("handle_ack", [&] { algorithm_->handle_ack(ack); });
  call_algorithm("handle_rate_sample", [&] { algorithm_->handle_rate_sample(ack, sample); });
}

void SchemeControl::begin_reduction(TimeNs now_ns, CongestionSignal signal) {
  call_algorithm("begin_reduction", [&] { algorithm_->begin_reduction(now_ns, signal); });
}

void SchemeControl::handle_reordering_timeout(std::int32_t in_flight_count) {
  call_algorithm("handle_reordering_timeout",
                 [&] { algorithm_->handle_reordering_timeout(in_flight_count); });
}

void SchemeControl::end_reduction() {
  call_algorithm("end_reduction", [&] { algorithm_->end_reduction(); });
}

void SchemeControl::handle_timeout(TimeNs now_ns, std::int32_t in_flight_count,
                                   std::int32_t lost_count, bool is_new_congestion) {
  call_algorithm("handle_timeout", [&] {
    algorithm_->handle_timeout(now_ns, in_flight_count, lost_count, is_new_congestion);
  });
}

void SchemeControl::undo_reduction() {
  call_algorithm("undo_reduction", [&] { algorithm_->undo_reduction(); });
}

void SchemeControl::handle_handover(const HandoverNotice& notice) {
  call_algorithm("handle_handover", [&] { algorithm_->handle_handover(notice); });
}

bool SchemeControl::is_in_slow_start() const {
  try {
    return algorithm_->is_in_slow_start();
  } catch (...) {
    rethrow_algorithm_exception("is_in_slow_start");
  }
}

void SchemeControl::end_idle_period(TimeNs now_ns, TimeNs idle_ns, std::int64_t timeout_count) {
  call_algorithm("end_idle_period",
                 [&] { algorithm_->end_idle_period(now_ns, idle_ns, timeout_count); });
}

void SchemeControl::handle_application_limit(std::int32_t in_flight_count) {
  mark_application_limited();
  // An application may send before the handshake has finished.
  if (get_smoothed_rtt_ns() == 0) return;
  call_algorithm("handle_application_limit",
                 [&] { algorithm_->handle_application_limit(in_flight_count); });
}

void SchemeControl::record_loss(TimeNs now_ns, SegmentNumber segment) {
  if (!sampler_) return;
  const LossSample loss = sampler_->record_loss(now_ns, segment);
  call_algorithm("handle_lost_segment", [&] { algorithm_->handle_lost_segment(loss); });
}

void SchemeControl::transfer_state(TcpStateArchive& archive) {
  std::int32_t window = algorithm_->get_window();
  archive(window, segments_per_s_, total_delivered_count_);
  if (sampler_) sampler_->serialize_state(archive);
  algorithm_->set_window(window);
  archive.transfer_declared_state([&](StateArchive& state) {
    call_algorithm("declare_state", [&] { algorithm_->declare_state(state); });
  });
}

std::int32_t SchemeControl::get_segment_bytes() const {
  return orbitwarp::get_segment_bytes(scenario_.flows[flow_]);
}

RandomStream SchemeControl::create_random_stream(std::uint32_t index) const {
  return {seed_, static_cast<std::uint32_t>(RandomPurpose::kTcp), index, flow_};
}

void SchemeControl::set_pacing_rate(double segments_per_s) {
  if (!(segments_per_s >= 0) || std::isinf(segments_per_s)) {
    throw Error("set_pacing_rate: segments_per_s is {}, expected a finite number of at least 0",
                segments_per_s);
  }
  segments_per_s_ = segments_per_s;
}

void SchemeControl::mark_application_limited() {
  if (sampler_) sampler_->mark_application_limited(get_in_flight_count());
}

}  // namespace orbitwarp
