#pragma once

#include <span>
#include <vector>

#include "base/random_batch.h"
#include "engine/core/calendar_queue.h"
#include "engine/host/flow_endpoints.h"

namespace orbitwarp {

inline Responder& get_responder(const SortedCall& call) {
  return *static_cast<Responder*>(call.endpoint);
}

/// Prepares all TCP calls of a bucket together, and changes no endpoint. Almost every call finds
/// its state outside the cache, up to three pointers deep. One short loop for each depth lets those
/// misses overlap, and leaves the state in the second cache level.
class CallPrefetcher {
 public:
  CallPrefetcher(std::uint64_t seed, FlowEndpoints& endpoints)
      : seed_(seed), endpoints_(endpoints) {}

  /// Also sets `jitter_bits` of each call. `late_ids` are the endpoints that
  /// will probably get other calls in this bucket.
  void prepare_calls(std::span<SortedCall> calls, std::span<const std::uint32_t> late_ids);

  // These two move state to the first cache level.
  /// `call` is one of prepare_calls.
  static void prefetch_later_call(const SortedCall& call) {
    const SortedCall& later = (&call)[2];
    prefetch(later.event);
    prefetch_lines<0, sizeof(Responder) / kCacheLineBytes>(later.endpoint);
  }
  /// Called once for each call at a sender.
  void prefetch_next_sender() {
    const SenderState& sender = *++current_sender_;
    TcpTransfer::prefetch_hot_state(sender.transfer);
    prefetch_entries(sender);
  }

 private:
  struct SenderState {
    const Responder* responder = nullptr;
    const TcpTransfer* transfer = nullptr;
    std::array<const void*, 3> entries{};
  };

  static void prefetch_entries(const SenderState& sender) {
    prefetch(sender.entries[0]);
    prefetch(sender.entries[1]);
    prefetch(sender.entries[2]);
  }
  /// Also lists the senders and receivers.
  void draw_jitter(std::span<SortedCall> calls);
  void prefetch_heap_state();

  std::uint64_t seed_;
  FlowEndpoints& endpoints_;
  RandomBatch jitter_draws_;
  // Each of these vectors has more elements than there are calls.
  std::vector<SenderState> senders_;
  std::vector<const Responder*> receivers_;
  std::vector<const ReassemblyBuffer*> buffers_;
  std::vector<const TcpTransfer*> recovering_transfers_;
  std::vector<const TcpTransfer*> separate_transfers_;
  std::size_t sender_count_ = 0;
  std::size_t receiver_count_ = 0;
  const SenderState* current_sender_ = nullptr;
};

}  // namespace orbitwarp
