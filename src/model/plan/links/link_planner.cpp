#include "model/plan/links/link_planner.h"

#include <numeric>

#include "base/serialization.h"
#include "model/plan/links/link_plan_builder.h"
#include "model/plan/links/sorted_links.h"

namespace orbitwarp {

LinkPlanner::LinkPlanner(const Scenario& scenario, const Ephemeris& ephemeris,
                         const SchemeRegistry& registry, unsigned thread_count)
    : geometry_(scenario, ephemeris, ThreadBudget(thread_count)),
      fitter_(geometry_),
      lasers_(geometry_, registry),
      gateways_(geometry_, registry, NodeKind::kGateway),
      terminals_(geometry_, registry, NodeKind::kTerminal) {
  if (std::ranges::any_of(scenario.traffic, &TrafficTable::get_handover_lead_ns))
    forecaster_.emplace(geometry_, registry);
}

LinkPlan LinkPlanner::plan_next_epoch(Arena& arena, std::span<const LinkCounters> counters) {
  select_schemes(next_epoch_);
  const MeasuredLinks measured_links = attach_counters(counters);
  std::vector<NodePair> links = choose_next_links(measured_links);
  LinkPlan plan =
      build_link_plan(geometry_, fitter_, previous_links_, links, terminals_, backups_, arena);
  if (forecaster_) {
    plan.next_handovers =
        forecaster_->forecast_handovers(plan.epoch, gateways_, terminals_, measured_links, arena);
  }
  if (needs_counters()) measured_links_ = std::move(previous_links_);
  previous_links_ = std::move(links);
  return plan;
}

void LinkPlanner::select_schemes(Epoch epoch) {
  gateways_.select_scheme(epoch);
  terminals_.select_scheme(epoch);
}

void LinkPlanner::skip_epoch() {
  select_schemes(next_epoch_);
  previous_links_ = choose_next_links({});
}

std::vector<NodePair> LinkPlanner::choose_next_links(MeasuredLinks measured_links) {
  geometry_.set_epoch(next_epoch_++);
  lasers_.choose_links(measured_links);
  gateways_.assign_satellites(measured_links);
  terminals_.assign_satellites(measured_links, gateways_.get_assignment().list_links());
  backups_ =
      plan_backups(geometry_, NodeKind::kGateway, gateways_.get_assignment(), previous_links_);
  std::ranges::copy(
      plan_backups(geometry_, NodeKind::kTerminal, terminals_.get_assignment(), previous_links_),
      std::back_inserter(backups_));
  std::vector<NodePair> links = collect_links();
  const std::size_t chosen_count = links.size();
  for (const Backup& backup : backups_) {
    if (backup.needs_link) links.push_back({backup.satellite, backup.site});
  }
  std::sort(links.begin() + chosen_count, links.end());
  std::inplace_merge(links.begin(), links.begin() + chosen_count, links.end());
  return links;
}

MeasuredLinks LinkPlanner::attach_counters(std::span<const LinkCounters> counters) const {
  if (!lasers_.needs_counters() && !gateways_.reads_counters(next_epoch_) &&
      !terminals_.reads_counters(next_epoch_))
    return {};
  if (counters.size() != 2 * measured_links_.size()) {
    throw Error("the plan of epoch {} needs {} link counters, found {}", next_epoch_,
                2 * measured_links_.size(), counters.size());
  }
  return {measured_links_, counters};
}

std::vector<NodePair> LinkPlanner::collect_links() const {
  // A stable counting sort by node_a. Each satellite's links are visited in the order of node_b.
  const auto visit_links = [&](const auto& visit_link) {
    lasers_.visit_links(visit_link);
    gateways_.get_assignment().visit_links(visit_link);
    terminals_.get_assignment().visit_links(visit_link);
  };
  std::vector<LinkIndex> next_link(geometry_.get_scenario().get_satellite_count() + 1);
  visit_links([&](NodeId node_a, NodeId) { ++next_link[node_a + 1]; });
  std::partial_sum(next_link.begin(), next_link.end(), next_link.begin());
  std::vector<NodePair> links(next_link.back());
  visit_links([&](NodeId node_a, NodeId node_b) { links[next_link[node_a]++] = {node_a, node_b}; });
  for (const TerrestrialLink& link : geometry_.get_scenario().terrestrial_links) {
    if (!geometry_.is_link_available(link.node_a, link.node_b)) continue;
    if (geometry_.is_available(link.node_a) && geometry_.is_available(link.node_b)) {
      links.push_back({link.node_a, link.node_b});
    }
  }
  return links;
}

Bytes LinkPlanner::save_state() const {
  return serialize_values(next_epoch_, previous_links_, measured_links_, lasers_.save_state(),
                          gateways_.save_state(), terminals_.save_state());
}

void LinkPlanner::restore_state(ByteView state) {
  Bytes laser_state;
  Bytes gateway_state;
  Bytes terminal_state;
  deserialize_values(state, next_epoch_, previous_links_, measured_links_, laser_state,
                     gateway_state, terminal_state);
  select_schemes(std::max<Epoch>(next_epoch_, 1) - 1);
  lasers_.restore_state(laser_state);
  gateways_.restore_state(gateway_state);
  terminals_.restore_state(terminal_state);
}

Bytes LinkPlanner::add_steady_start(ByteView initial_state) const {
  Epoch epoch = 0;
  std::vector<NodePair> previous_links;
  std::vector<NodePair> measured_links;
  Bytes laser_state;
  Bytes gateway_state;
  Bytes terminal_state;
  deserialize_values(initial_state, epoch, previous_links, measured_links, laser_state,
                     gateway_state, terminal_state);
  return serialize_values(epoch, previous_links, measured_links, laser_state,
                          gateways_.get_steady_state().value_or(gateway_state),
                          terminals_.get_steady_state().value_or(terminal_state));
}

}  // namespace orbitwarp
