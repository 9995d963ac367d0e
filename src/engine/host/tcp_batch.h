#pragma once

#include <span>
#include <vector>

#include "base/random_batch.h"
#include "engine/core/event.h"

namespace orbitwarp {

/// `2 * flow + direction` of the endpoint that handles a TCP delivery or timer.
inline std::uint32_t get_tcp_endpoint_id(const Event& event) {
  const bool is_timer = event.kind == EventKind::kTcpTimer;
  return 2 * event.get_flow() + (is_timer ? event.get_payload<std::uint64_t>() : 1 - event.key % 2);
}

/// The calls to TCP endpoints that the sorted events of a bucket will make. Their send jitter is
/// drawn together, in vector lanes, and each call knows the endpoints of the next ones.
class TcpBatch {
 public:
  /// An endpoint is prefetched in stages, each of which reads what the one before has loaded.
  static constexpr std::size_t kStageCount = 3;

  explicit TcpBatch(std::uint64_t seed) : seed_(seed) {}

  /// `events` are deliveries and timers in order. Both functions call `prefetch_endpoint(id,
  /// stage)`.
  void list_calls(std::span<const Event* const> events, auto prefetch_endpoint) {
    draw_jitter(events);
#pragma GCC unroll 3
    for (std::size_t stage = 0; stage < kStageCount; ++stage) {
      for (std::size_t index = 0; index < std::min(get_prefetch_distance(stage), call_count_);
           ++index)
        prefetch_endpoint(calls_[index].endpoint_id, stage);
    }
  }

  /// Returns the bits for SendJitter, or null if the call is not in the batch.
  const std::uint64_t* take_call(TimeNs time_ns, std::uint32_t endpoint_id,
                                 auto prefetch_endpoint) {
    // A failed site skips its calls.
    while (calls_[next_index_].time_ns < time_ns) ++next_index_;
    const Call& call = calls_[next_index_];
    if (call.time_ns != time_ns || call.endpoint_id != endpoint_id) return nullptr;
#pragma GCC unroll 3
    for (std::size_t stage = 0; stage < kStageCount; ++stage) {
      if (const std::size_t index = next_index_ + get_prefetch_distance(stage); index < call_count_)
        prefetch_endpoint(calls_[index].endpoint_id, stage);
    }
    ++next_index_;
    return &call.jitter_bits;
  }

 private:
  struct Call {
    TimeNs time_ns = kInfiniteTime;
    std::uint64_t jitter_bits = 0;
    std::uint32_t endpoint_id = 0;
  };

  /// In calls.
  static std::size_t get_prefetch_distance(std::size_t stage) { return 3 * (kStageCount - stage); }
  void draw_jitter(std::span<const Event* const> events);

  std::uint64_t seed_;
  RandomBatch draws_;
  /// The first `call_count_` are followed by one with kInfiniteTime.
  std::vector<Call> calls_{1};
  std::size_t call_count_ = 0;
  std::size_t next_index_ = 0;
};

}  // namespace orbitwarp
