#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "base/text_table.h"
#include "tools/profile/profile.h"

namespace orbitwarp {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

constexpr std::size_t kMaxEpochCount = 4;
constexpr std::size_t kMaxGenerationCount = 4;
constexpr std::size_t kMaxMachineCount = 12;
constexpr std::size_t kMaxPeerCount = 2;

std::string get_text(const Json& value) { return value.is_null() ? "" : value.get<std::string>(); }

double get_simulated_s(const Json& time_ns) { return time_ns.get<double>() / kSecond; }

double sum_values(const Json& object) {
  double sum = 0;
  for (const double value : object) sum += value;
  return sum;
}

std::string format_percent(double part, double total) {
  return total > 0 ? fmt::format("{:.1f}", 100 * part / total) : "-";
}

/// Whether `index` is one of at most `max_count` evenly spaced indices, which include both ends.
bool is_selected(std::size_t index, std::size_t count, std::size_t max_count) {
  return count <= max_count || index == 0 ||
         index * (max_count - 1) / (count - 1) != (index - 1) * (max_count - 1) / (count - 1);
}

std::string format_summary(const Json& description) {
  const double simulated_s = get_simulated_s(description["simulated_ns"]);
  std::vector<Row> rows = {
      {"run", fmt::format("{}, with {:g} of {:g} s simulated and {:g} s committed",
                          get_text(description["state"]), simulated_s,
                          get_simulated_s(description["duration_ns"]),
                          get_simulated_s(description["committed_ns"]))}};
  const double wall_s = description["wall_s"].is_null() ? 0 : description["wall_s"].get<double>();
  if (wall_s > 0) {
    rows.push_back({"wall time", fmt::format("{:.2f} s", wall_s)});
    if (simulated_s > 0)
      rows.back()[1] += fmt::format(", or {:.3g} s per simulated second", wall_s / simulated_s);
  }
  if (const Json& limit = description["limit"]; !limit.is_null()) {
    const double limit_s = limit["wall_s"];
    const double event_count = limit["packet_events"];
    const bool is_large = event_count >= 1e9;
    rows.push_back(
        {"limit",
         fmt::format(
             "{:.2f} s = {:.2f} {} packet events x {:.1f} ns on the typical machine / {:.4g} cores "
             "held on average; the run took {:.1f} times as long",
             limit_s, event_count / (is_large ? 1e9 : 1e6), is_large ? 'G' : 'M',
             limit["ns_per_event"].get<double>(),
             std::round(10 * limit["cores"].get<double>()) / 10, wall_s / limit_s)});
  }
  if (const Json& bottleneck = description["limited_by"]; !bottleneck.is_null()) {
    rows.push_back({"limited by",
                    fmt::format("{} ({}): {}", get_text(bottleneck["machine"]),
                                get_text(bottleneck["cause"]), get_text(bottleneck["evidence"]))});
  }
  rows.push_back({"restarts", description["restarts"].dump()});
  if (const Json& generations = description["generations"]; generations.size() > 1) {
    const auto resume_count = std::ranges::count_if(
        generations, [](const Json& generation) { return generation["kind"] == "resume"; });
    if (resume_count > 0)
      rows.back()[1] += fmt::format(", and {} after a preemption or resize", resume_count);
    rows.back()[1] += fmt::format("; {:.2f} s went into stopping, starting again and replaying",
                                  description["lost_s"].get<double>());
  }
  return align_columns(rows, 2, "");
}

std::string format_totals(const Json& worker_s) {
  std::vector<Row> rows = {{"category", "seconds", "%"}};
  for (const auto& [category, time_s] : worker_s.items()) {
    if (time_s == 0) continue;
    rows.push_back({category, fmt::format("{:.2f}", time_s.get<double>()),
                    format_percent(time_s, sum_values(worker_s))});
  }
  return "\nTime of all workers\n" + align_columns(rows, 1);
}

Row format_phase(std::string label, const Json& times, std::string note = "") {
  if (times.is_null()) return {std::move(label), "", "", "", "", "", "unfinished"};
  const auto format_time = [](double time_s) { return fmt::format("{:9.2f}", time_s); };
  return {std::move(label),
          format_time(times["half_s"]),
          format_time(times["p90_s"]),
          format_time(times["all_s"]),
          format_time(times["all_s"].get<double>() - times["p90_s"].get<double>()),
          get_text(times["last_machine"]),
          std::move(note)};
}

Row format_event(std::string label, double time_s, std::string machine, std::string note) {
  std::ranges::replace_if(
      note, [](unsigned char byte) { return std::iscntrl(byte) != 0; }, ' ');
  return {std::move(label), "", "", fmt::format("{:9.2f}", time_s), "", std::move(machine),
          std::move(note)};
}

void add_epoch_rows(const Json& epoch, bool is_first_of_generation, std::vector<Row>& rows) {
  for (const std::string phase : {"planning", "execution", "handoff", "checkpoint", "commit"}) {
    if (phase == "planning" && is_first_of_generation) continue;
    const bool names_limit = phase == "execution" && !epoch["limiting_cause"].is_null();
    rows.push_back(format_phase(
        fmt::format("  epoch {} {}", epoch["epoch"].dump(), phase), epoch[phase],
        names_limit ? fmt::format("limited by {} ({})", get_text(epoch["limiting_machine"]),
                                  get_text(epoch["limiting_cause"]))
                    : ""));
  }
}

std::string format_phases(const Json& description, bool lists_all) {
  const Json& generations = description["generations"];
  const Json& epochs = description["epochs"];
  std::vector<Row> rows = {
      {"phase", "     half", "      90%", "      all", "     tail", "last machine", ""}};
  bool is_complete = true;
  const auto select = [&](std::size_t index, std::size_t count, std::size_t max_count) {
    const bool is_shown = lists_all || is_selected(index, count, max_count);
    is_complete &= is_shown;
    return is_shown;
  };
  for (std::size_t index = 0; index < generations.size(); ++index) {
    if (!select(index, generations.size(), kMaxGenerationCount)) continue;
    const Json& generation = generations[index];
    std::string note = fmt::format("at epoch {}, machines: {}", generation["first_epoch"].dump(),
                                   generation["machines"].dump());
    if (!generation["mirrors"].empty())
      note += fmt::format(", mirrors: {}", generation["mirrors"].size());
    if (index > 0) note += fmt::format("; lost {:.2f} s", generation["lost_s"].get<double>());
    if (generation["follows_gap"]) note += ", and an unmeasured time before it";
    rows.push_back(format_event(generation["kind"], generation["start_s"], "", note));
    rows.push_back(format_phase("  loading", generation["loading"]));
    rows.push_back(format_phase("  planning", generation["planning"]));
    for (std::size_t row = 0; row < epochs.size(); ++row) {
      const Json& epoch = epochs[row];
      if (epoch["generation"] == generation["index"] && select(row, epochs.size(), kMaxEpochCount))
        add_epoch_rows(epoch, epoch["epoch"] == generation["first_epoch"], rows);
    }
    for (const Json& copy : generation["dropped_copies"])
      rows.push_back(
          format_event("  dropped copy", copy["time_s"], copy["machine"], copy["reason"]));
    if (generation["failure"].is_null()) continue;
    rows.push_back(format_event("  failure", generation["end_s"],
                                get_text(generation["failed_machine"]), generation["failure"]));
  }
  rows.push_back(format_event("end of the measurements", description["wall_s"], "", ""));
  return fmt::format("\nWhen the machines had finished each phase, in seconds from the start{}\n{}",
                     is_complete ? "" : " (a selection; see --all)",
                     align_columns(rows, rows.front().size()));
}

std::string format_tails(const Json& description) {
  std::vector<Row> rows = {{"phase", "most often last", "median s", "longest s"}};
  for (const auto& [phase, tail] : description["tails"].items()) {
    rows.push_back(
        {phase,
         fmt::format("{} ({} times)", get_text(tail["most_often_last"]), tail["last_count"].dump()),
         fmt::format("{:.3f}", tail["median_s"].get<double>()),
         fmt::format("{:.3f}", tail["max_s"].get<double>())});
  }
  return fmt::format("\nTails from 90% to all machines, in {} epochs\n{}",
                     description["epochs"].size(), align_columns(rows, 2));
}

std::string format_awaited_peers(const Json& machine) {
  std::vector<std::pair<double, std::string>> peers;
  for (const auto& [name, waiting_s] : machine["waiting_by_peer_s"].items())
    peers.emplace_back(waiting_s, name);
  std::ranges::sort(peers, std::greater());
  peers.resize(std::min(peers.size(), kMaxPeerCount));
  std::vector<std::string> parts;
  parts.reserve(peers.size());
  for (const auto& [waiting_s, name] : peers)
    parts.push_back(name + " " + format_percent(waiting_s, sum_values(machine["worker_s"])));
  return fmt::to_string(fmt::join(parts, ", "));
}

Row format_machine(const Json& machine) {
  const Json& worker_s = machine["worker_s"];
  const auto format_share = [&](std::initializer_list<const char*> categories) {
    double time_s = 0;
    for (const char* category : categories) time_s += worker_s[category].get<double>();
    return format_percent(time_s, sum_values(worker_s));
  };
  const Json& cost_ns = machine["ns_per_event"];
  return {get_text(machine["name"]),
          format_share({"loading", "planning"}),
          format_share({"computing", "replicating", "handoff", "output"}),
          format_share({"sending"}),
          format_share({"disk"}),
          format_share({"waiting_for_workers"}),
          format_share({"waiting_for_machines", "waiting_for_commit"}),
          format_share({"preempted"}),
          format_share({"stalled"}),
          format_percent(machine["occupied_s"], machine["wall_s"]),
          fmt::format("{:.1f}", machine["packet_events"].get<double>() / 1e6),
          cost_ns.is_null() ? "-" : fmt::format("{:.0f}", cost_ns.get<double>()),
          format_awaited_peers(machine)};
}

std::string format_machines(const Json& machines, bool lists_all) {
  std::vector<Row> rows = {
      {"", "loading,", "", "", "", "waiting", "waiting", "", "", "busiest", "", "ns per", ""},
      {"machine", "planning", "computing", "sending", "disk", "local", "remote", "preempted",
       "stalled", "worker", "M events", "event", "waited most for"}};
  // The most occupied machines, and a cross-section of the others.
  constexpr std::size_t kTopCount = kMaxMachineCount / 2;
  for (std::size_t index = 0; index < machines.size(); ++index) {
    if (lists_all || index < kTopCount ||
        is_selected(index - kTopCount, machines.size() - kTopCount, kMaxMachineCount - kTopCount))
      rows.push_back(format_machine(machines[index]));
  }
  const std::size_t shown_count = rows.size() - 2;
  return fmt::format("\nMachines, in % of their workers' time{}\n{}",
                     shown_count == machines.size()
                         ? ""
                         : fmt::format(" ({} of {}; see --all)", shown_count, machines.size()),
                     align_columns(rows, 1));
}

}  // namespace

std::string format_profile(const Json& description, bool lists_all) {
  std::string text = format_summary(description);
  if (!description["worker_s"].is_null()) text += format_totals(description["worker_s"]);
  if (description["generations"].empty()) {
    if (description["committed_ns"] == 0) return text + "\nNothing has been measured yet.\n";
    return text + "\nThis run has no measurements by phase and machine, which releases before " +
           "0.5.0 did not store.\n" +
           (description["worker_s"].is_null() ? "Profile a fetched copy for its totals.\n" : "");
  }
  text += format_phases(description, lists_all);
  if (description["machines"].size() > 1 && description["epochs"].size() > 1)
    text += format_tails(description);
  if (!description["machines"].empty()) text += format_machines(description["machines"], lists_all);
  return text;
}

}  // namespace orbitwarp
