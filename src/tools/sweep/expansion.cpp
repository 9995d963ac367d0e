#include "tools/sweep/expansion.h"

#include <fmt/format.h>

#include <cctype>
#include <ranges>
#include <set>

#include "base/errors.h"
#include "base/parallel.h"
#include "base/storage/object_file.h"
#include "model/scenario/document.h"
#include "model/scenario/model_changes.h"
#include "model/scenario/start_time.h"
#include "model/scenario/text.h"
#include "tools/sweep/handover_cost.h"
#include "tools/sweep/sweep_branches.h"

namespace orbitwarp {
namespace {

constexpr std::size_t kMaxLabelLength = 100;

/// One combination of the varied values.
struct SweepVariant {
  /// `KEY=VALUE`, in the order of the `--vary` arguments.
  std::vector<std::string> assignments;
  Settings settings;
  /// The values, as part of a file name.
  std::string label;
  /// The saved plan has a run of this variant.
  bool is_saved = false;
  bool has_start_time = false;
  bool replays_actions = false;
  bool draws_start_times = false;
  std::uint64_t first_seed = 0;
  std::vector<std::string> warnings;
  std::vector<HandoverChoice> handover_choices;
};

/// The index of the first comma outside strings and brackets, or the length of `text`.
std::size_t find_value_end(std::string_view text) {
  int depth = 0;
  char quote = 0;
  for (std::size_t i = 0; i < text.size(); ++i) {
    const char character = text[i];
    if (quote != 0) {
      if (quote == '"' && character == '\\') ++i;
      if (character == quote) quote = 0;
    } else if (character == ',' && depth == 0) {
      return i;
    } else if ((character == '"' || character == '\'') && (i == 0 || depth > 0)) {
      quote = character;
    } else if (character == '[' || character == '{') {
      ++depth;
    } else if (character == ']' || character == '}') {
      --depth;
    }
  }
  return text.size();
}

std::string remove_quotes(const std::string& value) {
  const bool is_quoted = value.size() > 1 && (value.front() == '"' || value.front() == '\'');
  return is_quoted ? value.substr(1, value.size() - 2) : value;
}

SweepVariant extend_variant(SweepVariant variant, const std::string& key,
                            const std::string& value) {
  if (!variant.settings.emplace(key, parse_override_string(value)).second) {
    throw InputError("--vary {} is given twice", key);
  }
  variant.assignments.push_back(fmt::format("{}={}", key, value));
  // The label keeps the escapes, because it names the runs of stored sweeps.
  for (const unsigned char character : remove_quotes(value)) {
    variant.label += std::isalnum(character) != 0 || character == '.' ? character : '_';
  }
  variant.label += '-';
  return variant;
}

std::vector<SweepVariant> list_variants(const SweepRequest& request) {
  std::vector<SweepVariant> variants(1);
  for (const std::string& argument : request.variations) {
    const Variation variation = parse_variation(argument);
    const std::size_t run_count = variants.size() * variation.values.size() * request.seed_count;
    if (run_count > kMaxSweepRuns) {
      throw InputError("the sweep has at least {} runs; the limit is {}", run_count, kMaxSweepRuns);
    }
    for (const SweepVariant& variant : std::exchange(variants, {})) {
      for (const std::string& value : variation.values) {
        variants.push_back(extend_variant(variant, variation.key, value));
      }
    }
  }
  return variants;
}

/// `base_overrides` are those of SweepRun.
LoadedScenario load_validated_scenario(const SweepRequest& request, const SweepOverrides& sweep,
                                       const std::vector<std::string>& overrides,
                                       const std::vector<std::string>& base_overrides) {
  if (request.is_interrupted()) throw Error("the sweep was interrupted before its first run");
  try {
    DerivedRun run{load_scenario(request.scenario_file, overrides)};
    validate_run(run.loaded.scenario, request.run_options);
    if (request.at_ns)
      derive_inheritance(load_scenario(request.scenario_file, base_overrides), *request.at_ns, run);
    return std::move(run.loaded);
  } catch (const InputError& error) {
    const auto assignments = std::span(overrides).subspan(sweep.get_common_overrides().size());
    if (assignments.empty()) throw;
    throw InputError("with {}: {}", fmt::join(assignments, ", "), error.what());
  }
}

/// Two keys can name one value, because a table of an array has both a name and an index.
void check_variations_effective(const SweepRequest& request, std::size_t common_count,
                                const LoadedScenario& loaded) {
  for (const std::size_t index : loaded.replaced_override_indices) {
    if (index < common_count) continue;
    throw InputError("--vary {}: a later --vary replaces its values",
                     parse_variation(request.variations.at(index - common_count)).key);
  }
}

std::string compute_fingerprint(const InputBundle& bundle) {
  // The prefix is part of the stored format.
  std::string checksums = "1";
  for (const auto& [name, content] : bundle) checksums += name + compute_checksum(content);
  return compute_checksum(checksums);
}

std::string format_run_name(const SweepVariant& variant, std::size_t variant_index,
                            std::uint64_t seed) {
  return fmt::format("{:02}-{:.{}}seed{}", variant_index + 1, variant.label, kMaxLabelLength, seed);
}

std::string format_random_start_time() {
  return fmt::format("{}={}", kStartTimeKey, kRandomStartTime);
}

/// A saved sweep continues as it was planned, and one of 0.4.0 or earlier starts at time 0.
/// Recorded actions fit only the orbits of their episode.
bool may_draw_start_times(const SweepPlan& saved_plan, std::span<const SweepVariant> variants) {
  if (saved_plan.runs.empty())
    return std::ranges::none_of(variants, &SweepVariant::replays_actions);
  return std::ranges::count(saved_plan.runs.front().overrides, format_random_start_time()) > 0;
}

SweepRun create_run(const SweepRequest& request, const SweepOverrides& sweep,
                    const SweepVariant& variant, std::size_t variant_index, std::uint64_t seed,
                    int model_version) {
  SweepRun run{format_run_name(variant, variant_index, seed), variant.settings, seed,
               sweep.list_overrides(variant.assignments)};
  run.base_overrides = sweep.get_base_overrides();
  const auto add_override = [&](const std::string& assignment) {
    run.overrides.push_back(assignment);
    // The seed and the start time of a parent are given.
    if (request.parent == nullptr) run.base_overrides.push_back(assignment);
  };
  if (variant.draws_start_times) add_override(format_random_start_time());
  add_override(fmt::format("seed={}", seed));
  const LoadedScenario loaded =
      load_validated_scenario(request, sweep, run.overrides, run.base_overrides);
  run.fingerprint = compute_fingerprint(loaded.bundle);
  run.model_changes = describe_model_changes(loaded.scenario, model_version);
  return run;
}

/// A key that has no effect in only some variants is there for the others.
void print_warnings(const std::vector<SweepVariant>& variants) {
  std::map<std::string, std::size_t> variant_counts;
  for (const SweepVariant& variant : variants) {
    for (const std::string& warning : std::set(variant.warnings.begin(), variant.warnings.end()))
      ++variant_counts[warning];
  }
  for (const auto& [warning, variant_count] : variant_counts) {
    if (variant_count == variants.size() || warning.find(kNoEffectText) == std::string::npos)
      fmt::print(stderr, "warning: {}\n", warning);
  }
}

}  // namespace

Variation parse_variation(std::string_view argument) {
  const std::size_t separator = argument.find('=');
  if (separator == std::string_view::npos) {
    throw InputError("--vary {}: expected KEY=V1,V2,..., such as routing.scheme=min_hop,multipath",
                     argument);
  }
  Variation variation{std::string(trim_whitespace(argument.substr(0, separator)))};
  std::set<std::string_view> distinct_values;
  for (std::string_view rest = argument.substr(separator); !rest.empty();) {
    rest = trim_whitespace(rest.substr(1));
    const std::size_t end = find_value_end(rest);
    const std::string_view value = trim_whitespace(rest.substr(0, end));
    if (value.empty()) throw InputError("--vary {}: a value is empty", argument);
    if (!distinct_values.insert(value).second) {
      throw InputError("--vary {}: the value {} is given twice", argument, value);
    }
    variation.values.emplace_back(value);
    rest.remove_prefix(end);
  }
  return variation;
}

std::vector<SweepRun> expand_sweep(const SweepRequest& request, const SweepPlan& saved_plan) {
  const int model_version = saved_plan.model_version;
  std::vector<SweepVariant> variants = list_variants(request);
  const SweepOverrides sweep(request);
  run_in_parallel(variants.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    const LoadedScenario loaded =
        load_validated_scenario(request, sweep, sweep.list_overrides(variants[index].assignments),
                                sweep.get_base_overrides());
    check_variations_effective(request, sweep.get_common_overrides().size(), loaded);
    variants[index].has_start_time = loaded.start_time_ns.has_value();
    const ScenarioTraits traits = get_scenario_traits(loaded.scenario);
    variants[index].replays_actions =
        std::ranges::count(std::views::values(traits.schemes), "replay") > 0;
    variants[index].first_seed = loaded.scenario.seed;
    const std::string run_name = format_run_name(variants[index], index, loaded.scenario.seed);
    variants[index].is_saved = std::ranges::count(saved_plan.runs, run_name, &SweepRun::name) > 0;
    variants[index].warnings = loaded.warnings;
    if (const auto warning = describe_missing_warmup(traits))
      variants[index].warnings.push_back(*warning);
    if (request.run_options.time_range_count != 1) {
      if (const auto advice = advise_on_time_ranges(loaded.scenario, request.run_options))
        variants[index].warnings.push_back(*advice);
    }
    variants[index].handover_choices = list_handover_choices(loaded);
  });
  std::vector<HandoverChoice> handover_choices;
  std::vector<HandoverChoice> saved_choices;
  for (const SweepVariant& variant : variants) {
    std::ranges::copy(variant.handover_choices, std::back_inserter(handover_choices));
    if (variant.is_saved)
      std::ranges::copy(variant.handover_choices, std::back_inserter(saved_choices));
  }
  // A sweep of model version 1 may lack setup_ms, and adding it would make it another sweep.
  if (model_version > 1) check_handover_cost_stated(handover_choices, saved_choices);
  print_warnings(variants);
  const bool draws_start_times = !request.parent && may_draw_start_times(saved_plan, variants);
  for (SweepVariant& variant : variants)
    variant.draws_start_times = draws_start_times && !variant.has_start_time;

  // Each seed is validated too: a traffic region may be empty for one seed only.
  std::vector<SweepRun> runs(variants.size() * request.seed_count);
  run_in_parallel(runs.size(), count_available_cores(), [&](std::size_t index, unsigned) {
    const std::size_t variant_index = index / request.seed_count;
    const SweepVariant& variant = variants[variant_index];
    runs[index] = create_run(request, sweep, variant, variant_index,
                             variant.first_seed + index % request.seed_count, model_version);
  });
  return runs;
}

LoadedScenario load_sweep_run(const SweepRequest& request, const SweepRun& run) {
  LoadedScenario loaded = load_scenario(request.scenario_file, run.overrides);
  if (compute_fingerprint(loaded.bundle) != run.fingerprint) {
    throw InputError("{} or a file that it names has changed since the sweep started",
                     request.scenario_file.string());
  }
  return loaded;
}

}  // namespace orbitwarp
