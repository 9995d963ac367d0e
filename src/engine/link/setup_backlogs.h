#pragma once

#include <unordered_map>

#include "engine/link/transmitter_table.h"

namespace orbitwarp {

/// Attributes the drops of a full queue to the packets that a link set-up held and then released at
/// once. See "The reason of a full queue" in docs/packet-rules.md. No state outlasts an epoch.
class SetupBacklogs {
 public:
  SetupBacklogs(const Scenario& scenario, TransmitterTable& transmitters)
      : scenario_(scenario), transmitters_(transmitters) {}

  void begin_epoch();

  /// Takes a packet of a flow that waits for the set-up of `transmitter`, which lasts `setup_ns`.
  void add_held_packet(const Event& packet, const Transmitter& transmitter, TimeNs setup_ns);

  /// Returns kSetupOverflow or kQueueFull for a packet of a flow that found `transmitter` full.
  Outcome attribute_drop(const Event& packet, const Transmitter& transmitter);

  /// Only for a snapshot within an epoch.
  void save_snapshots(SnapshotWriter& writer) const;
  void restore_snapshot(NodeId node, ByteReader& payload);

 private:
  /// Up to `size_bytes` of the drops in [start_ns, end_ns] are due to a set-up.
  struct Backlog {
    TimeNs start_ns = 0;
    TimeNs end_ns = 0;
    std::int64_t size_bytes = 0;
  };

  Backlog& open_backlog(const Transmitter& transmitter, TimeNs start_ns, TimeNs setup_ns);
  /// The length of a finished set-up that may have held `packet` on an earlier link, or 0.
  TimeNs find_earlier_setup_ns(const Event& packet) const;
  /// That of its standby link if it has one.
  TimeNs get_uplink_setup_ns(NodeId terminal) const;
  /// At the boundary. `site` is a router.
  bool has_link_setup(NodeId site) const;
  /// Whether a terrestrial link leads from `site` to a gateway with a set-up.
  bool has_neighbor_with_setup(NodeId site) const;

  const Scenario& scenario_;
  TransmitterTable& transmitters_;
  /// By LinkEnd::queue_index.
  std::unordered_map<std::uint32_t, Backlog> backlogs_;
  /// The greatest `end_ns`, which spares later drops the lookup.
  TimeNs latest_end_ns_ = 0;
};

}  // namespace orbitwarp
