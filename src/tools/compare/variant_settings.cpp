#include "tools/compare/variant_settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <set>
#include <utility>

#include "model/plugin_loader/plugin_loader.h"
#include "model/scenario/link_classes.h"
#include "model/scenario/loader.h"
#include "model/scenario/scheme_lookup.h"
#include "model/scenario/start_time.h"

namespace orbitwarp {
namespace {

constexpr std::string_view kPolicyPrefix = "policy ";

/// The actions of one policy differ between seeds, so its name identifies the variant instead.
void name_replay_by_policy(Settings& settings, const std::string& kind) {
  const auto policy = settings.extract(kind + ".replay.policy");
  if (!policy || policy.mapped().empty()) return;
  std::string& scheme = settings.at(kind + ".scheme");
  if (scheme == "replay") {
    scheme = std::string(kPolicyPrefix) + policy.mapped();
  } else {
    settings.erase(kind + ".replay.actions");
  }
}

/// Keeps the action files of a policy if two runs differ in nothing else, not even in their seed.
void erase_policy_actions(std::span<RunMetrics> runs, const std::string& kind) {
  const std::string key = kind + ".replay.actions";
  const auto has_policy = [&](const RunMetrics& run) {
    const auto scheme = run.settings.find(kind + ".scheme");
    return scheme != run.settings.end() && scheme->second.starts_with(kPolicyPrefix);
  };
  std::map<std::pair<std::uint64_t, Settings>, std::string> first_actions;
  std::set<std::string> ambiguous_schemes;
  for (const RunMetrics& run : runs) {
    if (!has_policy(run)) continue;
    Settings settings = run.settings;
    const std::string actions = std::exchange(settings[key], "");
    if (first_actions.try_emplace({run.seed, std::move(settings)}, actions).first->second !=
        actions)
      ambiguous_schemes.insert(run.settings.at(kind + ".scheme"));
  }
  for (RunMetrics& run : runs) {
    if (has_policy(run) && !ambiguous_schemes.contains(run.settings.at(kind + ".scheme")))
      run.settings[key].clear();
  }
}

/// The keys of a named table do not show its index, which decides its random draws or node ids.
void add_table_order(Settings& settings, const std::string& key, const auto& tables) {
  if (tables.size() < 2) return;
  std::vector<std::string> names;
  names.reserve(tables.size());
  for (const auto& table : tables) names.push_back(table.name);
  settings[key + ".order"] = fmt::format("[{}]", fmt::join(names, ", "));
}

/// True if the default queue of a cell's downlink can have another size than the recorded one.
bool has_queues_by_cell_rate(const Scenario& scenario) {
  if (!scenario.beams || scenario.terminals.queue_bytes) return false;
  return get_queue_bytes({}, scenario.terminals.downlink_bps) != get_queue_bytes({}, 1);
}

/// True if `text` has the form `PATH (HASH)`, possibly followed by more.
bool has_file_hash(std::string_view text) {
  constexpr std::size_t kHashLength = 16;
  const std::size_t start = text.rfind(" (");
  if (start == std::string_view::npos) return false;
  const std::string_view rest = text.substr(start + 2);
  return rest.find_first_not_of("0123456789abcdef") == kHashLength && rest[kHashLength] == ')';
}

/// `value` describes a file, or a list of files.
std::string remove_directories(const std::string& value) {
  std::vector<std::string> items;
  boost::split(items, value, boost::is_any_of("[,"));
  std::string result;
  for (const std::string& item : items) {
    const std::size_t separator = has_file_hash(item) ? item.rfind('/') : std::string::npos;
    result += item.substr(separator == std::string::npos ? item.starts_with(' ') : separator + 1);
    result += ',';
  }
  return result;
}

void unify_file_paths(std::span<RunMetrics> runs) {
  std::map<std::pair<std::string, std::string>, std::string> first_values;
  for (RunMetrics& run : runs) {
    for (auto& [key, value] : run.settings) {
      if (!has_file_hash(value)) continue;
      value = first_values.try_emplace({key, remove_directories(value)}, value).first->second;
    }
  }
}

/// The fewest last components of the absolute path `name` that end none of the other `names`.
std::string find_unique_suffix(const std::string& name, const std::set<std::string>& names) {
  for (std::size_t start = name.rfind('/'); start > 0; start = name.rfind('/', start - 1)) {
    const std::string suffix = name.substr(start);
    const auto has_suffix = [&](const std::string& other) {
      return ('/' + other).ends_with(suffix);
    };
    if (std::ranges::count_if(names, has_suffix) == 1) return suffix.substr(1);
  }
  return name;
}

void shorten_policy_paths(std::span<RunMetrics> runs) {
  std::map<std::string, std::vector<std::string*>> values_by_name;
  std::set<std::string> names;
  for (RunMetrics& run : runs) {
    for (auto& [key, value] : run.settings) {
      if (!key.ends_with(".scheme") || !value.starts_with(kPolicyPrefix)) continue;
      values_by_name[*names.insert(value.substr(kPolicyPrefix.size())).first].push_back(&value);
    }
  }
  for (const auto& [name, values] : values_by_name) {
    if (!name.starts_with('/')) continue;
    const std::string short_value = std::string(kPolicyPrefix) + find_unique_suffix(name, names);
    for (std::string* value : values) *value = short_value;
  }
}

}  // namespace

Settings list_variant_settings(const LoadedScenario& loaded) {
  Settings settings = loaded.settings;
  settings.erase("name");
  settings.erase("seed");
  for (const std::string kind : {"handover", "routing"}) name_replay_by_policy(settings, kind);
  settings.merge(list_option_defaults(get_built_in_registrations()));
  add_table_order(settings, "shells", loaded.scenario.shells);
  add_table_order(settings, "traffic", loaded.scenario.traffic);
  if (has_queues_by_cell_rate(loaded.scenario))
    settings.at("terminals.queue_bytes") += ", scaled by cell rate";
  return settings;
}

void add_plugin_defaults(std::span<RunMetrics> runs) {
  std::set<std::string> stated_keys;
  for (const RunMetrics& run : runs) {
    for (const auto& [key, value] : run.settings) stated_keys.insert(key);
  }
  for (RunMetrics& run : runs) {
    for (const auto& setting : run.plugin_defaults) {
      if (stated_keys.contains(setting.first)) run.settings.insert(setting);
    }
  }
}

void erase_paired_start_times(std::span<RunMetrics> runs) {
  std::map<std::uint64_t, TimeNs> times_by_seed_ns;
  for (const RunMetrics& run : runs) {
    const TimeNs time_ns = run.start_time_ns.value_or(0);
    if (times_by_seed_ns.try_emplace(run.seed, time_ns).first->second != time_ns) return;
  }
  for (RunMetrics& run : runs) run.settings.erase(kStartTimeKey);
}

void normalize_paths(std::span<RunMetrics> runs) {
  unify_file_paths(runs);
  for (const std::string kind : {"handover", "routing"}) erase_policy_actions(runs, kind);
  shorten_policy_paths(runs);
}

}  // namespace orbitwarp
