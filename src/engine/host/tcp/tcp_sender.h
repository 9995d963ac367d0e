#pragma once

#include <memory>

#include "base/prefetch.h"
#include "engine/host/tcp/flow_settings.h"
#include "engine/host/tcp/tcp_transfer.h"

namespace orbitwarp {

/// The source of a flow: it alternates think times and transfers, and records both tables of rows.
/// It owns heap memory only during a transfer.
class TcpSender {
 public:
  explicit TcpSender(FlowContext context);
  /// Restore a state next.
  TcpSender() = default;

  TimeNs get_timer_ns() const { return timer_ns_; }
  void prefetch_heap_state() const {
    if (transfer_) prefetch_object(*transfer_);
  }
  void prefetch_window_entry() const {
    if (transfer_) prefetch(transfer_->get_expected_entry());
  }
  void expire_timer(FlowContext context, TimeNs now_ns, TcpOutput& output);
  void receive_packet(FlowContext context, TimeNs now_ns, const TcpPacket& packet,
                      TcpOutput& output);
  void serialize_state(FlowContext context, TcpStateArchive& archive);

  /// True if predicted calls may go to get_transfer, each followed by set_timer.
  bool is_loss_free() const {
    return transfer_ && last_sample_ns_ == kInfiniteTime && transfer_->is_loss_free();
  }
  TcpTransfer* get_transfer() const { return transfer_.get(); }
  void set_timer(TimeNs timer_ns) { timer_ns_ = timer_ns; }

 private:
  void schedule_transfer(FlowContext context, TimeNs earliest_ns);
  /// Records rows and updates the timer after each call to the transfer.
  void observe_transfer(FlowContext context, TimeNs now_ns, TcpOutput& output);
  void record_sample(FlowContext context, TimeNs now_ns, TcpOutput& output);
  void finish_transfer(FlowContext context, TimeNs now_ns, TcpOutput& output);

  /// The index of the current transfer, or of the next one during a think time.
  std::uint32_t transfer_index_ = 0;
  TimeNs timer_ns_ = kInfiniteTime;
  /// Infinite for a flow that is not sampled.
  TimeNs last_sample_ns_ = -kInfiniteTime;
  /// The payload of all finished transfers.
  std::uint64_t finished_bytes_ = 0;
  std::unique_ptr<TcpTransfer> transfer_;
};

}  // namespace orbitwarp
