#include "results/epoch_recorder.h"

#include "base/byte_stream.h"
#include "results/row_sort.h"
#include "results/row_writer.h"

namespace orbitwarp {
namespace {

/// Adds up neighbors with the same flow and interval, unless the sum of their delays overflows.
std::span<SeriesRecord> coalesce_series_rows(std::span<SeriesRecord> rows) {
  std::size_t count = 1;
  for (const SeriesRecord& row : rows.subspan(1)) {
    SeriesRecord& sum = rows[count - 1];
    if (is_row_before(sum, row) || row.delay_sum_ns > ~sum.delay_sum_ns) {
      rows[count++] = row;
      continue;
    }
    sum.packets_delivered += row.packets_delivered;
    sum.packets_dropped += row.packets_dropped;
    sum.bytes_delivered += row.bytes_delivered;
    sum.delay_sum_ns += row.delay_sum_ns;
  }
  return rows.first(count);
}

/// `direction` is 0 for packets from the flow's source.
bool is_ack(Protocol protocol, unsigned direction) {
  return protocol == Protocol::kTcp && direction == 1;
}

}  // namespace

EpochRecorder::EpochRecorder(const Scenario& scenario, BlockSink sink,
                             std::size_t max_buffered_rows)
    : warmup_epoch_count_(scenario.get_warmup_epoch_count()),
      packet_sampler_(scenario.output.packet_sample, scenario.output.trace_flows),
      hop_sampler_(scenario.output.hop_sample, scenario.output.trace_flows),
      series_interval_ns_(scenario.output.series_interval_ns),
      sink_(std::move(sink)),
      scenario_(scenario),
      packets_(scenario.flows.size(), max_buffered_rows),
      hops_(scenario.flows.size(), max_buffered_rows),
      series_(scenario.flows.size(), max_buffered_rows),
      tcp_headers_(scenario.flows.size(), max_buffered_rows),
      round_trips_(scenario.flows.size(), max_buffered_rows),
      tcp_samples_(scenario.flows.size(), max_buffered_rows),
      transfers_(scenario.flows.size(), max_buffered_rows) {
  for (const TrafficTable& table : scenario.traffic) {
    tables_.push_back(
        {.protocol = table.protocol,
         .has_sized_transfers = table.tcp.transfer_bytes.has_value(),
         .end_series_flow = std::uint64_t{table.first_flow} + scenario.output.series_flows});
  }
  for (const FlowId flow : scenario.output.trace_flows) {
    std::uint64_t& end_flow = tables_[scenario.flows[flow].table].end_series_flow;
    end_flow = std::max<std::uint64_t>(end_flow, flow + 1);
  }
}

template <typename Row>
void EpochRecorder::flush_rows(RowBuffer<Row>& buffer) {
  if (buffer.is_empty()) return;
  RowSorter<Row> sorter;
  RowWriter<Row> writer(epoch_, std::ref(sink_));
  buffer.drain_partitions([&](std::span<Row> rows) {
    rows = sorter.sort_rows(rows);
    if constexpr (std::is_same_v<Row, SeriesRecord>) rows = coalesce_series_rows(rows);
    writer.write_rows(rows);
  });
  writer.flush();
}

template <typename Row>
inline void EpochRecorder::save_row(RowBuffer<Row>& buffer, const Row& row) {
  buffer.add_row(row);
  if (buffer.is_full()) flush_rows(buffer);
}

void EpochRecorder::begin_epoch(Epoch epoch) {
  epoch_ = epoch;
  is_warmup_ = epoch < warmup_epoch_count_;
  totals_ = {};
  balance_ = {};
}

void EpochRecorder::save_series_row(const PacketRecord& packet) {
  if (!scenario_.has_series(packet.flow)) return;
  SeriesRecord row{.interval = static_cast<std::uint64_t>(packet.ended_ns / series_interval_ns_),
                   .flow = packet.flow};
  if (packet.outcome == Outcome::kDelivered) {
    row.bytes_delivered = packet.size_bytes;
    if (!is_ack(tables_[packet.traffic_table].protocol, packet.packet % 2)) {
      row.packets_delivered = 1;
      row.delay_sum_ns = packet.ended_ns - packet.created_ns;
    }
  } else {
    row.packets_dropped = 1;
  }
  save_row(series_, row);
}

void EpochRecorder::count_drop(const PacketRecord& packet) {
  Table& table = tables_[packet.traffic_table];
  TableCounts& counts = table.statistics.counts;
  FlowLosses& losses = losses_by_flow_[packet.flow];
  const auto outcome = static_cast<std::size_t>(packet.outcome);
  ++counts.packets_dropped[outcome];
  ++losses.drops;
  ++totals_.packets_dropped;
  const bool is_dropped_ack = is_ack(table.protocol, packet.packet % 2);
  if (is_dropped_ack) {
    ++counts.acks_ended;
    ++totals_.acks_dropped;
  }
  if (is_dropped_ack || is_warmup_) {
    ++counts.unmeasured_drops[outcome];
    ++losses.unmeasured_drops;
  }
}

inline void EpochRecorder::process_packet_end(const PacketRecord& packet) {
  const std::uint16_t table = packet.traffic_table;
  totals_.packet_digest += hash_record(packet);
  const TimeNs delay_ns = packet.ended_ns - packet.created_ns;
  if (packet.outcome != Outcome::kDelivered) {
    count_drop(packet);
  } else if (is_warmup_ || is_ack(tables_[table].protocol, packet.packet % 2)) {
    ++balance_.unmeasured_count;
    balance_.unmeasured_delay_sum_ns += delay_ns;
  } else {
    tables_[table].statistics.histograms[TableStatistics::kDelay].add_duration(delay_ns);
  }
  if (packet_sampler_.is_sampled(packet.flow, packet.packet)) save_row(packets_, packet);
  if (packet.flow < tables_[table].end_series_flow) save_series_row(packet);
}

void EpochRecorder::record_packet_ends(std::span<const PacketRecord> packets) {
  for (const PacketRecord& packet : packets) process_packet_end(packet);
}

void EpochRecorder::record_tcp_header(FlowId flow, PacketId packet, std::uint32_t sequence_number,
                                      std::uint32_t acknowledgment_number, std::uint8_t flags) {
  if (!packet_sampler_.is_sampled(flow, packet)) return;
  save_row(tcp_headers_, {packet, flow, sequence_number, acknowledgment_number, flags});
}

void EpochRecorder::record_rtt(const RttRecord& rtt) {
  record_rtt_sample(scenario_.flows[rtt.flow].table, rtt.rtt_ns);
  save_row(round_trips_, rtt);
}

void EpochRecorder::record_rtt_sample(std::uint16_t table, TimeNs rtt_ns) {
  if (!is_warmup_) tables_[table].statistics.histograms[TableStatistics::kRtt].add_duration(rtt_ns);
}

void EpochRecorder::record_transfer_start(std::uint16_t table) {
  if (tables_[table].has_sized_transfers)
    ++tables_[table].statistics.counts.sized_transfers_started;
}

void EpochRecorder::record_retransmissions(FlowId flow, std::uint32_t count) {
  losses_by_flow_[flow].retransmissions += count;
}

void EpochRecorder::record_tcp_sample(const TcpSampleRecord& sample) {
  save_row(tcp_samples_, sample);
}

void EpochRecorder::record_transfer(const TransferRecord& transfer) {
  Table& table = tables_[scenario_.flows[transfer.flow].table];
  if (table.has_sized_transfers) ++table.statistics.counts.sized_transfers_finished;
  if (table.has_sized_transfers && !is_warmup_) {
    table.statistics.histograms[TableStatistics::kTransferTime].add_duration(transfer.finished_ns -
                                                                             transfer.started_ns);
  } else {
    ++table.statistics.counts.unmeasured_transfers;
  }
  save_row(transfers_, transfer);
}

void EpochRecorder::record_endpoint(FlowId flow, std::uint16_t table, unsigned direction,
                                    std::uint64_t packets_created, const FlowReceiver& receiver,
                                    std::uint64_t tcp_goodput_bytes) {
  const Protocol protocol = tables_[table].protocol;
  TableCounts& counts = tables_[table].statistics.counts;
  const unsigned received_direction = 1 - direction;
  const bool receives_acks = is_ack(protocol, received_direction);
  FlowStatistics statistics{.packets_created = packets_created,
                            .packets_reordered = receives_acks ? 0 : receiver.packets_reordered,
                            .bytes_delivered = receiver.bytes_delivered,
                            .tcp_goodput_bytes = tcp_goodput_bytes};
  statistics.packets_delivered[received_direction] = receiver.packets_delivered;
  if (is_warmup_ || receives_acks) {
    statistics.unmeasured_deliveries[received_direction] = receiver.packets_delivered;
  } else if (receiver.packets_delivered > 0) {
    statistics.delay.sum_ns = receiver.delay_sum_ns;
    statistics.delay.min_ns = receiver.min_delay_ns;
    statistics.delay.max_ns = receiver.max_delay_ns;
    statistics.delay_variation_sum_ns = receiver.delay_variation_sum_ns;
  }
  if (is_warmup_) {
    statistics.unmeasured_goodput_bytes = statistics.get_goodput_bytes(protocol);
    counts.unmeasured_reordered += statistics.packets_reordered;
  }
  statistics_.add_flow(flow, statistics);

  totals_.packets_created += packets_created;
  totals_.packets_delivered += receiver.packets_delivered;
  totals_.bytes_delivered += receiver.bytes_delivered;
  balance_.receiver_delay_sum_ns += receiver.delay_sum_ns;
  if (is_ack(protocol, direction)) counts.acks_created += packets_created;
  if (receives_acks) {
    if (!tcp_packet_counts_.empty()) tcp_packet_counts_[flow] = packets_created;
    counts.acks_ended += receiver.packets_delivered;
    totals_.acks_delivered += receiver.packets_delivered;
  } else {
    totals_.delay_sum_ns += receiver.delay_sum_ns;
  }
}

// The histograms cannot overflow, so this also detects the overflow of a FlowReceiver.
void EpochRecorder::check_deliveries() const {
  std::uint64_t packet_count = balance_.unmeasured_count;
  __uint128_t delay_sum_ns = balance_.unmeasured_delay_sum_ns;
  for (const Table& table : tables_) {
    const Histogram& delays = table.statistics.histograms[TableStatistics::kDelay];
    packet_count += delays.count_durations();
    delay_sum_ns += delays.summary.sum_ns;
  }
  if (packet_count == totals_.packets_delivered && delay_sum_ns == balance_.receiver_delay_sum_ns)
    return;
  throw Error(
      "in epoch {}, {} packets were delivered with a total delay of {} ns, but their flows counted "
      "{} packets and {} ns; if a flow exceeds 2^32 packets or 2^64 ns in one epoch, reduce "
      "epoch_s",
      epoch_, packet_count, delay_sum_ns, totals_.packets_delivered,
      balance_.receiver_delay_sum_ns);
}

void EpochRecorder::flush_large_buffers() {
  constexpr double kLargeShare = 0.3;
  if (packets_.is_filled_to(kLargeShare)) flush_rows(packets_);
  if (hops_.is_filled_to(kLargeShare)) flush_rows(hops_);
  if (tcp_headers_.is_filled_to(kLargeShare)) flush_rows(tcp_headers_);
}

Bytes EpochRecorder::finish_epoch(std::uint64_t packets_in_flight) {
  check_deliveries();
  flush_rows(packets_);
  flush_rows(hops_);
  flush_rows(series_);
  flush_rows(tcp_headers_);
  flush_rows(round_trips_);
  flush_rows(tcp_samples_);
  flush_rows(transfers_);

  totals_.packets_in_flight = packets_in_flight;
  statistics_.add_epoch(epoch_, totals_);
  for (const auto& [flow, losses] : std::exchange(losses_by_flow_, {})) {
    statistics_.add_flow(flow, {.packets_dropped = losses.drops,
                                .retransmissions = losses.retransmissions,
                                .unmeasured_drops = losses.unmeasured_drops});
  }
  for (std::size_t table = 0; table < tables_.size(); ++table) {
    statistics_.add_table(table, std::exchange(tables_[table].statistics, {}));
  }
  Bytes worker_epoch = statistics_.finish_object();
  append_value(worker_epoch, totals_.get_digest());
  return worker_epoch;
}

}  // namespace orbitwarp
