#include <algorithm>

#include "model/scenario/csv/csv_reader.h"
#include "model/scenario/limits.h"
#include "model/scenario/sections.h"
#include "model/scenario/text.h"

namespace orbitwarp {
namespace {

void append_walker_satellites(const TableReader& table, const Shell& shell,
                              std::vector<OrbitalElements>& satellites) {
  table.warn_unused({"columns", "header_lines"}, "without elements_file");
  const double altitude_km = table.read_number("altitude_km", {kMinAltitudeKm, kMaxAltitudeKm});
  const double inclination_deg = table.read_number("inclination_deg", {0, 180});
  const double raan_span_deg = shell.pattern == WalkerPattern::kStar ? 180 : 360;
  const std::uint64_t satellite_count = shell.planes * shell.satellites_per_plane;
  for (std::uint64_t plane = 0; plane < shell.planes; ++plane) {
    for (std::uint64_t slot = 0; slot < shell.satellites_per_plane; ++slot) {
      const std::uint64_t phase = (slot * shell.planes + shell.phasing * plane) % satellite_count;
      satellites.push_back({.semi_major_axis_km = kEquatorialRadiusKm + altitude_km,
                            .inclination_deg = inclination_deg,
                            .raan_deg = raan_span_deg * plane / shell.planes,
                            .mean_anomaly_deg = 360.0 * phase / satellite_count});
    }
  }
}

OrbitalElements parse_elements(CsvReader& reader) {
  constexpr ValueRange<double> kRadiusKm = {kEquatorialRadiusKm + kMinAltitudeKm,
                                            kEquatorialRadiusKm + kMaxAltitudeKm};
  constexpr ValueRange<double> kAngleDeg = {-3600, 3600};
  const OrbitalElements elements = {
      .semi_major_axis_km = reader.parse_number("semi_major_axis_km", kRadiusKm),
      .eccentricity = reader.parse_number("eccentricity", {0, 1}),
      .inclination_deg = reader.parse_number("inclination_deg", {0, 180}),
      .raan_deg = reader.parse_number("raan_deg", kAngleDeg),
      .argument_of_perigee_deg = reader.parse_number("argument_of_perigee_deg", kAngleDeg),
      .mean_anomaly_deg = reader.parse_number("mean_anomaly_deg", kAngleDeg)};
  const double perigee_km = elements.semi_major_axis_km * (1 - elements.eccentricity);
  const double apogee_km = elements.semi_major_axis_km * (1 + elements.eccentricity);
  if (perigee_km < kRadiusKm.min || apogee_km > kRadiusKm.max) {
    throw InputError(
        "{}: the altitude is {:.0f} km at perigee and {:.0f} km at apogee; expected {} to {} km",
        reader.locate_field("eccentricity"), perigee_km - kEquatorialRadiusKm,
        apogee_km - kEquatorialRadiusKm, kMinAltitudeKm, kMaxAltitudeKm);
  }
  return elements;
}

/// Names the last satellite after the current row.
void append_satellite_name(const CsvReader& reader, Scenario& scenario) {
  const std::string_view name = reader.get_text("name");
  // An invalid name is no error, because the inputs of stored runs may contain one.
  if (name.empty() || find_name_error(name)) return;
  scenario.satellite_names.resize(scenario.get_satellite_count());
  scenario.satellite_names.back() = name;
}

/// A shell without planes gets one plane for each satellite.
void append_file_satellites(const TableReader& table, Shell& shell, Scenario& scenario) {
  table.warn_unused({"altitude_km", "inclination_deg"}, "with elements_file");
  const CsvFile file = table.read_csv_file(
      "elements_file",
      {.required_columns = {"semi_major_axis_km", "eccentricity", "inclination_deg", "raan_deg",
                            "argument_of_perigee_deg", "mean_anomaly_deg"},
       .optional_columns = {"name", "catalog_number"},
       .header_advice = "If the file is a TLE or OMM catalog, convert it with `python3 -m "
                        "orbitwarp import-catalog`"});
  CsvReader reader(file);
  const std::int64_t expected_row_count = shell.planes * shell.satellites_per_plane;
  std::int64_t row_count = 0;
  while (reader.read_row()) {
    if (shell.first_satellite + ++row_count > kMaxSatellites) {
      table.reject_key("elements_file", "{} exceeds the limit of {} satellites", file.path.string(),
                       kMaxSatellites);
    }
    reader.reject_summary_row();
    scenario.satellites.push_back(parse_elements(reader));
    append_satellite_name(reader, scenario);
  }
  if (shell.planes == 0) {
    if (row_count == 0) table.reject_key("elements_file", "{} has no rows", file.path.string());
    shell.planes = row_count;
    shell.satellites_per_plane = 1;
  } else if (row_count != expected_row_count) {
    table.reject_key("elements_file", "{} has {} rows, but planes * satellites_per_plane is {}",
                     file.path.string(), row_count, expected_row_count);
  }
}

Shell read_shell(const TableReader& table, const Scenario& scenario) {
  table.allow_keys({"name", "planes", "satellites_per_plane", "altitude_km", "inclination_deg",
                    "phasing", "pattern", "elements_file", "columns", "header_lines",
                    "laser_rate_mbps"});
  Shell shell;
  shell.name = table.read_name(fmt::format("shell-{}", scenario.shells.size()));
  shell.first_satellite = scenario.get_satellite_count();
  if (table.read_presence("elements_file") && !table.has_key("planes") &&
      !table.has_key("satellites_per_plane")) {
    table.warn_unused({"phasing", "pattern"}, "without planes");
    return shell;
  }
  shell.planes = table.read_integer("planes", {1, kMaxSatellites});
  shell.satellites_per_plane = table.read_integer("satellites_per_plane", {1, kMaxSatellites});
  const std::int64_t total =
      shell.first_satellite + std::int64_t{shell.planes} * shell.satellites_per_plane;
  if (total > kMaxSatellites) {
    table.reject_key("satellites_per_plane",
                     "with planes = {}, the scenario has {} satellites; the limit is {}",
                     shell.planes, total, kMaxSatellites);
  }
  shell.phasing = table.read_integer("phasing", {0, kMaxSatellites}, 0);
  shell.pattern = table.read_choice<WalkerPattern>("pattern", {"delta", "star"}, "delta");
  return shell;
}

}  // namespace

void read_shells(const TableReader& root, Scenario& scenario) {
  for (const TableReader& table : root.read_tables("shells")) {
    Shell& shell = scenario.shells.emplace_back(read_shell(table, scenario));
    if (table.read_presence("elements_file")) {
      append_file_satellites(table, shell, scenario);
    } else {
      append_walker_satellites(table, shell, scenario.satellites);
    }
  }
  if (scenario.shells.empty())
    root.reject_key("shells", "at least one [[shells]] table is required");
}

}  // namespace orbitwarp
