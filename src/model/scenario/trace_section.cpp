// `[[traces]]`, and the files that it names.
#include <charconv>
#include <cmath>
#include <map>

#include "model/scenario/csv/csv_reader.h"
#include "model/scenario/limits.h"
#include "model/scenario/link_traces.h"
#include "model/scenario/sections.h"
#include "model/scenario/site_index.h"
#include "model/scenario/text.h"

namespace orbitwarp {
namespace {

/// The rates and the delays of one table. Either may have no values.
struct TraceValues {
  TraceSteps rates;
  TraceSteps delays;
};

/// Calls `visit(value, line_number)` for the number on each line that is not blank.
void for_each_line_number(const InputFile& file, std::string_view description, double max_value,
                          auto visit) {
  validate_utf8(file.content, file.path.string());
  std::string_view text = remove_byte_order_mark(file.content);
  bool has_value = false;
  for (std::int64_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = trim_whitespace(remove_first_line(text));
    if (line.empty()) continue;
    double value = -1;
    const auto [end, error] = std::from_chars(line.data(), line.data() + line.size(), value);
    if (error != std::errc() || end != line.data() + line.size() ||
        !(value >= 0 && value <= max_value)) {
      throw InputError("{}:{}: expected {} from 0 to {}, found \"{:.40}\"", file.path.string(),
                       line_number, description, max_value, line);
    }
    visit(value, line_number);
    has_value = true;
  }
  if (!has_value) throw InputError("{}: the trace has no values", file.path.string());
}

/// Each line is a time at which the link can deliver kMahimahiPacketBytes. The last is the period.
TraceSteps read_mahimahi_rates(const InputFile& file) {
  // The link sends the packets of a millisecond in its last microsecond.
  constexpr std::int64_t kPacketBps = 8 * kMahimahiPacketBytes * (kSecond / kMicrosecond);
  TraceSteps steps{.times_ns = {0}, .values = {}};
  std::int64_t initial_bps = 0;
  const auto add_packet = [&](double time_ms, std::int64_t line_number) {
    const TimeNs time_ns = std::llround(time_ms) * kMillisecond;
    if (time_ms != std::round(time_ms) || time_ns < steps.times_ns.back()) {
      throw InputError("{}:{}: expected a whole number of milliseconds of at least {}, found {}",
                       file.path.string(), line_number, steps.times_ns.back() / kMillisecond,
                       time_ms);
    }
    if (time_ns > steps.times_ns.back()) {
      steps.times_ns.insert(steps.times_ns.end(), {time_ns - kMicrosecond, time_ns});
      steps.values.insert(steps.values.end(), {0, 0});
    }
    (time_ns == 0 ? initial_bps : steps.values.back()) += kPacketBps;
  };
  for_each_line_number(file, "a time in milliseconds", kMaxDurationNs / 1e6, add_packet);
  if (steps.values.empty())
    throw InputError("{}: the last time is the period, so it must not be 0", file.path.string());
  // Time 0 is also the end of the preceding period.
  steps.values.back() += initial_bps;
  return steps;
}

TraceSteps read_delay_list(const TableReader& table, const InputFile& file) {
  const TimeNs interval_ns =
      table.read_time("delay_interval_ms", {kMicrosecond, kMaxFixedDelayNs}, 10 * kMillisecond);
  TraceSteps steps{.times_ns = {0}, .values = {}};
  for_each_line_number(file, "a delay in milliseconds", kMaxFixedDelayNs / 1e6,
                       [&](double delay_ms, std::int64_t) {
                         steps.times_ns.push_back(steps.times_ns.back() + interval_ns);
                         steps.values.push_back(std::llround(delay_ms * kMillisecond));
                       });
  return steps;
}

TraceValues read_csv_trace(const TableReader& table) {
  const CsvFile file = table.read_csv_file(
      "file", {.required_columns = {"time_s"}, .optional_columns = {"rate_mbps", "delay_ms"}});
  CsvReader csv(file);
  if (!csv.has_column("rate_mbps") && !csv.has_column("delay_ms"))
    table.reject_key("file", "{} has no column rate_mbps or delay_ms", file.path.string());
  TraceValues trace;
  std::vector<TimeNs> times_ns;
  for (double first_s = 0; csv.read_row();) {
    const double time_s = csv.parse_number("time_s", {0, 1e10});
    if (times_ns.empty()) first_s = time_s;
    const TimeNs time_ns =
        std::llround(std::min((time_s - first_s) * kSecond, 2.0 * kMaxDurationNs));
    if (!times_ns.empty() && (time_ns <= times_ns.back() || time_ns > kMaxDurationNs)) {
      throw InputError("{}: {} must follow the previous row, and the first row by at most {} s",
                       csv.locate_field("time_s"), time_s, kMaxDurationNs / kSecond);
    }
    times_ns.push_back(time_ns);
    if (csv.has_column("rate_mbps")) {
      trace.rates.values.push_back(
          std::llround(csv.parse_number("rate_mbps", {0, kMaxRateMbps}) * 1e6));
    }
    if (csv.has_column("delay_ms")) {
      trace.delays.values.push_back(
          std::llround(csv.parse_number("delay_ms", {0, kMaxFixedDelayNs / 1e6}) * kMillisecond));
    }
  }
  if (times_ns.empty()) table.reject_key("file", "{} has no rows", file.path.string());
  if (!trace.rates.values.empty() && std::ranges::max(trace.rates.values) == 0)
    table.reject_key("file", "every rate_mbps of {} is 0", file.path.string());
  times_ns.push_back(times_ns.size() == 1 ? kSecond : 2 * times_ns.back() - times_ns.end()[-2]);
  trace.rates.times_ns = trace.delays.times_ns = times_ns;
  return trace;
}

TraceValues read_trace_files(const TableReader& table) {
  const bool has_csv = table.read_presence("file");
  TraceValues trace = has_csv ? read_csv_trace(table) : TraceValues();
  if (!has_csv) table.warn_unused({"columns", "header_lines"}, "without file");
  if (table.read_presence("rate_file")) {
    if (!trace.rates.values.empty()) table.reject_key("rate_file", "file has the rates already");
    trace.rates = read_mahimahi_rates(table.read_file("rate_file"));
  }
  if (table.read_presence("delay_file")) {
    if (!trace.delays.values.empty()) table.reject_key("delay_file", "file has the delays already");
    trace.delays = read_delay_list(table, table.read_file("delay_file"));
  } else {
    table.warn_unused({"delay_interval_ms"}, "without delay_file");
  }
  if (trace.delays.values.empty()) {
    if (trace.rates.values.empty())
      table.reject_key("file", "one of file, rate_file and delay_file is required");
    table.warn_unused({"path_delay_ms"}, "without delays");
    return trace;
  }
  const TimeNs path_delay_ns = table.read_time("path_delay_ms", {0, kMaxFixedDelayNs}, 0);
  for (TimeNs& delay_ns : trace.delays.values)
    delay_ns = std::max<TimeNs>(0, delay_ns - path_delay_ns);
  return trace;
}

NodeId read_traced_terminal(const TableReader& table, const Scenario& scenario, SiteIndex& sites) {
  const std::string name = table.read_string("terminal").value;
  const NodeId terminal = sites.find_by_name(name);
  if (terminal == kNoNode) table.reject_key("terminal", "{}", sites.explain_missing_name(name));
  if (terminal < scenario.get_router_count()) {
    table.reject_key("terminal", "\"{}\" is a {}, not a terminal", name,
                     get_kind_name(scenario.get_node_kind(terminal)));
  }
  if (scenario.terminals.antennas > 1)
    table.reject_key("terminal", "a trace describes one link, so terminals.antennas must be 1");
  return terminal;
}

}  // namespace

void read_traces(const TableReader& root, Scenario& scenario) {
  enum class Directions { kDownlinkOnly, kUplinkOnly, kBoth };
  SiteIndex sites(scenario);
  std::map<NodeId, TerminalTraces> traces_by_terminal;
  for (const TableReader& table : root.read_tables("traces")) {
    table.allow_keys({"name", "terminal", "direction", "file", "columns", "header_lines",
                      "rate_file", "delay_file", "delay_interval_ms", "path_delay_ms", "offset_s"});
    if (table.has_key("name")) table.read_name();
    const NodeId terminal = read_traced_terminal(table, scenario, sites);
    const auto directions =
        table.read_choice<Directions>("direction", {"downlink", "uplink", "both"}, "both");
    const TimeNs offset_ns = table.read_time("offset_s", {0, kMaxDurationNs}, 0);
    const auto assign_trace = [&]<typename Trace>(ByDirection<std::shared_ptr<const Trace>>& slots,
                                                  TraceSteps steps, std::string_view quantity) {
      if (steps.values.empty()) return;
      const auto trace = std::make_shared<const Trace>(std::move(steps), offset_ns);
      for (const LinkDirectionIndex direction : {kDownlink, kUplink}) {
        if (directions != Directions::kBoth && direction != static_cast<int>(directions)) continue;
        if (std::exchange(slots[direction], trace) == nullptr) continue;
        table.reject_key("terminal", "an earlier table has the {} of this terminal's {}", quantity,
                         direction == kUplink ? "uplink" : "downlink");
      }
    };
    TraceValues values = read_trace_files(table);
    TerminalTraces& traces =
        traces_by_terminal.try_emplace(terminal, TerminalTraces{terminal}).first->second;
    assign_trace(traces.rates, std::move(values.rates), "rates");
    assign_trace(traces.delays, std::move(values.delays), "delays");
  }
  for (auto& [terminal, traces] : traces_by_terminal) scenario.traces.push_back(std::move(traces));
}

}  // namespace orbitwarp
