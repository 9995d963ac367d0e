#include "cli/connectivity_output.h"

#include <fmt/format.h>

#include <string>

#include "base/standard_streams.h"

namespace orbitwarp {
namespace {

/// Prints the number of `items`, and the first few as `format_item` describes them.
void print_list(std::string_view label, const std::vector<std::uint32_t>& items,
                const auto& format_item) {
  constexpr std::size_t kExampleCount = 3;
  std::string examples;
  for (std::size_t index = 0; index < items.size() && index <= kExampleCount; ++index) {
    examples += index == 0 ? ": " : ", ";
    examples += index < kExampleCount ? format_item(items[index]) : "...";
  }
  print_result("  {:<23}{}{}\n", label, items.size(), examples);
}

}  // namespace

nlohmann::ordered_json convert_to_json(const Connectivity& connectivity) {
  return {{"laser_links", connectivity.laser_link_count},
          {"laser_components", connectivity.laser_component_sizes.size()},
          {"connected_components", connectivity.component_sizes.size()},
          {"uncovered_sites", connectivity.uncovered_sites.size()},
          {"flows_without_route", connectivity.flows_without_route.size()}};
}

void print_connectivity(const Scenario& scenario, const Connectivity& connectivity) {
  const auto format_size = [](NodeId size) {
    return fmt::format("{} satellite{}", size, size == 1 ? "" : "s");
  };
  const auto get_name = [&](NodeId site) { return scenario.get_site(site).name; };
  print_result("First epoch:\n  {:<23}{}\n", "laser links", connectivity.laser_link_count);
  print_list("components by lasers", connectivity.laser_component_sizes, format_size);
  print_list("connected components", connectivity.component_sizes, format_size);
  print_list("uncovered sites", connectivity.uncovered_sites, get_name);
  print_list("flows without a route", connectivity.flows_without_route, [&](FlowId id) {
    const Flow& flow = scenario.flows[id];
    return fmt::format("flow {} ({} to {})", id, get_name(flow.source), get_name(flow.destination));
  });
}

}  // namespace orbitwarp
