// Usage: bench_scenario_loading SCENARIO...
// Prints the processor time that loading each scenario takes.
#include <fmt/core.h>

#include <ctime>
#include <span>

#include "model/scenario/loader.h"

int main(int argument_count, char** arguments) {
  for (const char* path : std::span(arguments, argument_count).subspan(1)) {
    const std::clock_t start = std::clock();
    const orbitwarp::Scenario scenario = orbitwarp::load_scenario(path).scenario;
    fmt::print("{}: {} nodes, {} flows, {:.1f} ms\n", path, scenario.get_node_count(),
               scenario.flows.size(), 1e3 * (std::clock() - start) / CLOCKS_PER_SEC);
  }
}
