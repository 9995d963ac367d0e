// Looks up the settings of a TCP flow.
#pragma once

#include <limits>

#include "engine/host/tcp/tcp_header.h"
#include "model/scenario/demand.h"

namespace orbitwarp {

/// Stands for an absent `transfer_bytes` or `receive_window_bytes`.
inline constexpr std::int64_t kUnlimitedBytes = std::numeric_limits<std::int64_t>::max();

inline const TrafficTable& get_traffic_table(const Scenario& scenario, FlowId flow) {
  return scenario.traffic[scenario.flows[flow].table];
}

/// The payload of a full segment. A valid scenario makes it positive.
inline std::int64_t get_segment_bytes(const Flow& flow) {
  return flow.packet_bytes - kTcpHeaderBytes;
}

/// The next multiple of `epoch_ns` after `time_ns`, even if the run ends earlier.
inline TimeNs get_nominal_epoch_end_ns(const Scenario& scenario, TimeNs time_ns) {
  return time_ns - time_ns % scenario.epoch_ns + scenario.epoch_ns;
}

/// The constants that an endpoint passes to its role. Reading them through the flow would miss the
/// cache, and storing them in the role would enlarge it.
struct FlowContext {
  const Scenario& scenario;
  FlowId flow;
  const TrafficTable& table;

  const TcpSettings& get_settings() const { return table.tcp; }
  /// `transfer_id` is the low bits of the transfer's index.
  std::int64_t get_transfer_bytes(std::uint16_t transfer_id) const {
    const bool is_drawn = table.demand.transfer_sizes.kind != Distribution::Kind::kConstant;
    return (is_drawn ? draw_transfer_bytes(scenario, table, flow, transfer_id)
                     : table.get_transfer_bytes(flow))
        .value_or(kUnlimitedBytes);
  }
};

}  // namespace orbitwarp
