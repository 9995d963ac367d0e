#pragma once

#include <tsl/robin_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "model/scenario/scenario.h"
#include "results/statistics/demand_meter.h"
#include "results/statistics/flow_hash.h"
#include "results/statistics/flow_receiver.h"
#include "results/statistics/intervals.h"
#include "results/statistics/statistics_codec.h"
#include "results/trace/record_hash.h"
#include "results/trace/row_buffer.h"
#include "results/trace/row_sort.h"
#include "results/trace/row_writer.h"

namespace orbitwarp {

/// Turns the records of one worker into trace blocks and statistics: it applies the sampling and
/// computes the digest, the histograms, the drop counts and the time series. Records of an epoch
/// arrive in any order, each at exactly one worker.
class EpochRecorder {
 public:
  /// Receives a self-contained block. A trace object is a concatenation of blocks in any order.
  using BlockSink = std::function<void(ByteView block)>;

  static constexpr std::size_t kDefaultMaxBufferedRows = std::size_t{1} << 20;

  /// A table's rows, of at most 48 bytes each, go to `sink` whenever there are `max_buffered_rows`.
  /// Fewer rows compress less well.
  EpochRecorder(const Scenario& scenario, BlockSink sink,
                std::size_t max_buffered_rows = kDefaultMaxBufferedRows);

  void begin_epoch(Epoch epoch);
  /// The part of begin_epoch that a replica needs too, since it marks the packets that it creates.
  void select_samples(Epoch epoch);

  /// Returns a recorder for another thread, whose epochs begin and finish with this one's. The sink
  /// must then be thread-safe.
  EpochRecorder& add_shard();

  bool is_packet_sampled(FlowId flow, PacketId packet) const {
    return packet_sampler_.is_sampled(flow, packet);
  }
  const PacketSampler& get_hop_sampler() const { return hop_sampler_; }
  /// Scenario::has_series, mostly without a cache miss.
  bool has_series(FlowId flow, std::uint16_t table_index) const {
    return flow < tables_[table_index].end_series_flow && scenario_.has_series(flow);
  }

  /// True if record_packet_ends needs all delivered packets of a TCP flow or an application's flow.
  bool needs_deliveries(FlowId flow, std::uint16_t table_index) const {
    return tables_[table_index].measures_gaps || has_series(flow, table_index);
  }

  /// Takes every packet event. `digest` is the sum of their hash_record.
  void count_hops(std::uint64_t count, std::uint64_t digest) {
    totals_.packet_events += count;
    totals_.hop_digest += digest;
  }
  /// False if a replay omits the rows of this time between these nodes.
  bool passes_filter(TimeNs time_ns, NodeId node, NodeId other_node) const {
    return filter_ == nullptr || filter_->includes_row(time_ns, node, other_node);
  }
  /// Takes the hops of the packets that get_hop_sampler selects.
  void save_hop(const HopRecord& hop) {
    if (!passes_filter(hop.arrive_ns, hop.from_node, hop.to_node)) return;
    if (hops_.is_full()) flush_large_buffers();
    hops_.append_row(hop.flow) = hop;
  }
  /// Both for one hop.
  void record_hop(const HopRecord& hop, bool is_sampled) {
    count_hops(1, hash_record(hop));
    if (is_sampled) save_hop(hop);
  }
  /// Takes every delivered packet of a TcpEndpoint. `digest` is its hash_record. `direction` is 1
  /// only for an ACK.
  void record_tcp_delivery(std::uint16_t table, unsigned direction, TimeNs delay_ns,
                           std::uint64_t digest) {
    totals_.packet_digest += digest;
    if (is_warmup_ || is_ack(Protocol::kTcp, direction))
      return balance_.add_unmeasured_delivery(delay_ns);
    tables_[table].statistics.histograms[TableStatistics::kDelay].add_duration(delay_ns);
  }
  /// Takes every other packet that ends, and the delivered TCP packets that are sampled or that
  /// needs_deliveries selects. Those of one call belong to one flow.
  void record_packet_ends(std::span<const PacketEnd> packets, std::uint16_t table_index);
  /// Takes them all too, and overwrites them. They are cheapest to save if they are nearly in
  /// order. Between two calls of flush_packet_rows, the flows of each call follow those of the
  /// last.
  void save_packet_rows(std::span<PacketEnd> packets);
  void flush_packet_rows() { packet_writer_.flush(); }
  /// Called for every TCP packet that ends, if is_packet_sampled.
  void record_tcp_header(const TcpHeaderRecord& header);
  void record_rtt(const RttRecord& rtt);
  /// Adds to the statistics of a traffic table, and saves no row.
  void record_rtt_sample(std::uint16_t table, TimeNs rtt_ns) {
    if (!is_warmup_)
      tables_[table].statistics.histograms[TableStatistics::kRtt].add_duration(rtt_ns);
  }
  void record_transfer_start(std::uint16_t table);
  void record_retransmissions(FlowId flow, std::uint32_t count);
  /// Takes the payload that reaches a TCP receiver for the first time at `time_ns`. The call may be
  /// omitted before the table's last `stop_ns`.
  void record_tcp_arrival(std::uint16_t table_index, TimeNs time_ns, std::uint64_t bytes) {
    Table& table = tables_[table_index];
    if (time_ns >= table.stop_ns && !is_warmup_) [[unlikely]] {
      table.statistics.counts.add_late_bytes(bytes, time_ns >= last_stop_ns_);
    }
  }
  /// Takes the payload that a TCP receiver's reassembly buffer holds at the start and at the end of
  /// the epoch.
  void record_reassembly(FlowId flow, std::uint64_t initial_bytes, std::uint64_t final_bytes);
  void record_tcp_sample(const TcpSampleRecord& sample);
  void record_transfer(const TransferRecord& transfer);
  void record_metric(FlowId flow, std::uint16_t table, const MetricRecord& record);
  // In these two, `direction` is 0 for packets from the flow's source.
  /// Takes the totals of an endpoint once per epoch: the packets that it created, and the bytes
  /// that it passed to its application if it is a TCP receiver.
  void record_creations(FlowId flow, std::uint16_t table, unsigned direction,
                        std::uint64_t packet_count, std::uint64_t tcp_goodput_bytes = 0);
  void record_deliveries(FlowId flow, std::uint16_t table, unsigned direction,
                         const FlowReceiver& receiver);

  /// Unless it is empty, record_creations stores the packets of each TCP sender in it, by flow.
  void set_tcp_packet_counts(std::span<std::uint32_t> counts) { tcp_packet_counts_ = counts; }

  /// After this call, record_creations passes the bytes of UDP and ping packets to the meter. TCP
  /// packets differ in size, so their creator must add them.
  void enable_demand_meter() {
    demand_meter_ = std::make_unique<DemandMeter>(scenario_.flows.size());
  }
  /// Null unless it is enabled.
  DemandMeter* get_demand_meter() const { return demand_meter_.get(); }

  void record_control_packet(std::size_t size_bytes) {
    ++totals_.control_packets;
    totals_.control_bytes += size_bytes;
  }
  /// Takes the result of hash_control_arrival.
  void record_control_arrival(std::uint64_t hash) {
    ++totals_.control_packets_received;
    totals_.control_digest += hash;
  }

  // See DelayEnds. `direction` is 0 for packets from the flow's source.
  void record_first_delay(FlowId flow, unsigned direction, TimeNs delay_ns) {
    if (!is_warmup_) statistics_.add_delay_ends(2 * flow + direction, {.first_ns = delay_ns});
  }
  void record_last_delay(FlowId flow, unsigned direction, TimeNs delay_ns) {
    statistics_.add_delay_ends(2 * flow + direction, {.last_ns = delay_ns});
  }

  /// True if recording will soon pause to encode a block.
  bool is_nearly_full() const { return hops_.is_filled_to(0.9) || tcp_headers_.is_filled_to(0.9); }
  /// Encodes the buffers that are filled to this share, and so would soon cause such a pause.
  static constexpr double kLargeShare = 0.3;
  void flush_large_buffers();

  /// Flushes the remaining blocks, and returns the argument of RunStatistics::add_worker_epoch.
  /// `packets_in_flight` is a count of the packets that the worker hands to the next epoch.
  /// Throws Error if the endpoints' deliveries are not those of the packets that ended.
  Bytes finish_epoch(std::uint64_t packets_in_flight);

 private:
  struct Table {
    TableStatistics statistics;
    /// That on the wire.
    Protocol protocol = Protocol::kUdp;
    /// Its deliveries come through record_tcp_delivery.
    bool has_tcp_endpoints = false;
    bool measures_gaps = false;
    bool has_sized_transfers = false;
    /// No flow of the table from this one on has a time series.
    std::uint64_t end_series_flow = 0;
    /// The latest of its flows.
    TimeNs stop_ns = kInfiniteTime;
  };

  struct FlowLosses {
    std::uint64_t drops = 0;
    std::uint64_t unmeasured_drops = 0;
    std::uint64_t retransmissions = 0;
    std::uint64_t buffered_bytes = 0;
    std::uint64_t released_bytes = 0;
  };

  /// What check_deliveries needs besides the histograms and the epoch's totals.
  struct DeliveryBalance {
    std::uint64_t unmeasured_count = 0;
    __uint128_t unmeasured_delay_sum_ns = 0;
    __uint128_t receiver_delay_sum_ns = 0;

    void add_unmeasured_delivery(std::uint64_t delay_ns) {
      ++unmeasured_count;
      unmeasured_delay_sum_ns += delay_ns;
    }
  };

  void count_drop(Table& table, const PacketEnd& packet);
  void process_packet_ends(Table& table, std::span<const PacketEnd> packets);
  void process_tcp_drops(Table& table, std::span<const PacketEnd> packets);
  void save_series_rows(Protocol protocol, std::span<const PacketEnd> packets);
  template <typename Row>
  void save_row(RowBuffer<Row>& buffer, const Row& row);
  template <typename Row>
  void flush_rows(RowBuffer<Row>& buffer);
  void record_delivery_spans(Protocol protocol, std::span<const PacketEnd> packets);
  void check_deliveries() const;
  /// Moves the totals of a table into `statistics_`.
  void finish_table(std::size_t table_index);

  EpochStatistics totals_;
  DeliveryBalance balance_;
  Epoch epoch_ = 0;
  Epoch warmup_epoch_count_;
  bool is_warmup_ = false;
  PacketSampler packet_sampler_;
  PacketSampler hop_sampler_;
  /// Null unless the run is a replay.
  const ReplayFilter* filter_;
  TimeNs series_interval_ns_;
  /// The latest `stop_ns` of all tables.
  TimeNs last_stop_ns_ = 0;
  BlockSink sink_;
  const Scenario& scenario_;
  std::vector<Table> tables_;
  tsl::robin_map<FlowId, FlowLosses, FlowHash> losses_by_flow_;
  /// By table. finish_table adds what Table::statistics holds.
  std::vector<IntervalTotals> interval_totals_;
  FlowMetricLayout metric_layout_{scenario_};
  tsl::robin_map<std::uint64_t, MetricSum, CounterKeyHash> flow_metrics_;
  std::vector<TimeNs> delivery_times_ns_;
  std::span<std::uint32_t> tcp_packet_counts_;
  std::unique_ptr<DemandMeter> demand_meter_;
  std::vector<std::unique_ptr<EpochRecorder>> shards_;
  StatisticsEncoder statistics_;
  RowSorter<PacketEnd> packet_sorter_;
  RowWriter<PacketRecord> packet_writer_{0, std::ref(sink_)};
  RowBuffer<HopRecord> hops_;
  RowBuffer<SeriesRecord> series_;
  RowBuffer<TcpHeaderRecord> tcp_headers_;
  RowBuffer<RttRecord> round_trips_;
  RowBuffer<TcpSampleRecord> tcp_samples_;
  RowBuffer<TransferRecord> transfers_;
};

}  // namespace orbitwarp
