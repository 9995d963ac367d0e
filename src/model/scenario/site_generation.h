// Creates gateways, servers and terminals, from a CSV file or by a placement rule.
#pragma once

#include <optional>
#include <vector>

#include "model/scenario/csv/csv_layout.h"
#include "model/scenario/scenario.h"
#include "model/scenario/site_region.h"

namespace orbitwarp {

enum class SitePlacement : std::uint8_t { kCities, kPopulation, kUniform };

struct RegionWeight {
  SiteRegion region;
  double weight = 1;
};

/// The keys of a site table that define its sites.
struct SiteSource {
  NodeKind kind = NodeKind::kGateway;
  /// If present, the other members are unused.
  std::optional<CsvFile> file;
  Located<std::uint32_t> count{0};
  SitePlacement placement = SitePlacement::kUniform;
  double min_spacing_km = 500;
  double scatter_km = 50;
  double max_latitude_deg = 60;
  /// The first region that contains a city multiplies its population.
  Located<std::vector<RegionWeight>> region_weights{};
};

CsvSchema get_site_schema();

std::int64_t get_max_site_count(NodeKind kind);

/// Throws InputError if a row of the source's file has an invalid value. Stores no row.
std::uint32_t count_sites(const SiteSource& source);

/// A larger count appends sites and moves none. Throws InputError.
std::vector<Site> generate_sites(const SiteSource& source, std::uint64_t seed);

}  // namespace orbitwarp
