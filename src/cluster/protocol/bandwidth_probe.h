// Tests how fast one node receives from another, without using either disk.
#pragma once

#include "cluster/rpc/rpc_client_pool.h"

namespace orbitwarp {

/// The response is whether the called node receives `size_bytes` from `source` within `timeout_ms`
/// of being connected. The transfer ends at that time.
struct ProbeBandwidthRequest {
  static constexpr const char* kMethod = "probe_bandwidth";
  using Response = bool;
  Endpoint source;
  std::uint64_t size_bytes = 0;
  std::int64_t timeout_ms = 0;
  ORBITWARP_JSON_MEMBERS(ProbeBandwidthRequest, source, size_bytes, timeout_ms)
};

/// The response follows messages that have `size_bytes` zero bytes in total.
struct ReadPaddingRequest {
  static constexpr const char* kMethod = "read_padding";
  std::uint64_t size_bytes = 0;
  ORBITWARP_JSON_MEMBERS(ReadPaddingRequest, size_bytes)
};

bool probe_bandwidth(RpcClientPool& clients, const ProbeBandwidthRequest& request);

/// The handler of ReadPaddingRequest.
nlohmann::json send_padding(const RequestEnvelope& envelope, TlsConnection& connection);

}  // namespace orbitwarp
