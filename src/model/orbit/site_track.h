#pragma once

#include "model/orbit/earth.h"
#include "model/orbit/motion_bounds.h"
#include "model/scenario/scenario.h"

namespace orbitwarp {

/// The path of a site in the Earth-fixed frame. The latitude and longitude of a moving site follow
/// a great circle of the sphere with the Earth's mean radius, and its altitude is constant.
class SiteTrack {
 public:
  explicit SiteTrack(const Site& site);

  bool is_moving() const { return angular_rate_rad_per_s_ != 0; }
  /// The rate at which the zenith turns in the Earth-fixed frame.
  double get_angular_rate_rad_per_s() const { return angular_rate_rad_per_s_; }

  SitePose get_pose(TimeNs time_ns) const {
    return is_moving() ? compute_moved_pose(time_ns) : initial_pose_;
  }

  /// Returns `use_pose(get_pose(time_ns))`, without a copy of the pose of a stationary site.
  template <typename Function>
  auto apply_to_pose(TimeNs time_ns, const Function& use_pose) const {
    return is_moving() ? use_pose(compute_moved_pose(time_ns)) : use_pose(initial_pose_);
  }

  MotionBounds get_motion_bounds() const;

 private:
  SitePose compute_moved_pose(TimeNs time_ns) const;

  SitePose initial_pose_;
  double angular_rate_rad_per_s_;
  double altitude_km_;
  /// The unit vector of the heading at time 0.
  Vector3 initial_direction_;
};

}  // namespace orbitwarp
