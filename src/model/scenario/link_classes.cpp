#include "model/scenario/link_classes.h"

#include <algorithm>

namespace orbitwarp {
namespace {

/// The classes that every scenario has. They are followed by one for each element of
/// LaserSettings::shell_rates, and one for each terrestrial table.
enum FixedLinkClass : LinkClassIndex {
  kLaser,
  kGatewayUplink,
  kGatewayDownlink,
  kTerminalUplink,
  kTerminalDownlink,
  kFixedClassCount,
};

LinkParameters get_ground_parameters(const SiteTable& table, std::int64_t rate_bps) {
  return {rate_bps, get_queue_bytes(table.queue_bytes, rate_bps), table.loss_probability,
          table.setup_ns, table.hold_during_setup};
}

/// The nominal classes are followed by a copy of the ground classes for each rate step.
constexpr std::size_t kGroundClassCount = kTerminalDownlink + 1 - kGatewayUplink;

std::size_t get_first_terrestrial_class(const Scenario& scenario) {
  return kFixedClassCount + scenario.lasers.shell_rates.size();
}

std::size_t count_nominal_classes(const Scenario& scenario) {
  return get_first_terrestrial_class(scenario) + scenario.terrestrial_tables.size();
}

std::size_t count_link_classes(const Scenario& scenario) {
  const std::size_t step_count =
      std::max(scenario.gateways.rate_steps.size(), scenario.terminals.rate_steps.size());
  return count_nominal_classes(scenario) + kGroundClassCount * step_count;
}

/// The rate and the class of the lasers of `satellite`.
std::pair<std::int64_t, LinkClassIndex> find_laser_rate(const LaserSettings& lasers,
                                                        NodeId satellite) {
  const auto shell =
      std::ranges::upper_bound(lasers.shell_rates, satellite, {}, &ShellLaserRate::end_satellite);
  if (shell == lasers.shell_rates.end() || satellite < shell->first_satellite)
    return {lasers.rate_bps, kLaser};
  return {shell->rate_bps, kFixedClassCount + (shell - lasers.shell_rates.begin())};
}

/// `index` counts from the end of the nominal classes.
LinkParameters get_rate_step_parameters(const Scenario& scenario, std::size_t index) {
  const std::size_t nominal_class = kGatewayUplink + index % kGroundClassCount;
  const std::size_t step = index / kGroundClassCount;
  const SiteTable& table = nominal_class < kTerminalUplink ? scenario.gateways : scenario.terminals;
  LinkParameters parameters = get_link_parameters(scenario, nominal_class);
  if (step >= table.rate_steps.size()) return parameters;
  parameters.rate_ppm = table.rate_steps[step].rate_ppm;
  parameters.rate_bps = scale_by_ppm(parameters.rate_bps, parameters.rate_ppm);
  // Equal limits on the waiting time keep a full shared downlink from favoring its slow links.
  if (nominal_class == kTerminalDownlink)
    parameters.queue_bytes = scale_by_ppm(parameters.queue_bytes, parameters.rate_ppm);
  return parameters;
}

}  // namespace

std::int64_t get_queue_bytes(std::optional<std::int64_t> stated_bytes, std::int64_t rate_bps) {
  constexpr std::int64_t kDefaultQueueMs = 12;
  return stated_bytes.value_or(std::max(kMinDefaultQueueBytes, rate_bps * kDefaultQueueMs / 8000));
}

LinkParameters apply_cell_rate(LinkParameters parameters, std::int64_t cell_bps,
                               std::optional<std::int64_t> stated_bytes) {
  parameters.rate_bps = scale_rate_bps(cell_bps, parameters.rate_ppm);
  parameters.queue_bytes =
      scale_by_ppm(get_queue_bytes(stated_bytes, cell_bps), parameters.rate_ppm);
  return parameters;
}

std::vector<LinkParameters> list_link_classes(const Scenario& scenario) {
  std::vector<LinkParameters> classes(count_link_classes(scenario));
  for (std::size_t index = 0; index < classes.size(); ++index) {
    classes[index] = get_link_parameters(scenario, index);
  }
  return classes;
}

std::vector<QueueSettings> list_queue_settings(const Scenario& scenario) {
  std::vector queues(get_first_terrestrial_class(scenario), scenario.lasers.queue);
  queues[kGatewayUplink] = scenario.gateways.queues[kUplink];
  queues[kGatewayDownlink] = scenario.gateways.queues[kDownlink];
  queues[kTerminalUplink] = scenario.terminals.queues[kUplink];
  queues[kTerminalDownlink] = scenario.terminals.queues[kDownlink];
  for (const TerrestrialTable& table : scenario.terrestrial_tables) queues.push_back(table.queue);
  for (std::size_t index = 0; queues.size() < count_link_classes(scenario); ++index)
    queues.push_back(queues[kGatewayUplink + index % kGroundClassCount]);
  return queues;
}

bool has_queue_disciplines(const Scenario& scenario) {
  return !std::ranges::all_of(list_queue_settings(scenario), &QueueSettings::is_drop_tail);
}

LinkClassIndex find_link_class(const Scenario& scenario, NodeId from_node, NodeId to_node) {
  if (from_node >= scenario.get_router_count()) return kTerminalUplink;
  if (to_node >= scenario.get_router_count()) return kTerminalDownlink;
  if (std::min(from_node, to_node) >= scenario.get_satellite_count()) {
    return get_first_terrestrial_class(scenario) +
           scenario.find_terrestrial_link(from_node, to_node)->table;
  }
  if (from_node >= scenario.get_satellite_count()) return kGatewayUplink;
  if (to_node >= scenario.get_satellite_count()) return kGatewayDownlink;
  return std::min(find_laser_rate(scenario.lasers, from_node),
                  find_laser_rate(scenario.lasers, to_node))
      .second;
}

std::int64_t get_limit_bps(const Scenario& scenario, LinkDirectionIndex direction,
                           std::int64_t cell_bps) {
  const SiteTable& terminals = scenario.terminals;
  const std::int64_t limit_bps =
      terminals.access.directions[direction].schedule.value().limit_bps.value_or(
          terminals.downlink_bps);
  if (direction == kDownlink || !scenario.beams) return limit_bps;
  return static_cast<std::int64_t>(__int128_t{limit_bps} * cell_bps / terminals.downlink_bps);
}

LinkClassIndex get_terminal_class(LinkDirectionIndex direction) {
  return direction == kUplink ? kTerminalUplink : kTerminalDownlink;
}

LinkClassIndex find_rate_step_class(const Scenario& scenario, LinkClassIndex nominal_class,
                                    std::size_t step) {
  return count_nominal_classes(scenario) + kGroundClassCount * step + nominal_class -
         kGatewayUplink;
}

LinkParameters get_link_parameters(const Scenario& scenario, std::size_t link_class) {
  const std::size_t nominal_count = count_nominal_classes(scenario);
  if (link_class >= nominal_count)
    return get_rate_step_parameters(scenario, link_class - nominal_count);
  if (link_class >= get_first_terrestrial_class(scenario)) {
    const TerrestrialTable& table =
        scenario.terrestrial_tables[link_class - get_first_terrestrial_class(scenario)];
    return {table.rate_bps, get_queue_bytes(table.queue_bytes, table.rate_bps),
            table.loss_probability};
  }
  const LaserSettings& lasers = scenario.lasers;
  switch (link_class) {
    case kGatewayUplink:
      return get_ground_parameters(scenario.gateways, scenario.gateways.uplink_bps);
    case kGatewayDownlink:
      return get_ground_parameters(scenario.gateways, scenario.gateways.downlink_bps);
    case kTerminalUplink:
      return get_ground_parameters(scenario.terminals, scenario.terminals.uplink_bps);
    case kTerminalDownlink:
      return get_ground_parameters(scenario.terminals, scenario.terminals.downlink_bps);
    default:
      const std::int64_t rate_bps =
          link_class == kLaser ? lasers.rate_bps
                               : lasers.shell_rates[link_class - kFixedClassCount].rate_bps;
      return {rate_bps, get_queue_bytes(lasers.queue_bytes, rate_bps), lasers.loss_probability};
  }
}

}  // namespace orbitwarp
