#pragma once

#include <chrono>

#include "metadata/etcd_gateway.h"

namespace orbitwarp {

/// Keeps this node's running etcd member fast. Not thread-safe.
class EtcdMaintenance {
 public:
  EtcdMaintenance(EtcdGateway& gateway, const MemberOptions& options)
      : gateway_(gateway), options_(options) {}

  /// Call about twice a second while the member is a voter, with the duration of a read from it.
  void maintain_member(std::chrono::steady_clock::duration read_duration);

 private:
  /// Compaction frees pages but never shrinks the file, and every restore copies all of it.
  void defragment_if_sparse(const nlohmann::json& status);
  /// Every request waits for the disk of etcd's leader, but not for that of one follower.
  void transfer_leadership_if_slow(const std::string& own_id);
  void post_request(const std::string& method, const nlohmann::json& request);

  EtcdGateway& gateway_;
  const MemberOptions& options_;
  std::chrono::steady_clock::time_point next_time_;
  std::chrono::steady_clock::time_point next_transfer_time_;
};

}  // namespace orbitwarp
