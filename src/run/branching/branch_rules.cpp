#include "run/branching/branch_rules.h"

#include <fmt/format.h>

#include <charconv>
#include <cmath>
#include <set>

#include "base/errors.h"
#include "model/scenario/schedule.h"
#include "model/scenario/scheme_lookup.h"
#include "model/scenario/text.h"
#include "results/statistics/intervals.h"

namespace orbitwarp {
namespace {

// A key that these lists lack is refused. Add one only if it can affect neither the state nor the
// output before the start of its table, and add it to the generator of
// tests/system/branch_comparison.py.
constexpr std::array kDowntimeKeys = {
    "nodes", "satellite_fraction", "links", "laser_fraction", "start_s", "stop_s", "detection_s"};
// clang-format off
constexpr std::array kTrafficKeys = {
    "name", "protocol", "application", "pattern", "flows", "pairs", "file", "columns",
    "header_lines", "region", "destination_region", "start_s", "stop_s", "packet_bytes",
    "rate_pps", "rate_skew", "arrivals", "timing_noise", "on_s", "off_s", "load",
    "congestion_control", "transfer_bytes", "think_s", "receive_window_bytes", "min_rto_ms",
    "send_jitter_ms", "delayed_ack", "sack", "slow_start_after_idle", "transfer_distribution",
    "transfer_shape", "think_distribution", "think_shape", "delivery_gaps", "packet_sample",
    "hop_sample", "ecn", "priority"};
// clang-format on

std::string get_override_key(std::string_view assignment) {
  return std::string(trim_whitespace(assignment.substr(0, assignment.find('='))));
}

/// Removes the first component of the dotted `key`, and returns it.
std::string_view take_component(std::string_view& key) {
  const std::string_view component = key.substr(0, key.find('.'));
  key.remove_prefix(std::min(component.size() + 1, key.size()));
  return component;
}

std::size_t take_index(std::string_view& key) {
  const std::string_view component = take_component(key);
  std::size_t index = SIZE_MAX;
  std::from_chars(component.begin(), component.end(), index);
  return index;
}

std::string get_schedule_time_key(std::size_t index) {
  return fmt::format("{}.{}.at_s", kScheduleKey, index);
}

/// By traffic table: the first start of a flow.
std::vector<TimeNs> list_table_starts_ns(const Scenario& scenario) {
  std::vector<TimeNs> starts_ns(scenario.traffic.size(), kInfiniteTime);
  for (const Flow& flow : scenario.flows)
    starts_ns[flow.table] = std::min(starts_ns[flow.table], flow.start_ns);
  return starts_ns;
}

/// True if a checkpoint and the statistics of `parent` have their flows where `branch` expects
/// them.
bool extends_flows(const Scenario& parent, const Scenario& branch) {
  const auto has_equal_layout = [](const TrafficTable& table, const TrafficTable& other) {
    return table.protocol == other.protocol && table.first_flow == other.first_flow &&
           table.get_metrics().size() == other.get_metrics().size();
  };
  const auto has_equal_ends = [](const Flow& flow, const Flow& other) {
    return flow.source == other.source && flow.destination == other.destination &&
           flow.table == other.table;
  };
  return std::ranges::mismatch(parent.traffic, branch.traffic, has_equal_layout).in1 ==
             parent.traffic.end() &&
         std::ranges::mismatch(parent.flows, branch.flows, has_equal_ends).in1 ==
             parent.flows.end();
}

/// Compares the settings of a parent and a branch.
class ChangeChecker {
 public:
  ChangeChecker(const LoadedScenario& parent, const LoadedScenario& branch, TimeNs at_ns)
      : runs_{&parent, &branch},
        table_starts_ns_{list_table_starts_ns(parent.scenario),
                         list_table_starts_ns(branch.scenario)},
        at_ns_(at_ns) {}

  /// Returns the names of the traffic tables that differ.
  std::set<std::string> check_changes() && {
    std::set<std::string> keys;
    for (const std::size_t side : {0, 1}) {
      const auto& other_settings = runs_[1 - side]->settings;
      for (const auto& [key, value] : runs_[side]->settings) {
        const auto other = other_settings.find(key);
        // A table that only one run has also records the defaults of all other keys.
        const bool differs = other == other_settings.end() ? runs_[side]->stated_keys.contains(key)
                                                           : other->second != value;
        if (differs) keys.insert(key);
      }
    }
    // A stated key is the cause, and a default that follows from it only an effect.
    for (const bool is_stated : {true, false}) {
      for (const std::string& key : keys) {
        if (runs_[1]->stated_keys.contains(key) == is_stated) check_key(key);
      }
    }
    check_flow_ids();
    return std::move(changed_tables_);
  }

 private:
  [[noreturn]] void reject_key(std::string_view key, std::string_view reason) const {
    throw InputError("{} cannot change at {} s: {}", key, at_ns_ / 1e9, reason);
  }
  [[noreturn]] void reject_unlisted_key(std::string_view key) const {
    reject_key(key,
               "it can alter the results before that time. A branch can change the duration, the "
               "schemes, the samples, and failures, outages and traffic that start later");
  }
  void check_start(std::string_view key, std::string_view subject, TimeNs start_ns) const {
    if (start_ns < at_ns_) reject_key(key, fmt::format("{} at {} s", subject, start_ns / 1e9));
  }

  void check_key(const std::string& key) {
    std::string_view rest = key;
    const std::string_view section = take_component(rest);
    if (key == "name") return;
    if (key == "duration_s")
      return check_start(key, "the run would end", runs_[1]->scenario.duration_ns);
    if (key == "output.warmup_s") {
      for (const LoadedScenario* run : runs_)
        check_start(key, "the metrics start", run->scenario.output.warmup_ns);
    } else if (section == "failures" || section == "outages") {
      check_downtime_key(key, section == "outages", rest);
    } else if (section == "traffic") {
      check_traffic_key(key, rest);
    } else if (section == kScheduleKey) {
      check_schedule_key(key, take_index(rest));
    } else {
      reject_unlisted_key(key);
    }
  }

  void check_downtime_key(const std::string& key, bool is_outage, std::string_view rest) const {
    const std::size_t index = take_index(rest);
    if (std::ranges::count(kDowntimeKeys, rest) == 0) reject_unlisted_key(key);
    for (const LoadedScenario* run : runs_) {
      const Scenario& scenario = run->scenario;
      const std::vector<Downtime>& tables = is_outage ? scenario.outages : scenario.failures;
      if (index >= tables.size()) continue;
      const TimeNs start_ns = tables[index].start_ns;
      const TimeNs boundary_ns = start_ns - start_ns % scenario.epoch_ns;
      if (is_outage)
        check_start(key, "the outage covers the epoch that starts", boundary_ns);
      else
        check_start(key, "the failure starts", start_ns);
      if (std::ranges::any_of(scenario.traffic, &TrafficTable::get_handover_lead_ns)) {
        check_start(key, "senders get notice of its handovers in the epoch that starts",
                    boundary_ns - (is_outage ? scenario.epoch_ns : 0));
      }
    }
  }

  void check_schedule_key(const std::string& key, std::size_t index) const {
    for (const LoadedScenario* run : runs_) {
      if (const auto time = run->settings.find(get_schedule_time_key(index));
          time != run->settings.end())
        check_start(key, "its table acts", std::llround(std::stod(time->second) * kSecond));
    }
  }

  void check_traffic_key(const std::string& key, std::string_view rest) {
    bool is_listed = false;
    for (const std::size_t side : {0, 1}) {
      const std::vector<TrafficTable>& tables = runs_[side]->scenario.traffic;
      for (std::size_t index = 0; index < tables.size(); ++index) {
        // A name may contain periods, so several tables can match.
        const TrafficTable& table = tables[index];
        if (!rest.starts_with(table.name + '.')) continue;
        std::string_view table_key = rest.substr(table.name.size() + 1);
        const std::string_view component = take_component(table_key);
        const auto names_options = [&](const auto& scheme) {
          return scheme && scheme->name.value == component;
        };
        if (std::ranges::count(kTrafficKeys, component) == 0 && !names_options(table.application) &&
            !names_options(table.congestion))
          continue;
        check_start(key, "the table's traffic starts", table_starts_ns_[side][index]);
        changed_tables_.insert(table.name);
        is_listed = true;
      }
    }
    if (!is_listed) reject_unlisted_key(key);
  }

  /// The index of a table and the ids of its flows select its random draws.
  void check_flow_ids() const {
    const std::vector<TrafficTable>& tables = runs_[0]->scenario.traffic;
    const std::vector<TrafficTable>& new_tables = runs_[1]->scenario.traffic;
    for (std::size_t index = 0; index < tables.size(); ++index) {
      if (table_starts_ns_[0][index] >= at_ns_ ||
          (index < new_tables.size() && new_tables[index].name == tables[index].name &&
           new_tables[index].first_flow == tables[index].first_flow))
        continue;
      reject_key("traffic",
                 fmt::format("the flows of \"{}\" have started, and would get other ids. Add "
                             "new flows as a last table, with traffic+={{...}}",
                             tables[index].name));
    }
  }

  /// The parent and the branch.
  const std::array<const LoadedScenario*, 2> runs_;
  const std::array<std::vector<TimeNs>, 2> table_starts_ns_;
  const TimeNs at_ns_;
  std::set<std::string> changed_tables_;
};

/// A scheme sees the routers that any flow of the run sends to, and a plugin may depend on them.
void check_routing_ignores_targets(const Scenario& scenario, TimeNs at_ns) {
  for (const SchemePhase& phase : list_routing_phases(scenario)) {
    if (phase.first_epoch * scenario.epoch_ns >= at_ns ||
        find_registration(SchemeKind::kRouting, phase.name.value))
      continue;
    throw InputError(
        "traffic cannot get other flows at {} s: the plugin's routing scheme '{}' sees their "
        "destinations from time 0. State the table in the parent, with a later start_s",
        at_ns / 1e9, phase.name.value);
  }
}

}  // namespace

OverrideScheduler::OverrideScheduler(const LoadedScenario& parent, TimeNs at_ns) : at_ns_(at_ns) {
  while (parent.settings.contains(get_schedule_time_key(table_index_))) ++table_index_;
}

std::string OverrideScheduler::rewrite_override(const std::string& assignment) const {
  if (at_ns_ == 0 || !is_schedulable_key(get_override_key(assignment))) return assignment;
  return fmt::format("{}.{}.{}", kScheduleKey, table_index_, trim_whitespace(assignment));
}

std::vector<std::string> OverrideScheduler::list_prefix_overrides(
    const std::vector<std::string>& assignments) const {
  const auto is_unchanged = [&](const std::string& text) { return rewrite_override(text) == text; };
  if (std::ranges::all_of(assignments, is_unchanged)) return {};
  return {fmt::format("{}+={{at_s={}}}", kScheduleKey, format_time_setting(at_ns_))};
}

std::string format_time_setting(TimeNs time_ns) {
  return fmt::format("{}", static_cast<double>(time_ns) / kSecond);
}

void derive_inheritance(const LoadedScenario& parent, TimeNs at_ns, DerivedRun& branch) {
  Inheritance& inheritance = branch.start.inheritance = {};
  if (at_ns == 0) return;
  const std::set<std::string> changed_names =
      ChangeChecker(parent, branch.loaded, at_ns).check_changes();
  const Scenario& before = parent.scenario;
  const Scenario& after = branch.loaded.scenario;
  const bool has_same_layout = extends_flows(before, after);
  if (!has_same_layout || after.flows.size() > before.flows.size())
    check_routing_ignores_targets(after, at_ns);
  if (!has_same_layout) {
    branch.restriction =
        "a traffic table has other sites, flows or protocols than in the checkpoints";
    return;
  }
  if (get_epochs_per_interval(after) % get_epochs_per_interval(before) != 0) {
    branch.restriction = "the statistics of this duration have other intervals than the parent's";
    return;
  }
  TimeNs last_ns = std::min(at_ns, after.duration_ns - 1);
  const auto [first_stop_ns, other_stop_ns] =
      std::minmax({find_last_stop_ns(before, 0, before.flows.size()),
                   find_last_stop_ns(after, 0, after.flows.size())});
  if (first_stop_ns != other_stop_ns && first_stop_ns < last_ns) {
    last_ns = first_stop_ns;
    branch.restriction = "the goodput depends on the last stop_s of all traffic, which differs";
  }
  inheritance.last_epoch = last_ns / after.epoch_ns;
  if (changed_names.empty() && after.duration_ns <= before.duration_ns) return;
  FlowConversion& conversion = inheritance.conversion.emplace(before.flows.size());
  for (std::size_t index = 0; index < after.traffic.size(); ++index) {
    if (changed_names.contains(after.traffic[index].name))
      conversion.changed_tables.push_back(index);
  }
}

TimeNs resolve_branch_time(const ParentRun& parent, std::optional<TimeNs> at_ns) {
  const TimeNs committed_ns = parent.get_manifest().committed_ns;
  if (at_ns > committed_ns) {
    throw InputError("--at-s {} is after the {} s that {} has committed", *at_ns / 1e9,
                     committed_ns / 1e9, parent.get_name());
  }
  return at_ns.value_or(committed_ns);
}

DerivedRun plan_branch(std::shared_ptr<const ParentRun> parent, std::optional<TimeNs> at_ns,
                       const std::vector<std::string>& changes) {
  std::vector<std::string> overrides = parent->list_model_overrides();
  const TimeNs time_ns = resolve_branch_time(*parent, at_ns);
  const LoadedScenario before = load_scenario(parent->get_directory(), overrides);
  const OverrideScheduler scheduler(before, time_ns);
  std::ranges::copy(scheduler.list_prefix_overrides(changes), std::back_inserter(overrides));
  for (const std::string& change : changes) overrides.push_back(scheduler.rewrite_override(change));
  DerivedRun branch{load_scenario(parent->get_directory(), overrides),
                    {.parent = std::move(parent)}};
  derive_inheritance(before, time_ns, branch);
  return branch;
}

}  // namespace orbitwarp
