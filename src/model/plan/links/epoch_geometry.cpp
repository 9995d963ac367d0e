#include "model/plan/links/epoch_geometry.h"

namespace orbitwarp {

EpochGeometry::EpochGeometry(const Scenario& scenario, const Ephemeris& ephemeris,
                             ThreadBudget threads)
    : scenario_(scenario),
      ephemeris_(ephemeris),
      threads_(threads),
      satellite_bounds_(ephemeris.get_motion_bounds(0, scenario.get_satellite_count())),
      samples_(scenario.get_satellite_count()),
      start_positions_(samples_.size()),
      end_positions_(samples_.size()) {
  update_sample_offsets();
}

void EpochGeometry::set_epoch(Epoch epoch) {
  epoch_ = epoch;
  const TimeNs start_ns = epoch * scenario_.epoch_ns;
  set_interval(start_ns, start_ns + scenario_.epoch_ns);
  update_availability();
  if (scenario_.gateways.rate_steps.empty() && scenario_.terminals.rate_steps.empty()) return;
  midpoint_positions_.clear();
  for (const PositionSamples& samples : samples_)
    midpoint_positions_.push_back(samples[kMidpointSample]);
}

void EpochGeometry::set_interval(TimeNs start_ns, TimeNs end_ns) {
  start_ns_ = start_ns;
  end_ns_ = end_ns;
  update_sample_offsets();
  sample_satellites();
}

void EpochGeometry::update_sample_offsets() {
  std::ranges::transform(kSampleFractions, sample_offsets_ns_.begin(), [&](double fraction) {
    return static_cast<TimeNs>(fraction * (end_ns_ - start_ns_));
  });
}

void EpochGeometry::sample_satellites() {
  constexpr std::size_t kSatelliteCostNs = 100;
  std::array<math::SineCosine, kSampleCount> rotations;
  for (std::size_t sample = 0; sample < kSampleCount; ++sample) {
    rotations[sample] = ephemeris_.get_earth_rotation(get_start_ns() + sample_offsets_ns_[sample]);
  }
  threads_.run_chunks(samples_.size(), kSatelliteCostNs, [&](NodeId begin, NodeId end) {
    for (NodeId satellite = begin; satellite < end; ++satellite) {
      PositionSamples& samples = samples_[satellite];
      for (std::size_t sample = 0; sample < kSampleCount; ++sample) {
        samples[sample] = convert_to_earth_fixed(
            ephemeris_.get_position(satellite, get_start_ns() + sample_offsets_ns_[sample]),
            rotations[sample]);
      }
      start_positions_[satellite] = samples.front();
      end_positions_[satellite] = samples[kEndSample];
    }
  });
}

void EpochGeometry::update_availability() {
  is_available_.assign(scenario_.get_node_count(), true);
  const auto remove_nodes = [&](const Downtime& downtime) {
    if (get_start_ns() >= downtime.stop_ns || downtime.start_ns >= downtime.stop_ns) return;
    for (const NodeId node : downtime.nodes) is_available_[node] = false;
  };
  for (const Downtime& outage : scenario_.outages) {
    if (outage.start_ns < get_end_ns()) remove_nodes(outage);
  }
  sites_with_failed_links_.clear();
  for (const Downtime& failure : scenario_.failures) {
    if (!scenario_.is_failure_planned(failure, get_start_ns())) continue;
    remove_nodes(failure);
    for (const auto& [node_a, node_b] : failure.links) sites_with_failed_links_.insert(node_b);
  }
  available_satellites_.clear();
  for (NodeId satellite = 0; satellite < samples_.size(); ++satellite) {
    if (is_available(satellite)) available_satellites_.push_back(satellite);
  }
}

}  // namespace orbitwarp
