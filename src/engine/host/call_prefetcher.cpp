// The kinds of call alternate unpredictably, so each loop lists the calls for the next one instead
// of branching.
#include "engine/host/call_prefetcher.h"

namespace orbitwarp {

ORBITWARP_HOT_LOOP void CallPrefetcher::draw_jitter(std::span<SortedCall> calls) {
  SenderState* sender = senders_.data();
  const Responder** receiver = receivers_.data();
  for (std::size_t first = 0; first < calls.size(); first += RandomBatch::kLaneCount) {
    const auto lanes =
        calls.subspan(first, std::min(RandomBatch::kLaneCount, calls.size() - first));
    for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
      SortedCall& call = lanes[lane];
      // The sort has prefetched the first line.
      prefetch_lines<1, sizeof(Responder) / kCacheLineBytes>(call.endpoint);
      const std::uint32_t id = call.endpoint_id;
      jitter_draws_.set_counter(lane, id, call.event->time_ns, 0);
      sender->responder = *receiver = &get_responder(call);
      sender += 1 - id % 2;
      receiver += id % 2;
    }
    jitter_draws_.draw_bits(seed_, SendJitter::kPurpose, lanes.size());
    for (std::size_t lane = 0; lane < lanes.size(); ++lane)
      lanes[lane].jitter_bits = jitter_draws_.get_bits(lane);
  }
  sender_count_ = sender - senders_.data();
  receiver_count_ = receiver - receivers_.data();
}

ORBITWARP_HOT_LOOP void CallPrefetcher::prefetch_heap_state() {
  const std::span senders(senders_.data(), sender_count_);
  for (SenderState& sender : senders) {
    const TcpEndpoint& endpoint = sender.responder->endpoint;
    if (endpoint.has_application()) [[unlikely]] {
      endpoint.get_role<ApplicationHost>().prefetch_hot_state();
      sender.transfer = endpoint.get_role<ApplicationHost>().get_transfer();
    } else {
      sender.transfer = endpoint.get_role<TcpSender>().get_transfer();
    }
    if (sender.transfer != nullptr) TcpTransfer::prefetch_hot_state(sender.transfer);
  }
  const ReassemblyBuffer** buffer_end = buffers_.data();
  for (const Responder* receiver : std::span(receivers_.data(), receiver_count_)) {
    const TcpEndpoint& endpoint = receiver->endpoint;
    const ReassemblyBuffer* buffer = nullptr;
    if (endpoint.has_application()) [[unlikely]] {
      endpoint.get_role<ApplicationHost>().prefetch_hot_state();
      buffer = endpoint.get_role<ApplicationHost>().get_buffer();
    } else {
      buffer = endpoint.get_role<TcpReceiver>().get_buffer();
    }
    *buffer_end = buffer;
    buffer_end += buffer != nullptr ? 1 : 0;
  }
  const std::span buffers(buffers_.data(), buffer_end);
  for (const ReassemblyBuffer* buffer : buffers) prefetch_object(*buffer);

  const TcpTransfer** recovering_end = recovering_transfers_.data();
  const TcpTransfer** separate_end = separate_transfers_.data();
  for (SenderState& sender : senders) {
    const TcpTransfer* const transfer = sender.transfer;
    if (transfer == nullptr) continue;
    sender.entries = transfer->list_next_entries();
    prefetch_entries(sender);
    *recovering_end = *separate_end = transfer;
    recovering_end += transfer->needs_cold_state() ? 1 : 0;
    separate_end += transfer->has_separate_algorithm() ? 1 : 0;
  }
  const std::span separate_transfers(separate_transfers_.data(), separate_end);
  for (const TcpTransfer* transfer : separate_transfers) transfer->prefetch_algorithm();
  for (const TcpTransfer* transfer : std::span(recovering_transfers_.data(), recovering_end))
    transfer->prefetch_cold_state();
  for (const ReassemblyBuffer* buffer : buffers) prefetch(buffer->get_expected_entry());
  for (const TcpTransfer* transfer : separate_transfers) transfer->prefetch_algorithm_entries();
}

void CallPrefetcher::prepare_calls(std::span<SortedCall> calls,
                                   std::span<const std::uint32_t> late_ids) {
  if (calls.empty() && late_ids.empty()) return;
  if (const std::size_t capacity = calls.size() + late_ids.size() + 1; capacity > senders_.size()) {
    senders_.resize(capacity);
    receivers_.resize(capacity);
    buffers_.resize(capacity);
    recovering_transfers_.resize(capacity);
    separate_transfers_.resize(capacity);
  }
  draw_jitter(calls);
  for (const std::uint32_t id : late_ids) {
    const Responder* const responder = &endpoints_.find_tcp_responder(id);
    prefetch_lines<0, sizeof(Responder) / kCacheLineBytes>(responder);
    (id % 2 == 0 ? senders_[sender_count_++].responder : receivers_[receiver_count_++]) = responder;
  }
  prefetch_heap_state();
  current_sender_ = senders_.data();
}

}  // namespace orbitwarp
