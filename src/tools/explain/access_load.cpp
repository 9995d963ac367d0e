#include "tools/explain/access_load.h"

#include "results/summary/link_utilization.h"

namespace orbitwarp {

nlohmann::ordered_json encode_access_load(const Scenario& scenario, Epoch epoch,
                                          std::span<const LinkRecord> links, TransmitterId id) {
  auto json = nlohmann::ordered_json::object();
  const LinkRecord* const link = find_link_record(links, id.from_node, id.to_node);
  if (link == nullptr) return json;
  const LinkDirectionIndex direction = get_direction(id.from_node, id.to_node);
  if (const std::uint32_t ppm = link->attributes.condition_ppm[direction]; ppm != kNominalRatePpm)
    json["rate_factor"] = static_cast<double>(ppm) / kNominalRatePpm;

  const auto shares_uplink = [&](const LinkRecord& other) {
    return other.node_b >= scenario.get_router_count() && other.cell == link->cell &&
           !other.attributes.is_secondary && !other.attributes.has_rate_trace[kUplink];
  };
  if (direction != kUplink || !scenario.terminals.access.has_shared_uplink() ||
      !shares_uplink(*link))
    return json;
  double size_bytes = 0;
  std::size_t terminal_count = 0;
  for (const LinkRecord& other :
       std::ranges::equal_range(links, link->node_a, {}, &LinkEnds::node_a)) {
    if (!shares_uplink(other) || other.counters[kUplink].bytes == 0) continue;
    size_bytes += compute_nominal_bytes(other, kUplink);
    ++terminal_count;
  }
  const std::int64_t rate_bps =
      std::max<std::int64_t>(1, get_limit_bps(scenario, kUplink, link->cell_bps));
  const TimeNs length_ns = scenario.get_boundary_ns(epoch + 1) - scenario.get_boundary_ns(epoch);
  json["shared_uplink"] = {{"rate_bps", rate_bps},
                           {"utilization", std::min(1.0, 8e9 * size_bytes / length_ns / rate_bps)},
                           {"terminal_count", terminal_count}};
  return json;
}

}  // namespace orbitwarp
