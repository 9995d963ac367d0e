// Joins the saved packets with their hops. A task follows a range of flows through all epochs, so
// a path that crosses a boundary stays in one task.
#include <map>
#include <mutex>

#include "base/parallel.h"
#include "results/trace/record_hash.h"
#include "tools/verify/path_checker.h"

namespace orbitwarp {
namespace {

/// Each task reads all links, so there are more tasks than threads only if each has this many rows.
constexpr std::uint64_t kRowsPerTask = 16 << 20;
constexpr std::uint64_t kMaxTasksPerThread = 4;

/// Sums over saved records. They are complete where the sampling keeps every packet.
struct EpochSums {
  std::uint64_t hop_count = 0;
  std::uint64_t hop_digest = 0;
  std::uint64_t packet_count = 0;
  std::uint64_t packet_digest = 0;
  /// Of the hops that were sent in the epoch.
  std::uint64_t link_bytes_hash = 0;
  /// By sender and receiver. Takes the place of that hash for links that may count control packets.
  std::map<std::pair<NodeId, NodeId>, std::uint64_t> router_link_bytes;
};

/// The links between nodes below the result count control packets, which have no hop records.
NodeId get_control_node_limit(const VerificationContext& context) {
  const bool counts_control_bytes =
      context.reader.get_manifest().model_version >= 5 &&
      context.statistics.sum_epochs(0, context.reader.get_epoch_count()).control_bytes > 0;
  return counts_control_bytes ? context.scenario.get_router_count() : 0;
}

struct SharedSums {
  std::vector<EpochSums> epochs;
  std::mutex mutex;

  void add_to_epoch(Epoch epoch, const EpochSums& addend) {
    const std::scoped_lock lock(mutex);
    EpochSums& sums = epochs[epoch];
    sums.hop_count += addend.hop_count;
    sums.hop_digest += addend.hop_digest;
    sums.packet_count += addend.packet_count;
    sums.packet_digest += addend.packet_digest;
    sums.link_bytes_hash += addend.link_bytes_hash;
    for (const auto& [ends, bytes] : addend.router_link_bytes)
      sums.router_link_bytes[ends] += bytes;
  }
};

/// Linear in `size_bytes`, so the sum over hops equals the sum over the links' counters.
std::uint64_t hash_link_bytes(NodeId from_node, NodeId to_node, std::uint64_t size_bytes) {
  return (hash_words(from_node, to_node, 0, 0, 0, 0) | 1) * size_bytes;
}

class FlowRangeVerifier {
 public:
  FlowRangeVerifier(const VerificationContext& context, FlowRange flows, SharedSums& sums)
      : context_(context), flows_(flows), sums_(sums), end_counts_(flows.end - flows.first) {}

  void verify_epochs() {
    for (epoch_ = 0; epoch_ < sums_.epochs.size(); ++epoch_) verify_epoch();
    if (context_.scenario.output.packet_sample != 1) return;
    for (FlowId flow = flows_.first; flow < flows_.end; ++flow) {
      const FlowStatistics& expected = context_.statistics.flows[flow];
      const EndCounts& saved = end_counts_[flow - flows_.first];
      check_equal(saved.delivered, expected.count_deliveries(), "saved deliveries of flow {}",
                  flow);
      check_equal(saved.dropped, expected.packets_dropped, "saved drops of flow {}", flow);
    }
  }

 private:
  using PacketKey = std::pair<FlowId, PacketId>;
  static constexpr PacketKey kEndKey{std::numeric_limits<FlowId>::max(), 0};

  struct EndCounts {
    std::uint64_t delivered = 0;
    std::uint64_t dropped = 0;
  };

  static PacketKey get_key(const auto& cursor) {
    return cursor.has_row() ? PacketKey(cursor.get_row().flow, cursor.get_row().packet) : kEndKey;
  }

  void verify_epoch() {
    checker_.begin_epoch(epoch_, has_hops_);
    hop_sampler_ = make_hop_sampler(context_.scenario, epoch_);
    packet_sampler_ = make_packet_sampler(context_.scenario, epoch_);
    auto hops = context_.reader.read_rows<HopRecord>({epoch_, epoch_ + 1}, flows_);
    auto packets = context_.reader.read_rows<PacketRecord>({epoch_, epoch_ + 1}, flows_);
    for (PacketKey key = std::min(get_key(hops), get_key(packets)); key != kEndKey;) {
      verify_packet(key, hops, packets);
      const PacketKey previous_key = std::exchange(key, std::min(get_key(hops), get_key(packets)));
      if (key <= previous_key) {
        throw Error("packet {} of flow {} is repeated or out of order", key.second, key.first);
      }
    }
    sums_.add_to_epoch(epoch_, std::exchange(epoch_sums_, {}));
  }

  void verify_packet(PacketKey key, RowCursor<HopRecord>& hops, RowCursor<PacketRecord>& packets) {
    const auto [flow, packet] = key;
    const bool saves_hops = hop_sampler_.is_sampled(flow, packet);
    const bool saves_end = packet_sampler_.is_sampled(flow, packet);
    const bool has_end = get_key(packets) == key;
    if ((has_end && !saves_end) || (get_key(hops) == key && !saves_hops)) {
      throw Error("packet {} of flow {} is saved, but is not in the sample", packet, flow);
    }
    if (has_end) add_packet_end(packets.get_row());
    if (saves_hops && !has_all_hops(flow, packet)) {
      for (; get_key(hops) == key; hops.advance()) {
        ++epoch_sums_.hop_count;
        epoch_sums_.hop_digest += hash_record(hops.get_row());
      }
    } else if (saves_hops) {
      const PacketPath path = follow_path(key, hops);
      if (has_end) {
        checker_.check_path_end(packets.get_row(), path);
      } else if (path.last_hop.to_node !=
                 get_packet_destination(context_.scenario.flows[flow], packet)) {
        open_paths_.emplace(key, path);
      } else if (saves_end &&
                 path.last_hop.arrive_ns < context_.reader.get_manifest().committed_ns) {
        throw Error("packet {} of flow {} reached its destination, but has no record", packet,
                    flow);
      }
    }
    if (has_end) packets.advance();
  }

  /// False if the schedule may have left a part of the packet's path out of the sample.
  bool has_all_hops(FlowId flow, PacketId packet) const {
    return std::ranges::all_of(phase_hop_samplers_, [&](const PacketSampler& sampler) {
      return sampler.is_sampled(flow, packet);
    });
  }

  /// Empty without a schedule.
  std::vector<PacketSampler> list_phase_hop_samplers() const {
    const Scenario& scenario = context_.scenario;
    std::vector<PacketSampler> samplers;
    samplers.reserve(1 + scenario.schedule.hop_samples.size());
    for (const SamplePhase& phase : scenario.schedule.hop_samples)
      samplers.push_back(make_hop_sampler(scenario, phase.first_epoch));
    if (!samplers.empty()) samplers.push_back(make_hop_sampler(scenario, 0));
    return samplers;
  }

  PacketPath follow_path(PacketKey key, RowCursor<HopRecord>& hops) {
    PacketPath path;
    if (get_key(hops) != key || hops.get_row().hop > 0) {
      if (const auto open_path = open_paths_.extract(key)) path = open_path.mapped();
    }
    for (; get_key(hops) == key; hops.advance()) {
      const HopRecord& hop = hops.get_row();
      checker_.check_hop(hop, path);
      ++epoch_sums_.hop_count;
      epoch_sums_.hop_digest += hash_record(hop);
      if (const TimeNs epoch_ns = context_.scenario.epoch_ns; hop.send_ns < epoch_ * epoch_ns) {
        EpochSums addend;
        add_link_bytes(hop, addend);
        sums_.add_to_epoch(hop.send_ns / epoch_ns, addend);
      } else {
        add_link_bytes(hop, epoch_sums_);
      }
    }
    return path;
  }

  void add_link_bytes(const HopRecord& hop, EpochSums& sums) const {
    if (std::max(hop.from_node, hop.to_node) < control_node_limit_) {
      sums.router_link_bytes[{hop.from_node, hop.to_node}] += hop.size_bytes;
    } else {
      sums.link_bytes_hash += hash_link_bytes(hop.from_node, hop.to_node, hop.size_bytes);
    }
  }

  void add_packet_end(const PacketRecord& packet) {
    checker_.check_packet(packet);
    ++epoch_sums_.packet_count;
    epoch_sums_.packet_digest += hash_record(packet);
    EndCounts& counts = end_counts_[packet.flow - flows_.first];
    ++(packet.outcome == Outcome::kDelivered ? counts.delivered : counts.dropped);
  }

  const VerificationContext& context_;
  FlowRange flows_;
  SharedSums& sums_;
  PathChecker checker_{context_};
  PacketSampler hop_sampler_ = make_hop_sampler(context_.scenario, 0);
  const std::vector<PacketSampler> phase_hop_samplers_ = list_phase_hop_samplers();
  PacketSampler packet_sampler_ = make_packet_sampler(context_.scenario, 0);
  bool has_hops_ = hop_sampler_.may_sample_flows(flows_.first, flows_.end);
  /// Only a complete sample of the hops is compared with the links.
  NodeId control_node_limit_ =
      context_.scenario.output.hop_sample == 1 ? get_control_node_limit(context_) : 0;
  Epoch epoch_ = 0;
  EpochSums epoch_sums_;
  std::vector<EndCounts> end_counts_;
  /// Paths that have not reached their destination or a saved end.
  std::map<PacketKey, PacketPath> open_paths_;
};

/// A task with hops reads the links of every epoch.
unsigned choose_thread_count(const VerificationContext& context) {
  return context.scenario.output.hop_sample == 0
             ? context.thread_count
             : std::min(context.thread_count, context.reader.choose_link_thread_count());
}

/// Ranges that cover all flows, with similar numbers of packets.
std::vector<FlowRange> partition_flows(const VerificationContext& context) {
  const EpochStatistics totals = context.statistics.sum_epochs(0, context.reader.get_epoch_count());
  const auto count_saved = [](std::uint64_t count, std::uint64_t period) {
    return period == 0 ? 0 : count / period;
  };
  const OutputSettings& output = context.scenario.output;
  const std::uint64_t row_count = count_saved(totals.packets_created, output.packet_sample) +
                                  count_saved(totals.packet_events, output.hop_sample);
  const unsigned thread_count = choose_thread_count(context);
  const std::uint64_t task_count = std::clamp<std::uint64_t>(row_count / kRowsPerTask, thread_count,
                                                             kMaxTasksPerThread * thread_count);

  std::vector<FlowRange> ranges = {{0, 0}};
  std::uint64_t packet_count = 0;
  for (const FlowStatistics& flow : context.statistics.flows) {
    if (packet_count > totals.packets_created / task_count) {
      ranges.push_back({ranges.back().end, ranges.back().end});
      packet_count = 0;
    }
    ++ranges.back().end;
    packet_count += flow.packets_created;
  }
  return ranges;
}

/// Returns the bytes that the links have beyond those of the hops, which are control packets.
std::uint64_t verify_link_bytes(const VerificationContext& context, Epoch epoch,
                                const EpochSums& hops, NodeId control_node_limit) {
  std::uint64_t counters_hash = 0;
  std::uint64_t control_bytes = 0;
  bool has_deficit = false;
  const auto add_direction = [&](NodeId from_node, NodeId to_node, std::uint64_t bytes) {
    if (std::max(from_node, to_node) >= control_node_limit) {
      counters_hash += hash_link_bytes(from_node, to_node, bytes);
      return;
    }
    const auto entry = hops.router_link_bytes.find({from_node, to_node});
    const std::uint64_t hop_bytes = entry == hops.router_link_bytes.end() ? 0 : entry->second;
    has_deficit |= bytes < hop_bytes;
    control_bytes += bytes - hop_bytes;
  };
  for (const LinkRecord& link : context.reader.read_links(epoch)) {
    add_direction(link.node_a, link.node_b, link.counters[0].bytes);
    add_direction(link.node_b, link.node_a, link.counters[1].bytes);
  }
  if (has_deficit || counters_hash != hops.link_bytes_hash) {
    throw Error("the link bytes of epoch {} are not those of the hops sent in it", epoch);
  }
  return control_bytes;
}

void verify_epoch_sums(const VerificationContext& context, Epoch epoch, const EpochSums& sums) {
  const EpochStatistics& expected = context.statistics.epochs[epoch];
  const std::uint64_t ended_count = expected.packets_delivered + expected.packets_dropped;
  if (context.scenario.output.packet_sample == 1 || sums.packet_count >= ended_count) {
    check_equal(sums.packet_count, ended_count, "saved packets of epoch {}", epoch);
    check_equal(sums.packet_digest, expected.packet_digest, "packet digest of epoch {}", epoch);
  }
  if (context.scenario.output.hop_sample == 1 || sums.hop_count >= expected.packet_events) {
    check_equal(sums.hop_count, expected.packet_events, "saved hops of epoch {}", epoch);
    check_equal(sums.hop_digest, expected.hop_digest, "hop digest of epoch {}", epoch);
  }
}

}  // namespace

SavedRowCounts verify_packets_and_hops(const VerificationContext& context) {
  SharedSums sums{.epochs = std::vector<EpochSums>(context.reader.get_epoch_count())};
  const std::vector<FlowRange> ranges = partition_flows(context);
  run_in_parallel(ranges.size(), choose_thread_count(context),
                  [&](std::size_t task, unsigned /*thread_index*/) {
                    FlowRangeVerifier(context, ranges[task], sums).verify_epochs();
                  });

  // A hop that was sent later than this may not have arrived yet.
  const TimeNs complete_ns =
      context.reader.get_manifest().committed_ns - compute_max_propagation_ns(context);
  SavedRowCounts saved;
  const NodeId control_node_limit = get_control_node_limit(context);
  std::uint64_t created_control_bytes = 0;
  std::uint64_t sent_control_bytes = 0;
  for (Epoch epoch = 0; epoch < sums.epochs.size(); ++epoch) {
    const EpochSums& epoch_sums = sums.epochs[epoch];
    verify_epoch_sums(context, epoch, epoch_sums);
    if (context.scenario.output.hop_sample == 1 &&
        context.scenario.get_boundary_ns(epoch + 1) <= complete_ns) {
      created_control_bytes += context.statistics.epochs[epoch].control_bytes;
      sent_control_bytes += verify_link_bytes(context, epoch, epoch_sums, control_node_limit);
      if (sent_control_bytes > created_control_bytes) {
        throw Error(
            "up to epoch {}, the link bytes exceed those of the hops by {}, but the control "
            "packets have only {} bytes",
            epoch, sent_control_bytes, created_control_bytes);
      }
    }
    saved.hops += epoch_sums.hop_count;
    saved.packets += epoch_sums.packet_count;
  }
  return saved;
}

}  // namespace orbitwarp
