#include "network/packet_sources.h"

#include <algorithm>
#include <ranges>

#include "network/route_tracing.h"

namespace orbitwarp {
namespace {

/// All passes over this many sources find them in the cache.
constexpr std::size_t kSourcesPerBlock = 1024;
/// The column of a prototype before its first packet of the epoch.
constexpr std::uint32_t kNotRouted = kUnroutableColumn - 1;

/// Longer intervals amortize the scan of the flows; shorter ones keep the event pool in the cache.
TimeNs choose_interval_ns(const NetworkModel& model) {
  constexpr double kPacketsPerFlow = 0.25;
  constexpr double kMaxIntervalNs = 1 << (CalendarQueue::kHorizonBits - 1);
  const double interval_ns = kPacketsPerFlow * kSecond / std::max(model.mean_source_rate_pps, 1.0);
  return static_cast<TimeNs>(std::clamp<double>(interval_ns, kMillisecond, kMaxIntervalNs));
}

}  // namespace

PacketSources::PacketSources(const NetworkModel& model, const NextHopSelector& next_hops,
                             CalendarQueue& queue, EpochRecorder& recorder)
    : model_(model),
      next_hops_(next_hops),
      queue_(queue),
      recorder_(recorder),
      interval_ns_(choose_interval_ns(model)),
      max_lead_ns_(std::min(4 * interval_ns_,
                            (TimeNs{1} << CalendarQueue::kHorizonBits) - 2 * kMillisecond)) {}

void PacketSources::begin_epoch(const EpochPlan& plan) {
  plan_ = &plan;
  arrivals_.clear();
  send_times_ns_.clear();
  prototypes_.clear();
  initial_packet_counts_.clear();
}

template <typename GetState>
void PacketSources::add_site(NodeId site, GetState get_state) {
  for (const EndpointInfo& endpoint : model_.sources[site]) {
    const std::uint32_t index = arrivals_.size();
    if (index % kSourcesPerBlock == 0) blocks_.push({plan_->start_ns, index});
    const ArrivalState& arrival = arrivals_.emplace_back(get_state(endpoint.flow));
    prototypes_.push_back(make_prototype({endpoint, site, kNotRouted}));
    initial_packet_counts_.push_back(arrival.packet_count);
    send_times_ns_.push_back(arrival.next_ns);
  }
}

void PacketSources::start_site(NodeId site) {
  add_site(site, [&](FlowId flow) {
    ArrivalState state = start_arrivals(model_.scenario, flow);
    skip_arrivals(model_.scenario, state, plan_->start_ns);
    return state;
  });
}

void PacketSources::restore_snapshot(NodeId site, ByteReader& payload) {
  add_site(site, [&](FlowId) { return payload.read_value<ArrivalState>(); });
}

void PacketSources::schedule_next_block() {
  const Block block = blocks_.top();
  blocks_.pop();
  const std::uint32_t end = std::min(block.first + kSourcesPerBlock, arrivals_.size());
  // First intervals of different lengths spread the later passes evenly over time.
  const TimeNs length_ns = block.next_ns == plan_->start_ns
                               ? 1 + interval_ns_ * end / std::ssize(arrivals_)
                               : interval_ns_;
  const TimeNs interval_end_ns = std::min(block.next_ns + length_ns, plan_->end_ns);

  TimeNs next_ns = kInfiniteTime;
  std::array<std::uint32_t, kSourcesPerBlock> due_indices;
  // Keeps the candidates that send within the interval, without a branch on the send time.
  const auto select_due = [&](auto candidates) {
    std::size_t due_count = 0;
    for (const std::uint32_t index : candidates) {
      const TimeNs send_ns = send_times_ns_[index];
      const auto is_due = static_cast<TimeNs>(send_ns < interval_end_ns);
      due_indices[due_count] = index;
      due_count += is_due;
      next_ns = std::min(next_ns, send_ns + is_due * kInfiniteTime);
    }
    return std::span<const std::uint32_t>(due_indices).first(due_count);
  };
  auto due = select_due(std::views::iota(block.first, end));
  find_routes(due);
  for (; !due.empty(); due = select_due(due)) schedule_packets(due);
  if (next_ns < plan_->end_ns) blocks_.push({next_ns, block.first});
}

/// A source gets its route with its first packet of the epoch, so an idle one costs nothing.
void PacketSources::find_routes(std::span<const std::uint32_t> indices) {
  std::array<Event*, kSourcesPerBlock> candidates;
  std::size_t count = 0;
  for (const std::uint32_t index : indices) {
    prefetch(&arrivals_[index].next_ns);
    prefetch(&arrivals_[index].limit_ns);
    candidates[count] = &prototypes_[index];
    count += prototypes_[index].column == kNotRouted ? 1 : 0;
  }
  const std::span prototypes = std::span(candidates).first(count);
  for (Event* prototype : prototypes) {
    prototype->column = next_hops_.find_column(prototype->node, prototype->destination);
  }
  if (count > 0) trace_routes(*plan_, model_.unconditional_forwarder, prototypes);
}

void PacketSources::schedule_packets(std::span<const std::uint32_t> indices) {
  for (const std::uint32_t index : indices) {
    const ArrivalState& arrival = arrivals_[index];
    Event& packet = queue_.allocate();
    create_packet(packet, prototypes_[index], arrival.packet_count, arrival.next_ns, recorder_);
    queue_.schedule(packet);
  }
  advance_arrivals(model_.scenario, arrivals_, indices);
  for (const std::uint32_t index : indices) send_times_ns_[index] = arrivals_[index].next_ns;
}

void PacketSources::record_created_packets() const {
  for (std::size_t index = 0; index < arrivals_.size(); ++index) {
    const std::uint64_t created = arrivals_[index].packet_count - initial_packet_counts_[index];
    if (created == 0) continue;
    recorder_.record_endpoint(arrivals_[index].flow, prototypes_[index].traffic_table, 0, created,
                              {}, 0);
  }
}

void PacketSources::save_snapshots(SnapshotWriter& writer) const {
  for (std::size_t first = 0; first < arrivals_.size();) {
    const NodeId site = prototypes_[first].node;
    const auto states = std::span(arrivals_).subspan(first, model_.sources[site].size());
    writer.write_record(site, SnapshotKind::kPacketSources,
                        [&](Bytes& payload) { payload.append(view_range_bytes(states)); });
    first += states.size();
  }
}

}  // namespace orbitwarp
