#include "model/scenario/limits.h"
#include "model/scenario/sections.h"

namespace orbitwarp {
namespace {

/// Reads `PREFIX_distribution` and `PREFIX_shape`.
Distribution read_distribution(const TableReader& table, const std::string& prefix,
                               const std::string& default_name) {
  using Kind = Distribution::Kind;
  const std::string kind_key = prefix + "_distribution";
  const std::string shape_key = prefix + "_shape";
  const auto kind = table.read_choice<Kind>(
      kind_key, {"constant", "exponential", "lognormal", "pareto"}, default_name);
  // A tail index of 1 or less has no mean.
  if (kind == Kind::kPareto) return {kind, table.read_number(shape_key, {1.01, 100}, 1.5)};
  if (kind == Kind::kLognormal) return {kind, table.read_number(shape_key, {0, 5}, 1)};
  table.read_number(shape_key, {0, 100}, 0);
  table.warn_unused({shape_key}, fmt::format("unless {} is \"lognormal\" or \"pareto\"", kind_key));
  return {kind};
}

std::vector<LoadStep> read_load(const TableReader& table) {
  constexpr double kMinShare = 1e-6;
  std::vector<LoadStep> steps;
  if (!table.read_presence("load")) return steps;
  TimeNs previous_ns = -1;
  for (const TableReader& row : table.read_tables("load")) {
    row.allow_keys({"start_s", "fraction"});
    const TimeNs start_ns = row.read_time("start_s", {0, kMaxDurationNs});
    if (start_ns <= previous_ns) {
      row.reject_key("start_s", "{} is not after the {} of the previous row", start_ns / 1e9,
                     previous_ns / 1e9);
    }
    previous_ns = start_ns;
    const double share = row.read_number("fraction", {0, 1});
    if (share > 0 && share < kMinShare)
      row.reject_key("fraction", "expected 0 or at least {}, found {}", kMinShare, share);
    LoadStep step{.share = share};
    if (!steps.empty()) {
      const LoadStep& last = steps.back();
      step = {start_ns, share, last.prior_load_ns + last.share * (start_ns - last.start_ns)};
    }
    steps.push_back(step);
  }
  if (steps.empty()) table.record_default("load", "none");
  return steps;
}

}  // namespace

SiteRegion read_site_region(const TableReader& table) {
  return {table.read_number("latitude_deg", {-90, 90}),
          table.read_number("longitude_deg", {-360, 360}),
          table.read_number("radius_km", {0, 1e6})};
}

void read_region_weights(const TableReader& table, SiteSource& source) {
  constexpr std::size_t kMaxRegionCount = 100;
  if (!table.read_presence("region_weights")) return;
  const std::vector<TableReader> rows = table.read_tables("region_weights");
  if (rows.empty()) table.record_default("region_weights", "none");
  if (rows.size() > kMaxRegionCount)
    table.reject_key("region_weights", "{} rows exceed the limit of {}", rows.size(),
                     kMaxRegionCount);
  source.region_weights.location = table.locate_key("region_weights");
  for (const TableReader& row : rows) {
    row.allow_keys({"latitude_deg", "longitude_deg", "radius_km", "weight"});
    source.region_weights.value.push_back(
        {read_site_region(row), row.read_number("weight", {0, 1e6})});
  }
  if (source.placement != SitePlacement::kPopulation)
    table.warn_unused({"region_weights"}, "unless placement = \"population\"");
}

void read_demand(const TableReader& table, TrafficTable& traffic) {
  DemandSettings& demand = traffic.demand;
  demand.transfer_sizes = read_distribution(table, "transfer", "constant");
  demand.pauses = read_distribution(table, "think", "exponential");
  demand.load = read_load(table);
  if (traffic.protocol != Protocol::kTcp) {
    if (!demand.load.empty() && traffic.arrivals == ArrivalProcess::kOnOff)
      table.reject_key("load", "cannot be combined with arrivals = \"on_off\"");
    return;
  }
  if (traffic.application || traffic.tcp.think_ns) {
    demand.skew = table.read_number("rate_skew", {0, 100}, 0);
  } else {
    demand.load.clear();
    table.warn_unused({"rate_skew", "load", "think_distribution"}, "without think_s");
  }
}

}  // namespace orbitwarp
