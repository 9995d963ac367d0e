#include "model/scenario/csv/csv_columns.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <map>

#include "base/errors.h"
#include "base/suggestion.h"

namespace orbitwarp {
namespace {

using Names = std::vector<std::string>;

/// A title spells a column if it is a stem followed by a unit.
struct Spellings {
  Names stems;
  /// An empty unit permits a stem alone.
  Names units;
  /// Any other title that contains a stem or one of these words names the same quantity, ...
  Names related_words{};
  /// ... unless it also contains one of these.
  Names unrelated_words{};
  /// True if a stem without a unit, such as "flow", does not name the quantity.
  bool has_generic_stems = false;
};

const Names kDegrees = {"deg", "degree", "degrees"};
const Names kNameSuffixes = {"", "name", "site", "city"};
/// A title with one of these words describes a quantity, but does not hold its value.
const Names kMetadataWords = {"id", "name", "code", "type", "source", "accuracy", "error"};

// clang-format off
const std::map<std::string, Spellings> kSpellingsByColumn = {
    {"name", {{"name", "site", "station", "ground_station", "gateway", "terminal", "city", "label",
               "id", "location", "place", "town"}, {"", "name"}}},
    {"latitude_deg", {{"latitude", "lat"}, {"", "deg", "degree", "degrees", "dd", "n", "deg_n"}}},
    {"longitude_deg", {{"longitude", "lon", "lng", "long"},
                       {"", "deg", "degree", "degrees", "dd", "e", "deg_e"}}},
    {"altitude_m", {{"altitude", "alt", "height", "elevation", "elev"},
                    {"m", "meter", "meters", "metre", "metres"},
                    {"ele", "msl", "amsl", "hae", "flight_level", "geoaltitude", "baroaltitude"},
                    {"deg", "degree", "degrees", "angle", "mask", "min"}}},
    {"heading_deg", {{"heading", "course", "bearing", "track", "true_track", "cog", "hdg"},
                     {"", "deg", "degree", "degrees"}, {"direction"}}},
    {"speed_kmh", {{"speed", "ground_speed", "groundspeed", "velocity", "sog"},
                   {"kmh", "km_h", "kph", "kmph", "km_per_h"},
                   {"kmh", "km_h", "kph", "knots", "kt", "kts", "mph", "mach"},
                   {"bps", "kbps", "mbps", "gbps", "mbit", "gbit", "download", "upload", "wind"}}},
    {"source", {{"source", "src", "from", "origin", "sender"}, kNameSuffixes}},
    {"destination", {{"destination", "dst", "dest", "to", "target", "receiver"}, kNameSuffixes}},
    {"rate_pps", {{"rate", "packet_rate", ""},
                  {"pps", "packets_s", "packets_per_s", "packets_per_second"}}},
    {"start_s", {{"start", "start_time", "begin"}, {"s", "sec", "seconds"}, {"starttime"}}},
    {"stop_s", {{"stop", "stop_time", "end", "end_time"}, {"s", "sec", "seconds"},
                {"stoptime", "endtime", "finish", "duration"}}},
    {"packet_bytes", {{"packet", "packet_size", "packet_length", "pkt_size", "size"},
                      {"bytes", "byte"}, {"bytes", "payload", "mtu", "mss"},
                      {"rate", "loss"}}},
    {"transfer_bytes", {{"transfer", "transfer_size", "flow", "flow_size", "file", "file_size",
                         "object", "object_size", "total"}, {"bytes", "byte"},
                        {"size", "bytes", "volume", "kb", "mb", "gb", "kib", "mib", "gib",
                         "filesize", "flowsize", "transfersize", "objectsize", "payload", "length",
                         "len", "amount", "byte", "nbytes", "numbytes", "octets", "kbytes",
                         "mbytes", "gbytes", "kilobytes", "megabytes", "gigabytes", "bits",
                         "packets", "pkts", "segments"},
                        {"packet", "pkt", "segment", "mtu", "mss", "window", "rate", "s", "ms",
                         "sec", "second", "time", "loss", "lost", "path", "km", "queue"}, true}},
    {"time_s", {{"time", "timestamp", "t"}, {"s", "sec", "seconds"}}},
    {"rate_mbps", {{"rate", "bandwidth", "capacity", "throughput"}, {"mbps", "mbit_s"}}},
    {"delay_ms", {{"delay", "one_way_delay", "owd"}, {"ms"}, {"latency"}}},
    {"semi_major_axis_km", {{"semi_major_axis", "semimajor_axis", "sma", "a"}, {"km"}}},
    {"eccentricity", {{"eccentricity", "ecc", "e"}, {""}}},
    {"inclination_deg", {{"inclination", "incl", "inc", "i"}, kDegrees}},
    {"raan_deg", {{"raan", "ra_of_asc_node"}, kDegrees}},
    {"argument_of_perigee_deg", {{"argument_of_perigee", "argument_of_periapsis", "arg_perigee",
                                  "arg_of_perigee", "arg_of_pericenter", "argp"}, kDegrees}},
    {"mean_anomaly_deg", {{"mean_anomaly"}, kDegrees}}};
// clang-format on

/// Turns "Latitude (deg)" into "latitude_deg".
std::string join_words(std::string_view title) {
  std::string name;
  for (const unsigned char c : title) {
    if (std::isalnum(c) != 0) {
      name.push_back(std::tolower(c));
    } else if (!name.empty() && name.back() != '_') {
      name.push_back('_');
    }
  }
  if (name.ends_with('_')) name.pop_back();
  return name;
}

/// Like join_words(), but also splits "startTime" and spells out the symbols of units.
std::string normalize_title(std::string_view title) {
  std::string text;
  for (; !title.empty(); title.remove_prefix(1)) {
    const unsigned char previous = text.empty() ? ' ' : text.back();
    const unsigned char current = title.front();
    if (std::islower(previous) != 0 && std::isupper(current) != 0) text += ' ';
    if (title.starts_with("\u00b5") || title.starts_with("\u03bc")) text += " micro";
    if (title.starts_with("\u00b0")) text += " deg";
    text += title.front();
  }
  return join_words(text);
}

Names list_columns(const CsvSchema& schema) {
  Names columns = schema.required_columns;
  columns.insert(columns.end(), schema.optional_columns.begin(), schema.optional_columns.end());
  return columns;
}

struct Match {
  std::string column;
  /// Of the titles that spell a column, the one with the least rank is read.
  std::size_t rank = 0;
};

/// By normalized title.
std::map<std::string, Match> list_matches(const CsvSchema& schema) {
  std::map<std::string, Match> matches;
  for (const std::string& column : list_columns(schema)) {
    matches[column] = {column, 0};
    const auto spellings = kSpellingsByColumn.find(column);
    if (spellings == kSpellingsByColumn.end() ||
        std::ranges::count(schema.exact_columns, column) > 0) {
      continue;
    }
    const Names& stems = spellings->second.stems;
    for (std::size_t index = 0; index < stems.size(); ++index) {
      // Any label can name a site, but a choice between two values would be a guess.
      const Match match{column, column == "name" ? 1 + index : 1};
      for (const std::string& unit : spellings->second.units) {
        matches.emplace(join_words(fmt::format("{} {}", stems[index], unit)), match);
      }
    }
  }
  return matches;
}

/// True if the normalized title `name` contains one of `words`.
bool contains_word(const std::string& name, const Names& words) {
  const std::string padded_name = fmt::format("_{}_", name);
  return std::ranges::any_of(words, [&](const std::string& word) {
    return !word.empty() && padded_name.find(fmt::format("_{}_", word)) != std::string::npos;
  });
}

/// True if the normalized title `name` refers to the quantity of `column`, in any form.
bool names_quantity(const std::string& name, const std::string& column) {
  const auto entry = kSpellingsByColumn.find(column);
  if (entry == kSpellingsByColumn.end() || column == "name") return false;
  const Spellings& spellings = entry->second;
  const bool has_stem = !spellings.has_generic_stems && contains_word(name, spellings.stems);
  return (has_stem || contains_word(name, spellings.related_words)) &&
         !contains_word(name, spellings.unrelated_words) && !contains_word(name, kMetadataWords);
}

/// A column must not take its default while the file has a value for it under another title.
void validate_unknown_title(const std::string& title, const Names& absent_columns,
                            const std::string& location) {
  const std::string name = normalize_title(title);
  Names related_columns = absent_columns;
  std::erase_if(related_columns,
                [&](const std::string& column) { return !names_quantity(name, column); });
  // A title such as `flow_size_kb` names a whole transfer, although it contains "size".
  if (related_columns.size() > 1 &&
      contains_word(name, kSpellingsByColumn.at("transfer_bytes").stems))
    std::erase(related_columns, "packet_bytes");
  if (!related_columns.empty()) {
    throw InputError(
        "{}: {:.80}: the unit or meaning is not that of a supported column; convert it to \"{}\", "
        "or rename it if it is unrelated",
        location, title, fmt::join(related_columns, "\" or \""));
  }
  // A catalog number changes no result, and titles such as `number` resemble it.
  Names candidates = absent_columns;
  std::erase(candidates, "catalog_number");
  if (const std::string suggestion = format_suggestion(name, candidates); !suggestion.empty()) {
    throw InputError("{}: {:.80}: unknown column{}", location, title, suggestion);
  }
}

/// Throws InputError if several titles match one column.
Names list_absent_columns(const Names& titles, const Names& columns, const CsvSchema& schema,
                          const std::string& location) {
  Names absent_columns;
  for (const std::string& column : list_columns(schema)) {
    Names matching_titles;
    for (std::size_t index = 0; index < titles.size(); ++index) {
      if (columns[index] == column) matching_titles.push_back(titles[index]);
    }
    if (matching_titles.size() > 1) {
      throw InputError("{}: {}: the column appears {} times, as {}", location, column,
                       matching_titles.size(), fmt::join(matching_titles, ", "));
    }
    if (matching_titles.empty()) absent_columns.push_back(column);
  }
  return absent_columns;
}

}  // namespace

Names match_columns(const Names& titles, const CsvSchema& schema) {
  if (titles.empty()) return {};
  const std::map<std::string, Match> matches = list_matches(schema);
  std::vector<Match> title_matches(titles.size());
  std::map<std::string, std::size_t> least_ranks;
  for (std::size_t index = 0; index < titles.size(); ++index) {
    const auto entry = matches.find(normalize_title(titles[index]));
    const Match& match = title_matches[index] = entry == matches.end() ? Match() : entry->second;
    std::size_t& least_rank = least_ranks.emplace(match.column, match.rank).first->second;
    least_rank = std::min(least_rank, match.rank);
  }
  Names columns(titles.size());
  std::ranges::transform(title_matches, columns.begin(), [&](const Match& match) {
    return match.rank == least_ranks.at(match.column) ? match.column : "";
  });
  return columns;
}

Names match_exact_columns(const Names& titles, const CsvSchema& schema) {
  const Names known_columns = list_columns(schema);
  Names columns(titles.size());
  std::ranges::transform(titles, columns.begin(), [&](const std::string& title) {
    const std::string name = join_words(title);
    return std::ranges::count(known_columns, name) > 0 ? name : "";
  });
  return columns;
}

Names resolve_columns(const Names& titles, const CsvSchema& schema, const std::string& location,
                      Names& warnings) {
  Names columns = match_columns(titles, schema);
  const Names absent_columns = list_absent_columns(titles, columns, schema, location);
  const std::map<std::string, Match> matches = list_matches(schema);
  Names unused_titles;
  for (std::size_t index = 0; index < titles.size(); ++index) {
    const std::string& title = titles[index];
    if (!columns[index].empty() || title.empty()) continue;
    if (!matches.contains(normalize_title(title)))
      validate_unknown_title(title, absent_columns, location);
    unused_titles.push_back(fmt::format("\"{:.80}\"", title));
  }
  const Names& required_columns =
      schema.minimal_columns.empty() ? schema.required_columns : schema.minimal_columns;
  for (const std::string& column : required_columns) {
    if (std::ranges::count(absent_columns, column) == 0) continue;
    throw InputError(
        "{}: {}: the column is missing; expected a comma-separated header row with {}, or the "
        "scenario key "
        "`columns` with the name of each column",
        location, column, fmt::join(required_columns, ", "));
  }
  if (!unused_titles.empty()) {
    warnings.push_back(
        fmt::format("{}: unused columns: {}", location, fmt::join(unused_titles, ", ")));
  }
  return columns;
}

}  // namespace orbitwarp
