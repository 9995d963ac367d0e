// The `[[schedule]]` tables, which change the schemes and the samples during a run.
#pragma once

#include "model/scenario/scenario.h"

namespace orbitwarp {

class TableReader;

inline constexpr const char* kScheduleKey = "schedule";

/// Requires the schemes and the duration of `scenario`.
void read_schedule(const TableReader& root, Scenario& scenario);

/// True if a `[[schedule]]` table can have the dotted `key`.
bool is_schedulable_key(std::string_view key);

// These two start with the phase of epoch 0.
std::vector<SchemePhase> list_routing_phases(const Scenario& scenario);
/// `kind` is kGateway or kTerminal.
std::vector<SchemePhase> list_handover_phases(const Scenario& scenario, NodeKind kind);

}  // namespace orbitwarp
