// The metadata store as a node daemon sees it: a client, and on member nodes a supervised etcd.
//
// Fault model: any process may crash, pause or be cut off, and one member's disk may come back
// empty or rolled back. An old disk cannot be recognized, so etcd is never restarted on its data.
// A returning member rejoins empty, as a learner, while the others have a quorum. Otherwise the
// members wait for each other, and all restore the newest log under a new cluster token. The first
// start is the same procedure with three empty disks. restore_conditions.h decides when a restore
// needs the operator, and a voter stops once any node knows a newer Lineage than its own.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/metadata/client/metadata_store.h"
#include "cluster/metadata/member/leader_term.h"
#include "cluster/metadata/member/member_options.h"

namespace orbitwarp {

class RestoreLeaseHolder;

struct MetadataStatus {
  std::vector<MemberAddress> members;
  /// The members before an unfinished change, or none.
  std::vector<MemberAddress> previous_members;
  /// The process id of this node's etcd, or 0.
  int etcd_pid = 0;
  /// Whether this node runs a voting member.
  bool is_voter = false;
  /// For an operator, such as "waiting for members node1, node2".
  std::string description;
  /// Until this process has reached itself at the node's address, another one may be that node.
  bool has_unconfirmed_address = false;
};

/// What the leader needs of the service.
class MetadataCluster {
 public:
  virtual ~MetadataCluster() = default;

  /// Follows changes of the members. Unavailable until a quorum exists.
  virtual MetadataStore& get_store() = 0;

  virtual MetadataStatus get_status() const = 0;

  /// Records that these one or three nodes are to be the members; they take over in the background.
  /// Needs a quorum. Idempotent. A replaced node that is alive should keep running until its
  /// `is_voter` is false. Throws Error, and changes nothing, unless `fence` holds.
  virtual void set_members(const std::vector<MemberAddress>& members,
                           const Transaction::Condition& fence) = 0;
};

/// Every node daemon has one, member or not. Thread-safe.
class MetadataService final : public MetadataCluster {
 public:
  /// Returns at once and works in a background thread. etcd dies with the calling process.
  explicit MetadataService(MemberOptions options);
  ~MetadataService() override;

  MetadataStore& get_store() override;
  MetadataStatus get_status() const override;
  void set_members(const std::vector<MemberAddress>& members,
                   const Transaction::Condition& fence) override;

  /// Answers another node's PeerCaller, without blocking on the network. The daemon must serve this
  /// from its start, while the store is still unavailable.
  Bytes handle_peer_request(ByteView request);

  /// Call before executing a leader's request. Throws MetadataUnavailableError if a newer leader
  /// has called this node.
  void admit_leader(const LeaderTerm& term);
  /// Call after admit_leader if the request changes the disk. See TermFence::store_term.
  void store_leader_term();
  RestoreLeaseHolder& get_lease_holder();

  /// The operator's command for a quorum that is lost for good: restores from the newest of the
  /// members that answer, without waiting for the others. Writes that only those held are lost, and
  /// their revisions are reused. `nodes` are those of the operator's cluster file, which may be
  /// newer than that of the members. Returns once a quorum exists. Throws Error if one existed
  /// before, if no member answers, or if the restore fails.
  void force_recovery(const std::vector<MemberAddress>& nodes = {});

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace orbitwarp
