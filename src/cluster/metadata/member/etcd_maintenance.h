#pragma once

#include <chrono>

#include "base/disk_probe.h"
#include "cluster/metadata/client/etcd_gateway.h"
#include "cluster/metadata/client/metadata_store.h"

namespace orbitwarp {

struct EtcdDiskUsage {
  std::int64_t file_bytes = 0;
  /// The part of the file that etcd uses.
  std::int64_t used_bytes = 0;
  /// On the file's disk.
  std::int64_t available_bytes = 0;
};

/// Whether a member should defragment now. If so, no other member may for some seconds, since a
/// member answers nothing meanwhile.
bool claim_defragmentation(MetadataStore& store, const EtcdDiskUsage& usage);

/// Keeps this node's running etcd member fast and intact. Not thread-safe.
class EtcdMaintenance {
 public:
  EtcdMaintenance(EtcdGateway& gateway, MetadataStore& store, const MemberOptions& options)
      : gateway_(gateway), store_(store), options_(options) {}

  /// Call about twice a second while the member is a voter, with the duration of a read from it.
  void maintain_member(std::chrono::steady_clock::duration read_duration);

  /// Call like maintain_member. Verifies a page of the member's values every few seconds, and
  /// throws Error if one is corrupt.
  void scrub_values();

 private:
  /// Compaction frees pages but never shrinks the file, and every restore copies all of it.
  void defragment_member(const EtcdDiskUsage& usage);
  /// Once a member has exceeded its quota, etcd refuses all writes until that alarm is disarmed.
  /// Returns false if there is none.
  bool clear_quota_alarms(const nlohmann::json& status);
  EtcdDiskUsage get_disk_usage(const nlohmann::json& status) const;
  /// Every request waits for the disk of etcd's leader, but not for that of one follower.
  void transfer_leadership_if_slow(const std::string& own_id);
  void post_request(const std::string& method, const nlohmann::json& request);

  EtcdGateway& gateway_;
  MetadataStore& store_;
  const MemberOptions& options_;
  std::chrono::steady_clock::time_point next_time_;
  std::chrono::steady_clock::time_point next_transfer_time_;
  std::chrono::steady_clock::time_point next_scrub_time_;
  /// The next page starts after this key.
  std::string scrubbed_key_;
  DiskProbe disk_probe_{options_.data_directory / "scratch/probe"};
};

}  // namespace orbitwarp
