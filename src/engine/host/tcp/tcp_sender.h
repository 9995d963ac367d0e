#pragma once

#include <memory>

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
  /// Null during a think time.
  const TcpTransfer* get_transfer() const { return transfer_.get(); }
  bool has_transfer(FlowContext /*context*/) const { return transfer_ != nullptr; }

  void expire_timer(FlowContext context, TimeNs now_ns, TcpOutput& output);
  void receive_packet(FlowContext context, const TcpCall& call, const TcpPacket& packet,
                      TcpOutput& output);
  void receive_notice(FlowContext context, const HandoverNotice& notice, TcpOutput& output);
  void serialize_state(FlowContext context, TcpStateArchive& archive);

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
