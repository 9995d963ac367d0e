#pragma once

#include <tuple>

#include "engine/core/event.h"
#include "results/trace/record_hash.h"

namespace orbitwarp {

/// The execution order. It depends only on the content of the events. Simultaneous events of
/// different nodes take the order that is cheapest to sort, which matters only to terminals that
/// share an uplink. With key 0, a node timer precedes all packets.
struct EventOrder {
  /// See Scenario.
  TimeNs shuffled_ties_ns = kInfiniteTime;
  std::uint64_t seed = 0;

  bool is_before(const Event& left, const Event& right) const {
    if (left.time_ns != right.time_ns) return left.time_ns < right.time_ns;
    if (left.node != right.node) return hash_node(left.node) < hash_node(right.node);
    return get_tie_position(left) < get_tie_position(right);
  }

 private:
  std::tuple<std::uint64_t, std::uint64_t, std::uint32_t> get_tie_position(
      const Event& event) const {
    const bool is_timer = event.kind == EventKind::kNodeTimer;
    const std::uint32_t timer_rank =
        is_timer ? std::uint32_t{event.size_bytes} << 24 | event.get_destination() : UINT32_MAX;
    const bool belongs_to_flow = event.get_flow() < kFirstControlFlow &&
                                 (!is_timer || event.get_node_timer() == NodeTimer::kResponses);
    // The other events have key 0 or a key above those of all flows.
    const std::uint64_t flow_rank = !belongs_to_flow ? (event.key == 0 ? 0 : UINT64_MAX)
                                    : event.time_ns < shuffled_ties_ns
                                        ? 1
                                        : hash_tie_rank(seed, event.time_ns, event.get_flow());
    return {flow_rank, event.key, timer_rank};
  }
};

}  // namespace orbitwarp
