// Rows that TCP endpoints produce and the results store.
#pragma once

#include <cstdint>

#include "orbitwarp/types.h"

namespace orbitwarp {

/// The IP and TCP headers on the wire, and the size of a packet without payload.
inline constexpr std::uint16_t kTcpHeaderBytes = 40;
/// The IP and UDP headers of an application's datagram.
inline constexpr std::uint16_t kUdpHeaderBytes = 28;

struct TcpSampleRecord {
  FlowId flow = 0;
  TimeNs time_ns = 0;
  std::uint64_t cwnd_bytes = 0;
  TimeNs smoothed_rtt_ns = 0;
  std::uint64_t acked_bytes = 0;
};

struct TransferRecord {
  FlowId flow = 0;
  std::uint32_t transfer = 0;
  TimeNs started_ns = 0;
  TimeNs finished_ns = 0;
  std::uint64_t bytes = 0;
  std::uint64_t retransmissions = 0;
};

/// A call of ApplicationContext::record_metric, in units of 1 / kMetricScale.
struct MetricRecord {
  std::uint32_t metric = 0;
  std::int64_t amount = 0;
  std::int64_t weight = 0;
};
inline constexpr double kMetricScale = 1e6;

}  // namespace orbitwarp
