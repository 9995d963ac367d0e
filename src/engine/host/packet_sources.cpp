#include "engine/host/packet_sources.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/parallel.h"
#include "engine/forwarding/route_tracing.h"

namespace orbitwarp {
namespace {

/// All passes over this many sources find them in the cache.
constexpr std::size_t kSourcesPerBlock = 512;
constexpr std::size_t kPrefetchDistance = 48;

}  // namespace

void PacketSources::begin_epoch(const EpochPlan& plan, std::span<const NodeId> nodes) {
  if (plan_ == nullptr) {
    // Growing by steps would touch twice the memory.
    std::size_t count = 0;
    for (const NodeId node : nodes) count += model_.sources[node].size();
    arrivals_.reserve(2 * count);
    initial_arrivals_.reserve(2 * count);
    prototypes_.reserve(2 * count);
  }
  plan_ = &plan;
  packets_per_ns_ = 0;
  next_time_ns_ = kInfiniteTime;
  interval_start_ns_ = interval_end_ns_ = 0;
  initial_arrivals_.clear();
  interval_arrivals_.clear();
  for (const ArrivalState& arrival : arrivals_) begin_source(arrival);
}

inline void PacketSources::begin_source(const ArrivalState& arrival) {
  initial_arrivals_.push_back(arrival);
  if (arrival.next_ns >= plan_->end_ns) return;
  next_time_ns_ = std::min(next_time_ns_, arrival.next_ns);
  packets_per_ns_ += 1 / arrival.mean_gap_ns;
}

void PacketSources::add_source(NodeId site, const EndpointInfo& endpoint,
                               const ArrivalState& state) {
  if (!units_.is_local_endpoint(site, 2 * endpoint.flow)) return;
  if (sites_.empty() || sites_.back().first != site) sites_.emplace_back(site, 0);
  ++sites_.back().second;
  PacketTemplate fields(endpoint, site);
  fields.key += 2 * state.packet_count;
  fields.set_fields(prototypes_.emplace_back());
  begin_source(arrivals_.emplace_back(state));
}

template <typename GetState>
void PacketSources::add_site(NodeId site, GetState get_state) {
  for (const EndpointInfo& endpoint : model_.sources[site])
    add_source(site, endpoint, get_state(endpoint.flow));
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

void PacketSources::restore_single_source(NodeId site, ByteReader& payload) {
  const FlowId flow = payload.read_value<std::uint32_t>() / 2;
  add_source(site, *std::ranges::lower_bound(model_.sources[site], flow, {}, &EndpointInfo::flow),
             payload.read_value<ArrivalState>());
}

TimeNs PacketSources::begin_interval() {
  // An interval amortizes the pass over the sources, within a limit on memory.
  constexpr double kPacketsPerSource = 32;
  constexpr double kMinPackets = 1 << 17;
  constexpr double kMaxPackets = 8 << 20;
  // The events of a slice, and the ends of all slices' lists, should stay in the cache.
  constexpr double kMinPacketsPerSlice = 128;
  constexpr std::int64_t kMaxSliceCount = 4096;
  constexpr double kMaxSliceNs = 1 << (CalendarQueue::kHorizonBits - 3);

  // All workers have the same intervals, or each would stall the others in turn.
  const double packet_count =
      std::max(kPacketsPerSource * model_.sources.values.size(), kMinPackets);
  const double common_ns = kSecond * packet_count / model_.total_source_rate_pps;
  const TimeNs interval_ns = std::bit_ceil(static_cast<std::uint64_t>(
      std::min({common_ns, kMaxPackets / packets_per_ns_, double{kInfiniteTime}})));
  const TimeNs end_ns = std::min<TimeNs>(
      plan_->start_ns + round_up(next_time_ns_ + 1 - plan_->start_ns, interval_ns), plan_->end_ns);
  const auto length_ns = static_cast<double>(end_ns - next_time_ns_);
  const double slice_ns =
      std::max(kMinPacketsPerSlice / packets_per_ns_, length_ns / kMaxSliceCount);
  slice_bits_ = std::bit_width(static_cast<std::uint64_t>(std::min(slice_ns, kMaxSliceNs)));
  first_slice_ = next_slice_ = next_time_ns_ >> slice_bits_;
  end_slice_ = std::min(((end_ns - 1) >> slice_bits_) + 1, first_slice_ + 2 * kMaxSliceCount);
  return std::min(end_slice_ << slice_bits_, plan_->end_ns);
}

ORBITWARP_HOT_LOOP void PacketSources::draw_packets(std::uint32_t source, TimeNs end_ns,
                                                    SliceLists& lists) {
  ArrivalState& arrival = arrivals_[source];
  const int slice_bits = slice_bits_;
  const std::int64_t first_slice = first_slice_;
  const SliceLists::Appender appender(lists);
  SendTimes times_ns;
  while (arrival.next_ns < end_ns) {
    const std::size_t count = draw_send_times(model_.scenario, arrival, end_ns, times_ns);
    for (const TimeNs time_ns : std::span(times_ns).first(count)) {
      DrawnPacket& packet = appender.append((time_ns >> slice_bits) - first_slice);
      prefetch(&packet + kCacheLineBytes / sizeof packet);
      packet = {source, static_cast<std::uint32_t>(time_ns)};
    }
  }
  check_packet_count(arrival.flow, arrival.packet_count);
}

TimeNs PacketSources::draw_block(std::size_t first_source, TimeNs end_ns, SliceLists& lists) {
  const std::size_t end_source = std::min(first_source + kSourcesPerBlock, arrivals_.size());
  std::array<std::uint32_t, kSourcesPerBlock> due_sources;
  std::size_t due_count = 0;
  for (std::size_t source = first_source; source < end_source; ++source) {
    due_sources[due_count] = source;
    due_count += arrivals_[source].next_ns < end_ns ? 1 : 0;
  }
  // A source gets its route with its first packet of the epoch, so an idle one costs nothing.
  std::array<Event*, kSourcesPerBlock> unrouted_prototypes;
  std::size_t unrouted_count = 0;
  for (const std::uint32_t source : std::span(due_sources).first(due_count)) {
    unrouted_prototypes[unrouted_count] = &prototypes_[source];
    unrouted_count +=
        arrivals_[source].packet_count == initial_arrivals_[source].packet_count ? 1 : 0;
    draw_packets(source, end_ns, lists);
  }
  trace_routes(*plan_, model_.unconditional_forwarder,
               std::span(unrouted_prototypes).first(unrouted_count));
  TimeNs next_ns = kInfiniteTime;
  for (std::size_t source = first_source; source < end_source; ++source)
    next_ns = std::min(next_ns, arrivals_[source].next_ns);
  return next_ns;
}

void PacketSources::draw_interval() {
  const TimeNs end_ns = begin_interval();
  interval_start_ns_ = std::exchange(interval_end_ns_, end_ns);
  if (interval_start_ns_ > 0) interval_arrivals_ = arrivals_;
  // A forwarder is not thread-safe.
  const unsigned thread_count =
      model_.unconditional_forwarder != nullptr
          ? 1
          : options_.choose_thread_count(packets_per_ns_ * (end_ns - next_time_ns_));
  while (slices_.size() < thread_count) slices_.emplace_back();
  for (SliceLists& lists : slices_) lists.resize(end_slice_ - first_slice_);
  std::vector<TimeNs> next_times_ns((arrivals_.size() + kSourcesPerBlock - 1) / kSourcesPerBlock);
  run_in_parallel(next_times_ns.size(), thread_count, [&](std::size_t block, unsigned thread) {
    next_times_ns[block] = draw_block(block * kSourcesPerBlock, end_ns, slices_[thread]);
  });
  next_undrawn_ns_ = std::ranges::min(next_times_ns);
}

ORBITWARP_HOT_LOOP void PacketSources::create_packets(std::span<const DrawnPacket> packets,
                                                      TimeNs slice_start_ns) {
  Event* const prototypes = prototypes_.data();
  const PacketSampler sampler = recorder_.get_hop_sampler();
  for (const DrawnPacket& drawn : std::span(packets.data(), kPrefetchDistance))
    prefetch(&prototypes[drawn.source]);
  for (const DrawnPacket& drawn : packets) {
    prefetch(&prototypes[(&drawn)[kPrefetchDistance].source]);
    Event& prototype = prototypes[drawn.source];
    const TimeNs time_ns = slice_start_ns | drawn.time_ns;
    Event& packet = queue_.allocate(time_ns);
    std::memcpy(&packet.words, &prototype.words, sizeof packet.words);
    PacketTemplate(prototype).create_packet(time_ns, sampler, packet);
    prototype.key += 2;
  }
}

void PacketSources::schedule_next_slice() {
  if (next_slice_ == end_slice_) draw_interval();
  slice_packets_.clear();
  for (SliceLists& lists : slices_) {
    lists.for_each_chunk(next_slice_ - first_slice_, [&](auto chunk, const DrawnPacket*) {
      slice_packets_.insert(slice_packets_.end(), chunk.begin(), chunk.end());
    });
    lists.clear(next_slice_ - first_slice_);
  }
  const std::size_t count = slice_packets_.size();
  slice_packets_.resize(count + kPrefetchDistance);
  const TimeNs slice_start_ns = next_slice_++ << slice_bits_;

  const auto is_empty = [&](const SliceLists& lists) {
    return lists.is_empty(next_slice_ - first_slice_);
  };
  while (next_slice_ < end_slice_ && std::ranges::all_of(slices_, is_empty)) ++next_slice_;
  next_time_ns_ = next_slice_ < end_slice_ ? next_slice_ << slice_bits_ : next_undrawn_ns_;
  for (const SliceLists& lists : slices_) {
    if (next_slice_ == end_slice_) break;
    lists.for_each_chunk(next_slice_ - first_slice_, [](auto chunk, const DrawnPacket*) {
      prefetch_bytes(view_range_bytes(chunk));
    });
    // Each call loads one more link of the lists of the following slices.
    constexpr std::int64_t kLinkCount = 3;
    for (std::int64_t link = 0; link < kLinkCount && next_slice_ + kLinkCount < end_slice_; ++link)
      lists.prefetch_link(next_slice_ - first_slice_ + kLinkCount - link, link);
  }
  create_packets(std::span(slice_packets_).first(count), slice_start_ns);
}

bool PacketSources::schedule_ahead(TimeNs clock_ns) {
  constexpr TimeNs kMaxLeadSlices = 3;
  if (next_slice_ == end_slice_ || next_slice_ >= (clock_ns >> slice_bits_) + kMaxLeadSlices)
    return false;
  schedule_next_slice();
  return true;
}

void PacketSources::rewind_sources(TimeNs time_ns) {
  for (SliceLists& lists : slices_) {
    for (std::size_t slice = 0; slice < lists.get_list_count(); ++slice) lists.clear(slice);
  }
  next_slice_ = end_slice_;
  // An interval may be drawn before the clock reaches it.
  const bool is_within_interval =
      interval_arrivals_.size() == arrivals_.size() && interval_start_ns_ <= time_ns;
  arrivals_ = is_within_interval ? interval_arrivals_ : initial_arrivals_;
  for (std::size_t source = 0; source < arrivals_.size(); ++source) {
    ArrivalState& arrival = arrivals_[source];
    skip_arrivals(model_.scenario, arrival, time_ns);
    prototypes_[source].key = make_packet_key(arrival.flow, 2 * arrival.packet_count);
  }
}

void PacketSources::record_created_packets() const {
  for (std::size_t index = 0; index < arrivals_.size(); ++index) {
    const std::uint64_t created =
        arrivals_[index].packet_count - initial_arrivals_[index].packet_count;
    if (created == 0) continue;
    const FlowId flow = arrivals_[index].flow;
    recorder_.record_creations(flow, model_.find_traffic_table(flow), 0, created);
  }
}

void PacketSources::save_site(NodeId site, std::span<ArrivalState> states,
                              SnapshotWriter& writer) const {
  if (!units_.get_map().is_divided(site)) {
    std::ranges::sort(states, {}, &ArrivalState::flow);
    return writer.write_record(site, SnapshotKind::kPacketSources,
                               [&](Bytes& payload) { payload.append(view_range_bytes(states)); });
  }
  for (const ArrivalState& state : states) {
    writer.write_record(site, SnapshotKind::kSinglePacketSource, [&](Bytes& payload) {
      append_value<std::uint32_t>(payload, 2 * state.flow);
      append_value(payload, state);
    });
  }
}

void PacketSources::save_snapshots(SnapshotWriter& writer, const KeepsSite& keeps_site) {
  std::size_t first = 0;
  std::size_t kept_count = 0;
  std::map<NodeId, std::vector<ArrivalState>> scattered_sites;
  for (const auto& [site, count] : std::exchange(sites_, {})) {
    const auto states = std::span(arrivals_).subspan(first, count);
    if (count < model_.sources[site].size()) {
      std::ranges::copy(states, std::back_inserter(scattered_sites[site]));
    } else if (!units_.get_map().is_divided(site) && keeps_site(site)) {
      sites_.emplace_back(site, count);
      for (std::size_t offset = 0; kept_count < first && offset < count; ++offset) {
        arrivals_[kept_count + offset] = arrivals_[first + offset];
        prototypes_[kept_count + offset] = prototypes_[first + offset];
      }
      kept_count += count;
    } else {
      save_site(site, states, writer);
    }
    first += count;
  }
  for (auto& [site, states] : scattered_sites) save_site(site, states, writer);
  arrivals_.resize(kept_count);
  prototypes_.resize(kept_count);
}

}  // namespace orbitwarp
