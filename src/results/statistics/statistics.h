// The counters of a run. All are integers, and merging is commutative and associative, so the
// totals do not depend on who counted what. The fields' order is the stored one, and a row may
// gain fields only at its end.
//
// Counts cover the whole run. Delays, jitter and histograms cover only what is *measured*: neither
// the epochs of the warm-up nor ACKs, which are all packets from a TCP flow's destination to its
// source. The part of a count that is not measured is stored beside it.
#pragma once

#include <tsl/robin_map.h>

#include <array>
#include <cstdint>
#include <vector>

#include "base/large_vector.h"
#include "results/statistics/histogram.h"
#include "results/statistics/statistics_shape.h"
#include "results/trace/records.h"

namespace orbitwarp {

/// The latest `stop_ns` of the flows in [first_flow, end_flow), or 0 if there are none.
TimeNs find_last_stop_ns(const Scenario& scenario, FlowId first_flow, FlowId end_flow);

struct FlowStatistics {
  DurationSummary delay;
  __uint128_t delay_variation_sum_ns = 0;
  std::uint64_t packets_created = 0;
  /// By the direction of the packets.
  std::array<std::uint64_t, 2> packets_delivered{};
  std::uint64_t packets_dropped = 0;
  /// Without ACKs.
  std::uint64_t packets_reordered = 0;
  std::uint64_t bytes_delivered = 0;
  std::uint64_t tcp_goodput_bytes = 0;
  std::uint64_t retransmissions = 0;
  std::array<std::uint64_t, 2> unmeasured_deliveries{};
  std::uint64_t unmeasured_drops = 0;
  /// For TCP, this includes what the reassembly buffer holds at the end of the warm-up.
  std::uint64_t unmeasured_goodput_bytes = 0;
  /// Their difference is the payload in the reassembly buffer.
  std::uint64_t tcp_buffered_bytes = 0;
  std::uint64_t tcp_released_bytes = 0;

  std::uint64_t count_deliveries() const { return packets_delivered[0] + packets_delivered[1]; }
  std::uint64_t count_measured_deliveries() const {
    return count_deliveries() - unmeasured_deliveries[0] - unmeasured_deliveries[1];
  }
  std::uint64_t count_measured_drops() const { return packets_dropped - unmeasured_drops; }
  std::uint64_t get_goodput_bytes(Protocol protocol) const {
    return protocol == Protocol::kTcp ? tcp_goodput_bytes : bytes_delivered;
  }
  /// The goodput by the time of its arrival, even if TCP had to buffer it.
  std::uint64_t count_arrived_goodput_bytes(Protocol protocol) const {
    return get_goodput_bytes(protocol) + tcp_buffered_bytes - tcp_released_bytes;
  }
  /// The number of terms in `delay_variation_sum_ns`.
  std::uint64_t count_delay_variations() const;
  void merge(const FlowStatistics& other);
};

/// The delays at the two ends of a sequence of deliveries whose neighbors in time were counted
/// separately, as by another time range. Their difference is the jitter term that neither side has.
/// Unlike all other statistics, these must be merged in the order of time. -1 stands for none.
struct DelayEnds {
  TimeNs first_ns = -1;
  TimeNs last_ns = -1;
};

struct TableCounts {
  /// By get_drop_index. Deliveries are counted by the flows instead.
  using DropCounts = std::array<std::uint64_t, kOutcomeNames.size() - 1>;

  /// Stored rows have these indices: Outcome::kSetupOverflow takes that of kDelivered.
  static std::size_t get_drop_index(std::size_t outcome) {
    constexpr auto kSetupOverflow = static_cast<std::size_t>(Outcome::kSetupOverflow);
    return outcome < kSetupOverflow ? outcome : outcome == kSetupOverflow ? 0 : outcome - 1;
  }

  DropCounts packets_dropped{};
  DropCounts unmeasured_drops{};
  std::uint64_t unmeasured_reordered = 0;
  std::uint64_t acks_created = 0;
  std::uint64_t acks_ended = 0;
  /// Started in the warm-up, or without a size: `stop_s` sets the duration of such a transfer.
  std::uint64_t unmeasured_transfers = 0;
  std::uint64_t sized_transfers_started = 0;
  std::uint64_t sized_transfers_finished = 0;
  /// The payload that first arrived after the warm-up and not before the latest `stop_ns`: of the
  /// table's flows, and of all flows.
  std::uint64_t bytes_after_table_stop = 0;
  std::uint64_t bytes_after_last_stop = 0;

  void add_late_bytes(std::uint64_t bytes, bool is_after_last_stop) {
    bytes_after_table_stop += bytes;
    if (is_after_last_stop) bytes_after_last_stop += bytes;
  }
  void merge(const TableCounts& other);
};

struct TableStatistics {
  enum { kDelay, kRtt, kTransferTime, kHistogramCount };

  TableCounts counts;
  std::array<Histogram, kHistogramCount> histograms;
  /// False if a run of an earlier model version lacks the bytes after the stops. Not stored.
  bool has_late_bytes = true;

  void merge(const TableStatistics& other);
};

/// The warm-up changes none of these values.
struct EpochStatistics {
  /// Without ACKs.
  __uint128_t delay_sum_ns = 0;
  std::uint64_t links = 0;
  std::uint64_t links_added = 0;
  std::uint32_t links_removed = 0;
  std::uint32_t nodes_changed = 0;
  std::uint64_t handovers = 0;
  std::uint64_t packet_events = 0;
  std::uint64_t hop_digest = 0;
  std::uint64_t packet_digest = 0;
  std::uint64_t packets_created = 0;
  std::uint64_t packets_delivered = 0;
  std::uint64_t packets_dropped = 0;
  std::uint64_t packets_in_flight = 0;
  std::uint64_t bytes_delivered = 0;
  std::uint64_t acks_delivered = 0;
  std::uint64_t acks_dropped = 0;
  std::uint64_t control_packets = 0;
  std::uint64_t control_bytes = 0;
  std::uint64_t control_packets_received = 0;
  std::uint64_t control_digest = 0;

  std::uint64_t get_digest() const { return hop_digest + packet_digest; }
  void merge(const EpochStatistics& other);
};

/// The ExecutionProfiles of all processes in one epoch.
struct EpochProfile {
  static constexpr std::array kPhaseNames = {"events_s",  "waiting_s", "planning_s",
                                             "handoff_s", "output_s",  "checkpoint_s"};

  // Sums.
  std::uint64_t workers = 0;
  std::uint64_t halo_workers = 0;
  std::uint64_t owner_events = 0;
  std::uint64_t halo_events = 0;
  std::uint64_t null_messages = 0;
  std::uint64_t migrated_satellites = 0;
  std::array<std::uint64_t, kPhaseNames.size()> phase_microseconds{};
  // Maxima.
  std::uint64_t busiest_owner_events = 0;
  std::uint64_t busiest_router_events = 0;
  std::uint64_t rounds = 0;
  std::uint64_t machine_rounds = 0;
  // Minima.
  TimeNs worker_lookahead_ns = kInfiniteTime;
  TimeNs machine_lookahead_ns = kInfiniteTime;
  // A sum, and a maximum.
  std::uint64_t machines = 0;
  std::uint64_t busiest_machine_events = 0;
  // Two sums, and a maximum. The times are those of `events_s`.
  std::uint64_t split_routers = 0;
  std::uint64_t owner_microseconds = 0;
  std::uint64_t busiest_owner_microseconds = 0;

  void merge(const EpochProfile& other);
};

/// Keeps the buckets of one histogram adjacent, and spreads the histograms.
struct CounterKeyHash {
  std::size_t operator()(std::uint64_t key) const {
    return key % 8 + 8 * (key / 8 * 0x9E3779B97F4A7C15 >> 32);
  }
};

/// The records of one metric of an application, in units of 1 / kMetricScale.
struct MetricSum {
  __int128_t amount = 0;
  __int128_t weight = 0;

  void merge(const MetricSum& other) {
    amount += other.amount;
    weight += other.weight;
  }
};

/// Measured deliveries in one direction of a flow, from the first to the last.
struct DeliverySpan {
  TimeNs first_ns = 0;
  TimeNs last_ns = 0;
  /// Between two consecutive ones.
  TimeNs longest_gap_ns = 0;
};

/// Each vector has its full size for the scenario, unless its comment differs.
struct Statistics {
  explicit Statistics(const StatisticsShape& shape);
  explicit Statistics(const Scenario& scenario) : Statistics(get_statistics_shape(scenario)) {}

  /// `index` is that of `delay_ends`.
  void append_delay_ends(std::size_t index, const DelayEnds& later);

  EpochStatistics sum_epochs(Epoch first_epoch, Epoch end_epoch) const;

  std::vector<EpochStatistics> epochs;
  std::vector<EpochProfile> profiles;
  LargeVector<FlowStatistics> flows;
  std::vector<TableStatistics> tables;
  /// By `2 * flow + direction`. Empty until the first is appended.
  LargeVector<DelayEnds> delay_ends;
  /// By the keys of intervals.h.
  tsl::robin_map<std::uint64_t, __int128_t, CounterKeyHash> interval_counters;
  /// See FlowMetricLayout. It ends after the last element that was recorded.
  LargeVector<MetricSum> flow_metrics;
  /// Each with `2 * flow + direction`, in any order. See delivery_gaps.h.
  std::vector<std::pair<std::uint64_t, DeliverySpan>> delivery_spans;
  /// False if an object of format version 1 was merged. That version measured ACKs like data, and
  /// did not count started transfers.
  bool has_tcp_counts = true;
};

}  // namespace orbitwarp
