#include "engine/host/tcp_batch.h"

namespace orbitwarp {

void TcpBatch::draw_jitter(std::span<const Event* const> events) {
  call_count_ = events.size();
  next_index_ = 0;
  if (calls_.size() <= call_count_) calls_.resize(call_count_ + 1);
  calls_[call_count_] = {};
  for (std::size_t first = 0; first < events.size(); first += RandomBatch::kLaneCount) {
    const std::span calls(&calls_[first], std::min(RandomBatch::kLaneCount, events.size() - first));
    for (std::size_t lane = 0; lane < calls.size(); ++lane) {
      const Event& event = *events[first + lane];
      Call& call = calls[lane];
      call.time_ns = event.time_ns;
      call.endpoint_id = get_tcp_endpoint_id(event);
      draws_.set_counter(lane, call.endpoint_id, call.time_ns, 0);
    }
    draws_.draw_bits(seed_, RandomPurpose::kSendJitter, calls.size());
    for (std::size_t lane = 0; lane < calls.size(); ++lane)
      calls[lane].jitter_bits = draws_.get_bits(lane);
  }
}

}  // namespace orbitwarp
