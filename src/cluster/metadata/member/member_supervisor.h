// The state machine of one node's etcd member. metadata_service.h states the fault model.
//
// A session starts with etcd stopped. It joins a quorum as a learner or takes part in a restore,
// and then supervises etcd until that exits or has to be stopped.
#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "cluster/metadata/member/etcd_instance.h"
#include "cluster/metadata/member/etcd_maintenance.h"
#include "cluster/metadata/member/etcd_membership.h"
#include "cluster/metadata/member/member_exchange.h"
#include "cluster/metadata/member/metadata_service.h"
#include "cluster/metadata/member/restore_conditions.h"

namespace orbitwarp {

class MemberSupervisor {
 public:
  /// Starts a thread, which becomes the only user of `etcd`.
  MemberSupervisor(const MemberOptions& options, EtcdInstance& etcd, MemberExchange& exchange,
                   EtcdGateway& gateway, MetadataStore& store);

  /// Thread-safe.
  MetadataStatus get_status() const;

 private:
  void run_sessions();
  void run_session();
  /// For a node that is no participant. Returns its status.
  std::string refresh_member_set();

  /// Each of these returns true once etcd runs as a voter, and false if it does not apply.
  bool follow_restore_plan(const MemberStates& states);
  bool join_quorum(const MemberStates& states);
  bool lead_restore(const MemberStates& states);

  void join_as_learner(const std::vector<MemberAddress>& voters, const Lineage& lineage);
  void wait_for_promotion(const MemberAddress& contact, const std::string& learner_id);
  /// Asks all nodes whether this one may restore etcd. Returns the new lineage if so. Adds their
  /// answers to `proposal`.
  std::optional<Lineage> confirm_restore(RestoreProposal& proposal);
  void export_snapshot(const MemberStates& stopped, SnapshotEdit edit);

  void supervise_voter();
  /// Whether to stop etcd after a failed probe. `failure_count` counts the consecutive failures
  /// during which a restore would have been possible.
  bool should_stop_voter(int& failure_count);
  void check_sole_voter();
  void finish_member_change();

  void publish_phase(MemberPhase phase, const Lineage& lineage);
  void publish_obstacle(const std::string& obstacle);
  void report_status(const std::string& description);
  /// Returns false if the supervisor is being destroyed.
  bool sleep_for(std::chrono::milliseconds duration);

  const MemberAddress& self_;
  const std::vector<MemberAddress>& nodes_;
  EtcdInstance& etcd_;
  MemberExchange& exchange_;
  EtcdGateway& gateway_;
  MetadataStore& store_;
  EtcdMaintenance maintenance_;
  /// RestoreProposal::source_revision in this session.
  std::optional<std::int64_t> exported_revision_;

  std::atomic<bool> is_address_confirmed_ = false;
  mutable std::mutex mutex_;
  std::string description_ = "starting";
  int etcd_pid_ = 0;

  std::stop_token stop_token_;
  std::condition_variable_any stop_condition_;
  std::jthread thread_;
};

}  // namespace orbitwarp
