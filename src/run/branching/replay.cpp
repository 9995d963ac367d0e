#include "run/branching/replay.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "base/suggestion.h"
#include "results/statistics/run_statistics.h"
#include "run/branching/branch_rules.h"

namespace orbitwarp {
namespace {

void select_table(const Scenario& scenario, const std::string& name,
                  std::vector<bool>& is_selected) {
  std::vector<std::string> names;
  for (const TrafficTable& table : scenario.traffic) {
    if (names.emplace_back(table.name) != name) continue;
    std::fill_n(is_selected.begin() + table.first_flow, table.flow_count, true);
    return;
  }
  throw InputError("--traffic {} does not exist (the run has {}){}", name, fmt::join(names, ", "),
                   format_suggestion(name, names));
}

std::vector<std::pair<FlowId, FlowId>> select_flows(const Scenario& scenario,
                                                    const ReplayRequest& request) {
  if (request.flows.empty() && request.table_names.empty() && !request.region) return {};
  std::vector<bool> is_selected(scenario.flows.size());
  for (const FlowId flow : request.flows) {
    if (flow >= is_selected.size()) {
      throw InputError("--flow {} does not exist: the run has {} flows, numbered from 0", flow,
                       is_selected.size());
    }
    is_selected[flow] = true;
  }
  for (const std::string& name : request.table_names) select_table(scenario, name, is_selected);
  const auto is_in_region = [&](NodeId node) {
    const Site& site = scenario.get_site(node);
    return request.region && request.region->contains(site.latitude_deg, site.longitude_deg);
  };
  std::vector<std::pair<FlowId, FlowId>> ranges;
  for (FlowId id = 0; id < scenario.flows.size(); ++id) {
    const Flow& flow = scenario.flows[id];
    if (!is_selected[id] && !is_in_region(flow.source) && !is_in_region(flow.destination)) continue;
    if (ranges.empty() || ranges.back().second < id) ranges.emplace_back(id, id);
    ++ranges.back().second;
  }
  if (ranges.empty()) throw InputError("--traffic and --region select no flow");
  return ranges;
}

std::vector<NodeId> select_nodes(const Scenario& scenario, std::vector<NodeId> nodes) {
  std::ranges::sort(nodes);
  if (!nodes.empty() && nodes.back() >= scenario.get_node_count()) {
    throw InputError("--node {} does not exist: the run has {} nodes, numbered from 0",
                     nodes.back(), scenario.get_node_count());
  }
  return nodes;
}

}  // namespace

DerivedRun plan_replay(std::shared_ptr<const ParentRun> parent, const ReplayRequest& request) {
  std::vector<std::string> overrides = parent->list_model_overrides();
  const Manifest& manifest = parent->get_manifest();
  const TimeNs to_ns = std::min(request.to_ns, manifest.committed_ns);
  if (request.from_ns >= to_ns) {
    throw InputError("--from-s and --to-s select none of the {} s that {} has committed",
                     manifest.committed_ns / 1e9, parent->get_name());
  }
  // Only the digest of a whole epoch can be compared.
  const TimeNs epoch_ns = read_stored_epoch_ns(parent->get_directory());
  const TimeNs end_ns = std::min(((to_ns - 1) / epoch_ns + 1) * epoch_ns, manifest.duration_ns);
  overrides.insert(overrides.end(),
                   {"duration_s=" + format_time_setting(end_ns), "output.warmup_s=0",
                    "output.packet_sample=0", "output.hop_sample=0"});
  DerivedRun replay{load_scenario(parent->get_directory(), overrides),
                    {.parent = std::move(parent)}};
  const Scenario& scenario = replay.loaded.scenario;
  replay.start.origin.replay = {request.from_ns, to_ns, select_flows(scenario, request),
                                select_nodes(scenario, request.nodes)};
  // `explain` and the handovers of an epoch also read the links of the one before.
  replay.start.inheritance.last_epoch = std::max<TimeNs>(request.from_ns / epoch_ns, 1) - 1;
  return replay;
}

Epoch check_replay_digests(const std::filesystem::path& directory, const Scenario& scenario,
                           std::span<const std::uint64_t> parent_digests) {
  const Manifest manifest = read_manifest(directory);
  const Statistics statistics = read_statistics_objects(
      directory / kObjectDirectoryName, get_statistics_shape(scenario), manifest.statistics);
  const Epoch end_epoch = std::min<Epoch>(manifest.get_end_epoch(), parent_digests.size());
  for (Epoch epoch = manifest.origin.first_epoch; epoch < end_epoch; ++epoch) {
    const std::uint64_t digest = statistics.epochs[epoch].get_digest();
    if (digest == parent_digests[epoch]) continue;
    throw Error(
        "epoch {} has the digest {:016x} in the replay, but {:016x} in the run, so {} does not "
        "hold the run's packets. `plugin test` finds a plugin that is not deterministic",
        epoch, digest, parent_digests[epoch], directory.string());
  }
  return end_epoch - manifest.origin.first_epoch;
}

}  // namespace orbitwarp
