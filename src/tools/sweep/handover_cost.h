// Handovers cost nothing by default, which favors the schemes that make many. A sweep of handover
// schemes must therefore state their cost.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "model/scenario/loader.h"

namespace orbitwarp {

/// How the gateways or the terminals of one variant choose their satellites.
struct HandoverChoice {
  /// "gateways" or "terminals".
  std::string table_name;
  /// The first epoch, the name and the options of each scheme that the run uses.
  std::string scheme;
  bool is_setup_stated = false;
};

/// One element per site table that has sites.
std::vector<HandoverChoice> list_handover_choices(const LoadedScenario& loaded);

/// Throws InputError if the choices of one site table differ, and one of them lacks `setup_ms`.
/// A sweep whose `saved_choices` do so is exempt: stating the key would make it another sweep.
void check_handover_cost_stated(std::span<const HandoverChoice> choices,
                                std::span<const HandoverChoice> saved_choices);

}  // namespace orbitwarp
