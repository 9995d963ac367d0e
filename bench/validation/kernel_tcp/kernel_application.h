#pragma once

#include <deque>

#include "engine/host/application/application_context.h"
#include "kernel_endpoint.h"

namespace orbitwarp {

/// Runs one end of a scenario's application over a connection of the kernel. The sizes and tags of
/// the messages reach the other end directly, which reads each once its bytes have arrived.
class KernelApplication {
 public:
  KernelApplication(FlowContext flow, unsigned direction, KernelEndpoint& socket)
      : flow_(flow), is_client_(direction == 1), socket_(socket) {
    endpoint_ = flow.table.application.value().instance->create_endpoint(Context(*this, 0));
  }

  const std::vector<MetricRecord>& get_records() const { return records_; }

  /// Follows each KernelEndpoint::run_application.
  void receive_messages(TimeNs now_ns, KernelApplication& peer) {
    std::deque<Message>& messages = peer.sent_messages_;
    while (socket_.get_received_bytes() > read_bytes_) {
      Message& message = messages.front();
      message.first_byte_ns = std::min(message.first_byte_ns, now_ns);
      if (socket_.get_received_bytes() < read_bytes_ + message.size_bytes) return;
      read_bytes_ += message.size_bytes;
      Context context(*this, now_ns);
      endpoint_->receive_message(context, message);
      messages.pop_front();
    }
  }

  /// Returns false if the timer is not due.
  bool expire_timer(TimeNs now_ns) {
    if (endpoint_->get_timer_ns() > now_ns) return false;
    Context context(*this, now_ns);
    endpoint_->handle_timer(context);
    return true;
  }

 private:
  class Context final : public ScenarioApplicationContext {
   public:
    Context(KernelApplication& owner, TimeNs now_ns)
        : ScenarioApplicationContext(owner.flow_, owner.is_client_, now_ns), owner_(owner) {}

    void send_message(std::uint64_t size_bytes, std::uint64_t tag) override {
      owner_.sent_messages_.push_back({size_bytes, tag, kInfiniteTime});
      owner_.socket_.queue_bytes(size_bytes);
      owner_.socket_.run_application();
    }
    void record_metric(std::size_t metric, double amount, double weight) override {
      owner_.records_.push_back({static_cast<std::uint32_t>(metric),
                                 std::llround(amount * kMetricScale),
                                 std::llround(weight * kMetricScale)});
    }

   private:
    KernelApplication& owner_;
  };

  FlowContext flow_;
  bool is_client_;
  KernelEndpoint& socket_;
  std::unique_ptr<ApplicationEndpoint> endpoint_;
  std::deque<Message> sent_messages_;
  /// The size of the messages that the application has received.
  std::uint64_t read_bytes_ = 0;
  std::vector<MetricRecord> records_;
};

}  // namespace orbitwarp
