#include "tools/export/transmitters.h"

#include <tsl/robin_map.h>

#include <algorithm>
#include <tuple>

#include "results/summary/link_utilization.h"
#include "results/trace/record_hash.h"
#include "tools/export/node_names.h"

namespace orbitwarp {
namespace {

struct TransmitterHash {
  std::size_t operator()(TransmitterId id) const {
    return hash_words(id.from_node, id.to_node, id.cell, 0, 0, 0);
  }
};

/// Calls `visit(record)` for each link direction with traffic. The counters are those of the
/// direction, and the other fields those of its transmitter.
void visit_link_directions(const Scenario& catalog, Epoch epoch, std::span<const LinkRecord> links,
                           auto visit) {
  const std::vector utilizations = compute_link_utilizations(catalog, epoch, links);
  for (std::size_t index = 0; index < utilizations.size(); ++index) {
    const LinkRecord& link = links[index / 2];
    const LinkCounters& counters = link.counters[index % 2];
    if (counters.bytes == 0 && counters.drops == 0 && counters.max_queue_ns == 0) continue;
    const NodeId from_node = index % 2 == 0 ? link.node_a : link.node_b;
    const TransmitterId id = get_transmitter_id(catalog, link, from_node);
    const std::uint32_t rate_ppm =
        id.to_node == kNoNode ? kNominalRatePpm : link.attributes.rate_ppm;
    visit(TransmitterRecord{
        id, scale_rate_bps(get_nominal_rate_bps(catalog, link, from_node), rate_ppm), counters,
        utilizations[index]});
  }
}

void add_record(const TransmitterRecord& record, Epoch epoch, TransmitterTotals& totals) {
  if (record.counters.drops > 0) {
    totals.drop_epochs = {totals.drops == 0 ? epoch : totals.drop_epochs.first, epoch + 1};
    totals.drops += record.counters.drops;
  }
  if (record.counters.max_queue_ns > totals.max_queue_ns) {
    totals.max_queue_ns = record.counters.max_queue_ns;
    totals.max_queue_epoch = epoch;
  }
  if (record.utilization > totals.peak_utilization || totals.rate_bps == 0) {
    totals.peak_utilization = record.utilization;
    totals.peak_epoch = epoch;
    totals.rate_bps = record.rate_bps;
  }
}

}  // namespace

TransmitterId get_transmitter_id(const Scenario& catalog, const LinkRecord& link, NodeId sender) {
  if (sender == link.node_b) return {sender, link.node_a};
  if (link.node_b < catalog.get_router_count()) return {sender, link.node_b};
  return {sender, kNoNode, link.cell};
}

std::string format_transmitter(const Scenario& catalog, TransmitterId id) {
  if (id.cell != kNoCell)
    return format_node(catalog, id.from_node) + " downlink to cell " + std::to_string(id.cell);
  return format_node(catalog, id.from_node) +
         (id.to_node == kNoNode ? " shared downlink" : " -> " + format_node(catalog, id.to_node));
}

std::vector<TransmitterRecord> list_transmitters(const Scenario& catalog, Epoch epoch,
                                                 std::span<const LinkRecord> links) {
  std::vector<TransmitterRecord> directions;
  visit_link_directions(catalog, epoch, links,
                        [&](const TransmitterRecord& record) { directions.push_back(record); });
  std::ranges::sort(directions, {}, &TransmitterRecord::id);
  std::vector<TransmitterRecord> transmitters;
  for (const TransmitterRecord& direction : directions) {
    if (transmitters.empty() || transmitters.back().id != direction.id) {
      transmitters.push_back(direction);
      continue;
    }
    LinkCounters& counters = transmitters.back().counters;
    counters.bytes += direction.counters.bytes;
    counters.drops += direction.counters.drops;
    counters.max_queue_ns = std::max(counters.max_queue_ns, direction.counters.max_queue_ns);
  }
  return transmitters;
}

std::vector<TransmitterTotals> rank_transmitters(const RunReader& reader) {
  std::vector<TransmitterTotals> transmitters;
  tsl::robin_map<TransmitterId, std::size_t, TransmitterHash> indices;
  for (Epoch epoch = 0; epoch < reader.get_epoch_count(); ++epoch) {
    const auto add_direction = [&](const TransmitterRecord& record) {
      const auto [entry, is_new] = indices.try_emplace(record.id, transmitters.size());
      if (is_new) transmitters.push_back({.id = record.id});
      add_record(record, epoch, transmitters[entry->second]);
    };
    visit_link_directions(reader.get_catalog(), epoch, reader.read_links(epoch), add_direction);
  }
  std::ranges::sort(transmitters, std::greater(), [](const TransmitterTotals& totals) {
    return std::tuple(totals.drops, totals.max_queue_ns, totals.peak_utilization, totals.id);
  });
  return transmitters;
}

}  // namespace orbitwarp
