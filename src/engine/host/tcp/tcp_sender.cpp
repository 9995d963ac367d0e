#include "engine/host/tcp/tcp_sender.h"

namespace orbitwarp {

TcpSender::TcpSender(FlowContext context) {
  if (!context.scenario.has_series(context.flow)) last_sample_ns_ = kInfiniteTime;
  schedule_transfer(context, context.scenario.flows[context.flow].start_ns);
}

void TcpSender::expire_timer(FlowContext context, TimeNs now_ns, TcpOutput& output) {
  if (transfer_) {
    transfer_->expire_timer(now_ns, output);
  } else {
    transfer_ = std::make_unique<TcpTransfer>(context.scenario, context.flow, transfer_index_);
    transfer_->send_first_syn(now_ns, output);
  }
  observe_transfer(context, now_ns, output);
}

void TcpSender::receive_packet(FlowContext context, const TcpCall& call, const TcpPacket& packet,
                               TcpOutput& output) {
  if (!transfer_) [[unlikely]] {
    return;
  }
  transfer_->receive_packet(call, packet, output);
  observe_transfer(context, call.now_ns, output);
}

void TcpSender::receive_notice(FlowContext context, const HandoverNotice& notice,
                               TcpOutput& output) {
  if (!transfer_) return;
  transfer_->receive_notice(notice, output);
  observe_transfer(context, notice.now_ns, output);
}

void TcpSender::serialize_state(FlowContext context, TcpStateArchive& archive) {
  bool has_transfer = transfer_ != nullptr;
  archive(transfer_index_, timer_ns_, last_sample_ns_, finished_bytes_, has_transfer);
  if (!has_transfer) return;
  if (archive.is_restoring()) {
    transfer_ = std::make_unique<TcpTransfer>(context.scenario, context.flow, transfer_index_);
  }
  transfer_->serialize_state(archive);
}

void TcpSender::schedule_transfer(FlowContext context, TimeNs earliest_ns) {
  timer_ns_ = transfer_index_ == 0 ? earliest_ns : kInfiniteTime;
  if (context.get_settings().think_ns) {
    timer_ns_ = draw_pause_end_ns(context.scenario, context.table, context.flow, transfer_index_,
                                  earliest_ns);
  }
  if (timer_ns_ >= context.scenario.flows[context.flow].stop_ns) timer_ns_ = kInfiniteTime;
}

void TcpSender::observe_transfer(FlowContext context, TimeNs now_ns, TcpOutput& output) {
  timer_ns_ = transfer_->get_timer_ns();
  if (now_ns >= last_sample_ns_) record_sample(context, now_ns, output);
  if (transfer_->is_finished()) finish_transfer(context, now_ns, output);
}

[[gnu::noinline]] void TcpSender::record_sample(FlowContext context, TimeNs now_ns,
                                                TcpOutput& output) {
  const bool is_due = now_ns - last_sample_ns_ >= context.scenario.output.series_interval_ns ||
                      transfer_->is_finished();
  if (!is_due || transfer_->get_smoothed_rtt_ns() == 0) return;
  last_sample_ns_ = now_ns;
  output.samples.push_back(transfer_->make_sample(context.flow, now_ns, finished_bytes_));
}

[[gnu::noinline]] void TcpSender::finish_transfer(FlowContext context, TimeNs now_ns,
                                                  TcpOutput& output) {
  // An unlimited transfer is empty if the flow stops during the handshake.
  if (const std::uint64_t bytes = transfer_->get_acked_bytes(); bytes > 0) {
    output.transfers.push_back({.flow = context.flow,
                                .transfer = transfer_index_,
                                .started_ns = transfer_->get_started_ns(),
                                .finished_ns = now_ns,
                                .bytes = bytes,
                                .retransmissions = transfer_->get_retransmission_count()});
    finished_bytes_ += bytes;
  }
  transfer_.reset();
  ++transfer_index_;
  schedule_transfer(context, now_ns + 1);
}

}  // namespace orbitwarp
