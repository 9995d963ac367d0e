#include "tools/explain/flow_waits.h"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

#include "model/orbit/site_conditions.h"
#include "model/scenario/serialization_time.h"
#include "results/summary/link_utilization.h"

namespace orbitwarp {
namespace {

class WaitAccumulator {
 public:
  explicit WaitAccumulator(const RunReader& reader) : reader_(reader) {}

  /// `ready_ns` is when the packet was created at, or arrived at, the hop's sender.
  void add_hop(const HopRecord& hop, TimeNs ready_ns) {
    // Under a fade or a trace, a packet can be faster than the mean rate.
    const TimeNs serialization_ns =
        std::min(hop.send_ns - hop.enqueue_ns,
                 get_serialization_ns(hop.size_bytes,
                                      get_mean_rate_bps(catalog_, find_link(hop), hop.from_node)));
    ++result_.hop_count;
    if (hop.to_node == get_packet_destination(catalog_.flows[hop.flow], hop.packet)) {
      ++result_.delivery_count;
    }
    result_.propagation_ns += hop.arrive_ns - hop.send_ns;
    result_.serialization_ns += serialization_ns;
    add_wait(hop, /*is_held=*/true, ready_ns, hop.enqueue_ns);
    add_wait(hop, /*is_held=*/false, hop.enqueue_ns, hop.send_ns - serialization_ns);
  }

  FlowWaits finish_sums() && {
    std::ranges::stable_sort(result_.waits, std::greater(), &WaitTotals::sum_ns);
    return std::move(result_);
  }

 private:
  /// The link of `hop` in the epoch of `enqueue_ns`, which determines its rate and its cell.
  LinkRecord find_link(const HopRecord& hop) {
    const LinkEnds ends{std::min(hop.from_node, hop.to_node), std::max(hop.from_node, hop.to_node)};
    const LinkRecord nominal_link{ends, {}, {}};
    if (ends.node_b < catalog_.get_satellite_count()) return nominal_link;
    const Epoch epoch = hop.enqueue_ns / catalog_.epoch_ns;
    const auto [entry, is_new] = ground_links_.try_emplace({epoch, ends}, nominal_link);
    if (is_new) {
      const std::vector<LinkRecord> links = reader_.read_links_without_counters(epoch);
      if (const LinkRecord* link = find_link_record(links, hop.from_node, hop.to_node))
        entry->second = *link;
    }
    return entry->second;
  }

  void add_wait(const HopRecord& hop, bool is_held, TimeNs start_ns, TimeNs end_ns) {
    const TimeNs wait_ns = end_ns - start_ns;
    if (wait_ns <= 0) return;
    (is_held ? result_.held_ns : result_.queueing_ns) += wait_ns;
    const TransmitterId transmitter = get_transmitter_id(catalog_, find_link(hop), hop.from_node);
    const bool is_reverse = hop.packet % 2 == 1;
    const auto [entry, is_new] =
        indices_.try_emplace({transmitter, is_reverse, is_held}, result_.waits.size());
    if (is_new) result_.waits.push_back({transmitter, is_reverse, is_held});
    WaitTotals& totals = result_.waits[entry->second];
    ++totals.packet_count;
    totals.sum_ns += wait_ns;
    if (wait_ns <= totals.max_ns) return;
    totals.max_ns = wait_ns;
    totals.max_start_ns = start_ns;
  }

  const RunReader& reader_;
  const Scenario& catalog_ = reader_.get_catalog();
  std::map<std::pair<Epoch, LinkEnds>, LinkRecord> ground_links_;
  FlowWaits result_;
  /// Indices into `result_.waits`.
  std::map<std::tuple<TransmitterId, bool, bool>, std::size_t> indices_;
};

}  // namespace

FlowWaits sum_flow_waits(const RunReader& reader, const Scenario& scenario, FlowId flow,
                         EpochRange epochs) {
  std::uint64_t unknown_hold_count = 0;
  WaitAccumulator accumulator(reader);
  // A packet's earlier hops and its end may lie outside `epochs`.
  auto hops = reader.read_rows<HopRecord>({0, epochs.end}, {flow, flow + 1});
  auto packets =
      reader.read_rows<PacketRecord>({epochs.first, reader.get_epoch_count()}, {flow, flow + 1});
  for (std::optional<HopRecord> previous_hop; hops.has_row(); hops.advance()) {
    const HopRecord& hop = hops.get_row();
    if (hop.arrive_ns < reader.get_catalog().get_boundary_ns(epochs.first)) {
      previous_hop = hop;
      continue;
    }
    while (packets.has_row() && packets.get_row().packet < hop.packet) packets.advance();
    TimeNs ready_ns = hop.enqueue_ns;
    if (previous_hop && previous_hop->packet == hop.packet) {
      ready_ns = previous_hop->arrive_ns;
    } else if (hop.hop == 0 && packets.has_row() && packets.get_row().packet == hop.packet) {
      ready_ns = packets.get_row().created_ns;
    } else if (hop.hop == 0 && is_setup_end(scenario, hop.from_node, kUplink, hop.enqueue_ns)) {
      ++unknown_hold_count;
    }
    accumulator.add_hop(hop, ready_ns);
    previous_hop = hop;
  }
  FlowWaits waits = std::move(accumulator).finish_sums();
  waits.unknown_hold_count = unknown_hold_count;
  return waits;
}

}  // namespace orbitwarp
