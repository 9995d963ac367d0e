#pragma once

#include <span>
#include <vector>

#include "base/arena.h"
#include "model/plan/links/backup_planner.h"
#include "model/plan/links/delay_fitter.h"
#include "model/plan/links/handover_forecaster.h"
#include "model/plan/links/laser_planner.h"

namespace orbitwarp {

/// The link half of the Planner: runs the laser topology and the handover schemes for consecutive
/// epochs. The links do not depend on `thread_count`. `scenario` and `ephemeris` must outlive it.
class LinkPlanner {
 public:
  LinkPlanner(const Scenario& scenario, const Ephemeris& ephemeris, const SchemeRegistry& registry,
              unsigned thread_count);
  LinkPlanner(const LinkPlanner&) = delete;
  LinkPlanner& operator=(const LinkPlanner&) = delete;

  bool needs_counters() const {
    return lasers_.needs_counters() || gateways_.needs_counters() || terminals_.needs_counters();
  }

  /// See Planner::plan_next_epoch. `counters` are ignored unless needs_counters().
  LinkPlan plan_next_epoch(Arena& arena, std::span<const LinkCounters> counters);

  void disable_terminal_steady_start() { terminals_.disable_steady_start(); }

  // See Planner::estimate_state.
  bool has_scheme_state() const {
    return lasers_.has_scheme_state() || gateways_.has_scheme_state() ||
           terminals_.has_scheme_state();
  }
  void set_next_epoch(Epoch epoch) { next_epoch_ = epoch; }
  Epoch get_next_epoch() const { return next_epoch_; }
  void skip_epoch();

  /// All that later links depend on.
  Bytes save_state() const;
  void restore_state(ByteView state);
  /// See Planner::add_steady_start.
  Bytes add_steady_start(ByteView initial_state) const;

 private:
  void select_schemes(Epoch epoch);
  MeasuredLinks attach_counters(std::span<const LinkCounters> counters) const;
  std::vector<NodePair> choose_next_links(MeasuredLinks measured_links);
  /// The links that the schemes chose, in ascending order.
  std::vector<NodePair> collect_links() const;

  EpochGeometry geometry_;
  DelayFitter fitter_;
  LaserPlanner lasers_;
  HandoverPlanner gateways_;
  HandoverPlanner terminals_;
  /// Absent unless a congestion control asks for notices.
  std::optional<HandoverForecaster> forecaster_;
  Epoch next_epoch_ = 0;
  /// Those of the last choose_next_links, sorted by site.
  std::vector<Backup> backups_;
  /// The links of epoch `next_epoch_ - 1`.
  std::vector<NodePair> previous_links_;
  /// The links of epoch `next_epoch_ - 2`. Empty unless needs_counters().
  std::vector<NodePair> measured_links_;
};

}  // namespace orbitwarp
