#include "cli/run_summary.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/standard_streams.h"

namespace orbitwarp {
namespace {

std::string format_scaled(const nlohmann::json& value, double factor) {
  if (!value.is_number()) return "-";
  const double scaled = value.get<double>() * factor;
  return scaled > 0 && scaled < 0.01 ? "<0.01" : fmt::format("{:.2f}", scaled);
}

}  // namespace

void print_run_summary(const std::filesystem::path& run_directory) {
  auto summary = nlohmann::json::parse(read_file(run_directory / "stats/summary.json"));
  // The tree of the epochs would take 2 kB for each.
  const auto execution = nlohmann::json::parse(
      read_file(run_directory / "run.json"),
      [](int depth, nlohmann::json::parse_event_t event, const nlohmann::json& value) {
        return depth != 1 || event != nlohmann::json::parse_event_t::key || value != "epochs";
      });
  print_result(
      "Simulated {} s in {:.2f} s with --processes {}: {} packet events, {} handovers, digest "
      "{}\nExecution mode: {}, with a work ratio of {:.2f}\n\n",
      summary["simulated_ns"].get<double>() / 1e9, execution.at("wall_s").get<double>(),
      execution.at("processes").dump(), summary["packet_events"].dump(),
      summary["handovers"].dump(), summary["digest"].get<std::string>(),
      execution.at("mode").get<std::string>(), execution.at("work_ratio").get<double>());
  constexpr std::string_view kRow = "{:<16} {:>12} {:>7} {:>12} {:>15} {:>15} {:>11} {:>15}\n";
  print_result(kRow, "traffic", "packets", "loss %", "in flight %", "p50 one-way ms",
               "p99 one-way ms", "p50 RTT ms", "goodput Mbit/s");
  for (nlohmann::json& table : summary["traffic"]) {
    print_result(kRow, table["name"].get<std::string>(), table["packets_created"].dump(),
                 format_scaled(table["loss"], 100), format_scaled(table["in_flight_share"], 100),
                 format_scaled(table["delay_ns"]["p50"], 1e-6),
                 format_scaled(table["delay_ns"]["p99"], 1e-6),
                 format_scaled(table["rtt_ns"]["p50"], 1e-6),
                 format_scaled(table["goodput_bps"], 1e-6));
  }
  print_result("\nThe results are in {}\n", run_directory.string());
}

}  // namespace orbitwarp
