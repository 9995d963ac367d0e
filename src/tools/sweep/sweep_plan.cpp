#include "tools/sweep/sweep_plan.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <random>

#include "base/errors.h"
#include "base/storage/object_file.h"
#include "tools/compare/run_files.h"

namespace orbitwarp {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SweepRun, name, settings, seed, overrides, fingerprint)

namespace {

/// Version 1 has no model_version.
constexpr int kPlanFormatVersion = 2;

void check_extends_sweep(const std::filesystem::path& directory,
                         const std::vector<SweepRun>& saved_runs,
                         const std::vector<SweepRun>& runs) {
  std::map<std::string, std::string> fingerprints;
  for (const SweepRun& run : runs) fingerprints[run.name] = run.fingerprint;
  for (const SweepRun& saved : saved_runs) {
    const std::string& fingerprint = fingerprints[saved.name];
    if (fingerprint == saved.fingerprint) continue;
    throw InputError("{} holds a different sweep: its run {} {}; choose another --output",
                     directory.string(), saved.name,
                     fingerprint.empty() ? "is not part of this one"
                                         : "has other input files, settings or model version");
  }
}

void check_no_other_runs(const std::filesystem::path& directory, std::span<const SweepRun> runs) {
  for (const SweepRun& run : runs) {
    const std::optional<Manifest> manifest = find_valid_manifest(directory / run.name);
    if (!manifest || compute_fingerprint(*manifest) == run.fingerprint) continue;
    throw InputError(
        "{} holds a run with other input files or settings than the sweep's; move it, or choose "
        "another --output",
        (directory / run.name).string());
  }
}

}  // namespace

std::string compute_fingerprint(const Manifest& manifest) {
  // The prefix is part of the stored format.
  std::string checksums = "1";
  for (const ObjectInfo& input : manifest.inputs) checksums += input.name + input.checksum;
  return compute_checksum(checksums);
}

std::optional<Manifest> find_valid_manifest(const std::filesystem::path& run_directory) {
  try {
    return read_manifest(run_directory);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

SweepPlan read_sweep_plan(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kSweepPlanFileName;
  SweepPlan plan;
  if (!exists(path)) return plan;
  visit_json_file(path, kPlanFormatVersion, [&](const nlohmann::json& json) {
    plan = {json.at("id"), json.at("runs"), json.value("model_version", 1)};
    for (const nlohmann::json& run : json.at("runs")) {
      if (const auto id = run.value("run_id", nlohmann::json()); !id.is_null())
        plan.run_ids[run.at("name")] = id;
    }
  });
  return plan;
}

const SweepRun* find_outdated_run(const SweepPlan& saved_plan, std::span<const SweepRun> runs) {
  for (const SweepRun& run : runs) {
    if (run.model_changes.empty()) continue;
    if (std::ranges::count(saved_plan.runs, run.fingerprint, &SweepRun::fingerprint) > 0)
      return &run;
  }
  return nullptr;
}

void write_sweep_plan(const RunDirectory& directory, const SweepPlan& plan) {
  nlohmann::json json = {{"format_version", kPlanFormatVersion},
                         {"model_version", plan.model_version},
                         {"id", plan.id},
                         {"runs", plan.runs}};
  for (nlohmann::json& run : json.at("runs")) {
    const auto entry = plan.run_ids.find(run.at("name"));
    run["run_id"] = entry == plan.run_ids.end() ? nlohmann::json() : nlohmann::json(entry->second);
  }
  directory.write_file(kSweepPlanFileName, json.dump(2) + "\n");
}

SweepPlan save_sweep_plan(const RunDirectory& directory, std::vector<SweepRun> runs) {
  SweepPlan plan = read_sweep_plan(directory.get_path());
  check_extends_sweep(directory.get_path(), plan.runs, runs);
  check_no_other_runs(directory.get_path(), runs);
  if (plan.id.empty()) {
    std::random_device random_device;
    plan.id = fmt::format("{:08x}{:08x}", random_device(), random_device());
  }
  if (find_outdated_run(plan, runs) == nullptr) plan.model_version = kModelVersion;
  plan.runs = std::move(runs);
  write_sweep_plan(directory, plan);
  return plan;
}

}  // namespace orbitwarp
