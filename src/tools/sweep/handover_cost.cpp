#include "tools/sweep/handover_cost.h"

#include <map>
#include <set>

#include "base/errors.h"
#include "model/scenario/schedule.h"

namespace orbitwarp {
namespace {

const HandoverChoice* find_unstated_cost(std::span<const HandoverChoice> choices) {
  std::map<std::string, std::set<std::string>> schemes_by_table;
  for (const HandoverChoice& choice : choices)
    schemes_by_table[choice.table_name].insert(choice.scheme);
  for (const HandoverChoice& choice : choices) {
    if (!choice.is_setup_stated && schemes_by_table[choice.table_name].size() > 1) return &choice;
  }
  return nullptr;
}

std::string describe_phases(const LoadedScenario& loaded, NodeKind kind) {
  std::string text;
  for (const SchemePhase& phase : list_handover_phases(loaded.scenario, kind)) {
    text += fmt::format(" {}:{}", phase.first_epoch, phase.name.value);
    // The key of a scheduled option starts with that of its table.
    const std::string option_prefix = fmt::format("handover.{}.", phase.name.value);
    for (const auto& [key, value] : loaded.settings) {
      if (key.find(option_prefix) != std::string::npos) text += fmt::format(" {}={}", key, value);
    }
  }
  return text;
}

}  // namespace

std::vector<HandoverChoice> list_handover_choices(const LoadedScenario& loaded) {
  std::vector<HandoverChoice> choices;
  for (const auto& [name, kind, table] :
       {std::tuple("terminals", NodeKind::kTerminal, &loaded.scenario.terminals),
        {"gateways", NodeKind::kGateway, &loaded.scenario.gateways}}) {
    if (!table->sites.empty())
      choices.push_back({name, describe_phases(loaded, kind), table->is_setup_stated});
  }
  return choices;
}

void check_handover_cost_stated(std::span<const HandoverChoice> choices,
                                std::span<const HandoverChoice> saved_choices) {
  if (find_unstated_cost(saved_choices) != nullptr) return;
  if (const HandoverChoice* choice = find_unstated_cost(choices)) {
    throw InputError(
        "the sweep varies the handover scheme of the {0}, but {0}.setup_ms is not stated, so a "
        "handover would take no time; "
        "state it in the scenario or with --set {0}.setup_ms=50 (0 is allowed)",
        choice->table_name);
  }
}

}  // namespace orbitwarp
