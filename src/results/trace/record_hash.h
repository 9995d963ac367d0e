// The hashes behind the digest and the sampling. Their values are part of the model.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <span>

#include "results/trace/records.h"

namespace orbitwarp {

/// The two halves of the 128-bit product, combined.
inline std::uint64_t fold_product(std::uint64_t left, std::uint64_t right) {
  if (__builtin_constant_p(left) && __builtin_constant_p(right))
    return left * right ^ static_cast<std::uint64_t>(__uint128_t{left} * right >> 64);
  // With __uint128_t, GCC 12 moves each product through the stack.
  std::uint64_t high = 0;
  asm("mulq %2" : "+a"(left), "=d"(high) : "r"(right) : "cc");
  return left ^ high;
}

/// The fractional bits of the square roots of the first primes, with the top bit set so that no
/// time or id can turn a factor into 0.
inline constexpr std::array<std::uint64_t, 6> kHashConstants = {
    0xea09e667f3bcc908, 0xbb67ae8584caa73b, 0xbc6ef372fe94f82b,
    0xa54ff53a5f1d36f1, 0xd10e527fade682d1, 0x9b05688c2b3e6c1f};

/// Four multiplications.
inline std::uint64_t hash_words(std::uint64_t a, std::uint64_t b, std::uint64_t c, std::uint64_t d,
                                std::uint64_t e, std::uint64_t f) {
  const std::uint64_t first = fold_product(a ^ kHashConstants[0], b ^ kHashConstants[1]);
  const std::uint64_t second = fold_product(c ^ kHashConstants[2], d ^ kHashConstants[3]);
  const std::uint64_t third = fold_product(e ^ kHashConstants[4], f ^ kHashConstants[5]);
  return fold_product(first + third, second ^ third);
}

inline std::uint64_t hash_record(const HopRecord& hop) {
  return hash_words(
      hop.packet, hop.enqueue_ns, hop.flow | std::uint64_t{hop.from_node} << 32, hop.send_ns,
      hop.to_node | std::uint64_t{hop.size_bytes} << 32 | std::uint64_t{hop.hop} << 48,
      hop.arrive_ns);
}

inline std::uint64_t hash_record(const PacketRecord& packet) {
  // The complement is no valid `arrive_ns`, so a packet never has the words of a hop.
  return hash_words(packet.packet, packet.created_ns,
                    packet.flow | std::uint64_t{packet.last_node} << 32, packet.ended_ns,
                    packet.size_bytes | std::uint64_t{packet.hop_count} << 16,
                    ~static_cast<std::uint64_t>(packet.outcome));
}

inline std::uint64_t hash_control_arrival(NodeId sender, NodeId receiver, std::size_t size_bytes,
                                          TimeNs arrive_ns) {
  return hash_words(sender, receiver, size_bytes, arrive_ns, 0, 0);
}

/// The position of `flow` among the shuffled ties of `time_ns`, from 1 to 2^62.
inline std::uint64_t hash_tie_rank(std::uint64_t seed, TimeNs time_ns, FlowId flow) {
  return hash_words(time_ns, flow, seed, 0, 0, 0) / 4 + 1;
}

/// Keeps one packet in `period`, or none if that is 0. A longer period keeps a subset.
class PacketSampler {
 public:
  /// A member of TrafficTable with a shorter period for its flows.
  using TablePeriod = std::optional<std::uint64_t> TrafficTable::*;

  explicit PacketSampler(std::uint64_t period)
      : threshold_(compute_threshold(period)),
        end_special_flow_(period == 1 ? std::numeric_limits<FlowId>::max() : 0) {}
  /// Keeps every packet of the flows that `filter` selects. `filter` must outlive it.
  explicit PacketSampler(const ReplayFilter& filter)
      : PacketSampler(filter.flow_ranges.empty() ? 1 : 0) {
    if (filter.flow_ranges.empty()) return;
    filter_ = &filter;
    end_special_flow_ = filter.flow_ranges.back().second;
  }
  /// Also keeps the sample of each table, unless `table_period` is null, and every packet of the
  /// traced flows. `scenario` must outlive it.
  PacketSampler(std::uint64_t period, const Scenario& scenario, TablePeriod table_period)
      : PacketSampler(period) {
    scenario_ = &scenario;
    table_period_ = table_period;
    const std::vector<FlowId>& traced_flows = scenario.output.trace_flows;
    if (!traced_flows.empty())
      end_special_flow_ = std::max(end_special_flow_, traced_flows.back() + 1);
    for (const TrafficTable& table : scenario.traffic) {
      if (table_period == nullptr || !(table.*table_period)) continue;
      end_special_flow_ = std::max(end_special_flow_, table.first_flow + table.flow_count);
      has_table_periods_ = true;
    }
  }

  bool keeps_all() const { return threshold_ == kAll; }
  /// False only if it keeps no packet of the flows in [first_flow, end_flow).
  bool may_sample_flows(FlowId first_flow, FlowId end_flow) const {
    if (threshold_ != 0 || first_flow >= end_special_flow_) return threshold_ != 0;
    return has_table_periods_ || filter_ != nullptr ||
           *std::ranges::lower_bound(scenario_->output.trace_flows, first_flow) < end_flow;
  }
  bool is_sampled(FlowId flow, PacketId packet) const {
    return (flow < end_special_flow_ &&
            (threshold_ == kAll || is_specially_sampled(flow, packet))) ||
           is_below_threshold(flow, packet, threshold_);
  }

 private:
  static constexpr std::uint64_t kAll = std::uint64_t{1} << 63;

  static std::uint64_t compute_threshold(std::uint64_t period) {
    return period == 0 ? 0 : kAll / period;
  }
  static bool is_below_threshold(FlowId flow, PacketId packet, std::uint64_t threshold) {
    if (threshold == 0) return false;
    // GCC 12 would drop that test, and hash every packet.
    asm volatile("");
    return hash_words(packet, flow, 0, 0, 0, 0) / 2 < threshold;
  }
  [[gnu::noinline]] bool is_specially_sampled(FlowId flow, PacketId packet) const {
    if (filter_ != nullptr) {
      return std::ranges::upper_bound(filter_->flow_ranges, flow, {},
                                      &std::pair<FlowId, FlowId>::second)
                 ->first <= flow;
    }
    if (std::ranges::binary_search(scenario_->output.trace_flows, flow)) return true;
    if (!has_table_periods_) return false;
    const TrafficTable& table =
        *(std::ranges::upper_bound(scenario_->traffic, flow, {}, &TrafficTable::first_flow) - 1);
    return is_below_threshold(flow, packet, compute_threshold((table.*table_period_).value_or(0)));
  }

  std::uint64_t threshold_;
  /// From this flow on, only `threshold_` decides, and it does not keep every packet.
  FlowId end_special_flow_;
  bool has_table_periods_ = false;
  const Scenario* scenario_ = nullptr;
  TablePeriod table_period_ = nullptr;
  const ReplayFilter* filter_ = nullptr;
};

/// `period` and `table_period` hold until the first of `phases`.
inline PacketSampler make_sampler(const Scenario& scenario, Epoch epoch, std::uint64_t period,
                                  PacketSampler::TablePeriod table_period,
                                  const std::vector<SamplePhase>& phases) {
  if (const std::optional<ReplayFilter>& filter = scenario.output.replay_filter)
    return epoch >= filter->from_ns / scenario.epoch_ns ? PacketSampler(*filter) : PacketSampler(0);
  const std::size_t count = count_started_phases(phases, epoch);
  if (count == 0) return {period, scenario, table_period};
  return {phases[count - 1].period, scenario, nullptr};
}
inline PacketSampler make_packet_sampler(const Scenario& scenario, Epoch epoch) {
  return make_sampler(scenario, epoch, scenario.output.packet_sample, &TrafficTable::packet_sample,
                      scenario.schedule.packet_samples);
}
inline PacketSampler make_hop_sampler(const Scenario& scenario, Epoch epoch) {
  return make_sampler(scenario, epoch, scenario.output.hop_sample, &TrafficTable::hop_sample,
                      scenario.schedule.hop_samples);
}

}  // namespace orbitwarp
