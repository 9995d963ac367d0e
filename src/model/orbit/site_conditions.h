// The seeded and the weather-dependent properties of ground links. See docs/access-link.md. Each is
// a function of the scenario and the time, so it is the same under every scheme and layout.
#pragma once

#include <vector>

#include "model/orbit/ephemeris.h"
#include "model/scenario/link_classes.h"

namespace orbitwarp {

/// How long a link of `site` is unusable from the start of `epoch`. `is_new` is false if the link
/// existed in the previous epoch.
ByDirection<TimeNs> draw_setup_lengths(const Scenario& scenario, NodeId site, Epoch epoch,
                                       bool is_new);

/// The same for a new link that starts at any time of `epoch`.
ByDirection<TimeNs> draw_backup_setup_lengths(const Scenario& scenario, NodeId site, Epoch epoch);

/// True if a link of `site` can release held packets at `time_ns`.
bool is_setup_end(const Scenario& scenario, NodeId site, LinkDirectionIndex direction,
                  TimeNs time_ns);

/// The delay of a packet that is sent at `send_ns`, and would take `delay_ns` without a trace.
TimeNs apply_delay_trace(const Scenario& scenario, NodeId sender, NodeId receiver, TimeNs send_ns,
                         TimeNs delay_ns);

/// An interval in which the chain of a BurstLoss keeps its state.
struct BurstPeriod {
  TimeNs start_ns = 0;
  TimeNs end_ns = 0;
  bool is_burst = false;
};

/// The period that contains `time_ns`. The direction must have a BurstLoss.
BurstPeriod find_burst_period(const Scenario& scenario, NodeId site, LinkDirectionIndex direction,
                              TimeNs time_ns);

/// The rates of the sites' links in one epoch, relative to those of their link classes.
class SiteConditions {
 public:
  SiteConditions(const Scenario& scenario, const Ephemeris& ephemeris, Epoch epoch);

  /// The drawn factor times those of the fades. It ignores traces.
  std::uint32_t get_rate_ppm(NodeId site, LinkDirectionIndex direction, TimeNs time_ns) const {
    return compute_rate_ppm(site, list_fades(site), direction, time_ns);
  }
  /// The first time after `time_ns` at which a fade of `site` starts or stops within the epoch, or
  /// kInfiniteTime.
  TimeNs find_rate_change_ns(NodeId site, TimeNs time_ns) const {
    return find_next_edge_ns(list_fades(site), time_ns);
  }

  /// Those of any link of `site`, without the set-up.
  LinkConditions describe_rates(NodeId site) const;
  /// The same for any link, with its set-up. `node_a < node_b`.
  LinkConditions describe_link(NodeId node_a, NodeId node_b, bool is_new) const;
  /// The rate from `sender` of a link whose class has `parameters`, as a mean over the epoch.
  std::int64_t get_mean_rate_bps(const LinkParameters& parameters, NodeId sender,
                                 NodeId receiver) const;

 private:
  using Fades = std::vector<const Fade*>;

  bool is_ground_link(NodeId node_a, NodeId node_b) const {
    return node_a < scenario_.get_satellite_count() && node_b >= scenario_.get_satellite_count();
  }
  /// Those of the epoch whose region contains `site`.
  Fades list_fades(NodeId site) const;
  std::uint32_t compute_rate_ppm(NodeId site, const Fades& fades, LinkDirectionIndex direction,
                                 TimeNs time_ns) const;
  TimeNs find_next_edge_ns(const Fades& fades, TimeNs time_ns) const;

  const Scenario& scenario_;
  const Ephemeris& ephemeris_;
  Epoch epoch_;
  TimeNs start_ns_ = epoch_ * scenario_.epoch_ns;
  /// The nominal end.
  TimeNs end_ns_ = start_ns_ + scenario_.epoch_ns;
  /// Those that overlap the epoch.
  Fades fades_;
};

}  // namespace orbitwarp
