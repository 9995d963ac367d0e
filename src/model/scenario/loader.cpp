#include "model/scenario/loader.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/storage/object_file.h"
#include "model/scenario/limits.h"
#include "model/scenario/link_classes.h"
#include "model/scenario/plugin_defaults.h"
#include "model/scenario/schedule.h"
#include "model/scenario/scheme_lookup.h"
#include "model/scenario/sections.h"
#include "model/scenario/start_time.h"
#include "model/scenario/text.h"
#include "model/scenario/tie_order.h"
#include "model/scenario/traffic_schemes.h"

namespace orbitwarp {
namespace {

constexpr const char* kBundledScenarioName = "scenario.toml";
constexpr std::int64_t kBundleVersion = 1;

/// The part of a run's definition that comes from the command line.
struct LoadArguments {
  /// Starts error messages, and its stem is the default name of the scenario.
  std::filesystem::path scenario_file;
  std::vector<std::string> overrides;
  /// This many of `overrides` name files of a bundle.
  std::size_t stored_override_count = 0;
  /// False for the reader of a stored run, which executes no code of its plugins.
  bool loads_plugins = true;
  /// `KEY=VALUE` for each option of a plugin's scheme.
  std::vector<std::string> plugin_defaults{};
};

std::string format_string_list(std::string_view key, const std::vector<std::string>& values) {
  std::string text = fmt::format("{} = [\n", key);
  for (const std::string& value : values) text += fmt::format("  {},\n", quote_string(value));
  return text + "]\n";
}

Bytes encode_arguments(const LoadArguments& arguments) {
  const std::string file_name = arguments.scenario_file.filename();
  validate_utf8(file_name, "the name of the scenario file");
  Bytes text =
      fmt::format("version = {}\nscenario_file = {}\n", kBundleVersion, quote_string(file_name));
  text += format_string_list("overrides", arguments.overrides);
  if (!arguments.plugin_defaults.empty())
    text += format_string_list("plugin_defaults", arguments.plugin_defaults);
  return text;
}

LoadArguments decode_arguments(const Bytes& text, const std::filesystem::path& path) {
  const DocumentNode document = parse_document(text, path);
  LoadedScenario unused;
  ReaderContext context{path, InputFiles({}, InputFiles::Layout::kBundled, unused.bundle), unused};
  const TableReader table(document, "", context);
  table.read_integer("version", {kBundleVersion, kBundleVersion});
  return {.scenario_file = table.read_string("scenario_file").value,
          .overrides = table.read_strings("overrides"),
          .plugin_defaults = table.read_strings("plugin_defaults")};
}

TimeNs read_epoch_ns(const TableReader& root) {
  return root.read_time("epoch_s", {kMinEpochNs, kMaxEpochNs}, Scenario().epoch_ns);
}

void read_general_settings(const TableReader& root, const std::string& default_name,
                           Scenario& scenario) {
  scenario.name = root.read_name(default_name);
  scenario.seed = root.read_integer("seed", {0, INT64_MAX}, scenario.seed);
  scenario.duration_ns = root.read_time("duration_s", {1, kMaxDurationNs});
  scenario.epoch_ns = read_epoch_ns(root);
  if (scenario.get_epoch_count() > kMaxEpochs) {
    root.reject_key("duration_s", "with epoch_s = {}, the run has {} epochs; the limit is {}",
                    scenario.epoch_ns / 1e9, scenario.get_epoch_count(), kMaxEpochs);
  }
  for (const InputFile& plugin : root.read_files("plugins")) {
    scenario.plugins.push_back(
        {{std::filesystem::absolute(plugin.path), std::make_shared<const Bytes>(plugin.content)},
         root.locate_key("plugins")});
  }
  const TableReader earth = root.read_table("earth");
  earth.allow_keys({"rotation_angle_deg", "j2"});
  scenario.has_j2_drift = earth.read_boolean("j2", scenario.has_j2_drift);
  scenario.earth_rotation_angle_deg = earth.read_number("rotation_angle_deg", {-3600, 3600}, 0);
}

void read_output_settings(const TableReader& table, OutputSettings& output) {
  table.allow_keys({"packet_sample", "hop_sample", "series_flows", "series_interval_ms",
                    "trace_flows", "warmup_s"});
  output.packet_sample = table.read_integer("packet_sample", {0, INT64_MAX}, output.packet_sample);
  output.hop_sample = table.read_integer("hop_sample", {0, INT64_MAX}, output.hop_sample);
  output.series_flows = table.read_integer("series_flows", {0, kMaxFlows}, output.series_flows);
  output.series_interval_ns = table.read_time("series_interval_ms", {kMicrosecond, kMaxDurationNs},
                                              output.series_interval_ns);
}

/// Makes `period` the sparsest sample of any table or phase, so that it describes what all of them
/// keep.
void lower_common_sample(std::vector<TrafficTable>& tables,
                         std::optional<std::uint64_t> TrafficTable::*sample,
                         std::span<const SamplePhase> phases, std::uint64_t& period) {
  if (tables.empty()) return;
  for (TrafficTable& table : tables) table.*sample = (table.*sample).value_or(period);
  // A period of 0 wraps to the greatest.
  const auto get_sparseness = [&](const TrafficTable& table) {
    return (table.*sample).value() - 1;
  };
  period = ((*std::ranges::max_element(tables, {}, get_sparseness)).*sample).value();
  for (const SamplePhase& phase : phases) period = std::max(period - 1, phase.period - 1) + 1;
  for (TrafficTable& table : tables) {
    if (table.*sample == period) (table.*sample).reset();
  }
}

void read_warmup(const TableReader& table, Scenario& scenario) {
  const TimeNs warmup_ns = table.read_time("warmup_s", {0, kMaxDurationNs}, 0);
  if (warmup_ns % scenario.epoch_ns != 0) {
    table.reject_key("warmup_s", "{} is not a whole number of epochs (epoch_s = {})",
                     warmup_ns / 1e9, scenario.epoch_ns / 1e9);
  }
  if (warmup_ns >= scenario.duration_ns) {
    table.reject_key("warmup_s", "{} leaves no time to measure (duration_s = {})", warmup_ns / 1e9,
                     scenario.duration_ns / 1e9);
  }
  scenario.output.warmup_ns = warmup_ns;
}

/// Requires the generated flows.
void read_traced_flows(const TableReader& table, Scenario& scenario) {
  if (!table.read_presence("trace_flows")) return;
  const auto ids = table.read_integers("trace_flows", {0, kMaxFlows});
  const std::set<FlowId> flows(ids.begin(), ids.end());
  if (!flows.empty() && *flows.rbegin() >= scenario.flows.size()) {
    table.reject_key("trace_flows", "flow {} does not exist: there are {} flows, numbered from 0",
                     *flows.rbegin(), scenario.flows.size());
  }
  scenario.output.trace_flows.assign(flows.begin(), flows.end());
}

void validate_link_class_count(const TableReader& root, const Scenario& scenario) {
  const std::size_t class_count = list_link_classes(scenario).size();
  if (class_count <= kMaxLinkClasses) return;
  root.reject_key(scenario.terrestrial_tables.empty() ? "shells" : "terrestrial_links",
                  "with one for each laser_rate_mbps and [[terrestrial_links]] table, the scenario "
                  "has {} link classes; the limit is {}",
                  class_count, kMaxLinkClasses);
}

Scenario read_scenario(const TableReader& root, const LoadArguments& arguments) {
  root.allow_keys({"name",        "seed",
                   "duration_s",  "epoch_s",
                   kStartTimeKey, kShuffleTiesKey,
                   "plugins",     "earth",
                   "shells",      "lasers",
                   "gateways",    "terminals",
                   "servers",     "terrestrial_links",
                   "routing",     "handover",
                   "beams",       "traffic",
                   "outages",     "failures",
                   "fades",       "traces",
                   kScheduleKey,  "output"});
  Scenario scenario;
  read_general_settings(root, arguments.scenario_file.stem(), scenario);
  read_shells(root, scenario);
  read_network_settings(root, scenario);
  const SiteSource gateways = read_site_table(root, NodeKind::kGateway, scenario);
  const SiteSource terminals = read_site_table(root, NodeKind::kTerminal, scenario);
  const SiteSource servers = read_server_table(root, scenario);
  const std::vector<FlowSource> flows = read_traffic_tables(root, scenario);
  load_traffic_schemes(scenario, arguments.loads_plugins);
  complete_application_tables(root, scenario);
  read_output_settings(root.read_table("output"), scenario.output);
  read_schedule(root, scenario);
  lower_common_sample(scenario.traffic, &TrafficTable::packet_sample,
                      scenario.schedule.packet_samples, scenario.output.packet_sample);
  lower_common_sample(scenario.traffic, &TrafficTable::hop_sample, scenario.schedule.hop_samples,
                      scenario.output.hop_sample);
  read_warmup(root.read_table("output"), scenario);
  const NodeId node_count = scenario.get_satellite_count() + count_sites(gateways) +
                            count_sites(servers) + count_sites(terminals);
  const SatelliteFractions fractions = read_downtimes(root, node_count, scenario);
  read_fades(root, scenario);
  for (const FlowSource& source : flows) validate_flow_file(source, scenario);

  // Generation comes last, so that a scenario past a limit is refused before any large allocation.
  scenario.gateways.sites = generate_sites(gateways, scenario.seed);
  scenario.terminals.sites = generate_sites(terminals, scenario.seed);
  scenario.servers.sites = generate_sites(servers, scenario.seed);
  read_terrestrial_links(root, scenario);
  read_traces(root, scenario);
  validate_link_class_count(root, scenario);
  validate_failed_links(root, scenario);
  draw_downtime_satellites(fractions, scenario);
  generate_flows(flows, scenario);
  scenario.shuffled_ties_ns = read_shuffled_ties_ns(root, scenario);
  read_traced_flows(root.read_table("output"), scenario);
  warn_about_unused_flow_keys(root, flows, scenario);
  warn_about_unused_keys(root, flows, scenario,
                         arguments.loads_plugins ? list_plugin_registrations(scenario)
                                                 : std::vector<SchemeRegistration>());
  return scenario;
}

LoadedScenario load_inputs(const std::filesystem::path& path, InputFiles::Layout layout,
                           const LoadArguments& arguments) {
  LoadedScenario loaded;
  loaded.bundle[kBundledScenarioName] = read_input_file(path, kMaxScenarioFileBytes);
  DocumentNode document =
      parse_document(loaded.bundle[kBundledScenarioName], arguments.scenario_file);
  for (const std::string& assignment : arguments.overrides) apply_override(document, assignment);
  loaded.bundle[kBundledArgumentsName] = encode_arguments(arguments);
  const std::set<std::size_t> override_numbers = list_override_numbers(document);
  for (std::size_t index = arguments.stored_override_count; index < arguments.overrides.size();
       ++index) {
    if (!override_numbers.contains(index + 1))
      loaded.replaced_override_indices.push_back(index - arguments.stored_override_count);
  }

  ReaderContext context{arguments.scenario_file,
                        InputFiles(path.parent_path(), layout, loaded.bundle), loaded,
                        arguments.stored_override_count};
  const TableReader root(document, "", context);
  loaded.scenario = read_scenario(root, arguments);
  const TimeNs start_time_ns = apply_start_time(root, loaded.scenario);
  if (root.has_key(kStartTimeKey)) loaded.start_time_ns = start_time_ns;
  LoadArguments stored_arguments = arguments;
  std::ranges::copy(context.derived_overrides, std::back_inserter(stored_arguments.overrides));
  if (arguments.loads_plugins) {
    stored_arguments.plugin_defaults.clear();
    for (const auto& [key, value] :
         list_option_defaults(list_plugin_registrations(loaded.scenario)))
      stored_arguments.plugin_defaults.push_back(fmt::format("{}={}", key, value));
  }
  loaded.bundle[kBundledArgumentsName] = encode_arguments(stored_arguments);
  return loaded;
}

/// Throws Error if `input_directory` is that of a run directory, and differs from its manifest.
void check_input_files(const std::filesystem::path& input_directory) {
  const std::filesystem::path run_directory = input_directory.parent_path();
  if (input_directory.filename() != kInputDirectoryName ||
      !exists(run_directory / kManifestFileName))
    return;
  const Manifest manifest = read_manifest(run_directory);
  for (const ObjectInfo& input : manifest.inputs) {
    if (manifest.committed_ns == 0 && !exists(input_directory / input.name)) {
      throw Error(
          "{} has no results or complete inputs yet; if the command that writes it has ended, "
          "repeat that command, with --resume for `run`",
          run_directory.string());
    }
    check_object(input_directory, input);
  }
}

LoadedScenario load_bundle(const std::filesystem::path& input_directory,
                           const std::vector<std::string>& bundled_overrides,
                           const std::vector<std::string>& new_overrides, bool loads_plugins) {
  check_input_files(input_directory);
  const std::filesystem::path path = input_directory / kBundledArgumentsName;
  LoadArguments arguments = decode_arguments(read_input_file(path, kMaxInputBytes), path);
  arguments.loads_plugins = loads_plugins;
  std::ranges::copy(bundled_overrides, std::back_inserter(arguments.overrides));
  arguments.stored_override_count = arguments.overrides.size();
  std::ranges::copy(new_overrides, std::back_inserter(arguments.overrides));
  return load_inputs(input_directory / kBundledScenarioName, InputFiles::Layout::kBundled,
                     arguments);
}

}  // namespace

LoadedScenario load_scenario(const std::filesystem::path& scenario_file,
                             const std::vector<std::string>& overrides) {
  std::error_code error;
  if (const auto input_directory = scenario_file / kInputDirectoryName;
      exists(input_directory / kBundledArgumentsName, error) ||
      exists(scenario_file / kManifestFileName, error))
    return load_bundle(input_directory, {}, overrides, /*loads_plugins=*/true);
  return load_inputs(scenario_file, InputFiles::Layout::kOriginal, {scenario_file, overrides});
}

LoadedScenario load_input_directory(const std::filesystem::path& input_directory,
                                    const std::vector<std::string>& overrides) {
  return load_bundle(input_directory, overrides, {}, /*loads_plugins=*/false);
}

TimeNs read_stored_epoch_ns(const std::filesystem::path& run_directory) {
  const std::filesystem::path directory = run_directory / kInputDirectoryName;
  check_input_files(directory);
  const std::filesystem::path path = directory / kBundledArgumentsName;
  const LoadArguments arguments = decode_arguments(read_input_file(path, kMaxInputBytes), path);
  DocumentNode document =
      parse_document(read_input_file(directory / kBundledScenarioName, kMaxScenarioFileBytes),
                     arguments.scenario_file);
  for (const std::string& assignment : arguments.overrides) apply_override(document, assignment);
  LoadedScenario unused;
  ReaderContext context{path, InputFiles({}, InputFiles::Layout::kBundled, unused.bundle), unused};
  return read_epoch_ns(TableReader(document, "", context));
}

std::map<std::string, std::string> read_plugin_defaults(const InputBundle& bundle) {
  const LoadArguments arguments =
      decode_arguments(bundle.at(kBundledArgumentsName), kBundledArgumentsName);
  std::map<std::string, std::string> defaults;
  for (const std::string& assignment : arguments.plugin_defaults) {
    const std::size_t separator = assignment.find('=');
    defaults.emplace(assignment.substr(0, separator), assignment.substr(separator + 1));
  }
  return defaults;
}

}  // namespace orbitwarp
