#include "model/scenario/site_index.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <span>
#include <utility>

#include "base/parallel.h"
#include "base/suggestion.h"

namespace orbitwarp {

void SiteIndex::index_names() {
  for (NodeId site = scenario_.get_satellite_count(); site < scenario_.get_node_count(); ++site) {
    const auto [entry, is_new] = node_by_name_.emplace(scenario_.get_site(site).name, site);
    if (is_new) continue;
    std::vector<NodeId>& sites = nodes_by_repeated_name_[entry->first];
    if (sites.empty()) sites.push_back(std::exchange(entry->second, kNoNode));
    sites.push_back(site);
  }
}

NodeId SiteIndex::find_by_name(std::string_view name) {
  if (node_by_name_.empty()) index_names();
  if (const auto entry = node_by_name_.find(name); entry != node_by_name_.end()) {
    return entry->second;
  }
  const std::size_t separator = name.rfind('#');
  const auto entry = nodes_by_repeated_name_.find(name.substr(0, separator));
  if (entry == nodes_by_repeated_name_.end()) return kNoNode;
  std::size_t number = 0;
  const bool is_number =
      std::from_chars(name.begin() + separator + 1, name.end(), number).ptr == name.end();
  return is_number && number >= 1 && number <= entry->second.size() ? entry->second[number - 1]
                                                                    : kNoNode;
}

std::string SiteIndex::explain_missing_name(std::string_view name) const {
  if (const auto entry = nodes_by_repeated_name_.find(name);
      entry != nodes_by_repeated_name_.end()) {
    constexpr std::size_t kMaxListedSites = 5;
    const std::vector<NodeId>& sites = entry->second;
    std::vector<std::string> choices;
    for (const NodeId node : std::span(sites).first(std::min(sites.size(), kMaxListedSites))) {
      const Site& site = scenario_.get_site(node);
      choices.push_back(fmt::format("\"{}#{}\" for the {} at {}, {}", name, choices.size() + 1,
                                    get_kind_name(scenario_.get_node_kind(node)), site.latitude_deg,
                                    site.longitude_deg));
    }
    return fmt::format("{} sites are named \"{}\"; write {}", sites.size(), name,
                       fmt::join(choices, " or "));
  }
  std::vector<std::string> names;
  for (NodeId site = scenario_.get_satellite_count(); site < scenario_.get_node_count(); ++site) {
    names.push_back(scenario_.get_site(site).name);
  }
  const bool is_ascii = std::ranges::all_of(name, [](unsigned char c) { return c < 0x80; });
  return fmt::format("no site is named \"{:.256}\"{}{}", name,
                     is_ascii ? "" : " (accents must have the same Unicode form in all files)",
                     format_suggestion(name, names));
}

std::span<const NodeId> SiteIndex::find_nearest_sites(NodeKind kind) {
  std::vector<NodeId>& sites = nearest_sites_[kind];
  if (!sites.empty()) return sites;
  const NodeId first_site = scenario_.get_site_range(kind).first;
  const sphere::NearestPointIndex index(
      {&get_unit_vector(first_site), scenario_.get_site_range(kind).second - first_site});
  sites.resize(scenario_.terminals.sites.size());
  run_in_chunks(sites.size(), [&](NodeId terminal) {
    sites[terminal] =
        first_site + index.find_nearest(get_unit_vector(scenario_.get_router_count() + terminal));
  });
  return sites;
}

const Vector3& SiteIndex::get_unit_vector(NodeId site) {
  const NodeId first_site = scenario_.get_satellite_count();
  if (unit_vectors_.empty()) {
    unit_vectors_.resize(scenario_.get_node_count() - first_site);
    run_in_chunks(unit_vectors_.size(), [&](NodeId index) {
      const Site& other = scenario_.get_site(first_site + index);
      unit_vectors_[index] = sphere::make_unit_vector(other.latitude_deg, other.longitude_deg);
    });
  }
  return unit_vectors_[site - first_site];
}

}  // namespace orbitwarp
