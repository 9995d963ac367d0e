#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "tools/explain/explain.h"
#include "tools/explain/worst_interval.h"

namespace orbitwarp {
namespace {

using Json = nlohmann::ordered_json;

/// Starts a further line of an entry.
constexpr const char* kContinuation = "\n              ";

/// Replaces control characters, which a terminal would interpret.
std::string format_name(const Json& name) {
  std::string text = name;
  std::ranges::replace_if(
      text, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; }, '?');
  return text;
}

std::string format_label(const Json& object) { return format_name(object.at("label")); }

std::string format_seconds(TimeNs time_ns) {
  const TimeNs time_ms = time_ns / kMillisecond;
  return fmt::format("{} s", static_cast<double>(time_ms) / 1000);
}

std::string format_milliseconds(double time_ns) {
  return fmt::format("{:.3f} ms", time_ns / kMillisecond);
}

std::string format_share(double part, double total) {
  return fmt::format("{:.3g}%", total == 0 ? 0 : 100 * part / total);
}

const char* format_direction(const Json& entry) {
  return entry.at("is_reverse").get<bool>() ? ", return direction" : "";
}

std::string format_load(const Json& entry) {
  const Json& load = entry.at("load");
  if (load.is_null()) return "";
  std::string text =
      fmt::format("{}{} of {} Mbit/s used from {} to {}", kContinuation,
                  format_share(load.at("utilization"), 1), load.at("rate_bps").get<double>() / 1e6,
                  format_seconds(load.at("start_ns")), format_seconds(load.at("end_ns")));
  if (load.contains("rate_factor"))
    text += fmt::format(", at {} of its nominal rate", format_share(load.at("rate_factor"), 1));
  if (const auto shared = load.find("shared_uplink"); shared != load.end()) {
    text += fmt::format("{}{} of the shared uplink of {} Mbit/s used, by {} terminals",
                        kContinuation, format_share(shared->at("utilization"), 1),
                        shared->at("rate_bps").get<double>() / 1e6,
                        shared->at("terminal_count").dump());
  }
  if (!load.contains("busiest_terminals")) return text;
  std::vector<std::string> names;
  for (const Json& terminal : load.at("busiest_terminals")) names.push_back(format_label(terminal));
  const std::size_t other_count = load.at("terminal_count").get<std::size_t>() - names.size();
  return fmt::format("{}, by {}{}", text, fmt::join(names, ", "),
                     other_count > 0 ? fmt::format(" and {} more", other_count) : "");
}

std::string format_flow(const Json& flow) {
  return fmt::format("{} ({}), {} -> {}", flow.at("flow").dump(), format_name(flow.at("traffic")),
                     format_label(flow.at("source")), format_label(flow.at("destination")));
}

std::string format_entry(const std::string& value, const std::string& description) {
  return fmt::format("{:>12}  {}\n", value, description);
}

/// Empty if `entries` is.
std::string format_section(std::string_view title, const Json& entries, auto format) {
  if (entries.empty()) return "";
  std::string text = fmt::format("\n{}\n", title);
  for (const Json& entry : entries) text += format(entry);
  return text;
}

std::string format_totals(const Json& json) {
  const std::uint64_t created_count = json.at("packets_created");
  const std::uint64_t delivered_count = json.at("packets_delivered");
  const std::uint64_t dropped_count = json.at("packets_dropped");
  const bool is_interval = json.contains("from_ns");
  std::string text = fmt::format(
      "{}, {}\nPackets of both directions: {} created, {} delivered, {} dropped ({} of those "
      "that ended){}\n",
      json.contains("flow") ? "Flow " + format_flow(json) : "All traffic",
      is_interval ? fmt::format("from {} to {}", format_seconds(json.at("from_ns")),
                                format_seconds(json.at("to_ns")))
                  : "in " + format_seconds(json.at("simulated_ns")),
      created_count, delivered_count, dropped_count,
      format_share(dropped_count, delivered_count + dropped_count),
      is_interval ? ""
                  : fmt::format(", {} in flight", created_count - delivered_count - dropped_count));
  if (!json.at("drops_by_reason").empty()) text += "\nDrops by reason\n";
  for (const auto& reason : json.at("drops_by_reason").items()) {
    text += format_entry(reason.value().dump(), reason.key());
  }
  return text;
}

std::string format_downtime_extent(const Json& entry) {
  if (entry.at("laser_fraction") > 0)
    return format_share(entry.at("laser_fraction"), 1) + " of the laser links";
  const bool has_links = entry.at("link_count") > 0;
  const std::size_t count = entry.at(has_links ? "link_count" : "node_count");
  return fmt::format("{} {}{}", count, has_links ? "link" : "node", count == 1 ? "" : "s");
}

std::string format_downtimes(const Json& json) {
  return format_section("Drops by failure or outage", json.at("downtimes"), [&](const Json& entry) {
    return format_entry(
        format_share(entry.at("packets"), json.at("saved_drops")),
        fmt::format("{} due to {}: {} down from {} to {}", entry.at("packets").dump(),
                    format_name(entry.at("table")), format_downtime_extent(entry),
                    format_seconds(entry.at("start_ns")), format_seconds(entry.at("stop_ns"))));
  });
}

std::string format_drop_cause(const Json& entry) {
  return entry.at("downtime").is_null() ? "" : ", due to " + format_name(entry.at("downtime"));
}

std::string format_drop_evidence(const Json& entry) {
  if (entry.at("is_ambiguous").get<bool>()) return "; the saved data does not tell the transmitter";
  if (entry.at("inferred_packets") > 0) {
    return fmt::format("; for {}, the transmitter is inferred from the flow's route",
                       entry.at("inferred_packets").dump());
  }
  const Json& site = entry.at("unlinked_site");
  return site.is_null() ? "" : fmt::format("; {} had no link", format_label(site));
}

std::string format_drop_locations(const Json& json) {
  std::uint64_t other_count = json.at("saved_drops");
  const auto format_location = [&](const Json& entry) {
    other_count -= entry.at("packets").get<std::uint64_t>();
    const Json& location = entry.at(entry.at("transmitter").is_null() ? "node" : "transmitter");
    return format_entry(
        format_share(entry.at("packets"), json.at("saved_drops")),
        fmt::format("{} {} at {}{}{}from {} to {}{}{}{}", entry.at("packets").dump(),
                    format_name(entry.at("reason")), format_label(location),
                    format_direction(entry), kContinuation, format_seconds(entry.at("first_ns")),
                    format_seconds(entry.at("last_ns")), format_drop_cause(entry),
                    format_drop_evidence(entry), format_load(entry)));
  };
  std::string text = format_section("Drop locations", json.at("drop_locations"), format_location);
  if (other_count == 0) return text;
  return text + format_entry(format_share(other_count, json.at("saved_drops")),
                             fmt::format("{} elsewhere; --top lists more", other_count));
}

std::string format_flow_waits(const Json& json) {
  if (json.at("saved_hops") == 0) return "";
  const Json& times_ns = json.at("hop_time_ns");
  double total_ns = 0;
  for (const double time_ns : times_ns) total_ns += time_ns;
  std::string text = fmt::format("\nDelay of the {} saved hops\n", json.at("saved_hops").dump());
  for (const auto& part : times_ns.items()) {
    text += format_entry(format_share(part.value(), total_ns), part.key());
  }
  const auto format_wait = [&](const Json& entry) {
    const double sum_ns = entry.at("sum_ns");
    return format_entry(
        format_share(sum_ns, total_ns),
        fmt::format("{} at {}{}{}{} waited: mean {}, longest {} at {}{}",
                    format_name(entry.at("kind")), format_label(entry.at("transmitter")),
                    format_direction(entry), kContinuation, entry.at("packets").dump(),
                    format_milliseconds(sum_ns / entry.at("packets").get<double>()),
                    format_milliseconds(entry.at("max_ns")),
                    format_seconds(entry.at("max_start_ns")), format_load(entry)));
  };
  return text + format_section("Waits, as shares of that delay", json.at("waits"), format_wait);
}

std::string format_dropping_transmitter(const Json& entry) {
  return format_entry(entry.at("drops").dump(),
                      fmt::format("{}, between {} and {}{}", format_label(entry.at("transmitter")),
                                  format_seconds(entry.at("start_ns")),
                                  format_seconds(entry.at("end_ns")), format_load(entry)));
}

std::string format_queue(const Json& entry) {
  return format_entry(format_milliseconds(entry.at("max_queue_ns")),
                      format_label(entry.at("transmitter")) + format_load(entry));
}

std::string format_flow_drops(const Json& flow) {
  return format_entry(
      flow.at("packets_dropped").dump(),
      fmt::format("of {} in flow {}", flow.at("packets_created").dump(), format_flow(flow)));
}

}  // namespace

std::string format_explanation(const Json& explanation,
                               const std::filesystem::path& run_directory) {
  std::string text = format_totals(explanation) + format_downtimes(explanation) +
                     format_drop_locations(explanation);
  if (explanation.contains("flow")) {
    text += format_flow_waits(explanation);
  } else {
    text += format_section("Transmitters with the most drops by their queue or by link_loss",
                           explanation.at("dropping_transmitters"), format_dropping_transmitter);
    text += format_section("Longest queues", explanation.at("longest_queues"), format_queue);
    text += format_section("Flows with the most drops; --flow ID explains one",
                           explanation.at("flows"), format_flow_drops);
  }
  if (const Json& worst = explanation.at("worst_interval"); !worst.is_null()) {
    WorstInterval interval{worst.at("from_ns"), worst.at("to_ns")};
    if (explanation.contains("flow")) interval.flow = explanation.at("flow").get<FlowId>();
    text += fmt::format("\nEvery packet and hop of the worst second\n  {}\n",
                        format_replay_command(run_directory, interval));
  }
  return text + format_section("Notes", explanation.at("notes"), [](const Json& note) {
           return fmt::format("  {}\n", note.get<std::string>());
         });
}

}  // namespace orbitwarp
