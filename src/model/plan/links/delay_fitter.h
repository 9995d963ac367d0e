#pragma once

#include <vector>

#include "model/plan/links/epoch_geometry.h"
#include "model/plan/links/link_plan.h"

namespace orbitwarp {

/// Computes the delays of links in the current epoch of an EpochGeometry. Thread-safe.
class DelayFitter {
 public:
  explicit DelayFitter(const EpochGeometry& geometry);

  /// Sets the midpoint delay and the curve of each link from its ends. The curve is within 5 ns of
  /// the exact delay, or else not fitted.
  void fit_delays(std::span<Link> links) const;

 private:
  using SquaredDistances = std::array<double, kSampleCount>;

  void fit_satellite_links(std::span<Link> links) const;
  void fit_link(Link& link) const;
  SquaredDistances sample_squared_distances(NodeId satellite, NodeId other_node) const;
  DelayCurve interpolate_samples(const SquaredDistances& samples) const;
  bool is_accurate(const DelayCurve& curve, const SquaredDistances& samples) const;

  const EpochGeometry& geometry_;
  NodeId satellite_count_;
  TimeNs epoch_ns_;
  /// By power: converts a coefficient from km^2 and quarter epochs to ns^2 and seconds.
  std::array<double, 5> coefficient_scales_{};
  /// By node: false if it turns so far in one epoch that the samples could alias its motion.
  std::vector<bool> is_resolved_;
};

}  // namespace orbitwarp
