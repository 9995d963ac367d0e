#pragma once

#include "base/chunked_lists.h"
#include "engine/host/flow_endpoints.h"

namespace orbitwarp {

using PacketEndLists = ChunkedLists<PacketEnd, 4096>;

/// One thread's share of a pass over a PacketEndBuffer. It sorts a list in the cache, reads each
/// flow's state once, and encodes the rows in their stored order.
class PacketEndRecorder {
 public:
  /// The flows of a list differ only in their last `flow_bits`.
  PacketEndRecorder(const NetworkModel& model, FlowEndpoints& endpoints, EpochRecorder& recorder,
                    int flow_bits)
      : model_(model), endpoints_(endpoints), recorder_(recorder), flow_bits_(flow_bits) {}

  /// Records the ends of a list that precede `clock_ns`. Within a pass, the lists ascend.
  void record_list(const PacketEndLists& lists, std::size_t list, TimeNs clock_ns);
  /// Ends a pass, and returns the ends that it has not recorded.
  std::vector<PacketEnd> finish_pass();

 private:
  /// The ends of a list that precede `clock_ns`, stably sorted by flow.
  std::span<PacketEnd> sort_past_ends(const PacketEndLists& lists, std::size_t list,
                                      TimeNs clock_ns);
  void record_flows(std::span<const PacketEnd> ends);
  /// Takes the packets of one flow.
  void record_deliveries(std::span<const PacketEnd> packets, std::uint16_t table);
  /// Records the deliveries in the direction of the first packet, which is one. Returns false,
  /// having done nothing, unless they are in the order of their arrival.
  bool try_record_deliveries(std::span<const PacketEnd> packets, std::uint16_t table);

  const NetworkModel& model_;
  FlowEndpoints& endpoints_;
  EpochRecorder& recorder_;
  int flow_bits_;
  std::vector<PacketEnd> future_ends_;

  // Scratch space for one list.
  std::array<LargeVector<PacketEnd>, 2> sort_buffers_;
  std::vector<PacketEnd> sorted_deliveries_;
  std::vector<std::uint32_t> offsets_;
};

}  // namespace orbitwarp
