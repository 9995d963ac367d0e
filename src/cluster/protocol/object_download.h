// Reads an object from the first of its sources that has an intact copy. Each function throws
// UnavailableError if none has.
#pragma once

#include "cluster/protocol/node_requests.h"
#include "cluster/rpc/rpc_client_pool.h"

namespace orbitwarp {

inline constexpr const char* kNoCopyReason = "no node that is up has a copy";
/// A large object travels in this many *stripes*, since one TCP connection gets only a part of the
/// bandwidth: see journal/replication-cost.md.
inline constexpr std::uint64_t kMaxStripeCount = 4;

Bytes download_bytes(RpcClientPool& clients, const std::string& run_id,
                     const LocatedObject& located);

/// Leaves a durable copy in `directory`. Transfers nothing if an intact one is already there.
void download_file(RpcClientPool& clients, const std::string& run_id, const LocatedObject& located,
                   const std::filesystem::path& directory,
                   std::uint64_t max_stripe_count = kMaxStripeCount);

}  // namespace orbitwarp
