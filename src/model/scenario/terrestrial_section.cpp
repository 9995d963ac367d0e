#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "model/scenario/limits.h"
#include "model/scenario/sections.h"
#include "model/scenario/site_index.h"

namespace orbitwarp {
namespace {

/// Two thirds of the speed of light.
constexpr double kFiberSpeedKmPerS = 200'000;

/// Expands `[[terrestrial_links]]` tables. A later table replaces the links of an earlier one.
class TerrestrialLinkReader {
 public:
  explicit TerrestrialLinkReader(Scenario& scenario) : scenario_(scenario), sites_(scenario) {}

  void read_table(const TableReader& table) {
    table.allow_keys(add_queue_keys({"name", "pairs", "max_distance_km", "delay_ms", "path_stretch",
                                     "rate_mbps", "queue_bytes", "loss_probability"}));
    names_.push_back(table.read_name(fmt::format("terrestrial-{}", names_.size())));
    const std::int64_t rate_bps = read_rate_bps(table, "rate_mbps", 10'000'000'000);
    scenario_.terrestrial_tables.push_back({rate_bps, read_queue_bytes(table, {rate_bps}),
                                            table.read_number("loss_probability", {0, 1}, 0),
                                            read_queue_settings(table)});
    const DelayRule delay = read_delay_rule(table);
    if (table.read_presence("pairs")) {
      table.warn_unused({"max_distance_km"}, "with pairs");
      for (const auto& pair : table.read_string_pairs("pairs")) add_link(find_ends(pair), delay);
    } else {
      link_gateways_to_servers(table, delay);
    }
  }

  const std::vector<std::string>& get_table_names() const { return names_; }

  std::vector<TerrestrialLink> list_links() const {
    std::vector<TerrestrialLink> links;
    links.reserve(links_.size());
    for (const auto& [ends, link] : links_) links.push_back(link);
    return links;
  }

 private:
  /// In ascending order.
  using Ends = std::pair<NodeId, NodeId>;

  struct DelayRule {
    TimeNs fixed_ns = 0;
    double ns_per_km = 0;
  };

  static DelayRule read_delay_rule(const TableReader& table) {
    const double path_stretch = table.read_number("path_stretch", {0.5, 10}, 1.5);
    if (!table.read_presence("delay_ms")) {
      return {.ns_per_km = path_stretch * kSecond / kFiberSpeedKmPerS};
    }
    table.warn_unused({"path_stretch"}, "with delay_ms");
    return {.fixed_ns = table.read_time("delay_ms", {0, kMaxFixedDelayNs})};
  }

  Ends find_ends(const Located<std::array<std::string, 2>>& pair) {
    const auto find_site = [&](const std::string& name) {
      const NodeId site = sites_.find_by_name(name);
      if (site < scenario_.get_router_count()) return site;
      if (site == kNoNode) {
        throw InputError("{}: {}", pair.location, sites_.explain_missing_name(name));
      }
      throw InputError("{}: \"{}\" is a terminal; expected a gateway or a server", pair.location,
                       name);
    };
    const Ends ends = std::minmax({find_site(pair.value[0]), find_site(pair.value[1])});
    if (ends.first == ends.second) {
      throw InputError("{}: \"{}\" is both ends of the link", pair.location, pair.value[0]);
    }
    if (ends.first >= scenario_.get_relay_count()) {
      throw InputError("{}: a link between two servers requires servers.relay = true",
                       pair.location);
    }
    return ends;
  }

  void link_gateways_to_servers(const TableReader& table, const DelayRule& delay) {
    const double max_distance_km = table.read_presence("max_distance_km")
                                       ? table.read_number("max_distance_km", {0, 1e6})
                                       : INFINITY;
    pair_count_ += scenario_.gateways.sites.size() * scenario_.servers.sites.size();
    if (pair_count_ > kMaxGatewayServerPairs) {
      table.reject_key("pairs",
                       "is required for {} pairs of a gateway and a server; the limit is {}",
                       pair_count_, kMaxGatewayServerPairs);
    }
    const NodeId first_server = scenario_.get_first_server();
    for (NodeId gateway = scenario_.get_satellite_count(); gateway < first_server; ++gateway) {
      for (NodeId server = first_server; server < scenario_.get_router_count(); ++server) {
        const Ends ends(gateway, server);
        if (compute_distance_km(ends) <= max_distance_km) add_link(ends, delay);
      }
    }
  }

  double compute_distance_km(const Ends& ends) {
    return sphere::compute_distance_km(sites_.get_unit_vector(ends.first),
                                       sites_.get_unit_vector(ends.second));
  }

  void add_link(const Ends& ends, const DelayRule& delay) {
    const TimeNs delay_ns =
        delay.fixed_ns + std::llround(delay.ns_per_km * compute_distance_km(ends));
    links_[ends] = {.node_a = ends.first,
                    .node_b = ends.second,
                    .table = static_cast<std::uint32_t>(scenario_.terrestrial_tables.size() - 1),
                    .delay_ns = std::max(delay_ns, kMicrosecond)};
  }

  Scenario& scenario_;
  SiteIndex sites_;
  std::vector<std::string> names_;
  std::map<Ends, TerrestrialLink> links_;
  /// Over all tables without `pairs`.
  std::int64_t pair_count_ = 0;
};

}  // namespace

void read_terrestrial_links(const TableReader& root, Scenario& scenario) {
  std::vector<TableReader> tables = root.read_tables("terrestrial_links");
  if (!root.has_key("terrestrial_links") && !scenario.servers.sites.empty()) {
    tables.push_back(root.read_table("terrestrial_links"));
  }
  if (!tables.empty() && !scenario.gateways.relay) {
    root.read_table("gateways")
        .reject_key("relay", "must be true in a scenario with servers or terrestrial links");
  }
  TerrestrialLinkReader reader(scenario);
  for (const TableReader& table : tables) reader.read_table(table);
  // The keys of a named table do not show its index.
  if (tables.size() > 1) {
    root.record_default("terrestrial_links.order",
                        fmt::format("[{}]", fmt::join(reader.get_table_names(), ", ")));
  }
  scenario.terrestrial_links = reader.list_links();
}

}  // namespace orbitwarp
