#include "results/statistics/epoch_recorder.h"

#include "base/byte_stream.h"
#include "base/instruction_set.h"
#include "results/statistics/run_statistics.h"

namespace orbitwarp {
namespace {

/// Adds a row of the same flow and interval, unless the sum of the delays overflows.
bool try_add_series_row(SeriesRecord& sum, const SeriesRecord& row) {
  if (get_row_key(sum) != get_row_key(row) || row.delay_sum_ns > ~sum.delay_sum_ns) return false;
  sum.packets_delivered += row.packets_delivered;
  sum.packets_dropped += row.packets_dropped;
  sum.bytes_delivered += row.bytes_delivered;
  sum.delay_sum_ns += row.delay_sum_ns;
  return true;
}

std::span<SeriesRecord> coalesce_series_rows(std::span<SeriesRecord> rows) {
  std::size_t count = 1;
  for (const SeriesRecord& row : rows.subspan(1)) {
    if (!try_add_series_row(rows[count - 1], row)) rows[count++] = row;
  }
  return rows.first(count);
}

}  // namespace

EpochRecorder::EpochRecorder(const Scenario& scenario, BlockSink sink,
                             std::size_t max_buffered_rows)
    : warmup_epoch_count_(scenario.get_warmup_epoch_count()),
      packet_sampler_(make_packet_sampler(scenario, 0)),
      hop_sampler_(make_hop_sampler(scenario, 0)),
      filter_(scenario.output.replay_filter ? &*scenario.output.replay_filter : nullptr),
      series_interval_ns_(scenario.output.series_interval_ns),
      sink_(std::move(sink)),
      scenario_(scenario),
      hops_(scenario.flows.size(), max_buffered_rows),
      series_(scenario.flows.size(), max_buffered_rows),
      tcp_headers_(scenario.flows.size(), max_buffered_rows),
      round_trips_(scenario.flows.size(), max_buffered_rows),
      tcp_samples_(scenario.flows.size(), max_buffered_rows),
      transfers_(scenario.flows.size(), max_buffered_rows) {
  for (const TrafficTable& table : scenario.traffic) {
    tables_.push_back(
        {.protocol = table.get_wire_protocol(),
         .has_tcp_endpoints = table.protocol == Protocol::kTcp,
         .measures_gaps = table.measures_delivery_gaps,
         .has_sized_transfers = table.has_sized_transfers(),
         .end_series_flow = std::uint64_t{table.first_flow} + scenario.output.series_flows,
         .stop_ns =
             find_last_stop_ns(scenario, table.first_flow, table.first_flow + table.flow_count)});
    interval_totals_.emplace_back(table.get_metrics().size());
    last_stop_ns_ = std::max(last_stop_ns_, tables_.back().stop_ns);
  }
  for (const FlowId flow : scenario.output.trace_flows) {
    std::uint64_t& end_flow = tables_[scenario.flows[flow].table].end_series_flow;
    end_flow = std::max<std::uint64_t>(end_flow, flow + 1);
  }
}

template <typename Row>
void EpochRecorder::flush_rows(RowBuffer<Row>& buffer) {
  if (buffer.is_empty()) return;
  RowWriter<Row> writer(epoch_, std::ref(sink_));
  buffer.drain_sorted_rows([&](std::span<Row> rows) {
    if constexpr (std::is_same_v<Row, SeriesRecord>) rows = coalesce_series_rows(rows);
    writer.write_rows(rows);
  });
  writer.flush();
}

template <typename Row>
inline void EpochRecorder::save_row(RowBuffer<Row>& buffer, const Row& row) {
  buffer.append_row(row.flow) = row;
  if (buffer.is_full()) flush_rows(buffer);
}

void EpochRecorder::select_samples(Epoch epoch) {
  packet_sampler_ = make_packet_sampler(scenario_, epoch);
  hop_sampler_ = make_hop_sampler(scenario_, epoch);
}

void EpochRecorder::begin_epoch(Epoch epoch) {
  select_samples(epoch);
  epoch_ = epoch;
  is_warmup_ = epoch < warmup_epoch_count_;
  totals_ = {};
  balance_ = {};
  packet_writer_.begin_epoch(epoch);
  for (const auto& shard : shards_) shard->begin_epoch(epoch);
}

EpochRecorder& EpochRecorder::add_shard() {
  shards_.push_back(std::make_unique<EpochRecorder>(scenario_, sink_));
  shards_.back()->begin_epoch(epoch_);
  return *shards_.back();
}

[[gnu::noinline]] void EpochRecorder::save_series_rows(Protocol protocol,
                                                       std::span<const PacketEnd> packets) {
  SeriesRecord sum;
  for (const PacketEnd& packet : packets) {
    SeriesRecord row{.interval = static_cast<std::uint64_t>(packet.ended_ns / series_interval_ns_),
                     .flow = packet.get_flow()};
    if (packet.outcome == Outcome::kDelivered) {
      row.bytes_delivered = packet.size_bytes;
      if (!is_ack(protocol, packet.key % 2)) {
        row.packets_delivered = 1;
        row.delay_sum_ns = packet.get_delay_ns();
      }
    } else {
      row.packets_dropped = 1;
    }
    if (&packet == packets.data()) {
      sum = row;
    } else if (!try_add_series_row(sum, row)) {
      save_row(series_, std::exchange(sum, row));
    }
  }
  save_row(series_, sum);
}

[[gnu::noinline]] void EpochRecorder::count_drop(Table& table, const PacketEnd& packet) {
  TableCounts& counts = table.statistics.counts;
  FlowLosses& losses = losses_by_flow_[packet.get_flow()];
  const std::size_t index = TableCounts::get_drop_index(static_cast<std::size_t>(packet.outcome));
  ++counts.packets_dropped[index];
  ++losses.drops;
  ++totals_.packets_dropped;
  const bool is_dropped_ack = is_ack(table.protocol, packet.key % 2);
  if (is_dropped_ack) {
    ++counts.acks_ended;
    ++totals_.acks_dropped;
  }
  if (is_dropped_ack || is_warmup_) {
    ++counts.unmeasured_drops[index];
    ++losses.unmeasured_drops;
  }
}

ORBITWARP_HOT_LOOP void EpochRecorder::process_packet_ends(Table& table,
                                                           std::span<const PacketEnd> packets) {
  Histogram& delays = table.statistics.histograms[TableStatistics::kDelay];
  DurationSummary summary = delays.summary;
  std::uint64_t digest = 0;
  for (const PacketEnd& packet : packets) digest += hash_record(packet.make_record());
  for (const PacketEnd& packet : packets) {
    const std::uint64_t delay_ns = packet.get_delay_ns();
    if (packet.outcome != Outcome::kDelivered) [[unlikely]] {
      count_drop(table, packet);
    } else if (is_warmup_) {
      balance_.add_unmeasured_delivery(delay_ns);
    } else {
      summary.merge({delay_ns, delay_ns, delay_ns});
      delays.add_to_bucket(Histogram::get_bucket(delay_ns), 1);
      if (packet.ended_ns >= table.stop_ns) [[unlikely]] {
        table.statistics.counts.add_late_bytes(packet.size_bytes, packet.ended_ns >= last_stop_ns_);
      }
    }
  }
  delays.summary = summary;
  totals_.packet_digest += digest;
}

void EpochRecorder::process_tcp_drops(Table& table, std::span<const PacketEnd> packets) {
  for (const PacketEnd& packet : packets) {
    if (packet.outcome == Outcome::kDelivered) continue;
    totals_.packet_digest += hash_record(packet.make_record());
    count_drop(table, packet);
  }
}

void EpochRecorder::record_packet_ends(std::span<const PacketEnd> packets,
                                       std::uint16_t table_index) {
  const FlowId flow = packets.front().get_flow();
  Table& table = tables_[table_index];
  if (table.has_tcp_endpoints) {
    process_tcp_drops(table, packets);
  } else {
    process_packet_ends(table, packets);
  }
  if (has_series(flow, table_index)) save_series_rows(table.protocol, packets);
  if (table.measures_gaps && !is_warmup_) record_delivery_spans(table.protocol, packets);
}

[[gnu::noinline]] void EpochRecorder::record_delivery_spans(Protocol protocol,
                                                            std::span<const PacketEnd> packets) {
  std::vector<TimeNs>& times_ns = delivery_times_ns_;
  for (unsigned direction = 0; direction < 2 && !is_ack(protocol, direction); ++direction) {
    times_ns.clear();
    for (const PacketEnd& packet : packets) {
      if (packet.outcome == Outcome::kDelivered && packet.key % 2 == direction)
        times_ns.push_back(packet.ended_ns);
    }
    if (times_ns.empty()) continue;
    if (!std::ranges::is_sorted(times_ns)) std::ranges::sort(times_ns);
    DeliverySpan span{times_ns.front(), times_ns.back()};
    for (std::size_t index = 1; index < times_ns.size(); ++index)
      span.longest_gap_ns = std::max(span.longest_gap_ns, times_ns[index] - times_ns[index - 1]);
    statistics_.add_delivery_span(2 * packets.front().get_flow() + direction, span);
  }
}

void EpochRecorder::record_metric(FlowId flow, std::uint16_t table, const MetricRecord& record) {
  if (is_warmup_) return;
  const MetricSum sum{record.amount, record.weight};
  flow_metrics_[metric_layout_.get_index(table, flow, record.metric)].merge(sum);
  IntervalTotals& totals = interval_totals_[table];
  totals.metrics[record.metric].merge(sum);
  static_assert(kMetricScale == kMillisecond);
  if (scenario_.traffic[table].get_metrics()[record.metric].kind == MetricKind::kDuration)
    totals.get_durations(record.metric).add_duration(record.amount);
}

void EpochRecorder::save_packet_rows(std::span<PacketEnd> packets) {
  const auto is_omitted = [this, sampler = packet_sampler_](const PacketEnd& packet) {
    return !sampler.is_sampled(packet.get_flow(), packet.get_packet()) ||
           !passes_filter(packet.ended_ns, packet.last_node, packet.last_node);
  };
  if (!packet_sampler_.keeps_all() || filter_ != nullptr)
    packets = {packets.begin(), std::ranges::remove_if(packets, is_omitted).begin()};
  packet_writer_.write_rows(packet_sorter_.sort_rows(packets),
                            [](const PacketEnd& packet) { return packet.make_record(); });
}

void EpochRecorder::record_tcp_header(const TcpHeaderRecord& header) {
  save_row(tcp_headers_, header);
}

void EpochRecorder::record_rtt(const RttRecord& rtt) {
  record_rtt_sample(scenario_.flows[rtt.flow].table, rtt.rtt_ns);
  save_row(round_trips_, rtt);
}

void EpochRecorder::record_transfer_start(std::uint16_t table) {
  if (tables_[table].has_sized_transfers)
    ++tables_[table].statistics.counts.sized_transfers_started;
}

void EpochRecorder::record_retransmissions(FlowId flow, std::uint32_t count) {
  losses_by_flow_[flow].retransmissions += count;
}

void EpochRecorder::record_reassembly(FlowId flow, std::uint64_t initial_bytes,
                                      std::uint64_t final_bytes) {
  FlowLosses& losses = losses_by_flow_[flow];
  losses.buffered_bytes += final_bytes;
  losses.released_bytes += initial_bytes;
  interval_totals_[scenario_.flows[flow].table].arrived_bytes += final_bytes - initial_bytes;
}

void EpochRecorder::record_tcp_sample(const TcpSampleRecord& sample) {
  save_row(tcp_samples_, sample);
}

void EpochRecorder::record_transfer(const TransferRecord& transfer) {
  Table& table = tables_[scenario_.flows[transfer.flow].table];
  if (table.has_sized_transfers) ++table.statistics.counts.sized_transfers_finished;
  if (table.has_sized_transfers && transfer.started_ns >= scenario_.output.warmup_ns) {
    table.statistics.histograms[TableStatistics::kTransferTime].add_duration(transfer.finished_ns -
                                                                             transfer.started_ns);
  } else {
    ++table.statistics.counts.unmeasured_transfers;
  }
  save_row(transfers_, transfer);
}

void EpochRecorder::record_creations(FlowId flow, std::uint16_t table, unsigned direction,
                                     std::uint64_t packet_count, std::uint64_t tcp_goodput_bytes) {
  statistics_.add_flow(flow, {.packets_created = packet_count,
                              .tcp_goodput_bytes = tcp_goodput_bytes,
                              .unmeasured_goodput_bytes = is_warmup_ ? tcp_goodput_bytes : 0});
  totals_.packets_created += packet_count;
  interval_totals_[table].arrived_bytes += tcp_goodput_bytes;
  const Protocol protocol = tables_[table].protocol;
  if (demand_meter_ != nullptr && !tables_[table].has_tcp_endpoints)
    demand_meter_->add_bytes(flow, direction, packet_count * scenario_.flows[flow].packet_bytes);
  if (is_ack(protocol, direction)) {
    tables_[table].statistics.counts.acks_created += packet_count;
  } else if (tables_[table].has_tcp_endpoints && direction == 0 && !tcp_packet_counts_.empty()) {
    tcp_packet_counts_[flow] = packet_count;
  }
}

void EpochRecorder::record_deliveries(FlowId flow, std::uint16_t table, unsigned direction,
                                      const FlowReceiver& receiver) {
  const Protocol protocol = tables_[table].protocol;
  TableCounts& counts = tables_[table].statistics.counts;
  const bool receives_acks = is_ack(protocol, direction);
  FlowStatistics statistics{.packets_reordered = receives_acks ? 0 : receiver.packets_reordered,
                            .bytes_delivered = receiver.bytes_delivered};
  statistics.packets_delivered[direction] = receiver.packets_delivered;
  if (is_warmup_ || receives_acks) {
    statistics.unmeasured_deliveries[direction] = receiver.packets_delivered;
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
  interval_totals_[table].arrived_bytes += statistics.get_goodput_bytes(protocol);
  interval_totals_[table].packets_reordered += statistics.packets_reordered;

  totals_.packets_delivered += receiver.packets_delivered;
  totals_.bytes_delivered += receiver.bytes_delivered;
  balance_.receiver_delay_sum_ns += receiver.delay_sum_ns;
  if (receives_acks) {
    counts.acks_ended += receiver.packets_delivered;
    totals_.acks_delivered += receiver.packets_delivered;
  } else {
    totals_.delay_sum_ns += receiver.delay_sum_ns;
  }
}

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
      "{} packets and {} ns",
      epoch_, packet_count, delay_sum_ns, totals_.packets_delivered,
      balance_.receiver_delay_sum_ns);
}

void EpochRecorder::flush_large_buffers() {
  if (hops_.is_filled_to(kLargeShare)) flush_rows(hops_);
  if (tcp_headers_.is_filled_to(kLargeShare)) flush_rows(tcp_headers_);
}

void EpochRecorder::finish_table(std::size_t table_index) {
  TableStatistics table = std::exchange(tables_[table_index].statistics, {});
  statistics_.add_table(table_index, table);
  IntervalTotals totals = std::exchange(
      interval_totals_[table_index], IntervalTotals(interval_totals_[table_index].metrics.size()));
  if (is_warmup_) return;
  const TableCounts& counts = table.counts;
  std::ranges::transform(counts.packets_dropped, counts.unmeasured_drops,
                         totals.packets_dropped.begin(), std::minus());
  totals.bytes_after_table_stop = counts.bytes_after_table_stop;
  totals.bytes_after_last_stop = counts.bytes_after_last_stop;
  std::ranges::move(table.histograms, totals.histograms.begin());
  encode_interval_totals(scenario_, epoch_, table_index, totals, statistics_);
}

Bytes EpochRecorder::finish_epoch(std::uint64_t packets_in_flight) {
  check_deliveries();
  flush_packet_rows();
  flush_rows(hops_);
  flush_rows(series_);
  flush_rows(tcp_headers_);
  flush_rows(round_trips_);
  flush_rows(tcp_samples_);
  flush_rows(transfers_);

  totals_.packets_in_flight = packets_in_flight;
  statistics_.add_epoch(epoch_, totals_);
  for (const auto& [flow, losses] : std::exchange(losses_by_flow_, {})) {
    // Modulo 2^64. The sum over the warm-up is the content of the buffer at its end.
    const std::uint64_t buffer_growth_bytes = losses.buffered_bytes - losses.released_bytes;
    statistics_.add_flow(flow, {.packets_dropped = losses.drops,
                                .retransmissions = losses.retransmissions,
                                .unmeasured_drops = losses.unmeasured_drops,
                                .unmeasured_goodput_bytes = is_warmup_ ? buffer_growth_bytes : 0,
                                .tcp_buffered_bytes = losses.buffered_bytes,
                                .tcp_released_bytes = losses.released_bytes});
  }
  for (std::size_t table = 0; table < tables_.size(); ++table) finish_table(table);
  for (const auto& [index, sum] : flow_metrics_) statistics_.add_flow_metric(index, sum);
  flow_metrics_.clear();
  Bytes worker_epoch;
  std::uint64_t digest = totals_.get_digest();
  // The first delays of the shards must precede the last delays of this recorder.
  for (const auto& shard : shards_) {
    const Bytes bytes = shard->finish_epoch(0);
    const WorkerEpoch shard_epoch(bytes);
    worker_epoch += shard_epoch.statistics;
    digest += shard_epoch.digest;
  }
  worker_epoch += statistics_.finish_object();
  append_value(worker_epoch, digest);
  return worker_epoch;
}

}  // namespace orbitwarp
