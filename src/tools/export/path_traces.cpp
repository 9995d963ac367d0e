#include "tools/export/path_traces.h"

#include <cmath>

#include "base/errors.h"
#include "model/orbit/site_conditions.h"
#include "model/scenario/limits.h"
#include "model/scenario/link_failures.h"
#include "model/scenario/link_traces.h"
#include "model/scenario/model_changes.h"
#include "results/summary/link_utilization.h"
#include "tools/report/flow_paths.h"

namespace orbitwarp {
namespace {

constexpr TimeNs kDelayIntervalNs = 10 * kMillisecond;
constexpr std::size_t kFlushBytes = 1 << 16;

struct PathHop {
  NodeId sender = 0;
  NodeId receiver = 0;
  LinkRecord link;
  TimeNs setup_end_ns = 0;
  /// Those of the link and of its ends.
  std::vector<const Downtime*> failures;
};

/// One direction of a flow. Each query must be for the epoch of the last one, or a later epoch.
class FlowPath {
 public:
  FlowPath(const RunReader& reader, const ExportFilter& filter)
      : reader_(reader), flow_(filter.flow.value()), is_reverse_(filter.is_reverse) {}

  /// What the slowest link can send in the millisecond from `time_ns`.
  RateTrace::Work get_capacity(TimeNs time_ns) {
    select_epoch(time_ns);
    std::optional<RateTrace::Work> capacity;
    for (const PathHop& hop : hops_) {
      const RateTrace::Work work = get_hop_capacity(hop, time_ns);
      capacity = std::min(capacity.value_or(work), work);
    }
    return capacity.value_or(0);
  }

  /// Without queueing. Empty if there is no path.
  std::optional<TimeNs> find_delay_ns(TimeNs time_ns) {
    select_epoch(time_ns);
    if (hops_.empty()) return std::nullopt;
    TimeNs delay_ns = 0;
    for (const PathHop& hop : hops_) delay_ns += get_hop_delay_ns(hop, time_ns);
    return delay_ns;
  }

 private:
  void select_epoch(TimeNs time_ns) {
    const Epoch epoch = time_ns / scenario_.epoch_ns;
    if (std::exchange(epoch_, epoch) == epoch) return;
    conditions_.emplace(scenario_, ephemeris_, epoch);
    std::vector<NodeId> nodes = find_sampled_path(reader_, epoch, flow_, is_reverse_);
    if (nodes.empty()) {
      const Flow& flow = scenario_.flows[flow_];
      nodes = LinkGraph(reader_, ephemeris_, epoch, scenario_.get_relay_count(), {&flow_, 1})
                  .find_shortest_path(get_packet_source(flow, is_reverse_ ? 1 : 0),
                                      get_packet_destination(flow, is_reverse_ ? 1 : 0));
    }
    const std::vector links = reader_.read_links_without_counters(epoch);
    const std::vector previous_links =
        reader_.read_links_without_cells(epoch - std::min<Epoch>(epoch, 1));
    hops_.clear();
    for (std::size_t index = 1; index < nodes.size(); ++index) {
      const NodeId sender = nodes[index - 1];
      const NodeId receiver = nodes[index];
      const LinkRecord* const link = find_link_record(links, sender, receiver);
      if (link == nullptr)
        throw Error("epoch {} has no link from node {} to node {}", epoch, sender, receiver);
      const bool is_new = find_link_record(previous_links, sender, receiver) == nullptr;
      const LinkDirectionIndex direction = get_direction(sender, receiver);
      const TimeNs usable_offset_ns =
          link->attributes.is_backup
              ? link->attributes.takeover_ns +
                    draw_backup_setup_lengths(scenario_, link->node_b, epoch)[direction]
              : conditions_->describe_link(link->node_a, link->node_b, is_new).setup_ns[direction];
      hops_.push_back({sender, receiver, *link, epoch * scenario_.epoch_ns + usable_offset_ns,
                       list_failures(*link)});
    }
  }

  std::vector<const Downtime*> list_failures(const LinkEnds& link) const {
    std::vector failures = link_failures_.list_failures(link.node_a, link.node_b);
    for (const Downtime& failure : scenario_.failures) {
      if (std::ranges::binary_search(failure.nodes, link.node_a) ||
          std::ranges::binary_search(failure.nodes, link.node_b))
        failures.push_back(&failure);
    }
    return failures;
  }

  const FrameSchedule* find_schedule(const PathHop& hop) const {
    const LinkDirectionIndex direction = get_direction(hop.sender, hop.receiver);
    const auto& schedule = scenario_.terminals.access.directions[direction].schedule;
    const bool applies = hop.link.node_b >= scenario_.get_router_count() &&
                         !hop.link.attributes.is_secondary &&
                         !hop.link.attributes.has_rate_trace[direction];
    return schedule && applies ? &*schedule : nullptr;
  }

  RateTrace::Work get_hop_capacity(const PathHop& hop, TimeNs time_ns) const {
    const auto is_active = [&](const Downtime* failure) {
      return failure->start_ns <= time_ns && time_ns < failure->stop_ns;
    };
    if (time_ns < hop.setup_end_ns || std::ranges::any_of(hop.failures, is_active)) return 0;
    const LinkDirectionIndex direction = get_direction(hop.sender, hop.receiver);
    const NodeId site = hop.link.node_b;
    LinkAttributes attributes = hop.link.attributes;
    if (attributes.has_rate_trace[direction]) {
      const RateTrace& trace = *scenario_.find_traces(site)->rates[direction];
      return trace.get_work(time_ns + kMillisecond) - trace.get_work(time_ns);
    }
    if (hop.link.node_a < scenario_.get_satellite_count() &&
        site >= scenario_.get_satellite_count())
      attributes.condition_ppm[direction] =
          conditions_.value().get_rate_ppm(site, direction, time_ns);
    std::int64_t nominal_bps = get_nominal_rate_bps(scenario_, hop.link, hop.sender);
    if (const FrameSchedule* schedule = find_schedule(hop);
        schedule != nullptr && schedule->limit_bps)
      nominal_bps = std::min(nominal_bps, get_limit_bps(scenario_, direction, hop.link.cell_bps));
    return RateTrace::Work{attributes.scale_rate(nominal_bps, direction)} * kMillisecond;
  }

  TimeNs get_hop_delay_ns(const PathHop& hop, TimeNs time_ns) const {
    if (const TerrestrialLink* link = scenario_.find_terrestrial_link(hop.sender, hop.receiver))
      return link->delay_ns;
    const FrameSchedule* const schedule = find_schedule(hop);
    return (schedule == nullptr ? 0 : schedule->frame_ns / 2 + schedule->grant_delay_ns) +
           apply_delay_trace(scenario_, hop.sender, hop.receiver, time_ns,
                             ephemeris_.get_delay_ns(hop.sender, hop.receiver, time_ns) +
                                 scenario_.get_access_delay_ns(hop.link.node_b));
  }

  const RunReader& reader_;
  FlowId flow_;
  bool is_reverse_;
  const Scenario scenario_ = load_stored_inputs(reader_.get_run_directory() / kInputDirectoryName,
                                                reader_.get_manifest().model_version)
                                 .scenario;
  Ephemeris ephemeris_{scenario_};
  LinkFailures link_failures_{scenario_};
  std::optional<Epoch> epoch_;
  std::optional<SiteConditions> conditions_;
  std::vector<PathHop> hops_;
};

class LineWriter {
 public:
  explicit LineWriter(const ByteSink& sink) : sink_(sink) {}

  void write_lines(std::int64_t value, std::int64_t count) {
    const std::string line = fmt::format("{}\n", value);
    for (; count > 0; --count) {
      text_ += line;
      if (text_.size() >= kFlushBytes) flush();
    }
  }
  void flush() { sink_(std::exchange(text_, {})); }

 private:
  const ByteSink& sink_;
  Bytes text_;
};

TimeNs get_end_ns(const RunReader& reader, const ExportFilter& filter) {
  const TimeNs end_ns = std::min(filter.to_ns, reader.get_manifest().committed_ns);
  if (end_ns - filter.from_ns >= kMillisecond) return end_ns;
  throw InputError("the trace from {} s to {} s would be shorter than 1 ms", filter.from_ns / 1e9,
                   end_ns / 1e9);
}

}  // namespace

void write_rate_trace(const RunReader& reader, const ExportFilter& filter, const ByteSink& sink) {
  const RateTrace::Work packet_work = RateTrace::convert_to_work(kMahimahiPacketBytes);
  const TimeNs period_ms = (get_end_ns(reader, filter) - filter.from_ns) / kMillisecond;
  FlowPath path(reader, filter);
  LineWriter writer(sink);
  RateTrace::Work work = 0;
  for (TimeNs time_ms = 1; time_ms <= period_ms; ++time_ms) {
    work += path.get_capacity(filter.from_ns + (time_ms - 1) * kMillisecond);
    // The last line gives the period.
    writer.write_lines(time_ms,
                       std::max<std::int64_t>(work / packet_work, time_ms == period_ms ? 1 : 0));
    work %= packet_work;
  }
  writer.flush();
}

void write_delay_trace(const RunReader& reader, const ExportFilter& filter, const ByteSink& sink) {
  const TimeNs end_ns = get_end_ns(reader, filter);
  FlowPath path(reader, filter);
  LineWriter writer(sink);
  TimeNs delay_ns = 0;
  for (TimeNs time_ns = filter.from_ns; time_ns < end_ns; time_ns += kDelayIntervalNs) {
    delay_ns = path.find_delay_ns(time_ns).value_or(delay_ns);
    writer.write_lines(std::llround(delay_ns / 1e6), 1);
  }
  writer.flush();
}

}  // namespace orbitwarp
