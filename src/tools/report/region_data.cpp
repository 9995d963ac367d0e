#include "tools/report/region_data.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "model/scenario/cities.h"
#include "results/summary/run_snapshot.h"

namespace orbitwarp {
namespace {

/// The longitude and latitude of the south-west corner.
using Region = std::pair<int, int>;

/// `site` is a Site or sphere::Coordinates.
Region find_region(const auto& site) {
  const auto round_down = [](double degrees, int limit) {
    return std::min<int>(std::floor(degrees / kRegionSizeDeg) * kRegionSizeDeg,
                         limit - kRegionSizeDeg);
  };
  return {round_down(std::remainder(site.longitude_deg, 360), 180),
          round_down(site.latitude_deg, 90)};
}

using RegionTotals = std::map<Region, PacketTotals>;

void add_flows(const Scenario& catalog, const Statistics& statistics, FlowRange flows,
               RegionTotals& regions) {
  const auto is_terminal = [&](NodeId site) {
    return catalog.get_node_kind(site) == NodeKind::kTerminal;
  };
  for (FlowId id = flows.first; id < flows.end; ++id) {
    const Flow& flow = catalog.flows[id];
    const bool has_terminal = is_terminal(flow.source) || is_terminal(flow.destination);
    std::set<Region> flow_regions;
    for (const NodeId site : {flow.source, flow.destination}) {
      if (is_terminal(site) == has_terminal)
        flow_regions.insert(find_region(catalog.get_site(site)));
    }
    for (const Region& region : flow_regions) {
      PacketTotals& totals = regions[region];
      totals.delivered_count += statistics.flows[id].count_measured_deliveries();
      totals.dropped_count += statistics.flows[id].count_measured_drops();
      totals.delay_sum_ns += statistics.flows[id].delay.sum_ns;
    }
  }
}

ReportJson encode_regions(const RegionTotals& regions) {
  ReportJson json = ReportJson::array();
  for (const auto& [corner, totals] : regions) {
    json.push_back({corner.first, corner.second,
                    std::llround(totals.delivered_count + totals.dropped_count),
                    std::llround(totals.dropped_count), totals.get_loss_percent().encode(),
                    totals.get_mean_delay_ms().encode()});
  }
  return json;
}

}  // namespace

RegionData read_regions(std::span<const RunMetrics* const> runs, std::size_t table_count) {
  std::map<Region, std::string> names;
  for (const City& city : get_cities()) names.try_emplace(find_region(city.coordinates), city.name);
  std::vector<RegionTotals> totals(1 + table_count);
  for (const RunMetrics* run : runs) {
    const std::shared_ptr<const RunSnapshot> snapshot = run->files->open_snapshot();
    const Scenario& catalog = snapshot->reader.get_catalog();
    const Statistics& statistics = snapshot->statistics;
    add_flows(catalog, statistics, {0, static_cast<FlowId>(catalog.flows.size())}, totals[0]);
    for (std::size_t index = 0; index < table_count; ++index) {
      const TrafficTable& table = catalog.traffic.at(index);
      add_flows(catalog, statistics, {table.first_flow, table.first_flow + table.flow_count},
                totals[1 + index]);
    }
    for (NodeId node = catalog.get_satellite_count(); node < catalog.get_node_count(); ++node) {
      names.try_emplace(find_region(catalog.get_site(node)), catalog.get_site(node).name);
    }
  }
  RegionData data;
  for (const RegionTotals& regions : totals) data.rows.push_back(encode_regions(regions));
  for (const auto& [region, packets] : totals[0]) {
    data.names[fmt::format("{},{}", region.first, region.second)] = names.at(region);
  }
  return data;
}

}  // namespace orbitwarp
