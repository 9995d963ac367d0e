#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "model/plan/links/epoch_geometry.h"

namespace orbitwarp {

/// Tests pairs of satellites throughout the current epoch of an EpochGeometry. Thread-safe.
class LaserConditions {
 public:
  explicit LaserConditions(const EpochGeometry& geometry);

  /// Describes the first condition that forbids the link, if there is one.
  std::optional<std::string_view> find_violation(NodeId satellite_a, NodeId satellite_b) const;

  bool is_cross_plane(NodeId satellite_a, NodeId satellite_b) const {
    return planes_[satellite_a] != planes_[satellite_b];
  }

  /// True if `satellite` stays within `lasers.max_latitude_deg`.
  bool is_within_latitude_limit(NodeId satellite) const;

 private:
  /// `compute_margin_km` takes the positions of `satellites`, in any frame with the polar z axis.
  template <typename MarginFunction, typename... Satellites>
  bool holds_in_epoch(const MarginFunction& compute_margin_km, Satellites... satellites) const;

  const EpochGeometry& geometry_;
  const LaserSettings& settings_;
  double max_latitude_sine_;
  double max_curvature_;
  /// By satellite: a number that identifies its plane among those of all shells.
  std::vector<std::uint32_t> planes_;
};

}  // namespace orbitwarp
