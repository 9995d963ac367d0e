#include "model/scenario/site_generation.h"

#include <algorithm>
#include <cmath>

#include "base/parallel.h"
#include "base/random.h"
#include "model/scenario/cities.h"
#include "model/scenario/csv/csv_reader.h"
#include "model/scenario/limits.h"
#include "model/scenario/sphere.h"
#include "model/scenario/text.h"
#include "orbitwarp/math.h"

namespace orbitwarp {
namespace {

sphere::Coordinates parse_coordinates(CsvReader& reader) {
  return {reader.parse_number("latitude_deg", {-90, 90}),
          reader.parse_number("longitude_deg", {-360, 360})};
}

std::array<std::uint64_t, 2> draw_site_bits(const SiteSource& source, std::uint64_t seed,
                                            std::uint32_t site, std::uint64_t index) {
  const RandomPurpose purpose = source.kind != NodeKind::kTerminal
                                    ? RandomPurpose::kGatewayPlacement
                                    : RandomPurpose::kTerminalPlacement;
  return draw_random_bits(seed, purpose, site, index, source.kind == NodeKind::kServer ? 1 : 0);
}

std::vector<sphere::Coordinates> select_largest_cities(const SiteSource& source) {
  const double min_squared_chord = sphere::convert_to_squared_chord(source.min_spacing_km);
  std::vector<sphere::Coordinates> positions;
  std::vector<Vector3> points;
  for (const City& city : get_cities()) {
    const Vector3 point =
        sphere::make_unit_vector(city.coordinates.latitude_deg, city.coordinates.longitude_deg);
    const auto is_too_close = [&](const Vector3& other) {
      return sphere::compute_squared_chord(point, other) < min_squared_chord;
    };
    if (std::ranges::any_of(points, is_too_close)) continue;
    points.push_back(point);
    positions.push_back(city.coordinates);
    if (positions.size() == source.count.value) return positions;
  }
  throw InputError(
      "{}: {} sites were requested, but only {} built-in cities are at least min_spacing_km = {} "
      "apart",
      source.count.location, source.count.value, positions.size(), source.min_spacing_km);
}

/// By city: the sum of the weighted populations up to it.
std::vector<std::uint64_t> accumulate_populations(const SiteSource& source) {
  const std::vector<RegionWeight>& regions = source.region_weights.value;
  std::vector<std::uint64_t> sums;
  std::uint64_t prior_population = 0;
  for (const City& city : get_cities()) {
    const auto region = std::ranges::find_if(regions, [&](const RegionWeight& row) {
      return row.region.contains(city.coordinates.latitude_deg, city.coordinates.longitude_deg);
    });
    const double population = city.cumulative_population - prior_population;
    prior_population = city.cumulative_population;
    sums.push_back((sums.empty() ? 0 : sums.back()) +
                   std::llround(population * (region == regions.end() ? 1 : region->weight)));
  }
  if (sums.back() == 0)
    throw InputError("{}: gives every built-in city a weight of 0", source.region_weights.location);
  return sums;
}

std::vector<sphere::Coordinates> draw_by_population(const SiteSource& source, std::uint64_t seed) {
  const std::vector<City>& cities = get_cities();
  const std::vector<std::uint64_t> populations = accumulate_populations(source);
  std::vector<std::uint32_t> site_cities(source.count.value);
  run_in_chunks(site_cities.size(), [&](std::uint32_t site) {
    const std::uint64_t rank =
        to_bounded_integer(draw_site_bits(source, seed, site, 0)[0], populations.back());
    site_cities[site] = std::ranges::upper_bound(populations, rank) - populations.begin();
  });
  std::vector<std::optional<sphere::LocalFrame>> frames(cities.size());
  for (const std::uint32_t city : site_cities) {
    const auto [latitude_deg, longitude_deg] = cities[city].coordinates;
    if (!frames[city]) frames[city] = sphere::make_local_frame(latitude_deg, longitude_deg);
  }
  std::vector<sphere::Coordinates> positions(site_cities.size());
  run_in_chunks(positions.size(), [&](std::uint32_t site) {
    const std::uint32_t city = site_cities[site];
    // The polar form of two independent normal offsets (Box-Muller).
    const auto bits = draw_site_bits(source, seed, site, 1);
    const double distance_km =
        source.scatter_km * std::sqrt(-2 * math::log(1 - to_unit_interval(bits[0])));
    const double bearing_rad = 2 * std::numbers::pi * to_unit_interval(bits[1]);
    positions[site] =
        distance_km == 0 ? cities[city].coordinates
                         : sphere::move_along_great_circle(*frames[city], bearing_rad, distance_km);
  });
  return positions;
}

std::vector<sphere::Coordinates> draw_by_area(const SiteSource& source, std::uint64_t seed) {
  const double max_z = math::sin(math::to_radians(source.max_latitude_deg));
  std::vector<sphere::Coordinates> positions(source.count.value);
  run_in_chunks(positions.size(), [&](std::uint32_t site) {
    const auto bits = draw_site_bits(source, seed, site, 0);
    positions[site] = {math::to_degrees(math::asin(2 * max_z * to_unit_interval(bits[0]) - max_z)),
                       360 * to_unit_interval(bits[1]) - 180};
  });
  return positions;
}

std::vector<sphere::Coordinates> generate_positions(const SiteSource& source, std::uint64_t seed) {
  if (source.count.value == 0) return {};
  if (source.placement == SitePlacement::kCities) return select_largest_cities(source);
  if (source.placement == SitePlacement::kPopulation) return draw_by_population(source, seed);
  return draw_by_area(source, seed);
}

std::string format_default_name(NodeKind kind, std::size_t index) {
  return fmt::format("{}-{}", get_kind_name(kind), index);
}

Site parse_site(CsvReader& reader, NodeKind kind, std::string name) {
  if (const auto error = find_name_error(name)) {
    throw InputError("{}: {}", reader.locate_field("name"), *error);
  }
  reader.reject_summary_row();
  const sphere::Coordinates coordinates = parse_coordinates(reader);
  const double altitude_m = reader.parse_number("altitude_m", {-11'000, 60'000}, 0);
  const double heading_deg = reader.parse_number("heading_deg", {-360, 360}, 0);
  const double speed_kmh = reader.parse_number("speed_kmh", {0, 10'000}, 0);
  if (kind != NodeKind::kTerminal && speed_kmh != 0) {
    throw InputError("{}: must be 0 for a {}", reader.locate_field("speed_kmh"),
                     get_kind_name(kind));
  }
  return {
      std::move(name), coordinates.latitude_deg, coordinates.longitude_deg, altitude_m, heading_deg,
      speed_kmh};
}

/// Calls `visit(site)` for each row.
void for_each_file_site(const CsvFile& file, NodeKind kind, const auto& visit) {
  CsvReader reader(file);
  const bool has_names = reader.has_column("name");
  for (std::int64_t site_count = 0; reader.read_row(); ++site_count) {
    if (site_count == get_max_site_count(kind)) {
      throw InputError("{}: exceeds the limit of {} sites", reader.locate_field("name"),
                       site_count);
    }
    std::string name =
        has_names ? std::string(reader.get_text("name")) : format_default_name(kind, site_count);
    visit(parse_site(reader, kind, std::move(name)));
  }
}

}  // namespace

CsvSchema get_site_schema() {
  return {.required_columns = {"name", "latitude_deg", "longitude_deg"},
          .optional_columns = {"altitude_m", "heading_deg", "speed_kmh"},
          .minimal_columns = {"latitude_deg", "longitude_deg"}};
}

std::int64_t get_max_site_count(NodeKind kind) {
  if (kind == NodeKind::kServer) return kMaxServers;
  return kind == NodeKind::kGateway ? kMaxGateways : kMaxTerminals;
}

std::uint32_t count_sites(const SiteSource& source) {
  if (!source.file) return source.count.value;
  std::uint32_t site_count = 0;
  for_each_file_site(*source.file, source.kind, [&](const Site&) { ++site_count; });
  return site_count;
}

std::vector<Site> generate_sites(const SiteSource& source, std::uint64_t seed) {
  std::vector<Site> sites;
  if (source.file) {
    for_each_file_site(*source.file, source.kind,
                       [&](Site site) { sites.push_back(std::move(site)); });
    return sites;
  }
  const std::vector<sphere::Coordinates> positions = generate_positions(source, seed);
  sites.resize(positions.size());
  run_in_chunks(sites.size(), [&](std::size_t index) {
    sites[index] = {format_default_name(source.kind, index), positions[index].latitude_deg,
                    positions[index].longitude_deg};
  });
  return sites;
}

}  // namespace orbitwarp
