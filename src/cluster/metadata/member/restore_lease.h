// The *restore lease* is a leader's promise to the nodes that are no etcd members: until it
// expires, one of them has every write that a client learns of. If two members lose their disks
// before then, etcd can be restored without the operator.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <mutex>

#include "base/storage/json_fields.h"

namespace orbitwarp {

inline constexpr std::chrono::milliseconds kRestoreLeaseDuration{10'000};

struct RestoreLeaseContent {
  /// The number of nodes that are no members.
  std::size_t holder_count = 0;
  /// The entries of the store that have no commit markers, by key.
  std::map<std::string, std::string> values;

  std::uint64_t compute_hash() const;
  bool operator==(const RestoreLeaseContent&) const = default;
  ORBITWARP_JSON_MEMBERS(RestoreLeaseContent, holder_count, values)
};

struct RestoreLease {
  std::int64_t age_ms = 0;
  RestoreLeaseContent content;
  ORBITWARP_JSON_MEMBERS(RestoreLease, age_ms, content)
};

struct LeaseRenewal {
  std::uint64_t token = 0;
  /// The hash of the content that the node has, which the leader then need not send.
  std::optional<std::uint64_t> content_hash;
  ORBITWARP_JSON_MEMBERS(LeaseRenewal, token, content_hash)
};

/// Keeps a node's lease in memory. Thread-safe.
class RestoreLeaseHolder {
 public:
  /// Returns the token for finish_renewal. The new lease starts now, so that a delayed request
  /// cannot extend it.
  LeaseRenewal begin_renewal();
  /// Has no effect if another renewal or a revocation has followed the begin_renewal of `token`.
  /// Without `content`, the lease keeps its content.
  void finish_renewal(std::uint64_t token, std::optional<RestoreLeaseContent> content);
  void revoke_lease();

  /// The result may have expired.
  std::optional<RestoreLease> get_lease() const;

 private:
  using Clock = std::chrono::steady_clock;

  mutable std::mutex mutex_;
  std::optional<std::uint64_t> token_;
  Clock::time_point token_time_;
  std::optional<RestoreLeaseContent> content_;
  std::optional<std::uint64_t> content_hash_;
  Clock::time_point start_time_;
};

}  // namespace orbitwarp
