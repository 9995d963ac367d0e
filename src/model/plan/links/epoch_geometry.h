#pragma once

#include <array>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "base/parallel.h"
#include "model/orbit/cell_grid.h"
#include "model/orbit/epoch_link_class.h"
#include "model/scenario/link_failures.h"

namespace orbitwarp {

/// The sample times, as fractions of the nominal epoch. A delay curve interpolates the first five,
/// and is checked at the last two, where its error peaks.
inline constexpr std::array kSampleFractions = {0.0, 0.25, 0.5, 0.75, 1.0, 0.09, 0.91};
inline constexpr std::size_t kSampleCount = kSampleFractions.size();
inline constexpr std::size_t kMidpointSample = 2;
inline constexpr std::size_t kEndSample = 4;

using PositionSamples = std::array<Vector3, kSampleCount>;

/// The sampled Earth-fixed positions of the satellites in one epoch, and which nodes are available.
class EpochGeometry {
 public:
  EpochGeometry(const Scenario& scenario, const Ephemeris& ephemeris, ThreadBudget threads);

  /// Computes everything for `epoch`. The result does not depend on earlier calls.
  void set_epoch(Epoch epoch);
  /// Replaces the times and the positions, and keeps the epoch's number and availabilities.
  void set_interval(TimeNs start_ns, TimeNs end_ns);
  void set_site_availability(NodeId site, bool is_available) { is_available_[site] = is_available; }

  const Scenario& get_scenario() const { return scenario_; }
  const Ephemeris& get_ephemeris() const { return ephemeris_; }
  const TerminalCells& get_cells() const { return *cells_; }
  const ThreadBudget& get_threads() const { return threads_; }
  /// Bounds that hold for all satellites.
  const MotionBounds& get_satellite_bounds() const { return satellite_bounds_; }

  Epoch get_epoch() const { return epoch_; }
  TimeNs get_start_ns() const { return start_ns_; }
  /// The nominal end, even if the run ends earlier.
  TimeNs get_end_ns() const { return end_ns_; }
  TimeNs get_sample_offset_ns(std::size_t sample) const { return sample_offsets_ns_[sample]; }

  const PositionSamples& get_samples(NodeId satellite) const { return samples_[satellite]; }
  /// By satellite. These copies of two samples are dense, for the loops that need no others.
  std::span<const Vector3> get_start_positions() const { return start_positions_; }
  std::span<const Vector3> get_end_positions() const { return end_positions_; }

  LinkClassIndex find_link_class(NodeId from_node, NodeId to_node) const {
    return find_epoch_link_class(scenario_, ephemeris_, epoch_, from_node, to_node,
                                 midpoint_positions_);
  }

  /// False during an outage or a detected failure.
  bool is_available(NodeId node) const { return is_available_[node]; }
  /// False during a detected failure of the link itself.
  bool is_link_available(NodeId node, NodeId other_node) const {
    return !link_failures_.is_planned(node, other_node, epoch_ * scenario_.epoch_ns);
  }
  /// True if a detected failure lists a link of `site`.
  bool has_failed_link(NodeId site) const { return sites_with_failed_links_.contains(site); }
  /// In ascending order.
  std::span<const NodeId> get_available_satellites() const { return available_satellites_; }

 private:
  void update_sample_offsets();
  void sample_satellites();
  void update_availability();

  const Scenario& scenario_;
  const Ephemeris& ephemeris_;
  /// Shared with the copies.
  std::shared_ptr<const TerminalCells> cells_ = std::make_shared<TerminalCells>(scenario_);
  ThreadBudget threads_;
  MotionBounds satellite_bounds_;
  std::array<TimeNs, kSampleCount> sample_offsets_ns_{};
  Epoch epoch_ = 0;
  TimeNs start_ns_ = 0;
  TimeNs end_ns_ = scenario_.epoch_ns;
  std::vector<PositionSamples> samples_;
  std::vector<Vector3> start_positions_;
  std::vector<Vector3> end_positions_;
  /// The positions in epoch_, whatever the interval. Empty without `rate_by_elevation`.
  std::vector<Vector3> midpoint_positions_;
  /// One bit per node, which fits the second-level cache.
  std::vector<bool> is_available_;
  std::vector<NodeId> available_satellites_;
  LinkFailures link_failures_{scenario_};
  std::set<NodeId> sites_with_failed_links_;
};

}  // namespace orbitwarp
