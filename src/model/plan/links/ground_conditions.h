#pragma once

#include "model/plan/links/epoch_geometry.h"
#include "model/plan/links/interval_test.h"

namespace orbitwarp {

/// The ids [first_site, end_site).
struct SiteRange {
  NodeId first_site = 0;
  NodeId end_site = 0;

  NodeId get_size() const { return end_site - first_site; }
  bool contains_node(NodeId node) const { return node >= first_site && node < end_site; }
};

/// The conditions of the links of the gateways or of the terminals, in the current epoch of
/// an EpochGeometry. The minimum elevation is not negative. Thread-safe.
class GroundConditions {
 public:
  GroundConditions(const EpochGeometry& geometry, const SiteTable& table, SiteRange sites);

  double get_min_elevation_sine() const { return min_elevation_sine_; }
  double get_max_range_km() const { return max_range_km_; }
  double get_max_gso_cosine() const { return max_gso_cosine_; }
  bool avoids_gso_arc() const { return max_gso_cosine_ < 1; }

  /// Not negative if and only if all conditions hold.
  double compute_margin_km(const SitePose& site, const Vector3& satellite_position) const {
    const Vector3 offset = satellite_position - site.position;
    const double range_km = get_length(offset);
    const double margin_km = std::min(dot(offset, site.zenith) - min_elevation_sine_ * range_km,
                                      max_range_km_ - range_km);
    return avoids_gso_arc() && margin_km >= 0
               ? std::min(margin_km, compute_gso_margin_km(site.position, offset))
               : margin_km;
  }
  double compute_margin_km(const SiteTrack& site, NodeId satellite, TimeNs time_ns) const;

  /// A satellite with this margin at both ends of the epoch meets the
  /// conditions throughout it.
  double get_sufficient_margin_km() const {
    return bound_chord_deviation_km(max_curvature_,
                                    geometry_.get_end_ns() - geometry_.get_start_ns());
  }

  /// The part of that which covers the deviation of the offset from its chord. It suffices for all
  /// conditions but the geostationary arc.
  double get_chord_margin_km() const {
    return bound_chord_deviation_km(max_path_curvature_,
                                    geometry_.get_end_ns() - geometry_.get_start_ns());
  }

  /// Bounds the error of a margin that is computed in single precision.
  double get_single_precision_error_km() const {
    return 32 * std::numeric_limits<float>::epsilon() *
           geometry_.get_satellite_bounds().max_radius_km;
  }

  bool is_visible_throughout_epoch(const SiteTrack& site, NodeId satellite) const;

  /// See HandoverContext::predict_visibility_end_ns.
  TimeNs predict_visibility_end_ns(const SiteTrack& site, NodeId satellite) const;

 private:
  MarginSample sample_margin(const SiteTrack& site, NodeId satellite, TimeNs time_ns) const {
    return {time_ns, compute_margin_km(site, satellite, time_ns)};
  }
  double compute_gso_margin_km(const Vector3& site, const Vector3& offset) const;
  bool is_visible_between(const SiteTrack& site, NodeId satellite, MarginSample from,
                          MarginSample to) const;

  const EpochGeometry& geometry_;
  double min_elevation_sine_;
  double max_range_km_;
  double max_gso_cosine_;
  /// `max_curvature_` without the convexity of the range.
  double max_path_curvature_;
  double max_curvature_;
};

}  // namespace orbitwarp
