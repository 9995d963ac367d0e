#include "tools/explain/explain.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "base/parallel.h"
#include "model/scenario/model_changes.h"
#include "tools/explain/access_load.h"
#include "tools/explain/drop_locations.h"
#include "tools/explain/flow_waits.h"
#include "tools/explain/worst_interval.h"
#include "tools/export/export.h"
#include "tools/export/node_names.h"

namespace orbitwarp {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;
constexpr std::size_t kMaxNamedTerminals = 3;

struct FlowCounts {
  std::uint64_t created = 0;
  std::uint64_t delivered = 0;
  std::uint64_t dropped = 0;
};

class Explainer {
 public:
  Explainer(const RunSnapshot& run, const ExplainOptions& options)
      : run_(run), reader_(run.reader), options_(options), statistics_(run.statistics) {}

  Json encode_explanation() && {
    if (epochs_.first >= epochs_.end && (options_.from_ns > 0 || options_.to_ns < kInfiniteTime)) {
      if (const std::optional<ReplayFilter>& replay = reader_.get_replay_filter()) {
        throw InputError("--from-s and --to-s select none of the replayed time from {} s to {} s",
                         replay->from_ns / 1e9, replay->to_ns / 1e9);
      }
      throw InputError("--from-s and --to-s select none of the {} s that the run has committed",
                       reader_.get_manifest().committed_ns / 1e9);
    }
    if (is_interval()) count_saved_packets();
    add_totals();
    add_drops();
    if (options_.flow) {
      add_flow_waits(*options_.flow);
    } else {
      add_transmitters();
      add_lossiest_flows();
    }
    json_["worst_interval"] = nullptr;
    if (const auto interval = find_worst_interval(run_, epochs_, options_.flow))
      json_["worst_interval"] = {{"from_ns", interval->from_ns}, {"to_ns", interval->to_ns}};
    json_["notes"] = notes_;
    return std::move(json_);
  }

 private:
  /// An array of `encode(entry)` for the first entries.
  Json encode_top(const auto& entries, auto encode) const {
    Json array = Json::array();
    for (std::size_t i = 0; i < std::min(entries.size(), options_.max_entry_count); ++i) {
      array.push_back(encode(entries[i]));
    }
    return array;
  }

  Json encode_node(NodeId node) const {
    return {{"node", node}, {"label", format_node(catalog_, node)}};
  }

  Json encode_transmitter(TransmitterId id) const {
    return {{"from_node", id.from_node},
            {"to_node", id.to_node == kNoNode ? Json() : Json(id.to_node)},
            {"cell", id.cell == kNoCell ? Json() : Json(id.cell)},
            {"label", format_transmitter(catalog_, id)}};
  }

  /// The terminals to which `downlink` sent bytes, the busiest first.
  std::vector<NodeId> list_served_terminals(std::vector<LinkRecord> links,
                                            TransmitterId downlink) const {
    std::erase_if(links, [&](const LinkRecord& link) {
      return link.counters[0].bytes == 0 ||
             get_transmitter_id(catalog_, link, link.node_a) != downlink;
    });
    std::ranges::stable_sort(links, std::greater(),
                             [](const LinkRecord& link) { return link.counters[0].bytes; });
    std::vector<NodeId> terminals(links.size());
    std::ranges::transform(links, terminals.begin(), &LinkRecord::node_b);
    return terminals;
  }

  /// The load of all traffic on a transmitter in `epoch`. Null if there was none, or the epoch is
  /// partial.
  Json encode_load(TransmitterId id, Epoch epoch) const {
    if (epoch >= reader_.get_complete_epoch_count()) return {};
    std::vector<LinkRecord> links = reader_.read_links(epoch);
    const Json access_load = encode_access_load(scenario_, epoch, links, id);
    std::erase_if(links, [&](const LinkRecord& link) {
      return link.node_a != id.from_node &&
             (link.node_b != id.from_node || link.node_a != id.to_node);
    });
    const std::vector records = list_transmitters(catalog_, epoch, links);
    const auto record = std::ranges::find(records, id, &TransmitterRecord::id);
    if (record == records.end()) return {};
    Json json = {{"start_ns", catalog_.get_boundary_ns(epoch)},
                 {"end_ns", catalog_.get_boundary_ns(epoch + 1)},
                 {"rate_bps", record->rate_bps},
                 {"utilization", record->utilization}};
    json.update(access_load);
    if (id.to_node != kNoNode) return json;
    const std::vector<NodeId> terminals = list_served_terminals(links, id);
    json["terminal_count"] = terminals.size();
    for (std::size_t i = 0; i < std::min(terminals.size(), kMaxNamedTerminals); ++i) {
      json["busiest_terminals"].push_back(encode_node(terminals[i]));
    }
    return json;
  }

  Json encode_flow(FlowId id) const {
    const Flow& flow = catalog_.flows[id];
    const FlowCounts counts = get_flow_counts(id);
    return {{"flow", id},
            {"traffic", catalog_.traffic[flow.table].name},
            {"source", encode_node(flow.source)},
            {"destination", encode_node(flow.destination)},
            {"packets_created", counts.created},
            {"packets_delivered", counts.delivered},
            {"packets_dropped", counts.dropped}};
  }

  FlowCounts get_flow_counts(FlowId flow) const {
    if (is_interval()) return saved_counts_[flow];
    const FlowStatistics& counts = statistics_.flows[flow];
    return {counts.packets_created, counts.count_deliveries(), counts.packets_dropped};
  }
  std::uint64_t count_flow_drops(FlowId flow) const { return get_flow_counts(flow).dropped; }
  bool is_replay() const { return reader_.get_replay_filter().has_value(); }
  bool is_interval() const {
    return is_replay() || epochs_.end - epochs_.first < reader_.get_epoch_count();
  }

  /// The statistics of a flow cover the whole run, so an interval counts its saved packets.
  void count_saved_packets() {
    saved_counts_.resize(catalog_.flows.size());
    run_in_parallel(
        epochs_.end - epochs_.first, count_available_cores(), [&](Epoch index, unsigned) {
          const Epoch epoch = epochs_.first + index;
          auto rows = reader_.read_rows<PacketRecord>({epoch, epoch + 1}, filter_.get_flows());
          for (; rows.has_row(); rows.advance()) {
            FlowCounts& counts = saved_counts_[rows.get_row().flow];
            const bool is_delivered = rows.get_row().outcome == Outcome::kDelivered;
            ++std::atomic_ref(counts.created);
            ++std::atomic_ref(is_delivered ? counts.delivered : counts.dropped);
          }
        });
    notes_.emplace_back(
        "In an interval, the counts of a flow and the drops by reason cover the saved packets that "
        "ended in it.");
  }

  EpochStatistics sum_saved_counts() const {
    EpochStatistics sums;
    for (const FlowCounts& counts : saved_counts_) {
      sums.packets_created += counts.created;
      sums.packets_delivered += counts.delivered;
      sums.packets_dropped += counts.dropped;
    }
    return sums;
  }

  Json encode_drops(const DropLocation& location, const DropTotals& totals) const {
    const auto& transmitter = location.transmitter;
    const bool has_load = transmitter && is_queue_drop(location.reason);
    return {
        {"reason", kOutcomeNames[static_cast<std::size_t>(location.reason)]},
        {"packets", totals.packet_count},
        {"first_ns", totals.first_ns},
        {"last_ns", totals.last_ns},
        {"is_reverse", location.is_reverse},
        {"node", encode_node(location.node)},
        {"transmitter", transmitter ? encode_transmitter(*transmitter) : Json()},
        {"is_ambiguous", !transmitter && is_transmitter_drop(location.reason)},
        {"inferred_packets", totals.inferred_count},
        {"unlinked_site", location.unlinked_site ? encode_node(*location.unlinked_site) : Json()},
        {"downtime", location.downtime ? Json(downtimes_.format_key(*location.downtime)) : Json()},
        {"load",
         has_load ? encode_load(*transmitter, totals.first_ns / catalog_.epoch_ns) : Json()}};
  }

  std::string format_rerun_advice() const {
    return options_.flow
               ? fmt::format(
                     "Replay an interval, or run again with --set 'output.trace_flows=[{}]' to "
                     "save all.",
                     *options_.flow)
               : "Replay an interval, or run again with --set output.packet_sample=1 to save all.";
  }

  void add_totals() {
    const Manifest& manifest = reader_.get_manifest();
    json_ = {{"format_version", kFormatVersion}, {"simulated_ns", manifest.committed_ns}};
    if (manifest.committed_ns < manifest.duration_ns) {
      notes_.emplace_back("The run is unfinished, so this covers only its committed time.");
    }
    if (is_interval()) {
      json_["from_ns"] = catalog_.get_boundary_ns(epochs_.first);
      json_["to_ns"] = reader_.get_saved_boundary_ns(epochs_.end);
    }
    if (const std::optional<ReplayFilter>& replay = reader_.get_replay_filter()) {
      json_["from_ns"] = std::max(json_["from_ns"].get<TimeNs>(), replay->from_ns);
      json_["to_ns"] = std::min(json_["to_ns"].get<TimeNs>(), replay->to_ns);
      notes_.emplace_back(
          "This is a replay. Its packets are those of its interval and filters, but the "
          "transmitters cover all traffic of whole epochs.");
    }
    if (options_.flow) return json_.update(encode_flow(*options_.flow));
    const EpochStatistics sums =
        is_replay() ? sum_saved_counts() : statistics_.sum_epochs(epochs_.first, epochs_.end);
    json_["packets_created"] = sums.packets_created;
    json_["packets_delivered"] = sums.packets_delivered;
    json_["packets_dropped"] = sums.packets_dropped;
  }

  /// The catalog has no failures or outages, so they come from the inputs.
  Scenario load_scenario_with_downtimes() const {
    const std::filesystem::path input_directory = reader_.get_run_directory() / kInputDirectoryName;
    if (!exists(input_directory)) return {};
    return load_stored_inputs(input_directory, reader_.get_manifest().model_version).scenario;
  }

  Json encode_downtime(DowntimeId id, std::uint64_t packet_count) const {
    const Downtime& table = downtimes_.get_table(id);
    const TimeNs committed_ns = reader_.get_manifest().committed_ns;
    const TimeNs start_ns =
        table.start_ns < committed_ns ? table.start_ns : downtimes_.get_effective_start_ns(id);
    return {{"table", downtimes_.format_key(id)},
            {"packets", packet_count},
            {"start_ns", start_ns},
            {"stop_ns", std::min(table.stop_ns, committed_ns)},
            {"node_count", table.nodes.size()},
            {"link_count", table.links.size()},
            {"laser_fraction", table.laser_fraction}};
  }

  /// Lists the tables that have started, those with the most drops first.
  void add_downtimes(std::span<const std::pair<DropLocation, DropTotals>> drops) {
    std::vector<std::uint64_t> packet_counts(downtimes_.count_tables());
    for (const auto& [location, totals] : drops) {
      if (location.downtime) packet_counts[*location.downtime] += totals.packet_count;
    }
    std::vector<DowntimeId> ids;
    for (DowntimeId id = 0; id < packet_counts.size(); ++id) {
      if (downtimes_.get_effective_start_ns(id) < reader_.get_saved_boundary_ns(epochs_.end))
        ids.push_back(id);
    }
    std::ranges::stable_sort(ids, std::greater(), [&](DowntimeId id) { return packet_counts[id]; });
    json_["downtimes"] =
        encode_top(ids, [&](DowntimeId id) { return encode_downtime(id, packet_counts[id]); });
  }

  void add_drops() {
    const std::vector drops = locate_drops(reader_, epochs_, filter_.get_flows(), downtimes_);
    TableCounts::DropCounts reason_counts{};
    std::uint64_t saved_count = 0;
    for (const auto& [location, totals] : drops) {
      reason_counts[TableCounts::get_drop_index(static_cast<std::size_t>(location.reason))] +=
          totals.packet_count;
      saved_count += totals.packet_count;
    }
    if (!options_.flow && !is_interval()) reason_counts = count_all_drops_by_reason();
    json_["drops_by_reason"] = Json::object();
    for (std::size_t outcome = 1; outcome < kOutcomeNames.size(); ++outcome) {
      if (const std::uint64_t count = reason_counts[TableCounts::get_drop_index(outcome)])
        json_["drops_by_reason"][std::string(kOutcomeNames[outcome])] = count;
    }
    json_["saved_drops"] = saved_count;
    add_downtimes(drops);
    json_["drop_locations"] = encode_top(
        drops, [&](const auto& entry) { return encode_drops(entry.first, entry.second); });
    if (const std::uint64_t drop_count = json_["packets_dropped"]; saved_count < drop_count) {
      notes_.push_back(
          fmt::format("The {} cover the {} of {} dropped packets that have a record "
                      "(output.packet_sample = {}). {}",
                      options_.flow ? "reasons and locations" : "locations", saved_count,
                      drop_count, catalog_.output.packet_sample, format_rerun_advice()));
    }
  }

  TableCounts::DropCounts count_all_drops_by_reason() const {
    TableCounts total;
    for (const TableStatistics& table : statistics_.tables) total.merge(table.counts);
    return total.packets_dropped;
  }

  void add_flow_waits(FlowId flow) {
    const FlowWaits sums = sum_flow_waits(reader_, scenario_, flow, epochs_);
    json_["saved_hops"] = sums.hop_count;
    json_["hop_time_ns"] = {{"propagation", sums.propagation_ns},
                            {"serialization", sums.serialization_ns},
                            {"queueing", sums.queueing_ns},
                            {"held", sums.held_ns}};
    json_["waits"] = encode_top(sums.waits, [&](const WaitTotals& wait) -> Json {
      const Epoch epoch = wait.max_start_ns / catalog_.epoch_ns;
      return {{"transmitter", encode_transmitter(wait.transmitter)},
              {"kind", wait.is_held ? "held" : "queueing"},
              {"is_reverse", wait.is_reverse},
              {"packets", wait.packet_count},
              {"sum_ns", wait.sum_ns},
              {"max_ns", wait.max_ns},
              {"max_start_ns", wait.max_start_ns},
              {"load", wait.is_held ? Json() : encode_load(wait.transmitter, epoch)}};
    });
    if (is_replay()) return;
    if (sums.unknown_hold_count > 0) {
      notes_.push_back(fmt::format(
          "The held time omits {} packets that were held at their source and have no packet record "
          "(output.packet_sample = {}). {}",
          sums.unknown_hold_count, catalog_.output.packet_sample,
          catalog_.output.packet_sample == 1 ||
                  std::ranges::binary_search(scenario_.output.trace_flows, flow)
              ? "They are still in flight."
              : format_rerun_advice()));
    }
    const std::uint64_t delivery_count = get_flow_counts(flow).delivered;
    if (sums.delivery_count >= delivery_count) return;
    notes_.push_back(fmt::format(
        "The waits cover the {} of {} delivered packets that have hop records (output.hop_sample = "
        "{}). {}",
        sums.delivery_count, delivery_count, catalog_.output.hop_sample, format_rerun_advice()));
  }

  void add_transmitters() {
    std::vector<TransmitterTotals> queues =
        rank_transmitters(reader_, reader_.choose_link_thread_count(), epochs_);
    const std::span dropping(queues.begin(),
                             std::ranges::find(queues, 0U, &TransmitterTotals::drops));
    json_["dropping_transmitters"] = encode_top(dropping, [&](const TransmitterTotals& totals) {
      return Json{{"transmitter", encode_transmitter(totals.id)},
                  {"drops", totals.drops},
                  {"start_ns", catalog_.get_boundary_ns(totals.drop_epochs.first)},
                  {"end_ns", reader_.get_saved_boundary_ns(totals.drop_epochs.end)},
                  {"load", encode_load(totals.id, totals.peak_epoch)}};
    });
    std::erase_if(queues, [](const TransmitterTotals& totals) { return totals.max_queue_ns == 0; });
    std::ranges::stable_sort(queues, std::greater(), &TransmitterTotals::max_queue_ns);
    json_["longest_queues"] = encode_top(queues, [&](const TransmitterTotals& totals) {
      return Json{{"transmitter", encode_transmitter(totals.id)},
                  {"max_queue_ns", totals.max_queue_ns},
                  {"load", encode_load(totals.id, totals.max_queue_epoch)}};
    });
  }

  void add_lossiest_flows() {
    std::vector<FlowId> flows;
    for (FlowId flow = 0; flow < catalog_.flows.size(); ++flow) {
      if (count_flow_drops(flow) > 0) flows.push_back(flow);
    }
    std::ranges::stable_sort(flows, std::greater(),
                             [&](FlowId flow) { return count_flow_drops(flow); });
    json_["flows"] = encode_top(flows, [&](FlowId flow) { return encode_flow(flow); });
  }

  const RunSnapshot& run_;
  const RunReader& reader_;
  const ExplainOptions& options_;
  const Scenario& catalog_ = reader_.get_catalog();
  const Statistics& statistics_;
  const Scenario scenario_ = load_scenario_with_downtimes();
  const DowntimeIndex downtimes_{scenario_, reader_.get_manifest().model_version};
  const ExportFilter filter_ =
      ExportFilter{options_.from_ns, options_.to_ns, options_.flow}.restrict_to_replay(reader_);
  const EpochRange epochs_ = filter_.get_epochs(reader_);
  /// By flow, if is_interval.
  std::vector<FlowCounts> saved_counts_;
  Json json_;
  /// What the saved data does not cover.
  std::vector<std::string> notes_;
};

}  // namespace

Json explain_run(const RunSnapshot& run, const ExplainOptions& options) {
  if (options.flow) check_flow_option(run.reader.get_catalog(), *options.flow);
  return Explainer(run, options).encode_explanation();
}

}  // namespace orbitwarp
