#pragma once

#include <list>

#include "cluster/leader/node_directory.h"
#include "cluster/metadata/client/metadata_store.h"

namespace orbitwarp {

/// etcd as one leader may use it: a write succeeds only while kLeaderKey has the leader's revision.
/// Thread-safe.
class FencedStore {
 public:
  FencedStore(MetadataStore& store, Revision leader_revision, NodeDirectory& nodes,
              std::string leader_name);

  MetadataStore& get_store() { return store_; }
  const std::string& get_leader_name() const { return leader_name_; }
  /// The condition that every write of this leader must have.
  Transaction::Condition get_fence() const { return {kLeaderKey, leader_revision_}; }

  /// Throws UnavailableError if another node leads, or etcd cannot tell.
  void confirm_leadership();
  bool has_lost_leadership() const { return stop_source_.stop_requested(); }
  /// Makes all blocked and later writes and calls of nodes fail. In particular, the machine
  /// processes are not stopped, so that the next leader can adopt them.
  void end_leadership();

  /// Replaces the value of `key`, deletes `deleted_keys` with it, and returns its new revision.
  /// Blocks like retry_until_success.
  Revision write_entry(const std::string& key, const Bytes& value, Revision expected_revision,
                       std::vector<std::string> deleted_keys = {});

  /// The start of the oldest call of write_entry that has not returned.
  std::optional<SteadyClock::time_point> get_oldest_write_time() const;

  /// Replaces the value of `key` if `conditions` hold, and returns its new revision. Throws
  /// UnavailableError if they do not, or if the write is not confirmed.
  Revision write_entry_once(const std::string& key, const Bytes& value,
                            std::vector<Transaction::Condition> conditions);

  /// Repeats `attempt` while it throws Error, but not InputError. Throws UnavailableError if the
  /// leadership ends first.
  void retry_until_success(const std::function<void()>& attempt);

 private:
  class PendingWrite;

  [[noreturn]] void throw_lost_leadership();

  MetadataStore& store_;
  const Revision leader_revision_;
  NodeDirectory& nodes_;
  const std::string leader_name_;
  std::stop_source stop_source_;
  mutable std::mutex mutex_;
  /// The start times of the pending writes, in ascending order.
  std::list<SteadyClock::time_point> write_times_;
};

}  // namespace orbitwarp
