#include "study/report/region_data.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "scenario/cities.h"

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

}  // namespace

ReportJson encode_regions(const Scenario& catalog, const Statistics& statistics, FlowRange flows) {
  const auto is_terminal = [&](NodeId site) {
    return catalog.get_node_kind(site) == NodeKind::kTerminal;
  };
  std::map<Region, PacketTotals> regions;
  for (FlowId id = flows.first; id < flows.end; ++id) {
    const Flow& flow = catalog.flows[id];
    const bool has_terminal = is_terminal(flow.source) || is_terminal(flow.destination);
    for (const NodeId site : {flow.source, flow.destination}) {
      if (is_terminal(site) != has_terminal) continue;
      PacketTotals& totals = regions[find_region(catalog.get_site(site))];
      totals.delivered_count += statistics.flows[id].count_measured_deliveries();
      totals.dropped_count += statistics.flows[id].count_measured_drops();
      totals.delay_sum_ns += statistics.flows[id].delay.sum_ns;
    }
  }

  ReportJson json = ReportJson::array();
  for (const auto& [corner, totals] : regions) {
    json.push_back({corner.first, corner.second,
                    std::llround(totals.delivered_count + totals.dropped_count),
                    totals.get_loss_percent().encode(), totals.get_mean_delay_ms().encode()});
  }
  return json;
}

std::map<std::string, std::string> list_region_names(const Scenario& catalog) {
  std::map<Region, std::string> city_names;
  for (const City& city : get_cities()) {
    city_names.try_emplace(find_region(city.coordinates), city.name);
  }
  std::map<Region, std::string> site_names;
  for (NodeId node = catalog.get_satellite_count(); node < catalog.get_node_count(); ++node) {
    site_names.try_emplace(find_region(catalog.get_site(node)), catalog.get_site(node).name);
  }
  std::map<std::string, std::string> names;
  for (const auto& [region, site_name] : site_names) {
    names[fmt::format("{},{}", region.first, region.second)] =
        city_names.contains(region) ? city_names[region] : site_name;
  }
  return names;
}

}  // namespace orbitwarp
