#include "parallel/policy/handover_observation.h"

#include <algorithm>

#include "base/parallel.h"
#include "results/summary/link_utilization.h"

namespace orbitwarp {

PolicyMessage HandoverObservation::observe_epoch(const HandoverContext& context,
                                                 const PolicySession& session) {
  const std::size_t terminal_count = context.get_site_count();
  column_count_ = session.get_padded_length();
  passes_.resize(terminal_count);
  current_columns_.assign(terminal_count, -1);
  candidate_counts_.resize(terminal_count);
  PolicyMessage message;
  allocate_candidate_arrays(session.receive_observation_memory(), message);
  observe_loads(context, session);
  if (const std::optional beams = context.get_beams())
    observe_beams(context, session, *beams, message);
  constexpr std::size_t kColumnCostNs = 300;
  ThreadBudget(count_available_cores())
      .run_chunks(
          terminal_count, column_count_ * kColumnCostNs,
          [&](std::size_t begin, std::size_t end) { observe_terminals(context, begin, end); });

  std::size_t omitted_count = 0;
  for (const std::vector<Pass>& passes : passes_)
    omitted_count += passes.size() - std::min(passes.size(), column_count_);
  message.set_values({{"omitted_candidates", omitted_count}});
  message.add_array("candidate_count", candidate_counts_);
  message.add_array("current", current_columns_);
  message.add_array("terminal_bytes", terminal_bytes_);
  message.add_array("terminal_count", terminal_counts_);
  message.add_array("gateway_count", gateway_counts_);
  return message;
}

void HandoverObservation::allocate_candidate_arrays(std::span<std::byte> memory,
                                                    PolicyMessage& message) {
  const std::size_t size = passes_.size() * column_count_;
  satellites_ = message.add_shared_array<NodeId>("satellite", size, memory);
  private_satellites_ = message.add_shared_array<NodeId>("private_satellite", size, memory);
  elevations_deg_ = message.add_shared_array<float>("elevation_deg", size, memory);
  ranges_km_ = message.add_shared_array<float>("range_km", size, memory);
  remaining_visibilities_s_ =
      message.add_shared_array<float>("remaining_visibility_s", size, memory);
  loads_ = message.add_shared_array<float>("load", size, memory);
  rates_mbps_ = message.add_shared_array<float>("rate_mbps", size, memory);
  mask_ = message.add_shared_array<std::uint8_t>("mask", size, memory);
}

void HandoverObservation::observe_loads(const HandoverContext& context,
                                        const PolicySession& session) {
  const LinkLoads& loads = session.get_link_loads();
  terminal_bytes_.assign(context.get_site_count(), 0);
  downlink_utilizations_.assign(context.get_satellite_count(), 0);
  terminal_counts_.assign(context.get_satellite_count(), 0);
  gateway_counts_.assign(context.get_satellite_count(), 0);
  for (const NodePair& link : context.get_gateway_links()) ++gateway_counts_[link.node_a];
  for (std::size_t index = 0; index < loads.links.size(); ++index) {
    const LinkRecord& link = loads.links[index];
    if (link.node_b < context.get_first_site()) continue;
    terminal_bytes_[link.node_b - context.get_first_site()] +=
        link.counters[0].bytes + link.counters[1].bytes;
    downlink_utilizations_[link.node_a] = loads.utilizations[2 * index];
  }
  for (const LinkRecord& link : session.get_previous_links()) {
    if (link.node_b >= context.get_first_site()) ++terminal_counts_[link.node_a];
  }
}

void HandoverObservation::observe_beams(const HandoverContext& context,
                                        const PolicySession& session, const BeamSettings& beams,
                                        PolicyMessage& message) {
  cells_.resize(context.get_site_count());
  for (NodeId index = 0; index < cells_.size(); ++index)
    cells_[index] = context.get_cell(context.get_first_site() + index);
  cell_counts_.resize(context.get_satellite_count());
  beam_counts_.resize(context.get_satellite_count());
  for (NodeId satellite = 0; satellite < cell_counts_.size(); ++satellite) {
    const BeamUse use = context.get_beam_use(satellite);
    cell_counts_[satellite] = use.cell_count;
    beam_counts_[satellite] = use.beam_count;
  }
  message.add_array("cell", cells_);
  message.add_array("cell_count", cell_counts_);
  message.add_array("beam_count", beam_counts_);

  const Scenario& scenario = session.get_scenario();
  const double capacity_bytes = convert_to_seconds(scenario.epoch_ns) * beams.per_satellite *
                                scenario.terminals.downlink_bps / 8;
  std::ranges::fill(downlink_utilizations_, 0);
  for (const LinkRecord& link : session.get_link_loads().links) {
    if (link.cell == kNoCell) continue;
    float& utilization = downlink_utilizations_[link.node_a];
    utilization = std::min(1.0, utilization + compute_nominal_bytes(link, 0) / capacity_bytes);
  }
}

void HandoverObservation::observe_terminals(const HandoverContext& context, std::size_t begin,
                                            std::size_t end) {
  std::vector<RankedPass> ranking;
  for (std::size_t index = begin; index < end; ++index) {
    const SiteCandidates site = context.get_site_candidates(context.get_first_site() + index);
    rank_candidates(context, site, ranking);
    write_row(context, site, ranking);
  }
}

void HandoverObservation::rank_candidates(const HandoverContext& context,
                                          const SiteCandidates& site,
                                          std::vector<RankedPass>& ranking) {
  std::vector<Pass>& passes = passes_[site.get_site() - context.get_first_site()];
  const TimeNs previous_horizon_ns = context.get_start_ns() + kVisibilityHorizonNs;
  ranking.clear();
  auto pass = passes.begin();
  for (const NodeId satellite : site.get_candidates()) {
    while (pass != passes.end() && pass->satellite < satellite) ++pass;
    const bool is_known =
        pass != passes.end() && pass->satellite == satellite && pass->end_ns < previous_horizon_ns;
    const TimeNs end_ns =
        is_known ? pass->end_ns : context.predict_visibility_end_ns(site.get_site(), satellite);
    ranking.push_back({{satellite, end_ns}, site.get_elevation_sine(satellite)});
  }
  passes.assign(ranking.begin(), ranking.end());

  std::ranges::sort(ranking, [](const RankedPass& left, const RankedPass& right) {
    return left.elevation_sine == right.elevation_sine ? left.satellite < right.satellite
                                                       : left.elevation_sine > right.elevation_sine;
  });
  if (ranking.size() <= column_count_) return;
  // A terminal can always stay with its satellite.
  if (!site.get_previous_satellites().empty()) {
    const auto current =
        std::ranges::find(ranking.begin() + column_count_, ranking.end(),
                          site.get_previous_satellites().front(), &Pass::satellite);
    if (current != ranking.end()) ranking[column_count_ - 1] = *current;
  }
  ranking.resize(column_count_);
}

void HandoverObservation::write_row(const HandoverContext& context, const SiteCandidates& site,
                                    const std::vector<RankedPass>& ranking) {
  const std::size_t row = site.get_site() - context.get_first_site();
  const std::span<const NodeId> previous = site.get_previous_satellites();
  candidate_counts_[row] = ranking.size();
  std::size_t cell = row * column_count_;
  for (const RankedPass& pass : ranking) {
    if (!previous.empty() && previous.front() == pass.satellite)
      current_columns_[row] = &pass - ranking.data();
    mask_[cell] = 1;
    satellites_[cell] = private_satellites_[cell] = pass.satellite;
    elevations_deg_[cell] = math::to_degrees(math::asin(std::clamp(pass.elevation_sine, 0.0, 1.0)));
    ranges_km_[cell] = site.get_range_km(pass.satellite);
    remaining_visibilities_s_[cell] = convert_to_seconds(pass.end_ns - context.get_start_ns());
    loads_[cell] = downlink_utilizations_[pass.satellite];
    rates_mbps_[cell] = context.get_downlink_bps(site.get_site(), pass.satellite) / 1e6;
    ++cell;
  }
  const std::size_t padding_count = column_count_ - ranking.size();
  std::fill_n(mask_.data() + cell, padding_count, 0);
  for (const std::span<NodeId> values : {satellites_, private_satellites_})
    std::fill_n(values.data() + cell, padding_count, kNoNode);
  for (const std::span<float> values :
       {elevations_deg_, ranges_km_, remaining_visibilities_s_, loads_, rates_mbps_})
    std::fill_n(values.data() + cell, padding_count, 0.0F);
}

std::size_t estimate_max_candidate_count(const Scenario& scenario) {
  constexpr std::size_t kSampleCount = 512;
  const Ephemeris ephemeris(scenario);
  std::vector<Vector3> positions(scenario.get_satellite_count());
  for (NodeId satellite = 0; satellite < positions.size(); ++satellite)
    positions[satellite] = ephemeris.get_position(satellite, 0);
  const double min_sine = math::sin(math::to_radians(scenario.terminals.min_elevation_deg));
  // The points below the satellites are densest where the satellites are.
  std::size_t max_count = 0;
  for (std::size_t sample = 0; sample < kSampleCount; ++sample) {
    const Vector3 above = ephemeris.get_position(sample * positions.size() / kSampleCount,
                                                 static_cast<TimeNs>(sample) * 60 * kSecond);
    const Vector3 zenith = (1 / get_length(above)) * above;
    const std::size_t count = std::ranges::count_if(positions, [&](const Vector3& position) {
      const Vector3 offset = position - kEquatorialRadiusKm * zenith;
      return dot(offset, zenith) >= min_sine * get_length(offset);
    });
    max_count = std::max(max_count, count);
  }
  return std::min(positions.size(), max_count + max_count / 8 + 2);
}

}  // namespace orbitwarp
