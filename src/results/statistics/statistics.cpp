#include "results/statistics/statistics.h"

#include <functional>

#include "model/scenario/scenario.h"

namespace orbitwarp {
namespace {

void add_elements(auto& sums, const auto& terms) {
  std::ranges::transform(sums, terms, sums.begin(), std::plus());
}

}  // namespace

TimeNs find_last_stop_ns(const Scenario& scenario, FlowId first_flow, FlowId end_flow) {
  TimeNs stop_ns = 0;
  for (FlowId flow = first_flow; flow < end_flow && stop_ns < kInfiniteTime; ++flow)
    stop_ns = std::max(stop_ns, scenario.flows[flow].stop_ns);
  return stop_ns;
}

std::uint64_t FlowStatistics::count_delay_variations() const {
  std::uint64_t count = count_measured_deliveries();
  // The first delivery of the run in each direction has no predecessor.
  for (const unsigned direction : {0, 1}) {
    if (packets_delivered[direction] > 0 && unmeasured_deliveries[direction] == 0) --count;
  }
  return count;
}

void FlowStatistics::merge(const FlowStatistics& other) {
  delay.merge(other.delay);
  delay_variation_sum_ns += other.delay_variation_sum_ns;
  packets_created += other.packets_created;
  add_elements(packets_delivered, other.packets_delivered);
  packets_dropped += other.packets_dropped;
  packets_reordered += other.packets_reordered;
  bytes_delivered += other.bytes_delivered;
  tcp_goodput_bytes += other.tcp_goodput_bytes;
  retransmissions += other.retransmissions;
  add_elements(unmeasured_deliveries, other.unmeasured_deliveries);
  unmeasured_drops += other.unmeasured_drops;
  unmeasured_goodput_bytes += other.unmeasured_goodput_bytes;
  tcp_buffered_bytes += other.tcp_buffered_bytes;
  tcp_released_bytes += other.tcp_released_bytes;
}

void TableCounts::merge(const TableCounts& other) {
  add_elements(packets_dropped, other.packets_dropped);
  add_elements(unmeasured_drops, other.unmeasured_drops);
  unmeasured_reordered += other.unmeasured_reordered;
  acks_created += other.acks_created;
  acks_ended += other.acks_ended;
  unmeasured_transfers += other.unmeasured_transfers;
  sized_transfers_started += other.sized_transfers_started;
  sized_transfers_finished += other.sized_transfers_finished;
  bytes_after_table_stop += other.bytes_after_table_stop;
  bytes_after_last_stop += other.bytes_after_last_stop;
}

void TableStatistics::merge(const TableStatistics& other) {
  counts.merge(other.counts);
  for (std::size_t index = 0; index < histograms.size(); ++index) {
    histograms[index].merge(other.histograms[index]);
  }
}

void EpochStatistics::merge(const EpochStatistics& other) {
  delay_sum_ns += other.delay_sum_ns;
  links += other.links;
  links_added += other.links_added;
  links_removed += other.links_removed;
  nodes_changed += other.nodes_changed;
  handovers += other.handovers;
  packet_events += other.packet_events;
  hop_digest += other.hop_digest;
  packet_digest += other.packet_digest;
  packets_created += other.packets_created;
  packets_delivered += other.packets_delivered;
  packets_dropped += other.packets_dropped;
  packets_in_flight += other.packets_in_flight;
  bytes_delivered += other.bytes_delivered;
  acks_delivered += other.acks_delivered;
  acks_dropped += other.acks_dropped;
  control_packets += other.control_packets;
  control_bytes += other.control_bytes;
  control_packets_received += other.control_packets_received;
  control_digest += other.control_digest;
}

void EpochProfile::merge(const EpochProfile& other) {
  workers += other.workers;
  halo_workers += other.halo_workers;
  owner_events += other.owner_events;
  halo_events += other.halo_events;
  null_messages += other.null_messages;
  migrated_satellites += other.migrated_satellites;
  add_elements(phase_microseconds, other.phase_microseconds);
  busiest_owner_events = std::max(busiest_owner_events, other.busiest_owner_events);
  busiest_router_events = std::max(busiest_router_events, other.busiest_router_events);
  machines += other.machines;
  busiest_machine_events = std::max(busiest_machine_events, other.busiest_machine_events);
  split_routers += other.split_routers;
  owner_microseconds += other.owner_microseconds;
  busiest_owner_microseconds =
      std::max(busiest_owner_microseconds, other.busiest_owner_microseconds);
  rounds = std::max(rounds, other.rounds);
  machine_rounds = std::max(machine_rounds, other.machine_rounds);
  worker_lookahead_ns = std::min(worker_lookahead_ns, other.worker_lookahead_ns);
  machine_lookahead_ns = std::min(machine_lookahead_ns, other.machine_lookahead_ns);
}

Statistics::Statistics(const StatisticsShape& shape)
    : epochs(shape.epoch_count),
      profiles(shape.epoch_count),
      flows(shape.flow_count),
      tables(shape.table_count) {}

void Statistics::append_delay_ends(std::size_t index, const DelayEnds& later) {
  delay_ends.resize(2 * flows.size());
  DelayEnds& ends = delay_ends[index];
  if (later.first_ns >= 0 && ends.last_ns >= 0) {
    flows[index / 2].delay_variation_sum_ns += std::abs(later.first_ns - ends.last_ns);
  } else if (later.first_ns >= 0) {
    ends.first_ns = later.first_ns;
  }
  if (later.last_ns >= 0) ends.last_ns = later.last_ns;
}

EpochStatistics Statistics::sum_epochs(Epoch first_epoch, Epoch end_epoch) const {
  EpochStatistics sums;
  for (Epoch epoch = first_epoch; epoch < end_epoch; ++epoch) sums.merge(epochs[epoch]);
  return sums;
}

}  // namespace orbitwarp
