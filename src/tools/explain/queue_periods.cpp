#include "tools/explain/queue_periods.h"

#include <algorithm>

#include "model/scenario/serialization_time.h"
#include "results/summary/link_utilization.h"

namespace orbitwarp {

std::optional<TimeInterval> QueuePeriod::bound_enqueue_time(const PacketRecord& packet) const {
  const TimeNs max_sojourn_ns =
      max_queue_ns + get_serialization_ns(packet.size_bytes, min_rate_bps);
  const TimeInterval interval{
      std::max({times.first_ns, packet.created_ns, packet.ended_ns - max_sojourn_ns}),
      std::min(times.last_ns, packet.ended_ns)};
  return interval.first_ns <= interval.last_ns ? std::optional(interval) : std::nullopt;
}

QueuePeriodsBySender read_queue_periods(const RunReader& reader, EpochRange epochs,
                                        const std::function<bool(NodeId, TimeNs)>& filter) {
  const Scenario& catalog = reader.get_catalog();
  QueuePeriodsBySender periods;
  std::map<std::pair<TransmitterId, NodeId>, QueuePeriod*> open_periods;
  for (Epoch epoch = epochs.first; epoch < epochs.end; ++epoch) {
    const std::vector<LinkRecord> links = reader.read_links(epoch);
    for (const auto& [key, period] : open_periods) {
      if (find_link_record(links, period->transmitter.from_node, period->neighbor) == nullptr)
        period->removal_epoch = epoch;
    }
    std::erase_if(open_periods,
                  [](const auto& entry) { return entry.second->removal_epoch.has_value(); });

    const auto add_direction = [&](const LinkRecord& link, NodeId sender, NodeId neighbor,
                                   TimeNs max_queue_ns) {
      const std::int64_t rate_bps = get_mean_rate_bps(catalog, link, sender);
      if (!filter(sender, max_queue_ns + get_serialization_ns(kMaxPacketBytes, rate_bps))) return;
      const TransmitterId transmitter = get_transmitter_id(catalog, link, sender);
      QueuePeriod*& period = open_periods[{transmitter, neighbor}];
      if (period == nullptr) {
        const QueuePeriod new_period{.neighbor = neighbor,
                                     .transmitter = transmitter,
                                     .times = {.first_ns = catalog.get_boundary_ns(epoch)},
                                     .min_rate_bps = rate_bps};
        period = &periods.emplace(sender, new_period)->second;
      }
      period->times.last_ns = catalog.get_boundary_ns(epoch + 1) - 1;
      period->max_queue_ns = std::max(period->max_queue_ns, max_queue_ns);
      period->min_rate_bps = std::min(period->min_rate_bps, rate_bps);
    };
    // A partial epoch has no counters, so any of its queues may be as long as the epoch.
    const TimeNs unknown_ns = epoch < reader.get_complete_epoch_count() ? 0 : catalog.epoch_ns;
    for (const LinkRecord& link : links) {
      add_direction(link, link.node_a, link.node_b, link.counters[0].max_queue_ns + unknown_ns);
      add_direction(link, link.node_b, link.node_a, link.counters[1].max_queue_ns + unknown_ns);
    }
  }
  return periods;
}

}  // namespace orbitwarp
