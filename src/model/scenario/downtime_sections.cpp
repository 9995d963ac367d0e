#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/random.h"
#include "model/scenario/limits.h"
#include "model/scenario/sections.h"

namespace orbitwarp {
namespace {

/// A prefix of a seeded Fisher-Yates shuffle, so a larger fraction gives a superset.
std::vector<NodeId> draw_satellites(const Scenario& scenario, double fraction,
                                    RandomPurpose purpose, std::uint32_t table_index) {
  std::vector<NodeId> satellites(scenario.get_satellite_count());
  std::iota(satellites.begin(), satellites.end(), 0);
  const std::size_t count = std::llround(fraction * satellites.size());
  for (std::size_t i = 0; i < count; ++i) {
    const std::uint64_t bits = draw_random_bits(scenario.seed, purpose, table_index, i)[0];
    std::swap(satellites[i], satellites[i + to_bounded_integer(bits, satellites.size() - i)]);
  }
  std::sort(satellites.begin(), satellites.begin() + count);
  return {satellites.begin(), satellites.begin() + count};
}

/// Appends to `downtimes`, and returns `satellite_fraction`, or 0 if the table lists its nodes.
double read_downtime(const TableReader& table, std::int64_t node_count,
                     std::vector<Downtime>& downtimes) {
  std::vector<NodeId> nodes;
  double fraction = 0;
  if (table.select_key("nodes", "satellite_fraction") == "nodes") {
    const auto ids = table.read_integers("nodes", {0, node_count - 1});
    nodes.assign(ids.begin(), ids.end());
    std::ranges::sort(nodes);
    nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  } else {
    fraction = table.read_number("satellite_fraction", {0, 1});
  }
  const TimeInterval interval = read_interval(table);
  downtimes.push_back({std::move(nodes), interval.start_ns, interval.stop_ns});
  return fraction;
}

/// Appends a table with `key`, which is `links` or `laser_fraction`, to the failures.
void read_link_failure(const TableReader& table, std::string_view key, std::int64_t node_count,
                       Scenario& scenario) {
  const TimeInterval interval = read_interval(table);
  Downtime failure{.start_ns = interval.start_ns, .stop_ns = interval.stop_ns};
  if (key == "laser_fraction") {
    failure.laser_fraction = table.read_number(key, {0, 1});
  } else {
    for (const auto& [ends, location] : table.read_integer_pairs(key, {0, node_count - 1})) {
      if (ends[0] == ends[1]) throw InputError("{}: both ends are node {}", location, ends[0]);
      failure.links.push_back({static_cast<NodeId>(std::ranges::min(ends)),
                               static_cast<NodeId>(std::ranges::max(ends))});
    }
    std::ranges::sort(failure.links);
  }
  scenario.failures.push_back(std::move(failure));
}

}  // namespace

SatelliteFractions read_downtimes(const TableReader& root, NodeId node_count, Scenario& scenario) {
  SatelliteFractions fractions;
  for (const TableReader& table : root.read_tables("outages")) {
    table.allow_keys({"nodes", "satellite_fraction", "start_s", "stop_s"});
    fractions.outages.push_back(read_downtime(table, node_count, scenario.outages));
  }
  for (const TableReader& table : root.read_tables("failures")) {
    table.allow_keys({"nodes", "satellite_fraction", "links", "laser_fraction", "start_s", "stop_s",
                      "detection_s"});
    const std::string_view key =
        table.select_key({"nodes", "satellite_fraction", "links", "laser_fraction"});
    if (key == "nodes" || key == "satellite_fraction") {
      fractions.failures.push_back(read_downtime(table, node_count, scenario.failures));
    } else {
      read_link_failure(table, key, node_count, scenario);
      fractions.failures.push_back(0);
    }
    scenario.failures.back().detection_ns = table.read_time("detection_s", {0, kMaxDurationNs}, 0);
  }
  return fractions;
}

void validate_failed_links(const TableReader& root, const Scenario& scenario) {
  const std::vector<TableReader> tables = root.read_tables("failures");
  for (std::size_t index = 0; index < tables.size(); ++index) {
    for (const auto& [node_a, node_b] : scenario.failures[index].links) {
      if (node_a < scenario.get_satellite_count() ||
          scenario.find_terrestrial_link(node_a, node_b) != nullptr)
        continue;
      tables[index].reject_key("links", "nodes {} and {} are sites without a terrestrial link",
                               node_a, node_b);
    }
  }
}

void draw_downtime_satellites(const SatelliteFractions& fractions, Scenario& scenario) {
  const auto draw_tables = [&](const std::vector<double>& table_fractions, RandomPurpose purpose,
                               std::vector<Downtime>& downtimes) {
    for (std::uint32_t i = 0; i < downtimes.size(); ++i) {
      if (table_fractions[i] == 0) continue;
      downtimes[i].nodes = draw_satellites(scenario, table_fractions[i], purpose, i);
    }
  };
  draw_tables(fractions.outages, RandomPurpose::kOutages, scenario.outages);
  draw_tables(fractions.failures, RandomPurpose::kFailures, scenario.failures);
}

}  // namespace orbitwarp
