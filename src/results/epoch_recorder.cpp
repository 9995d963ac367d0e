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

}  // namespace

EpochRecorder::EpochRecorder(const Scenario& scenario, BlockSink sink,
                             std::size_t max_buffered_rows)
    : packet_sampler_(scenario.output.packet_sample, scenario.output.trace_flows),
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
        {.end_series_flow = std::uint64_t{table.first_flow} + scenario.output.series_flows});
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
  totals_ = {};
}

void EpochRecorder::save_series_row(const PacketRecord& packet) {
  if (!scenario_.has_series(packet.flow)) return;
  SeriesRecord row{.interval = static_cast<std::uint64_t>(packet.ended_ns / series_interval_ns_),
                   .flow = packet.flow};
  if (packet.outcome == Outcome::kDelivered) {
    row.packets_delivered = 1;
    row.bytes_delivered = packet.size_bytes;
    row.delay_sum_ns = packet.ended_ns - packet.created_ns;
  } else {
    row.packets_dropped = 1;
  }
  save_row(series_, row);
}

inline void EpochRecorder::process_packet_end(const PacketRecord& packet) {
  const std::uint16_t table = packet.traffic_table;
  totals_.packet_digest += hash_record(packet);
  TableStatistics& statistics = tables_[table].statistics;
  if (packet.outcome == Outcome::kDelivered) {
    statistics.histograms[TableStatistics::kDelay].add_duration(packet.ended_ns -
                                                                packet.created_ns);
  } else {
    ++statistics.packets_dropped[static_cast<std::size_t>(packet.outcome)];
    ++drops_by_flow_[packet.flow];
    ++totals_.packets_dropped;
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
  find_table(rtt.flow).histograms[TableStatistics::kRtt].add_duration(rtt.rtt_ns);
  save_row(round_trips_, rtt);
}

void EpochRecorder::record_tcp_sample(const TcpSampleRecord& sample) {
  save_row(tcp_samples_, sample);
}

void EpochRecorder::record_transfer(const TransferRecord& transfer) {
  find_table(transfer.flow)
      .histograms[TableStatistics::kTransferTime]
      .add_duration(transfer.finished_ns - transfer.started_ns);
  statistics_.add_flow(transfer.flow, {.retransmissions = transfer.retransmissions});
  save_row(transfers_, transfer);
}

void EpochRecorder::record_endpoint(FlowId flow, unsigned direction, std::uint64_t packets_created,
                                    const FlowReceiver& receiver, std::uint64_t tcp_goodput_bytes) {
  FlowStatistics statistics{.delay_variation_sum_ns = receiver.delay_variation_sum_ns,
                            .packets_created = packets_created,
                            .packets_reordered = receiver.packets_reordered,
                            .bytes_delivered = receiver.bytes_delivered,
                            .tcp_goodput_bytes = tcp_goodput_bytes};
  if (receiver.packets_delivered > 0) {
    statistics.packets_delivered[1 - direction] = receiver.packets_delivered;
    statistics.delay.sum_ns = receiver.delay_sum_ns;
    statistics.delay.min_ns = receiver.min_delay_ns;
    statistics.delay.max_ns = receiver.max_delay_ns;
  }
  statistics_.add_flow(flow, statistics);
  totals_.packets_created += packets_created;
  totals_.packets_delivered += receiver.packets_delivered;
  totals_.bytes_delivered += receiver.bytes_delivered;
  totals_.delay_sum_ns += receiver.delay_sum_ns;
}

// The histograms cannot overflow, so this also detects the overflow of a FlowReceiver.
void EpochRecorder::check_deliveries() const {
  std::uint64_t packet_count = 0;
  __uint128_t delay_sum_ns = 0;
  for (const Table& table : tables_) {
    const Histogram& delays = table.statistics.histograms[TableStatistics::kDelay];
    packet_count += delays.count_durations();
    delay_sum_ns += delays.summary.sum_ns;
  }
  if (packet_count == totals_.packets_delivered && delay_sum_ns == totals_.delay_sum_ns) return;
  throw Error(
      "in epoch {}, {} packets were delivered with a total delay of {} ns, but their flows counted "
      "{} packets and {} ns; if a flow exceeds 2^32 packets or 2^64 ns in one epoch, reduce "
      "epoch_s",
      epoch_, packet_count, delay_sum_ns, totals_.packets_delivered, totals_.delay_sum_ns);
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
  for (const auto& [flow, drop_count] : std::exchange(drops_by_flow_, {})) {
    statistics_.add_flow(flow, {.packets_dropped = drop_count});
  }
  for (std::size_t table = 0; table < tables_.size(); ++table) {
    statistics_.add_table(table, std::exchange(tables_[table].statistics, {}));
  }
  Bytes worker_epoch = statistics_.finish_object();
  append_value(worker_epoch, totals_.get_digest());
  return worker_epoch;
}

}  // namespace orbitwarp
