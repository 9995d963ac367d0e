// Groups the saved drops of an epoch by the evidence for their transmitter and their cause.
#pragma once

#include <mutex>

#include "tools/explain/drop_locations.h"
#include "tools/explain/queue_periods.h"
#include "tools/explain/route_periods.h"

namespace orbitwarp {

/// One direction of a flow at one node.
struct FlowAtNode {
  FlowId flow = 0;
  bool is_reverse = false;
  NodeId node = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares with 0
  auto operator<=>(const FlowAtNode&) const = default;
};

/// False if `neighbor` is a terminal other than the destination of the packets of `origin`.
bool can_be_next_node(const Scenario& catalog, const FlowAtNode& origin, NodeId neighbor);

/// A link that can have caused a drop.
struct DropCandidate {
  NodeId neighbor = 0;
  TransmitterId transmitter;
  /// For kLinkDown: the table that made the link fail or end.
  std::optional<DowntimeId> downtime;
  /// The period in which the packets would have been routed to the link, if it is known.
  std::optional<RoutePeriodId> route_period;

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares with 0
  auto operator<=>(const DropCandidate&) const = default;
};

/// The drops of one epoch that have the same evidence.
struct DropClass {
  FlowAtNode origin;
  Outcome reason = Outcome::kQueueFull;
  /// Separates the drops before the start, detection or end of a failure from those after it.
  std::size_t failure_change_count = 0;
  /// For a queue overflow and kLinkSetup: the period of the drops.
  std::optional<RoutePeriodId> route_period;
  /// For kLinkDown and kLinkLoss: the links for which the packets can have been queued.
  std::vector<DropCandidate> candidates;

  // NOLINTNEXTLINE(modernize-use-nullptr): the generated code compares with 0
  auto operator<=>(const DropClass&) const = default;
};

struct DropGroup : DropClass {
  DropTotals totals;
};

/// Thread-safe. The arguments must outlive it.
class DropGroupReader {
 public:
  DropGroupReader(const RunReader& reader, const DowntimeIndex& downtimes,
                  const RoutePeriods& route_periods)
      : reader_(reader), downtimes_(downtimes), route_periods_(route_periods) {}

  std::vector<DropGroup> read_groups(Epoch epoch, FlowRange flows) const;

 private:
  using DropsByClass = std::map<DropClass, DropTotals>;

  void add_drop(const PacketRecord& packet, std::vector<DropCandidate> candidates,
                DropsByClass& classes) const;
  /// `packets` were dropped at their send time, in `epoch`.
  void add_queued_drops(std::span<const PacketRecord> packets, Epoch epoch,
                        DropsByClass& classes) const;
  void add_candidates(const PacketRecord& packet, Epoch epoch, const QueuePeriodsBySender& queues,
                      std::vector<DropCandidate>& candidates) const;
  /// The queues of the whole run that can hold a packet for more than one epoch.
  const QueuePeriodsBySender& get_long_queues() const;

  const RunReader& reader_;
  const DowntimeIndex& downtimes_;
  const RoutePeriods& route_periods_;
  const Scenario& catalog_ = reader_.get_catalog();
  mutable std::mutex mutex_;
  mutable std::optional<QueuePeriodsBySender> long_queues_;
};

}  // namespace orbitwarp
