#include "engine/host/application/application_host.h"

#include <cmath>

#include "engine/host/application/application_context.h"
#include "model/plan/registry/scheme_registry.h"

namespace orbitwarp {
namespace {

constexpr std::uint64_t kMaxMessageBytes = 1'000'000'000'000;
constexpr double kMaxMetricValue = 1e12;

class HostContext final : public ScenarioApplicationContext {
 public:
  /// `connection` is null over UDP.
  HostContext(FlowContext flow, unsigned direction, TimeNs now_ns, TcpConnection* connection,
              TcpOutput& output)
      : ScenarioApplicationContext(flow, direction == 1, now_ns),
        connection_(connection),
        output_(output) {}

  void send_message(std::uint64_t size_bytes, std::uint64_t tag) override {
    const std::uint64_t min_bytes = connection_ != nullptr ? 1 : kMinPacketBytes - kUdpHeaderBytes;
    const std::uint64_t max_bytes =
        connection_ != nullptr ? kMaxMessageBytes : kMaxPacketBytes - kUdpHeaderBytes;
    if (size_bytes < min_bytes || size_bytes > max_bytes) {
      throw Error("send_message: size_bytes is {}, expected {} to {}", size_bytes, min_bytes,
                  max_bytes);
    }
    if (connection_ != nullptr)
      return connection_->send_message(flow_, get_time_ns(), size_bytes, tag, output_);
    output_
        .append_packet(TcpPacketKind::kData, 0, 0, size_bytes + kUdpHeaderBytes - kTcpHeaderBytes)
        .end_message(tag);
  }

  void record_metric(std::size_t metric, double amount, double weight) override {
    const std::vector<MetricDescription>& metrics = flow_.table.application->profile.metrics;
    if (metric >= metrics.size())
      throw Error("record_metric: the index is {}, expected less than {}", metric, metrics.size());
    const bool is_duration = metrics[metric].kind == MetricKind::kDuration;
    const double min_amount = is_duration ? 0 : -kMaxMetricValue;
    const double min_weight = is_duration ? 1 : 0;
    const double max_weight = is_duration ? 1 : kMaxMetricValue;
    if (!(amount >= min_amount && amount <= kMaxMetricValue && weight >= min_weight &&
          weight <= max_weight)) {
      throw Error(
          "record_metric of {}: the amount is {}, expected {} to {}, and the weight is {}, "
          "expected {} to {}",
          metrics[metric].name, amount, min_amount, kMaxMetricValue, weight, min_weight,
          max_weight);
    }
    output_.metrics.push_back({static_cast<std::uint32_t>(metric),
                               std::llround(amount * kMetricScale),
                               std::llround(weight * kMetricScale)});
  }

 private:
  TcpConnection* connection_;
  TcpOutput& output_;
};

[[noreturn]] void rethrow_application_exception(FlowContext context, std::string_view occasion) {
  rethrow_scheme_exception(SchemeKind::kApplication, context.table.application->name.value,
                           fmt::format("flow {}, {}", context.flow, occasion));
}

}  // namespace

ApplicationHost::ApplicationHost(FlowContext context, unsigned direction) {
  if (!context.table.has_datagram_endpoints())
    connection_ = std::make_unique<TcpConnection>(context, direction == 1);
  TcpOutput unused_output;
  const HostContext flow(context, direction, 0, nullptr, unused_output);
  try {
    application_ = context.table.application->instance->create_endpoint(flow);
    if (!application_) throw Error("the result is null");
    application_timer_ns_ = std::clamp<TimeNs>(application_->get_timer_ns(), 0, kInfiniteTime);
  } catch (...) {
    rethrow_application_exception(context, "create_endpoint");
  }
  update_cached_state();
}

void ApplicationHost::expire_timer(FlowContext context, unsigned direction, TimeNs now_ns,
                                   TcpOutput& output) {
  if (application_timer_ns_ <= now_ns)
    call_application(context, direction, now_ns, nullptr, output);
  if (connection_) connection_->expire_timers(context, now_ns, output);
  update_cached_state();
  // The simulated time would stand still.
  if (timer_ns_ <= now_ns)
    throw Error("flow {}: the timer of {} ns is still due", context.flow, now_ns);
}

void ApplicationHost::receive_packet(FlowContext context, unsigned direction, const TcpCall& call,
                                     const TcpPacket& packet, TcpOutput& output) {
  if (connection_) {
    connection_->receive_packet(context, call, packet, output);
    while (connection_->has_message()) [[unlikely]] {
        const Message message = connection_->take_message(call.now_ns);
        call_application(context, direction, call.now_ns, &message, output);
      }
  } else {
    const Message message{std::uint64_t{packet.size_bytes} - kUdpHeaderBytes,
                          packet.header.get_tag(), call.now_ns};
    output.arrived_bytes += packet.size_bytes;
    call_application(context, direction, call.now_ns, &message, output);
  }
  update_cached_state();
}

void ApplicationHost::receive_notice(FlowContext context, const HandoverNotice& notice,
                                     TcpOutput& output) {
  connection_->receive_notice(context, notice, output);
  update_cached_state();
}

[[gnu::noinline]] void ApplicationHost::call_application(FlowContext context, unsigned direction,
                                                         TimeNs now_ns, const Message* message,
                                                         TcpOutput& output) {
  HostContext host(context, direction, now_ns, connection_.get(), output);
  try {
    if (message != nullptr) {
      application_->receive_message(host, *message);
    } else {
      application_->handle_timer(host);
    }
    const TimeNs timer_ns = application_->get_timer_ns();
    if (message == nullptr && timer_ns <= now_ns)
      throw Error("after handle_timer, get_timer_ns is {}, expected a later time", timer_ns);
    application_timer_ns_ = std::clamp(timer_ns, now_ns + 1, kInfiniteTime);
  } catch (...) {
    rethrow_application_exception(context, fmt::format("at {} ns", now_ns));
  }
}

void ApplicationHost::update_cached_state() {
  timer_ns_ = application_timer_ns_;
  if (!connection_) return;
  timer_ns_ = std::min(timer_ns_, connection_->get_timer_ns());
  prefetch_address_ = connection_->is_client() ? static_cast<const void*>(connection_->get_buffer())
                                               : connection_->get_busy_transfer();
}

void ApplicationHost::serialize_state(FlowContext context, TcpStateArchive& archive) {
  archive(application_timer_ns_);
  if (connection_) connection_->serialize_state(context, archive);
  archive.transfer_declared_state([&](StateArchive& state) {
    try {
      application_->declare_state(state);
    } catch (...) {
      rethrow_application_exception(context, "declare_state");
    }
  });
  if (archive.is_restoring()) update_cached_state();
}

}  // namespace orbitwarp
