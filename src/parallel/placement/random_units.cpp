#include "parallel/placement/random_units.h"

#include "base/random.h"

namespace orbitwarp {
namespace {

/// Cutting a shorter link would take null messages too many rounds.
constexpr TimeNs kMinCutDelayNs = 200 * kMicrosecond;

enum class Choice : std::uint8_t { kDivision, kGroupCount, kMachine, kWorker };

std::uint32_t draw_choice(const RouterGraph& graph, Choice choice, std::uint32_t id,
                          std::uint32_t count) {
  const auto bits = draw_random_bits(count, RandomPurpose::kPartition, id, graph.get_plan().epoch,
                                     1 + static_cast<std::uint32_t>(choice));
  return to_bounded_integer(bits[0], count);
}

}  // namespace

void divide_random_routers(const RouterGraph& graph, std::uint32_t machine_count,
                           MachineAssignment& assignment) {
  if (!graph.allows_divisions()) return;
  std::vector<bool> has_short_link(graph.get_router_count());
  for (const RouterEdge& edge : graph.get_edges()) {
    if (edge.min_delay_ns < kMinCutDelayNs)
      has_short_link[edge.router_a] = has_short_link[edge.router_b] = true;
  }
  for (NodeId router = 0; router < graph.get_router_count(); ++router) {
    if (has_short_link[router] || draw_choice(graph, Choice::kDivision, router, 4) == 0) continue;
    assignment.divisions.push_back({router});
  }
  const UnitMap parents = graph.number_units(assignment.divisions);
  for (RouterDivision& division : assignment.divisions) {
    parents.for_each_unit(division.router, [&](UnitId unit) {
      const bool is_site = !graph.is_satellite(division.router);
      if (is_site ? graph.allows_zero_delay() : parents.get_kind(unit) == UnitKind::kDownlink) {
        const UnitSlot group_count = draw_choice(graph, Choice::kGroupCount, unit, 3);
        division.detachments.push_back({parents.get_slot(unit), group_count});
      }
    });
  }
  const UnitMap units = graph.number_units(assignment.divisions);
  std::vector<std::uint32_t>& owners = assignment.owners;
  for (UnitId unit = units.router_count; unit < units.get_unit_count(); ++unit) {
    owners.push_back(units.get_kind(unit) == UnitKind::kEndpointGroup
                         ? owners[units.units[unit].parent]
                         : draw_choice(graph, Choice::kMachine, unit, machine_count));
  }
}

void scatter_units(const RouterGraph& graph, const UnitMap& units,
                   std::span<const std::uint32_t> owners, std::uint32_t machine,
                   std::uint32_t worker_count, std::span<std::uint32_t> workers) {
  for (UnitId unit = units.router_count; unit < units.get_unit_count(); ++unit) {
    if (owners[unit] != machine) continue;
    workers[unit] = draw_choice(graph, Choice::kWorker, unit, worker_count);
    if (units.get_kind(unit) != UnitKind::kEndpointGroup) continue;
    // Edges without a delay lead only from even workers to odd ones.
    const std::uint32_t parent_worker = workers[units.units[unit].parent];
    workers[unit] = parent_worker % 2 == 0 ? parent_worker : workers[unit] / 2 * 2;
  }
}

}  // namespace orbitwarp
