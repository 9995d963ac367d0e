#pragma once

#include <map>

#include "model/orbit/site_conditions.h"
#include "model/scenario/link_failures.h"
#include "tools/explain/link_history.h"
#include "tools/verify/distance_interpolator.h"
#include "tools/verify/verify_checks.h"

namespace orbitwarp {

/// The hops that one packet has made so far.
struct PacketPath {
  unsigned hop_count = 0;
  /// These two are meaningful once there is a hop.
  HopRecord first_hop;
  HopRecord last_hop;
};

/// Checks single records against the model. Throws Error, naming the record and the rule.
class PathChecker {
 public:
  explicit PathChecker(const VerificationContext& context);

  /// Precedes the records of each epoch, counting from 0.
  /// `checks_hops` has one value in all calls. Without it, no links are read.
  void begin_epoch(Epoch epoch, bool checks_hops);

  /// Checks `hop` by itself and as the continuation of `path`, and appends it to `path`.
  void check_hop(const HopRecord& hop, PacketPath& path);
  void check_packet(const PacketRecord& packet) const;
  /// Checks that `packet` ended after exactly the hops of `path`.
  void check_path_end(const PacketRecord& packet, const PacketPath& path) const;

 private:
  /// What holds for all hops that are sent in one direction of a link in [start_ns, end_ns).
  struct CachedLink {
    NodeId from_node = kNoNode;
    NodeId to_node = kNoNode;
    TimeNs start_ns = 0;
    TimeNs end_ns = 0;
    /// The earliest valid `enqueue_ns`.
    TimeNs usable_ns = 0;
    /// The rate and the greatest wait apply to the packets enqueued in the epoch that starts here.
    TimeNs enqueue_epoch_start_ns = 0;
    std::int64_t rate_bps = 0;
    TimeNs max_wait_ns = 0;
    /// Those of its class and cell, for a ground link of a scenario with link conditions.
    std::optional<LinkParameters> access_parameters;
    bool is_scheduled = false;
    /// Null for the link of a satellite.
    const TerrestrialLink* terrestrial_link = nullptr;
    TimeNs access_delay_ns = 0;
    /// Of the last hop.
    std::uint16_t size_bytes = 0;
    TimeNs serialization_ns = 0;
    std::uint64_t hop_count = 0;
    /// Present once the link has had enough hops to repay it.
    std::optional<DistanceInterpolator> distance;
  };

  /// Both reject `hop` if its link does not exist.
  CachedLink describe_link(const HopRecord& hop);
  CachedLink& find_link(const HopRecord& hop);
  /// The link in the epoch of `enqueue_ns`.
  const LinkRecord& find_enqueue_link(const HopRecord& hop);
  void check_propagation(const HopRecord& hop, CachedLink& link) const;
  void check_transmission(const HopRecord& hop, CachedLink& link) const;
  /// True if a packet that is at the sender of `hop` from `ready_ns` on can be queued at
  /// `enqueue_ns`.
  bool is_valid_enqueue_time(const HopRecord& hop, TimeNs ready_ns) const;

  const VerificationContext& context_;
  const Scenario& scenario_;
  /// By LinkClassIndex.
  std::vector<QueueSettings> queues_ = list_queue_settings(scenario_);
  bool has_disciplines_ = has_queue_disciplines(scenario_);
  bool has_control_packets_;
  /// Only the nodes below this may relay.
  NodeId relay_count_;
  LinkHistory links_;
  /// The links of the epochs that find_enqueue_link has read.
  std::map<Epoch, std::vector<LinkRecord>> enqueue_links_;
  LinkFailures link_failures_{scenario_};
  /// Direct-mapped. The packets of a flow mostly repeat one path.
  std::vector<CachedLink> link_cache_;
  TimeNs epoch_start_ns_ = 0;
  TimeNs epoch_end_ns_ = 0;
};

/// An upper bound of every propagation delay.
TimeNs compute_max_propagation_ns(const VerificationContext& context);

}  // namespace orbitwarp
